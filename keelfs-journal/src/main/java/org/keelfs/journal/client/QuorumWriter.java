package org.keelfs.journal.client;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.member.proto.Membership;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.journal.proto.AppendReply;
import org.keelfs.journal.proto.Batch;
import org.keelfs.journal.proto.Position;
import org.keelfs.journal.protocol.LogProtocol;
import org.keelfs.journal.protocol.NodeLink;
import org.keelfs.journal.protocol.NodeLinks;
import org.keelfs.journal.protocol.Positions;
import org.keelfs.journal.protocol.Ticks;

/**
 * Replicates the records of one epoch in pipelined rounds, and releases the actions that wait for them (invariant I1).
 * The caller passes in events, and then reads the state.
 *
 * <p>A position is committed when every node has it, or a majority has it and the server's watermark covers it. So one
 * node that later returns with an old disk cannot hide it from a majority (invariant I11).
 *
 * <p>The writer counts with the members under which it was elected, until it commits a batch with the next membership. That differs
 * in one member, so the majorities overlap. If it learns of a newer membership in any other way, it is superseded.
 */
final class QuorumWriter {
    /** Further records wait for the next round, so batches grow with load. A gate that a majority has does not count. */
    private static final int MAX_GATES_IN_FLIGHT = 3;

    /** How long the slowest node is awaited before the watermark is saved instead. A healthy node answers sooner. */
    private static final Duration WATERMARK_DELAY = Duration.ofMillis(1);

    /** An action that waits for one round, and for no record. */
    private record Confirmation(long round, Runnable action) {}

    /** The actions that wait for one round. */
    private record Gate(long round, long transactionId, boolean hasRecords, List<Runnable> actions) {}

    private final EventLoop eventLoop;
    private final NodeLinks links;
    private final long epoch;
    private final WatermarkStore watermark;
    private final NodeRegistrar registrar;
    private final BatchWindow window;
    private final NavigableMap<Integer, Follower> followers = new TreeMap<>();
    private final Queue<Gate> gates = new ArrayDeque<>();
    private final Queue<Confirmation> confirmations = new ArrayDeque<>();
    private final List<ByteString> pendingRecords = new ArrayList<>();
    private List<Runnable> pendingActions = new ArrayList<>();
    private Membership membership;

    /** The membership that the next batch carries. */
    private @Nullable Membership proposedMembership;

    /** The uncommitted batch that carries a membership. There is at most one. */
    private @Nullable Batch membershipBatch;

    private volatile Position committed;
    /** The last transaction that a majority of voters has had at one time. */
    private long majorityId;
    /** The last transaction that every node has had at one time. */
    private long unanimousId;

    private boolean watermarkScheduled;

    private long round;
    private long confirmedRound;
    private int unconfirmedTickCount;
    /** For how long the commit position has stood still behind {@code majorityId}. */
    private int uncommittedTickCount;
    /** For how long every node has answered, and too many of them have been unverified. */
    private int unverifiedTickCount;

    private boolean superseded;
    private boolean flushScheduled;
    private boolean closed;

    /**
     * Starts replicating {@code initialBatches}: the adopted ones, which follow a committed position, and then the
     * first of this epoch.
     */
    QuorumWriter(
            EventLoop eventLoop,
            NodeLinks links,
            WatermarkStore watermark,
            NodeRegistrar registrar,
            List<Batch> initialBatches,
            List<NodeLink> voters) {
        this.eventLoop = eventLoop;
        this.links = links;
        this.watermark = watermark;
        this.registrar = registrar;
        this.epoch = initialBatches.getLast().getEpoch();
        this.committed = Positions.getPrevious(initialBatches.getFirst());
        this.window = new BatchWindow(committed);
        initialBatches.forEach(window::add);
        membership = links.getMembers().membership();
        membershipBatch = findMembershipBatch(links, initialBatches).orElse(null);
        links.getAllWithJoining().stream()
                .filter(NodeLink::isReachable)
                .forEach(link -> addFollower(link, voters.contains(link)));
        sendRound(true);
    }

    /** Returns the last of {@code batches} that carries a newer membership than {@code links} have, of the same journal. */
    static Optional<Batch> findMembershipBatch(NodeLinks links, List<Batch> batches) {
        return batches.reversed().stream()
                .filter(batch ->
                        batch.getMembership().getVersion() > links.getMembers().getVersion()
                                && batch.getMembership().getRestoreEpoch() == links.getRestoreEpoch())
                .findFirst();
    }

    /** Lets the next batch carry {@code next}. It does nothing unless {@code next} follows this writer's last membership, which is committed. */
    void proposeMembership(Membership next) {
        if (!isChangingMembers() && next.getVersion() == membership.getVersion() + 1) {
            proposedMembership = next;
        }
    }

    boolean isChangingMembers() {
        return proposedMembership != null || membershipBatch != null;
    }

    long getEpoch() {
        return epoch;
    }

    /** Thread-safe. */
    Position getCommitted() {
        return committed;
    }

    long getLastTransactionId() {
        return window.getLast().getTransactionId() + pendingRecords.size();
    }

    /** A writer that needs its watermark and cannot save it has no quorum either, so that another server takes over. */
    boolean hasQuorum() {
        return unconfirmedTickCount <= Ticks.PER_LINK_TIMEOUT
                && !(watermark.isFailing() && uncommittedTickCount > Ticks.PER_LINK_TIMEOUT);
    }

    /** Returns whether a node has promised a higher epoch, or the nodes hold another journal. */
    boolean isSuperseded() {
        return superseded || hasOtherMembers() || links.isJournalReplaced() || links.getHighestPromisedEpoch() > epoch;
    }

    /**
     * Returns whether only a new election can restore the majority: restarted nodes wait for an absent server's watermark,
     * which an election that every node answers does not need.
     */
    boolean needsElection() {
        return unverifiedTickCount > Ticks.PER_LINK_TIMEOUT;
    }

    /** Returns whether a majority may still accept this epoch. */
    boolean canCommit() {
        return hasQuorum()
                && !hasOtherMembers()
                && links.count(link -> link.getReport().getPromisedEpoch() <= epoch) >= links.getMajority();
    }

    boolean isIdle() {
        return gates.isEmpty() && confirmations.isEmpty() && pendingRecords.isEmpty() && pendingActions.isEmpty();
    }

    /**
     * Appends {@code records}, which end at {@code lastTransactionId}, and runs {@code action} once they are committed and a later
     * round has a majority.
     */
    void submitRecords(List<ByteString> records, long lastTransactionId, Runnable action) {
        eventLoop.assertInEventLoop();
        if (closed) {
            return;
        }
        pendingRecords.addAll(records);
        if (lastTransactionId != getLastTransactionId()) {
            throw new IllegalStateException(
                    "lastTransactionId must be " + getLastTransactionId() + ", got " + lastTransactionId);
        }
        pendingActions.add(action);
        scheduleFlush();
    }

    void runWhenConfirmed(Runnable action) {
        eventLoop.assertInEventLoop();
        if (closed) {
            return;
        }
        sendRound(false);
        confirmations.add(new Confirmation(round, action));
    }

    void close() {
        closed = true;
        confirmations.clear();
        gates.clear();
    }

    void onTick() {
        unconfirmedTickCount++;
        uncommittedTickCount = majorityId > committed.getTransactionId() ? uncommittedTickCount + 1 : 0;
        unverifiedTickCount = lacksOnlyVerification() ? unverifiedTickCount + 1 : 0;
        followers.values().forEach(follower -> follower.tick(round + 1));
        // It has no batches, so it is answered without a sync: a slow disk does not look like a lost majority.
        sendRound(false);
        flush();
    }

    void onReport(NodeLink link) {
        if (!followers.containsKey(link.getIndex())) {
            addFollower(link, false);
        }
    }

    void onMembersChanged() {
        followers.values().removeIf(follower -> !links.getAllWithJoining().contains(follower.getLink()));
    }

    void onDisconnected(NodeLink link) {
        followers.remove(link.getIndex());
        // The watermark must cover the node's acknowledgements before its next process can hear from this server.
        advanceCommit();
    }

    void onAppendReply(NodeLink link, AppendReply reply) {
        Follower follower = followers.get(link.getIndex());
        if (follower == null || reply.getEpoch() != epoch) {
            return;
        }
        if (reply.getPromisedEpoch() > epoch) {
            superseded = true;
            return;
        }
        follower.onReply(reply);
        advanceCommit();
        releaseGates();
        flush();
    }

    void onWatermarkSaved() {
        advanceCommit();
        releaseGates();
        flush();
    }

    private boolean lacksOnlyVerification() {
        return !hasQuorum()
                && links.count(NodeLink::isReachable) == links.getAll().size()
                && links.count(NodeLink::isVoting) >= links.getMajority()
                && links.count(link -> getVoterValue(link, _ -> 1) > 0) < links.getMajority();
    }

    private boolean hasOtherMembers() {
        return !membership.equals(links.getMembers().membership());
    }

    private void addFollower(NodeLink link, boolean trusted) {
        followers.put(link.getIndex(), new Follower(link, registrar, epoch, window, round + 1, trusted));
    }

    private void scheduleFlush() {
        if (!flushScheduled) {
            flushScheduled = true;
            eventLoop.execute(() -> {
                flushScheduled = false;
                flush();
            });
        }
    }

    private void flush() {
        if (closed) {
            return;
        }
        if (!pendingActions.isEmpty() && countUnreplicatedGates() < MAX_GATES_IN_FLIGHT) {
            gates.add(new Gate(round + 1, getLastTransactionId(), !pendingRecords.isEmpty(), pendingActions));
            sealBatches();
            pendingActions = new ArrayList<>();
            sendRound(true);
        } else if (followers.values().stream().anyMatch(Follower::hasUnsentBatches)) {
            sendRound(true);
        }
    }

    /** Pending records do not wait for gates without any, of which the server's timers alone can open several at once. */
    private int countUnreplicatedGates() {
        int count = 0;
        for (Gate gate : gates) {
            boolean unreplicated = gate.round() > confirmedRound || gate.transactionId() > majorityId;
            count += unreplicated && (gate.hasRecords() || pendingRecords.isEmpty()) ? 1 : 0;
        }
        return count;
    }

    private void sealBatches() {
        int recordIndex = 0;
        while (recordIndex < pendingRecords.size()) {
            Batch.Builder batch = Positions.startBatch(epoch, window.getLast());
            long batchBytes = 0;
            while (recordIndex < pendingRecords.size() && batchBytes < LogProtocol.TARGET_MESSAGE_BYTES) {
                ByteString record = pendingRecords.get(recordIndex++);
                batch.addRecords(record);
                batchBytes += record.size();
            }
            if (proposedMembership != null && recordIndex == pendingRecords.size()) {
                membershipBatch = batch.setMembership(proposedMembership).build();
                proposedMembership = null;
            }
            window.add(batch.build());
        }
        pendingRecords.clear();
    }

    private void sendRound(boolean withBatches) {
        round++;
        for (Follower follower : followers.values()) {
            follower.sendRound(round, withBatches, confirmedRound, committed);
        }
    }

    private void advanceCommit() {
        if (hasOtherMembers()) {
            return;
        }
        long majorityRound = findMajorityValue(Follower::getAcknowledgedRound);
        if (majorityRound > confirmedRound) {
            confirmedRound = majorityRound;
            unconfirmedTickCount = 0;
        }
        majorityId = Math.max(majorityId, findMajorityValue(Follower::getMatchedId));
        long lowestMatchedId = majorityId;
        boolean hasAllFollowers = true;
        for (NodeLink link : links.getAll()) {
            Follower follower = followers.get(link.getIndex());
            hasAllFollowers &= follower != null;
            lowestMatchedId = Math.min(lowestMatchedId, follower == null ? 0 : follower.getMatchedId());
        }
        if (!changesMembers(lowestMatchedId)) {
            unanimousId = Math.max(unanimousId, lowestMatchedId);
        }
        Position saved = watermark.getDurable().getPosition();
        long watermarkId = saved.getEpoch() == epoch ? saved.getTransactionId() : 0;
        long committedId = Math.min(majorityId, Math.max(unanimousId, watermarkId));
        if (committedId > committed.getTransactionId()) {
            committed = Positions.of(epoch, committedId);
            uncommittedTickCount = 0;
        }
        if (majorityId > committed.getTransactionId()) {
            if (!hasAllFollowers || unanimousId < watermarkId) {
                raiseWatermark();
            } else {
                scheduleWatermark();
            }
        }
        for (Follower follower : followers.values()) {
            lowestMatchedId = Math.min(lowestMatchedId, follower.getMatchedId());
        }
        window.trim(lowestMatchedId, committed.getTransactionId());
        Batch batch = membershipBatch;
        if (batch != null
                && committed.getEpoch() == epoch
                && Positions.getLastTransactionId(batch) <= committed.getTransactionId()) {
            membership = batch.getMembership();
            membershipBatch = null;
            links.offerMembership(membership);
        }
    }

    /**
     * Returns whether a commit of {@code transactionId} changes the members. Only the watermark can commit it, and it then tells a node
     * with an old disk of the change. The first membership changes nothing.
     */
    private boolean changesMembers(long transactionId) {
        return membershipBatch != null
                && membership.getVersion() > 0
                && transactionId >= Positions.getLastTransactionId(membershipBatch);
    }

    private void scheduleWatermark() {
        if (watermarkScheduled) {
            return;
        }
        watermarkScheduled = true;
        long awaitedId = majorityId;
        eventLoop.schedule(WATERMARK_DELAY, () -> {
            watermarkScheduled = false;
            if (closed) {
                return;
            }
            if (awaitedId > committed.getTransactionId()) {
                raiseWatermark();
            } else if (majorityId > committed.getTransactionId()) {
                scheduleWatermark();
            }
        });
    }

    private void raiseWatermark() {
        watermark.raise(
                epoch, Positions.of(epoch, majorityId), changesMembers(majorityId) ? membership.getVersion() + 1 : 0);
    }

    /** Returns the highest value that a majority of all nodes has reached, counting only voters. */
    private long findMajorityValue(ToLongFunction<Follower> property) {
        List<NodeLink> nodes = links.getAll();
        long[] values = new long[nodes.size()];
        Arrays.setAll(values, index -> getVoterValue(nodes.get(index), property));
        Arrays.sort(values);
        return values[values.length - links.getMajority()];
    }

    private long getVoterValue(NodeLink link, ToLongFunction<Follower> property) {
        Follower follower = followers.get(link.getIndex());
        return follower != null && follower.isVoter() ? property.applyAsLong(follower) : 0;
    }

    private void releaseGates() {
        while (!confirmations.isEmpty() && confirmations.element().round() <= confirmedRound) {
            confirmations.remove().action().run();
        }
        while (!gates.isEmpty()
                && gates.element().round() <= confirmedRound
                && gates.element().transactionId() <= committed.getTransactionId()) {
            gates.remove().actions().forEach(Runnable::run);
        }
    }
}

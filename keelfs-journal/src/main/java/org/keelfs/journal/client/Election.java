package org.keelfs.journal.client;

import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.keelfs.core.member.proto.Membership;
import org.keelfs.journal.proto.LogRequest;
import org.keelfs.journal.proto.NodeReport;
import org.keelfs.journal.proto.Position;
import org.keelfs.journal.proto.Prepare;
import org.keelfs.journal.proto.Promise;
import org.keelfs.journal.protocol.NodeLink;
import org.keelfs.journal.protocol.NodeLinks;
import org.keelfs.journal.protocol.Positions;
import org.keelfs.journal.protocol.Ticks;

/**
 * One attempt to win an epoch. The caller passes in events, and then reads {@link #getPhase}.
 *
 * <p>A majority promises the epoch, and then confirms it on the same connections. Without the confirmation, a node could
 * promise, lose its disk and be readmitted by the old writer before the rest of the majority had promised.
 *
 * <p>Unless every node has promised and none has a log beyond the adopted one, the epoch is won only once
 * the server's watermark covers it.
 */
final class Election {
    enum Phase {
        PREPARING,
        CONFIRMING,
        WON,
        LOST
    }

    /** Long enough for a promise to be synced on a very slow disk. */
    private static final int TIMEOUT_TICK_COUNT = 20 * Ticks.PER_LINK_TIMEOUT;

    private final NodeLinks links;
    private final List<NodeLink> participants;
    private final Membership membership;
    private final long epoch;
    private final WatermarkStore watermark;
    private final BitSet asked = new BitSet();

    /** The nodes that were admitted when they were asked. A later admission may come from another winner of this epoch. */
    private final BitSet admitted = new BitSet();

    private final BitSet promised = new BitSet();
    private final BitSet promisedLate = new BitSet();
    private final BitSet confirmed = new BitSet();
    /** The nodes that did not vote when the promises were complete, and have not voted or disconnected since. */
    private final BitSet queried = new BitSet();

    /** The queried nodes that have refused a confirmation, so that their next report is newer than the promises. */
    private final BitSet refused = new BitSet();

    /**
     * The queried nodes that have sent that report. They were all without a vote at one moment after the promises, and so
     * count against the minority that may have lost data.
     */
    private final BitSet exempted = new BitSet();

    private Phase phase = Phase.PREPARING;
    private Position bestPosition = Positions.ORIGIN;
    private long tickCount;

    Election(NodeLinks links, WatermarkStore watermark) {
        this.links = links;
        this.membership = links.getMembers().membership();
        this.epoch =
                Math.max(links.getHighestPromisedEpoch(), watermark.getCurrent().getEpoch()) + 1;
        this.watermark = watermark;
        this.participants = links.getParticipants();
        participants.stream().filter(NodeLink::isVoting).forEach(this::requestPromise);
    }

    long getEpoch() {
        return epoch;
    }

    Phase getPhase() {
        return phase;
    }

    /** Returns the end of the most recent log among the nodes that promised. */
    Position getBestPosition() {
        return bestPosition;
    }

    /** Returns the nodes whose logs were compared, and which are still on the same connection. */
    List<NodeLink> getVoters() {
        return links.getAll().stream()
                .filter(link -> promised.get(link.getIndex()))
                .toList();
    }

    void onTick() {
        tickCount++;
        updatePhase();
    }

    void onMembersChanged() {
        updatePhase();
    }

    void onWatermarkSaved() {
        updatePhase();
    }

    /** Returns whether the election has held its promises for the longest time allowed. */
    boolean hasExpired() {
        return tickCount > TIMEOUT_TICK_COUNT;
    }

    /** Describes why the election is lost. */
    String getFailureReason() {
        if (hasOtherMembers()) {
            return "the members have changed";
        }
        if (phase == Phase.LOST && watermark.isFailing() && !isEpochRecorded()) {
            return "this server cannot save its watermark, and not every journal node promised it";
        }
        return countVoters(promised) >= links.getMajority() && !isQuorum(promised)
                ? "the journal nodes " + promised
                        + " promised it, but one has restarted and may have an old disk. Start"
                        + " the other journal nodes or every metadata server, or see 'keelfs admin trust-journal'"
                : "no majority promised it";
    }

    void onReport(NodeLink link) {
        if (!participants.contains(link)) {
            return;
        }
        NodeReport report = link.getReport();
        if (report.getVoting()) {
            clearQuery(link);
        } else if (refused.get(link.getIndex())) {
            exempted.set(link.getIndex());
        }
        if (phase == Phase.PREPARING
                && link.isVoting()
                && !asked.get(link.getIndex())
                && !report.hasWriterIndex()
                && report.getPromisedEpoch() < epoch) {
            requestPromise(link);
        }
        updatePhase();
    }

    void onPromise(NodeLink link, Promise promise) {
        int index = link.getIndex();
        if (promise.getEpoch() == epoch && promise.getConfirmation() && queried.get(index)) {
            refused.set(index);
        }
        if (promise.getEpoch() != epoch || !asked.get(index)) {
            return;
        }
        if (!promise.getGranted()) {
            clearPromise(link);
        } else if (promise.getConfirmation()) {
            confirmed.set(index, promised.get(index));
        } else if (phase == Phase.PREPARING) {
            promised.set(index);
            if (links.getAll().contains(link)) {
                bestPosition = Positions.max(bestPosition, promise.getLast());
            }
        } else if (!Positions.isBefore(bestPosition, promise.getLast())) {
            // A longer log has acknowledged records that are not adopted, and one old disk could complete their
            // majority.
            promisedLate.set(index);
        }
        updatePhase();
    }

    void onDisconnected(NodeLink link) {
        clearQuery(link);
        clearPromise(link);
        updatePhase();
    }

    private void clearPromise(NodeLink link) {
        asked.clear(link.getIndex());
        promised.clear(link.getIndex());
        promisedLate.clear(link.getIndex());
        confirmed.clear(link.getIndex());
    }

    private void clearQuery(NodeLink link) {
        queried.clear(link.getIndex());
        refused.clear(link.getIndex());
        exempted.clear(link.getIndex());
    }

    private void updatePhase() {
        BitSet possibleVoters = phase == Phase.PREPARING ? asked : promised;
        if (hasOtherMembers()
                || links.count(link -> link.isVoting() && possibleVoters.get(link.getIndex())) < links.getMajority()
                || links.getHighestPromisedEpoch() > epoch
                || (phase != Phase.WON && isTimedOut(possibleVoters))) {
            phase = Phase.LOST;
        } else if (phase == Phase.PREPARING && isQuorum(promised)) {
            phase = Phase.CONFIRMING;
            participants.stream()
                    .filter(link -> promised.get(link.getIndex()))
                    .forEach(link -> sendPrepare(link, true));
            queryNonVoters();
            watermark.raise(epoch, Positions.ORIGIN);
        } else if (phase == Phase.CONFIRMING
                && isQuorum(confirmed, link -> exempted.get(link.getIndex()))
                && isEpochRecorded()) {
            phase = Phase.WON;
        }
    }

    private boolean hasOtherMembers() {
        return !membership.equals(links.getMembers().membership());
    }

    private void queryNonVoters() {
        for (NodeLink link : participants) {
            if (isReportedNonVoter(link)) {
                queried.set(link.getIndex());
                sendPrepare(link, true);
            }
        }
    }

    /** An election that cannot be won is repeated early if one in a higher epoch could be. */
    private boolean isTimedOut(BitSet possibleVoters) {
        if (tickCount <= Ticks.PER_LINK_TIMEOUT) {
            return false;
        }
        boolean retryCanHelp = participants.stream().allMatch(NodeLink::isReachable)
                || links.count(link -> link.getReport().getWatermarkEpoch() >= epoch) > 0
                || links.count(link -> link.getReport().getAdmitted() && !admitted.get(link.getIndex())) > 0;
        return hasExpired() || (retryCanHelp && (!isQuorum(possibleVoters) || watermark.isFailing()));
    }

    /** Returns whether {@code answered} would be a quorum if the reports of the other nodes were current. */
    private boolean isQuorum(BitSet answered) {
        return isQuorum(
                answered,
                link -> isReportedNonVoter(link) && (phase == Phase.PREPARING || queried.get(link.getIndex())));
    }

    /**
     * A restarted node may have an old disk that no mark reveals, and so have forgotten records or a promise. If the
     * majority depends on one, it needs the answers of the other nodes that are not {@code exempt}, or every server's
     * watermark. No timeout replaces them (invariant I2).
     */
    private boolean isQuorum(BitSet answered, Predicate<NodeLink> exempt) {
        int verifiedCount = links.count(link -> answered.get(link.getIndex()) && isVerified(link));
        long awaitedCount = participants.stream()
                .filter(link -> !answered.get(link.getIndex()) && !exempt.test(link))
                .count();
        return countVoters(answered) >= links.getMajority()
                && (verifiedCount >= links.getMajority() || awaitedCount == 0);
    }

    private int countVoters(BitSet nodeIndexes) {
        return links.count(link -> nodeIndexes.get(link.getIndex()));
    }

    private static boolean isReportedNonVoter(NodeLink link) {
        return link.isReachable() && !link.isVoting();
    }

    /**
     * The watermarks do not verify a node that may have a damaged disk, because a server may have an old one at the same time.
     * An admitted node may be the original of a copy, so no node is verified unless this server's own watermark agrees.
     */
    private boolean isVerified(NodeLink link) {
        NodeReport report = link.getReport();
        if (!(watermark.isComplete() || report.getElectionWaived())
                || Positions.isBefore(bestPosition, watermark.getCurrent().getPosition())) {
            return false;
        }
        return admitted.get(link.getIndex())
                || (report.hasWatermark()
                        && !report.getTailRemoved()
                        && report.getWatermarkEpoch() < epoch
                        && !Positions.isBefore(bestPosition, report.getWatermark()));
    }

    /** An even number of promises is too few: the former writer can add a node, and form a majority with those that forget theirs. */
    private boolean isEpochRecorded() {
        int nodeCount = links.getAll().size();
        return (promised.cardinality() + promisedLate.cardinality() == nodeCount && nodeCount % 2 == 1)
                || watermark.getDurable().getEpoch() >= epoch;
    }

    private void requestPromise(NodeLink link) {
        asked.set(link.getIndex());
        admitted.set(link.getIndex(), link.getReport().getAdmitted());
        sendPrepare(link, false);
    }

    private void sendPrepare(NodeLink link, boolean confirmation) {
        link.send(LogRequest.newBuilder()
                .setPrepare(Prepare.newBuilder().setEpoch(epoch).setConfirmation(confirmation))
                .build());
    }
}

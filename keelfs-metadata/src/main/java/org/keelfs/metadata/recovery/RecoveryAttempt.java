package org.keelfs.metadata.recovery;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.FenceOrder;
import org.keelfs.core.order.proto.FinalizeOrder;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.core.report.proto.ReplicaStatus;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.block.Replica;
import org.keelfs.metadata.block.StampCounter;
import org.keelfs.metadata.block.Verdict;
import org.keelfs.metadata.membership.NodeHeartbeat;
import org.keelfs.metadata.order.OrderGroup;
import org.keelfs.metadata.order.OrderSender;
import org.keelfs.metadata.placement.BlockPlacement;
import org.keelfs.metadata.replication.ClusterView;

/**
 * One run of block recovery: fences the pipeline members, finalizes the longest replicas under the recovery stamp, and
 * copies them to other nodes if they are fewer than the minimum replica count.
 *
 * <p>A byte is acknowledged only when every member has it, and all replicas from the committed stamp on are prefixes of
 * one byte sequence. So one undamaged replica on a member that has not restarted contains every acknowledged byte.
 * Without such a replica, any member may be the only one that has them. A restarted member has the synced bytes, unless
 * its disk is an old copy, which only a second member can reveal.
 */
final class RecoveryAttempt {
    /** Also how long the attempt waits for slow members that it could do without. */
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    private static final Duration REPORT_POLL_INTERVAL = Duration.ofMillis(5);

    private final ClusterView cluster;
    private final OrderSender orderSender;
    private final NodeSessions sessions;
    private final BlockPlacement placement;
    private final RecoveryRequest request;
    private final boolean syncOnFlush;
    private final boolean lossAccepted;
    private final Consumer<RecoveryOutcome> callback;
    private final List<Member> members;
    private @Nullable Cancellable retryTimer;
    private boolean fencing = true;
    private boolean cancelled;
    private boolean undecidable;

    RecoveryAttempt(
            ClusterView cluster,
            OrderSender orderSender,
            NodeSessions sessions,
            BlockPlacement placement,
            RecoveryRequest request,
            boolean syncOnFlush,
            boolean lossAccepted,
            Consumer<RecoveryOutcome> callback) {
        this.cluster = cluster;
        this.orderSender = orderSender;
        this.sessions = sessions;
        this.placement = placement;
        this.request = request;
        this.syncOnFlush = syncOnFlush;
        this.lossAccepted = lossAccepted;
        this.callback = callback;
        members = new ArrayList<>(
                Arrays.stream(request.members()).mapToObj(Member::new).toList());
    }

    void start() {
        retryTimer = cluster.applyLoop().scheduleRepeating(RETRY_INTERVAL, () -> {
            decideIfPossible();
            sendFenceOrders();
        });
        sendFenceOrders();
    }

    void cancel() {
        cancelled = true;
        stopFencing();
    }

    /** Returns whether the attempt has failed because closing the block could lose saved bytes. */
    boolean isUndecidable() {
        return undecidable;
    }

    /** Fails the attempt if safe mode forbids its next order, and returns whether it did. */
    private boolean abortInSafeMode() {
        if (!cluster.safeMode().isOn()) {
            return false;
        }
        finish(new RecoveryOutcome.Failed("the server is in safe mode"));
        return true;
    }

    private void stopFencing() {
        fencing = false;
        if (retryTimer != null) {
            retryTimer.cancel();
        }
    }

    private void sendFenceOrders() {
        FenceOrder fence = FenceOrder.newBuilder()
                .setBlockId(request.blockId())
                .setRecoveryStamp(request.recoveryStamp())
                .build();
        for (Member member : members) {
            if (fencing && !member.orderOutstanding && !member.hasResponded()) {
                member.orderOutstanding = true;
                orderSender.sendOrder(member.nodeIndex, Order.newBuilder().setFence(fence), result -> {
                    member.orderOutstanding = false;
                    member.result = result;
                    if (fencing && members.stream().noneMatch(other -> other.orderOutstanding)) {
                        decideIfPossible();
                    }
                });
            }
        }
    }

    private void decideIfPossible() {
        if (abortInSafeMode()) {
            return;
        }
        List<Member> holders = members.stream().filter(this::hasUsableReplica).toList();
        boolean hasCompleteReplica = hasCompleteReplica(holders) || isUnwritten(holders);
        if (!hasCompleteReplica && members.stream().anyMatch(this::isAwaited)) {
            return;
        }
        long length = holders.stream().mapToLong(Member::getLength).max().orElse(0);
        if (!hasCompleteReplica
                && (holders.isEmpty() || length < request.flushedLength() || mayLackRestoredBytes())
                && addOtherHolders()) {
            sendFenceOrders();
            return;
        }
        stopFencing();
        if (lossAccepted && !hasCompleteReplica && needsSkippedIncarnation()) {
            finalizeLongestReplicas(
                    members.stream().filter(this::reachesCommittedVersion).toList());
            return;
        }
        String lossRisk = hasCompleteReplica || lossAccepted ? null : findLossRisk(holders.size(), length);
        if (lossRisk != null) {
            undecidable = true;
            finish(new RecoveryOutcome.Failed(
                    isRestored()
                            ? lossRisk
                                    + "; the block may be in a trash, so first run 'keelfs admin restore-trash --block "
                                    + request.blockId() + "'"
                            : lossRisk));
        } else if (length > 0) {
            finalizeLongestReplicas(holders);
        } else if (!tryFinalizeOlderReplicas()) {
            finish(request.minimumLength() == 0 ? new RecoveryOutcome.Empty() : new RecoveryOutcome.Lost());
        }
    }

    private void finalizeLongestReplicas(List<Member> holders) {
        long length = holders.stream().mapToLong(Member::getLength).max().orElseThrow();
        finalizeReplicas(
                holders.stream().filter(member -> member.getLength() == length).toList(), length);
    }

    /** Returns whether only replicas of a skipped incarnation may have the last writer's bytes. A single usable one may be on an old disk. */
    private boolean needsSkippedIncarnation() {
        long skippedLength = members.stream()
                .filter(member -> reachesCommittedVersion(member) && isOfSkippedIncarnation(member))
                .mapToLong(Member::getLength)
                .max()
                .orElse(0);
        List<Member> candidates = members.stream()
                .filter(this::hasUsableReplica)
                .filter(member -> member.getLength() >= request.flushedLength() && !mayPredateAppend(member))
                .toList();
        return candidates.size() < 2
                && skippedLength
                        > candidates.stream().mapToLong(Member::getLength).max().orElse(0);
    }

    /**
     * Rust can commit a stamp that no member has. A new block has had one writer, so the members' replicas with older stamps
     * are prefixes of its bytes too. Returns whether there is one.
     */
    private boolean tryFinalizeOlderReplicas() {
        List<Member> olderHolders = members.stream()
                .filter(member -> isInPipeline(member) && member.result.getOutcome() == Outcome.OUTCOME_DONE)
                .toList();
        long olderLength =
                olderHolders.stream().mapToLong(Member::getLength).max().orElse(0);
        if (olderLength == 0 || request.minimumLength() > 0 || !request.mayAppendWithoutNewStamp()) {
            return false;
        }
        finalizeReplicas(
                olderHolders.stream()
                        .filter(member -> member.getLength() == olderLength)
                        .toList(),
                olderLength);
        return true;
    }

    /**
     * Returns whether one of {@code holders} has every acknowledged byte. An append without a new stamp leaves no trace
     * on an old disk or outside its pipeline, so a replica from before it needs a member without a restart.
     */
    private boolean hasCompleteReplica(List<Member> holders) {
        return holders.stream()
                .anyMatch(member -> !member.result.getPossiblyShort()
                        && !member.mayLackAcknowledgedBytes
                        && (!mayPredateAppend(member) || (isInPipeline(member) && hasServedContinuously(member))));
    }

    private boolean mayPredateAppend(Member member) {
        return request.mayAppendWithoutNewStamp()
                && request.minimumLength() > 0
                && member.getLength() == request.minimumLength()
                && member.result.getReplica().getGenerationStamp() == request.committedStamp();
    }

    /** Returns whether a member has never had a replica, so that the pipeline cannot have acknowledged a byte. */
    private boolean isUnwritten(List<Member> holders) {
        return request.flushedLength() == 0
                && holders.stream().allMatch(member -> member.getLength() == 0)
                && members.stream().noneMatch(Member::isCorrupt)
                && cluster.locations().getReplicas(request.blockId()).stream()
                        .allMatch(reported -> reported.replica().length() == 0)
                && members.stream()
                        .anyMatch(member -> member.result.getOutcome() == Outcome.OUTCOME_NOT_FOUND
                                && isInPipeline(member)
                                && hasServedContinuously(member));
    }

    /** Returns whether the member's process and volumes have been in service since the opening stamp was issued. */
    private boolean hasServedContinuously(Member member) {
        long sessionId = member.result.getContinuousSessionId();
        return sessionId != 0 && sessionId == sessions.findSessionBefore(member.nodeIndex, request.openingStamp());
    }

    private boolean isInPipeline(Member member) {
        return IntList.of(request.members()).contains(member.nodeIndex);
    }

    /** Returns why the block may have more than {@code length} saved bytes, or null. No replica is known to be complete. */
    private @Nullable String findLossRisk(int holderCount, long length) {
        if (needsSkippedIncarnation()) {
            return "its replicas were changed after another restore. They start with this backup's bytes, unless that restore was"
                    + " of an older backup and clients then appended to the file";
        }
        if (length < (mayHaveLostUnsyncedFlush() ? request.minimumLength() : request.flushedLength())) {
            return "the writer recorded " + request.flushedLength() + " bytes, but the longest usable replica has "
                    + length;
        }
        // A lost member can return, and a corrupt replica be reinstated, with bytes that a commit makes stale (I2).
        long answerCount = members.stream()
                .filter(this::isInPipeline)
                .filter(Member::hasResponded)
                .count();
        if (answerCount < Math.min(2, request.members().length)) {
            return answerCount == 0
                    ? "every pipeline member is lost"
                    : "the only member that answered may have an old disk";
        }
        // After a restore, a member without a replica may have a longer one in its trash, so it reveals no old disk.
        if (isRestored()
                && holderCount == 1
                && members.stream().anyMatch(member -> isInPipeline(member) && hasUsableReplica(member))
                && members.stream()
                        .anyMatch(member ->
                                isInPipeline(member) && member.result.getOutcome() == Outcome.OUTCOME_NOT_FOUND)) {
            return "the only node with a replica may have an old disk";
        }
        // A holder that an append left out says nothing about the appended bytes.
        long omittedHolderCount = members.stream()
                .filter(member -> !isInPipeline(member) && hasUsableReplica(member))
                .count();
        if (holderCount - omittedHolderCount < 2
                && members.stream().anyMatch(member -> member.isCorrupt() && mayBeLonger(member, length))) {
            return "a corrupt replica may have more than the " + length + " usable bytes";
        }

        if (length == 0 && isRestored() && cluster.accounting().hasUnaccountedVolume()) {
            return "the metadata was restored, and an unreported volume may hold the block";
        }
        if (mayLackRestoredBytes()) {
            return "the metadata was restored, and no replica has a byte of the last writer";
        }
        return null;
    }

    /** The trash can have returned a replica from before an append, which then looks like an unused one. */
    private boolean mayLackRestoredBytes() {
        return isRestored() && members.stream().filter(this::hasUsableReplica).allMatch(this::mayPredateAppend);
    }

    /** Returns whether a power loss explains that the members have less than the writer recorded, which {@code hflush} does too. */
    private boolean mayHaveLostUnsyncedFlush() {
        long answerCount = members.stream()
                .filter(member -> isInPipeline(member) && member.isConclusive())
                .filter(member -> member.result.getOutcome() == Outcome.OUTCOME_DONE
                        || !cluster.roster()
                                .hasVolume(
                                        cluster.roster().getNode(member.nodeIndex),
                                        volume -> volume.isAbsent() || volume.isLost()))
                .count();
        return !syncOnFlush && !isRestored() && answerCount >= Math.min(2, request.members().length);
    }

    private boolean isRestored() {
        return StampCounter.getIncarnation(request.committedStamp())
                < StampCounter.getIncarnation(request.recoveryStamp());
    }

    /** A node reports length 0 for a corrupt replica whose header it could not read. */
    private boolean mayBeLonger(Member corruptMember, long length) {
        return length == 0
                || cluster.locations().getReplicas(request.blockId()).stream()
                        .noneMatch(reported -> reported.nodeIndex() == corruptMember.nodeIndex
                                && reported.verdict() == Verdict.CORRUPT
                                && reported.replica().length() > 0
                                && reported.replica().length() <= length);
    }

    /**
     * Adds the nodes outside the pipeline that have a usable replica, and returns whether there were any. An append
     * can choose members that have lost their replicas unnoticed, for example to a trim. A block that is open in restored
     * metadata can have been closed and moved since.
     */
    private boolean addOtherHolders() {
        // Until an append records more, a longer replica may hold the bytes of another append in a discarded history.
        long maxLength = request.minimumLength() > 0 && request.flushedLength() == request.minimumLength()
                ? request.minimumLength()
                : Long.MAX_VALUE;
        // An append without a new stamp that follows a restore gets a new block, so this one preceded it.
        boolean isWriteFromBeforeRestore = isRestored()
                && (maxLength == Long.MAX_VALUE
                        || request.mayAppendWithoutNewStamp()
                        || cluster.blocks().wasOpenAtBackup(request.blockId()));
        int oldMemberCount = members.size();
        for (ClassifiedReplica reported : cluster.locations().getReplicas(request.blockId())) {
            Replica replica = reported.replica();
            boolean hasFlushedBytes = replica.length() >= request.flushedLength()
                    && ((replica.isFinalized() && replica.length() <= maxLength)
                            || (isWriteFromBeforeRestore && isOfEndedIncarnation(replica)));
            if (replica.stamp() >= request.committedStamp()
                    && (hasFlushedBytes || isPrefixOfBlock(reported))
                    && members.stream().noneMatch(member -> member.nodeIndex == reported.nodeIndex())) {
                Member holder = new Member(reported.nodeIndex());
                holder.mayLackAcknowledgedBytes = !hasFlushedBytes || !replica.isFinalized();
                members.add(holder);
            }
        }
        return members.size() > oldMemberCount;
    }

    /** Returns whether {@code reported} has saved bytes and no others, as after the move of a member's disk to another node. */
    private boolean isPrefixOfBlock(ClassifiedReplica reported) {
        return reported.verdict() == Verdict.STALE
                && reported.replica().length() >= Math.max(1, request.minimumLength())
                && !cluster.blocks().mayHaveDivergentReplicas(request.blockId());
    }

    /** Returns whether {@code replica} is intact, and not from a history that may have started from another backup. */
    private boolean isOfEndedIncarnation(Replica replica) {
        return replica.status() != ReplicaStatus.REPLICA_STATUS_CORRUPT
                && cluster.blocks().getStampCounter().isOfEndedIncarnation(replica.stamp());
    }

    private boolean hasUsableReplica(Member member) {
        return reachesCommittedVersion(member) && !isOfSkippedIncarnation(member);
    }

    /** Such a history may have started from an older backup, and appended other bytes. */
    private boolean isOfSkippedIncarnation(Member member) {
        long stamp = member.result.getReplica().getGenerationStamp();
        return StampCounter.getIncarnation(stamp) < StampCounter.getIncarnation(request.recoveryStamp())
                && !cluster.blocks().getStampCounter().isOfEndedIncarnation(stamp);
    }

    private boolean reachesCommittedVersion(Member member) {
        return member.result.getOutcome() == Outcome.OUTCOME_DONE
                && member.result.getReplica().getGenerationStamp() >= request.committedStamp()
                && member.getLength() >= request.minimumLength();
    }

    private boolean isAwaited(Member member) {
        return !member.hasResponded() && !isReplicaLost(member);
    }

    private boolean isReplicaLost(Member member) {
        boolean volumeIsLost = member.result.getOutcome() == Outcome.OUTCOME_VOLUME_UNAVAILABLE
                && cluster.roster().areOtherVolumesLost(member.nodeIndex, member.result.getSearchedVolumeIdsList());
        return volumeIsLost || cluster.roster().isLost(member.nodeIndex);
    }

    /** Returns whether enough members have the result or space for it, or enough other nodes are writable, for the minimum replica count. */
    private boolean mayReachMinimumCount(List<Member> longest, long length) {
        int missingCount = request.minimumReplicaCount()
                - (int) members.stream()
                        .filter(member -> longest.contains(member) || (member.hasResponded() && !isFull(member)))
                        .count();
        return missingCount <= 0
                || cluster.roster().getNodes().stream()
                                .filter(node -> !IntList.of(request.members()).contains(node.index())
                                        && placement.isWritable(node.index(), length))
                                .limit(missingCount)
                                .count()
                        == missingCount;
    }

    private boolean isFull(Member member) {
        NodeHeartbeat heartbeat = cluster.liveness().findHeartbeat(member.nodeIndex);
        return heartbeat != null && heartbeat.largestAvailableBytes() == 0;
    }

    private void finalizeReplicas(List<Member> longest, long length) {
        if (!mayReachMinimumCount(longest, length)) {
            // A fenced replica still gives readers its length. One that is finalized under an uncommitted stamp does
            // not.
            finish(new RecoveryOutcome.Failed("fewer than the required " + request.minimumReplicaCount()
                    + " nodes can hold the recovered replica"));
            return;
        }
        ReplicaVersion version = OrderProtocol.createVersion(request.blockId(), request.recoveryStamp(), length);
        FinalizeOrder order = FinalizeOrder.newBuilder().setReplica(version).build();
        OrderGroup.sendToAll(
                longest.stream().mapToInt(member -> member.nodeIndex).toArray(),
                (nodeIndex, onResult) ->
                        orderSender.sendOrder(nodeIndex, Order.newBuilder().setFinalize(order), onResult),
                finalizedNodes -> confirmAfterFailure(version, longest.size(), finalizedNodes));
    }

    /**
     * A failed order can end long after the others, whose nodes may have lost {@code version} since. The commit makes the failed node's
     * replica stale, so the {@code holders} confirm until a round of {@code orderCount} orders has no failure.
     */
    private void confirmAfterFailure(ReplicaVersion version, int orderCount, int[] holders) {
        if (holders.length == 0) {
            finish(new RecoveryOutcome.Failed(
                    "no pipeline member finalized its replica at length " + version.getLength()));
        } else if (holders.length == orderCount) {
            reachMinimumCount(version, new IntArrayList(holders));
        } else if (!cancelled && !abortInSafeMode()) {
            OrderGroup.sendToAll(
                    holders,
                    (nodeIndex, onResult) -> orderSender.sendConfirmOrder(nodeIndex, version, false, onResult),
                    confirmedNodes -> confirmAfterFailure(version, holders.length, confirmedNodes));
        }
    }

    /**
     * Committing the recovery stamp makes every other replica stale, which must not leave saved bytes on one disk. So the
     * result is copied up to the minimum count: to other members first, and then to nodes outside the pipeline.
     */
    private void reachMinimumCount(ReplicaVersion version, IntList holders) {
        int missingCount = Math.max(0, request.minimumReplicaCount() - holders.size());
        int[] respondingMembers = members.stream()
                .filter(member -> member.hasResponded() && !holders.contains(member.nodeIndex))
                .limit(missingCount)
                .mapToInt(member -> member.nodeIndex)
                .toArray();
        copyReplica(version, holders, respondingMembers, () -> {
            int spareCount = Math.max(0, request.minimumReplicaCount() - holders.size());
            int[] spareNodes = placement.chooseTargets(
                    spareCount, version.getLength(), "", holders.toIntArray(), request.members());
            copyReplica(version, holders, spareNodes, () -> {
                if (holders.size() < request.minimumReplicaCount()) {
                    finish(new RecoveryOutcome.Failed("only " + holders.size() + " of the required "
                            + request.minimumReplicaCount() + " nodes have the recovered replica"));
                } else {
                    finishWhenReported(
                            version, holders, cluster.runtime().getClock().nowNanos() + RETRY_INTERVAL.toNanos());
                }
            });
        });
    }

    /** An order's result can overtake its node's report, and readers of a closed block get only the reported replicas. */
    private void finishWhenReported(ReplicaVersion version, IntList holders, long deadlineNanos) {
        long reportedCount = cluster.locations().getReplicas(request.blockId()).stream()
                .filter(reported -> reported.replica().stamp() == version.getGenerationStamp())
                .count();
        if (reportedCount >= request.minimumReplicaCount()
                || cluster.runtime().getClock().nowNanos() - deadlineNanos >= 0) {
            finish(new RecoveryOutcome.Recovered(version.getLength(), holders.toIntArray()));
        } else {
            retryTimer = cluster.applyLoop()
                    .schedule(REPORT_POLL_INTERVAL, () -> finishWhenReported(version, holders, deadlineNanos));
        }
    }

    /** Adds those of {@code targets} that have received the replica to {@code holders}, and then runs {@code next}. */
    private void copyReplica(ReplicaVersion version, IntList holders, int[] targets, Runnable next) {
        if (cancelled) {
            return;
        }
        if (targets.length == 0) {
            next.run();
            return;
        }
        if (abortInSafeMode()) {
            return;
        }
        OrderGroup.sendToAll(
                targets,
                (nodeIndex, onResult) -> orderSender.sendCopyOrder(nodeIndex, "", holders.getInt(0), version, onResult),
                copiedNodes -> {
                    holders.addAll(IntList.of(copiedNodes));
                    next.run();
                });
    }

    private void finish(RecoveryOutcome outcome) {
        if (cancelled) {
            return;
        }
        cancel();
        callback.accept(outcome);
    }

    private static final class Member {
        final int nodeIndex;
        OrderResult result = OrderResult.getDefaultInstance();
        boolean orderOutstanding;

        /** Set for a node outside the pipeline whose replica is open, or of a length that the writer has not recorded. */
        boolean mayLackAcknowledgedBytes;

        Member(int nodeIndex) {
            this.nodeIndex = nodeIndex;
        }

        boolean hasResponded() {
            return isConclusive() || isCorrupt();
        }

        boolean isCorrupt() {
            return result.getOutcome() == Outcome.OUTCOME_MISMATCH;
        }

        /** A corrupt replica is an answer, but says nothing about what was acknowledged. */
        boolean isConclusive() {
            return result.getOutcome() == Outcome.OUTCOME_DONE || result.getOutcome() == Outcome.OUTCOME_NOT_FOUND;
        }

        long getLength() {
            return result.getReplica().getLength();
        }
    }
}

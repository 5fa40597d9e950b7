package org.keelfs.metadata.restore;

import com.google.common.primitives.Ints;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.core.report.proto.ReplicaStatus;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.block.Replica;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.lease.proto.Lease;
import org.keelfs.metadata.replication.ClusterView;

/** Answers questions about the blocks of a restored backup, and their reported replicas. Apply thread only. */
record RestoredBlocks(ClusterView cluster, EditLog editLog) {
    private static final Duration REPORT_POLL_INTERVAL = Duration.ofMillis(10);
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(10);

    /** Returns the rule for {@code blockId}, which may be any value, if it has been open since the backup. */
    @Nullable
    SealRule findSealRule(long blockId) {
        BlockTable blocks = cluster.blocks();
        Lease lease = blocks.exists(blockId) && blocks.isOpen(blockId)
                ? cluster.leases().findLease(blocks.getOwner(blockId))
                : null;
        return lease == null || !lease.getRestored()
                ? null
                : new SealRule(
                        blocks.getStamp(blockId),
                        lease.getSavedBlockLength(),
                        blocks.getLength(blockId),
                        blocks.getMembers(blockId).length,
                        blocks.getFeatureVersion().isAtLeast(FeatureVersion.PREFIX_FLAGS));
    }

    SealRule.Candidate createCandidate(int nodeIndex, OrderResult sealResult) {
        ReplicaVersion version = sealResult.getReplica();
        return new SealRule.Candidate(
                nodeIndex,
                version.getGenerationStamp(),
                version.getLength(),
                sealResult.getFinalized(),
                Ints.contains(cluster.blocks().getMembers(version.getBlockId()), nodeIndex),
                sealResult.getPossiblyPrefix());
    }

    /** Before feature version 4, an incarnation that this history has skipped can have appended other bytes to a block. */
    boolean isOfThisHistory(long stamp) {
        return cluster.blocks().getStampCounter().continuesThisHistory(stamp);
    }

    boolean isUsable(Replica replica) {
        return replica.status() != ReplicaStatus.REPLICA_STATUS_CORRUPT && isOfThisHistory(replica.stamp());
    }

    /** Returns whether the safe mode that follows an override lasts. */
    boolean isRestoring() {
        return cluster.safeMode().getStatus().restoring();
    }

    boolean isHistoryDiscarded() {
        return cluster.blocks().getStampCounter().isHistoryDiscarded();
    }

    List<ClassifiedReplica> getReplicas(long blockId) {
        return cluster.locations().getReplicas(blockId);
    }

    @Nullable
    ClassifiedReplica findReplica(long blockId, int nodeIndex) {
        return getReplicas(blockId).stream()
                .filter(classified -> classified.nodeIndex() == nodeIndex)
                .findFirst()
                .orElse(null);
    }

    /** Returns whether the node has reported a replica with the stamp of {@code version}, and at least its length. */
    boolean isReported(int nodeIndex, ReplicaVersion version) {
        ClassifiedReplica reported = findReplica(version.getBlockId(), nodeIndex);
        return reported != null
                && reported.replica().stamp() == version.getGenerationStamp()
                && reported.replica().length() >= version.getLength();
    }

    /** An order's result can overtake its node's report. Runs {@code next} once {@code isReported} holds, or after a timeout. */
    void awaitReports(BooleanSupplier isReported, Runnable next) {
        pollReports(isReported, getNowNanos() + REPORT_TIMEOUT.toNanos(), next);
    }

    long getNowNanos() {
        return cluster.runtime().getClock().nowNanos();
    }

    private void pollReports(BooleanSupplier isReported, long deadlineNanos, Runnable next) {
        if (!editLog.isOpen()) {
            return;
        }
        if (isReported.getAsBoolean() || getNowNanos() - deadlineNanos >= 0) {
            next.run();
        } else {
            cluster.applyLoop().schedule(REPORT_POLL_INTERVAL, () -> pollReports(isReported, deadlineNanos, next));
        }
    }
}

package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.List;
import org.keelfs.core.BlockId;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.membership.Roster;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.proto.ReplicaBounds;
import org.keelfs.metadata.proto.RosterEdit;
import org.keelfs.metadata.proto.VolumeSet;

/**
 * Journals the replica bounds that removals, failed copies and returning volumes have outdated, also in safe mode. Copy orders and
 * pipelines raise a bound with their own records. Called on the apply thread.
 */
final class ReplicaBoundWriter implements AutoCloseable {
    /** Lets the loop run the calls that are waiting. */
    private static final Duration SLICE_DELAY = Duration.ofNanos(400_000);

    private static final int MAX_BLOCKS_PER_SLICE = 2048;

    /** No record is appended while the journal is this far behind. */
    private static final long MAX_UNCOMMITTED_BYTES = 256 << 10;

    private final ClusterView cluster;
    private final RepairEvidence evidence;
    private final UnreportedReplicas unreported;
    private final NodeCounter nodeCounter;
    private final CopyScheduler copies;
    private final EditLog editLog;
    private final BlockAssessment assessment;
    private int lastSlot;

    /** How often the cyclic order must still wrap until the last {@link #beginPass} is complete. */
    private int remainingWrapCount;

    private boolean sliceScheduled;
    private boolean closed;

    ReplicaBoundWriter(
            ClusterView cluster,
            RepairEvidence evidence,
            NodeCounter nodeCounter,
            CopyScheduler copies,
            EditLog editLog) {
        this.cluster = cluster;
        this.evidence = evidence;
        this.nodeCounter = nodeCounter;
        this.copies = copies;
        this.editLog = editLog;
        unreported = evidence.getUnreportedReplicas();
        assessment = new BlockAssessment(cluster, evidence);
    }

    /**
     * Assesses a block in {@code block}, and saves its limit of unreported replicas if its bound or its deficit can depend on that.
     * Returns false unless the block is closed. It appends no record.
     */
    boolean assessAndLimitBlock(BlockAssessment block, long blockId, NodeCounts counts) {
        if (!block.assessBlock(blockId)) {
            return false;
        }
        if (block.getShortfall() <= 0 && block.hasExactBound()) {
            return true;
        }
        int bound = limitBlock(block, blockId, counts);
        if (needsRecord(blockId, bound)) {
            unreported.getOutdatedSlots().add(BlockId.getSlot(blockId));
        }
        return true;
    }

    /** Starts a pass over the bounds that are marked as outdated now. Later marks, which may never end, do not prolong it. */
    void beginPass() {
        remainingWrapCount = 2;
    }

    /** Returns whether the bounds of the last {@link #beginPass} are journaled. */
    boolean isPassComplete() {
        return remainingWrapCount == 0 || isIdle();
    }

    void resumeWork() {
        if (!sliceScheduled && !isIdle()) {
            sliceScheduled = true;
            cluster.applyLoop().schedule(SLICE_DELAY, this::runSlice);
        }
    }

    @Override
    public void close() {
        closed = true;
    }

    private boolean isIdle() {
        return unreported.getOutdatedSlots().size() == 0;
    }

    private void runSlice() {
        sliceScheduled = false;
        if (closed) {
            return;
        }
        if (editLog.getUncommittedBytes() < MAX_UNCOMMITTED_BYTES) {
            journalBounds();
        }
        resumeWork();
    }

    private void journalBounds() {
        unreported.clearLimitsAfterRestore();
        // A node without a replica must be among the removed nodes of a bound that excludes it.
        copies.sendOrders();
        NodeCounts counts = nodeCounter.countNodes();
        ReplicaBounds.Builder bounds = ReplicaBounds.newBuilder();
        SliceBudget budget = new SliceBudget(cluster, MAX_BLOCKS_PER_SLICE);
        while (budget.tryTakeBlock()) {
            int slot = unreported.getOutdatedSlots().poll(cluster.blocks().getSlotCount());
            if (slot < 0) {
                remainingWrapCount = 0;
                break;
            }
            remainingWrapCount -= remainingWrapCount > 0 && slot <= lastSlot ? 1 : 0;
            lastSlot = slot;
            long blockId = cluster.blocks().getBlockIdAt(slot);
            int bound = limitBlock(assessment, blockId, counts);
            // A returning replica is journaled even under an equal bound, because it outdates the other servers'
            // limits.
            if (needsRecord(blockId, bound) || (isStorable(bound) && assessment.hasUncountedReplica())) {
                bounds.addBlockIds(blockId).addBounds(bound).addRemovedNodeMasks(getRemovedNodeMask(blockId));
            }
        }
        if (bounds.getBoundsCount() > 0) {
            journalFailedVolumes();
            editLog.append(
                    EditRecord.newBuilder().setRoster(RosterEdit.newBuilder().setReplicaBounds(bounds)));
        }
    }

    /** Precedes the bounds that exclude the volumes, so that a restarted server adds their replicas again if they return. */
    private void journalFailedVolumes() {
        List<Integer> volumeIndexes = cluster.accounting().findUnjournaledFailures();
        if (!volumeIndexes.isEmpty()) {
            editLog.append(EditRecord.newBuilder()
                    .setRoster(RosterEdit.newBuilder()
                            .setFailed(VolumeSet.newBuilder().addAllVolumeIndexes(volumeIndexes))));
        }
    }

    /** Assesses the block, saves its limit, and returns the bound that it should have, or {@link BlockTable#UNKNOWN_BOUND}. */
    private int limitBlock(BlockAssessment block, long blockId, NodeCounts counts) {
        // In this order, a report that arrives in between cannot hide a replica.
        IntList boundedNodes = copies.getJournaledTargetNodes(blockId);
        IntList expectedNodes = new IntArrayList(evidence.getAwaitedNodes(blockId));
        for (int position = 0; position < expectedNodes.size(); position++) {
            if (!mayHaveLeftBound(expectedNodes.getInt(position))) {
                boundedNodes.add(expectedNodes.getInt(position));
            }
        }
        expectedNodes.addAll(boundedNodes);
        if (!block.assessBlock(blockId)) {
            return BlockTable.UNKNOWN_BOUND;
        }
        int bound = block.computeBound(counts, expectedNodes);
        if (bound != BlockTable.UNKNOWN_BOUND) {
            unreported.lowerLimit(blockId, block.countUnreportedReplicas(counts, boundedNodes));
            if (block.hasUnseenRemoval() && isStorable(cluster.blocks().getReplicaBound(blockId))) {
                unreported.addRemovedNodes(blockId, UnreportedReplicas.ALL_NODES_MASK);
            }
        }
        return bound;
    }

    /** The removals under an unknown bound were never journaled. */
    private int getRemovedNodeMask(long blockId) {
        return cluster.blocks().getReplicaBound(blockId) == BlockTable.UNKNOWN_BOUND
                ? UnreportedReplicas.ALL_NODES_MASK
                : unreported.getRemovedNodeMask(blockId);
    }

    /** A replayed close awaits a member even if the volume with its replica has failed or been lost since. */
    private boolean mayHaveLeftBound(int nodeIndex) {
        Roster roster = cluster.roster();
        boolean isNodeAbsent = roster.isAbsent(nodeIndex);
        return roster.hasVolume(
                roster.getNode(nodeIndex), volume -> volume.isLost() || (volume.isAbsent() && !isNodeAbsent));
    }

    private boolean needsRecord(long blockId, int bound) {
        return isStorable(bound) && bound != cluster.blocks().getReplicaBound(blockId);
    }

    private boolean isStorable(int bound) {
        return bound != BlockTable.UNKNOWN_BOUND
                && cluster.blocks().getFeatureVersion().isAtLeast(FeatureVersion.REPLICA_BOUNDS);
    }
}

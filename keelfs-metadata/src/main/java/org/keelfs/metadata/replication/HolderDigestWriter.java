package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.function.LongConsumer;
import org.keelfs.core.BlockId;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.block.HolderDigest;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.proto.HolderDigests;
import org.keelfs.metadata.proto.ReplicaBounds;
import org.keelfs.metadata.proto.RosterEdit;

/**
 * Journals the holder digests that removals, failed copies and further replicas have outdated, also in safe mode. Copy orders and
 * pipelines set a digest with their own records. Called on the apply thread.
 */
final class HolderDigestWriter implements AutoCloseable {
    /** Lets the loop run the calls that are waiting. */
    private static final Duration SLICE_DELAY = Duration.ofNanos(400_000);

    private static final int MAX_BLOCKS_PER_SLICE = 2048;

    /** No record is appended while the journal is this far behind. */
    private static final long MAX_UNCOMMITTED_BYTES = 256 << 10;

    private final ClusterView cluster;
    private final SlotSet outdatedSlots;
    private final NodeCounter nodeCounter;
    private final HolderTracker holders;
    private final CopyScheduler copies;
    private final EditLog editLog;
    private final LongConsumer blockEnqueuer;
    private final BlockAssessment assessment;

    private int lastSlot;

    /** How often the cyclic order must still wrap until the last {@link #beginPass} is complete. */
    private int remainingWrapCount;

    private boolean sliceScheduled;
    private boolean closed;

    /** {@code blockEnqueuer} gets each block whose new digest can end a wait for a node. */
    HolderDigestWriter(
            ClusterView cluster,
            RepairEvidence evidence,
            NodeCounter nodeCounter,
            HolderTracker holders,
            CopyScheduler copies,
            EditLog editLog,
            LongConsumer blockEnqueuer) {
        this.cluster = cluster;
        this.nodeCounter = nodeCounter;
        this.holders = holders;
        this.copies = copies;
        this.editLog = editLog;
        this.blockEnqueuer = blockEnqueuer;
        outdatedSlots = evidence.getOutdatedSlots();
        assessment = new BlockAssessment(cluster, evidence);
    }

    /** Has the block's digest computed again. It appends no record. */
    void markOutdated(long blockId) {
        outdatedSlots.add(BlockId.getSlot(blockId));
        resumeWork();
    }

    /** Starts a pass over the digests that are marked as outdated now. Later marks, which may never end, do not prolong it. */
    void beginPass() {
        remainingWrapCount = 2;
    }

    /** Returns whether the digests of the last {@link #beginPass} are journaled. */
    boolean isPassComplete() {
        return remainingWrapCount == 0 || outdatedSlots.size() == 0;
    }

    void resumeWork() {
        if (!sliceScheduled && outdatedSlots.size() > 0) {
            sliceScheduled = true;
            cluster.applyLoop().schedule(SLICE_DELAY, this::runSlice);
        }
    }

    @Override
    public void close() {
        closed = true;
    }

    private void runSlice() {
        if (!closed && editLog.getUncommittedBytes() < MAX_UNCOMMITTED_BYTES) {
            journalDigests();
        }
        sliceScheduled = closed;
        resumeWork();
    }

    private void journalDigests() {
        copies.sendOrders();
        NodeCounts counts = nodeCounter.countNodes();
        HolderDigests.Builder digests = HolderDigests.newBuilder();
        ReplicaBounds.Builder bounds = ReplicaBounds.newBuilder();
        LongList deniedBlockIds = new LongArrayList();
        SliceBudget budget = new SliceBudget(cluster, MAX_BLOCKS_PER_SLICE);
        while (budget.tryTakeBlock()) {
            int slot = outdatedSlots.poll(cluster.blocks().getSlotCount());
            if (slot < 0) {
                remainingWrapCount = 0;
                break;
            }
            remainingWrapCount -= remainingWrapCount > 0 && slot <= lastSlot ? 1 : 0;
            lastSlot = slot;
            long blockId = cluster.blocks().getBlockIdAt(slot);
            if (!cluster.hasHolderDigests()) {
                if (assessment.assessBlock(blockId) && assessment.mayExceedReplicaBound()) {
                    bounds.addBlockIds(blockId).addBounds(BlockTable.ALL_NODES_BOUND);
                }
            } else if (cluster.isClosed(blockId)) {
                int digest = holders.computeDigest(blockId, copies.getPossibleTargetNodes(blockId), counts);
                if (digest != cluster.blocks().getHolderDigest(blockId)) {
                    digests.addBlockIds(blockId).addDigests(digest);
                } else if (holders.needsMoreDenials()) {
                    continue;
                }
            } else if (cluster.hasUncountedReplicaOfAppend(blockId)
                    && cluster.blocks().getHolderDigest(blockId) != HolderDigest.UNKNOWN) {
                digests.addBlockIds(blockId).addDigests(HolderDigest.UNKNOWN);
            }
            if (holders.removeDenials(blockId)) {
                deniedBlockIds.add(blockId);
            }
        }
        if (digests.getBlockIdsCount() > 0) {
            copies.getJournal().appendEdit(RosterEdit.newBuilder().setHolderDigests(digests));
        } else if (bounds.getBlockIdsCount() > 0) {
            copies.getJournal().appendEdit(RosterEdit.newBuilder().setReplicaBounds(bounds));
        }
        deniedBlockIds.forEach(blockEnqueuer);
    }
}

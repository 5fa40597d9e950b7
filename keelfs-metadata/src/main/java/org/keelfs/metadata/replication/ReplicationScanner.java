package org.keelfs.metadata.replication;

import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.metadata.block.BlockTable;

/**
 * Scans the block table on a quarter of the processors and at a low priority, so that client calls do not notice. No list
 * of a node's blocks is maintained; this pass finds the blocks that a change of nodes affects.
 */
final class ReplicationScanner {
    private static final int MIN_SLOTS_PER_TASK = 1 << 18;

    private final ClusterView cluster;
    private final RepairEvidence evidence;

    ReplicationScanner(ClusterView cluster, RepairEvidence evidence) {
        this.cluster = cluster;
        this.evidence = evidence;
    }

    /**
     * Starts a pass. The call and {@code callback} run on the apply thread.
     *
     * @param queue if present, is brought up to date with the blocks that need work
     */
    void scanBlocks(
            NodeCounts counts,
            BitSet presumedAbsentVolumes,
            int maxListedCount,
            @Nullable QueuedSlots queue,
            Consumer<ReplicationScan> callback) {
        NodeRuntime runtime = cluster.runtime();
        int slotCount = cluster.blocks().getSlotCount();
        int threadCount = Math.max(1, runtime.getProcessorCount() / 4);
        int taskCount = Math.clamp(slotCount / MIN_SLOTS_PER_TASK, 1, threadCount);
        int slotsPerTask = Math.ceilDiv(slotCount, taskCount * Long.SIZE) * Long.SIZE;
        Executor pool = runtime.getBackgroundPool("replication-scan", threadCount);
        ReplicationScan[] parts = new ReplicationScan[taskCount];
        AtomicInteger unfinishedCount = new AtomicInteger(taskCount);
        IntStream.range(0, taskCount)
                .forEach(taskIndex -> pool.execute(() -> {
                    BlockCounter counter =
                            new BlockCounter(cluster, evidence, counts, presumedAbsentVolumes, maxListedCount);
                    HealthyBlockFilter filter = new HealthyBlockFilter(cluster, presumedAbsentVolumes);
                    int toSlot = Math.min(slotCount, (taskIndex + 1) * slotsPerTask);
                    for (int firstSlot = taskIndex * slotsPerTask; firstSlot < toSlot; firstSlot += Long.SIZE) {
                        scanBatch(firstSlot, Math.min(Long.SIZE, toSlot - firstSlot), filter, counter, queue);
                    }
                    parts[taskIndex] = counter.getTotals();
                    if (unfinishedCount.decrementAndGet() == 0) {
                        ReplicationScan scan = new ReplicationScan(maxListedCount);
                        Arrays.stream(parts).forEach(scan::addAll);
                        cluster.applyLoop().execute(() -> callback.accept(scan));
                    }
                }));
    }

    /** The slots leave the queue before they are read, so an event that enqueues one meanwhile is never lost. */
    private void scanBatch(
            int firstSlot,
            int slotCount,
            HealthyBlockFilter filter,
            BlockCounter counter,
            @Nullable QueuedSlots queue) {
        long batchBits = -1L >>> -slotCount;
        if (queue != null) {
            queue.removeAll(firstSlot, batchBits);
        }
        long healthyBits =
                ~evidence.getPendingDeletions().getSlotBits(firstSlot) & filter.findHealthySlots(firstSlot, slotCount);
        counter.getTotals().addHealthyBlocks(Long.bitCount(healthyBits));
        for (long otherBits = ~healthyBits & batchBits; otherBits != 0; otherBits &= otherBits - 1) {
            int slot = firstSlot + Long.numberOfTrailingZeros(otherBits);
            long blockId = cluster.blocks().getBlockIdAt(slot);
            RepairPriority priority = blockId == BlockTable.NO_BLOCK ? null : counter.addAndClassifyBlock(blockId);
            if (priority != null && queue != null) {
                queue.getSlots(priority).add(slot);
            }
        }
    }
}

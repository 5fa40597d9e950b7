package org.keelfs.metadata.replication;

import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.metadata.block.BlockTable;

/**
 * Takes a {@link ReplicationScan} on a quarter of the processors and at a low priority, so that client calls do not notice. There is no list of a
 * node's blocks or of under-replicated blocks to maintain; this pass replaces both.
 */
final class ReplicationScanner {
    private static final int MIN_SLOTS_PER_TASK = 1 << 18;

    private final ClusterView cluster;
    private final RepairEvidence evidence;
    private final RandomGenerator random;

    ReplicationScanner(ClusterView cluster, RepairEvidence evidence) {
        this.cluster = cluster;
        this.evidence = evidence;
        random = cluster.runtime().createRandom();
    }

    /** Starts a pass. The call and {@code callback} run on the apply thread. */
    void scanBlocks(
            NodeCounts counts,
            BitSet presumedAbsentVolumes,
            int maxUnreadableCount,
            Consumer<ReplicationScan> callback) {
        NodeRuntime runtime = cluster.runtime();
        int slotCount = cluster.blocks().getSlotCount();
        int threadCount = Math.max(1, runtime.getProcessorCount() / 4);
        int taskCount = Math.clamp(slotCount / MIN_SLOTS_PER_TASK, 1, threadCount);
        int slotsPerTask = Math.ceilDiv(slotCount, taskCount);
        // Blocks that cannot be repaired must not fill the candidate lists of every pass.
        int rotation = random.nextInt(slotsPerTask);
        Executor pool = runtime.getBackgroundPool("replication-scan", threadCount);
        ReplicationScan[] parts = new ReplicationScan[taskCount];
        AtomicInteger unfinishedCount = new AtomicInteger(taskCount);
        IntStream.range(0, taskCount)
                .forEach(taskIndex -> pool.execute(() -> {
                    ReplicationScan part =
                            new ReplicationScan(ReplicationScan.MAX_CANDIDATE_COUNT / taskCount, maxUnreadableCount);
                    int fromSlot = taskIndex * slotsPerTask;
                    int toSlot = Math.min(slotCount, fromSlot + slotsPerTask);
                    int startSlot = Math.min(toSlot, fromSlot + rotation);
                    scanSlots(startSlot, toSlot, presumedAbsentVolumes, counts, part);
                    scanSlots(fromSlot, startSlot, presumedAbsentVolumes, counts, part);
                    parts[taskIndex] = part;
                    if (unfinishedCount.decrementAndGet() == 0) {
                        ReplicationScan scan =
                                new ReplicationScan(ReplicationScan.MAX_CANDIDATE_COUNT, maxUnreadableCount);
                        Arrays.stream(parts).forEach(scan::addAll);
                        cluster.applyLoop().execute(() -> callback.accept(scan));
                    }
                }));
    }

    private void scanSlots(
            int fromSlot, int toSlot, BitSet presumedAbsentVolumes, NodeCounts counts, ReplicationScan scan) {
        BlockTable blocks = cluster.blocks();
        HealthyBlockFilter filter = new HealthyBlockFilter(cluster, presumedAbsentVolumes);
        BlockAssessment assessment = new BlockAssessment(cluster, evidence, presumedAbsentVolumes);
        for (int firstSlot = fromSlot; firstSlot < toSlot; firstSlot += Long.SIZE) {
            int batchSlotCount = Math.min(Long.SIZE, toSlot - firstSlot);
            long healthyBits = filter.findHealthySlots(firstSlot, batchSlotCount);
            scan.addHealthyBlocks(Long.bitCount(healthyBits));
            for (long otherBits = ~healthyBits & (-1L >>> -batchSlotCount);
                    otherBits != 0;
                    otherBits &= otherBits - 1) {
                long blockId = blocks.getBlockIdAt(firstSlot + Long.numberOfTrailingZeros(otherBits));
                if (blockId == BlockTable.NO_BLOCK) {
                    continue;
                }
                if (assessment.assessBlock(blockId)) {
                    scan.addClosedBlock(assessment, counts, blocks);
                } else {
                    scan.addOpenBlock(
                            PipelineAssessment.assessBlock(cluster, evidence, presumedAbsentVolumes, blockId));
                }
            }
        }
    }
}

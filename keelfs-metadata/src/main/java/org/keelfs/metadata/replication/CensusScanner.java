package org.keelfs.metadata.replication;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.metadata.block.BlockTable;

/**
 * Takes a {@link BlockCensus} on a quarter of the processors, so that client calls do not notice. There is no list of a
 * node's blocks or of under-replicated blocks to maintain; this pass replaces both.
 */
final class CensusScanner {
    private static final int MIN_SLOTS_PER_TASK = 1 << 18;

    private final ClusterView cluster;
    private final RepairEvidence evidence;
    private final RandomGenerator random;

    CensusScanner(ClusterView cluster, RepairEvidence evidence) {
        this.cluster = cluster;
        this.evidence = evidence;
        random = cluster.runtime().createRandom();
    }

    /** Starts a pass. The call and {@code callback} run on the apply thread. */
    void takeCensus(
            NodeCounts counts, BitSet presumedAbsentVolumes, int maxUnreadableCount, Consumer<BlockCensus> callback) {
        NodeRuntime runtime = cluster.runtime();
        int slotCount = cluster.blocks().getSlotCount();
        int taskCount = Math.clamp(slotCount / MIN_SLOTS_PER_TASK, 1, Math.max(1, runtime.getProcessorCount() / 4));
        int slotsPerTask = Math.ceilDiv(slotCount, taskCount);
        // Blocks that cannot be repaired must not fill the candidate lists of every pass.
        int rotation = random.nextInt(slotsPerTask);
        runtime.getWorkerPool("census", 1).execute(() -> {
            BlockCensus[] parts = new BlockCensus[taskCount];
            runtime.runParallel(taskCount, taskIndex -> {
                BlockCensus part = new BlockCensus(BlockCensus.MAX_CANDIDATE_COUNT / taskCount, maxUnreadableCount);
                int fromSlot = taskIndex * slotsPerTask;
                int toSlot = Math.min(slotCount, fromSlot + slotsPerTask);
                int startSlot = Math.min(toSlot, fromSlot + rotation);
                scanSlots(startSlot, toSlot, presumedAbsentVolumes, counts, part);
                scanSlots(fromSlot, startSlot, presumedAbsentVolumes, counts, part);
                parts[taskIndex] = part;
            });
            BlockCensus census = new BlockCensus(BlockCensus.MAX_CANDIDATE_COUNT, maxUnreadableCount);
            Arrays.stream(parts).forEach(census::addAll);
            cluster.applyLoop().execute(() -> callback.accept(census));
        });
    }

    private void scanSlots(
            int fromSlot, int toSlot, BitSet presumedAbsentVolumes, NodeCounts counts, BlockCensus census) {
        BlockTable blocks = cluster.blocks();
        HealthyBlockFilter filter = new HealthyBlockFilter(cluster, presumedAbsentVolumes);
        BlockAssessment assessment = new BlockAssessment(cluster, evidence, presumedAbsentVolumes);
        int irregularSlot = cluster.locations().findIrregularSlot(fromSlot, toSlot);
        for (int slot = fromSlot; slot < toSlot; slot++) {
            boolean isIrregular = slot == irregularSlot;
            if (isIrregular) {
                irregularSlot = cluster.locations().findIrregularSlot(slot + 1, toSlot);
            }
            long blockId = blocks.getBlockIdAt(slot);
            if (blockId == BlockTable.NO_BLOCK) {
                continue;
            }
            if (!isIrregular && filter.isHealthy(blockId)) {
                census.addHealthyBlock();
            } else if (assessment.assessBlock(blockId)) {
                census.addClosedBlock(assessment, counts, blocks);
            } else {
                census.addOpenBlock(blocks.getMembers(blockId));
            }
        }
    }
}

package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.BlockId;

/** Assesses blocks one at a time, and adds each to a {@link ReplicationScan}. Used by one thread. */
public final class BlockCounter {
    private final ClusterView cluster;
    private final RepairEvidence evidence;
    private final NodeCounts counts;
    private final BitSet presumedAbsentVolumes;

    private final boolean hasUnreportedVolume;
    private final BlockAssessment assessment;
    private final ReplicationScan scan;

    /** It also marks the holder digests that seem outdated. */
    BlockCounter(
            ClusterView cluster,
            RepairEvidence evidence,
            NodeCounts counts,
            BitSet presumedAbsentVolumes,
            int maxListedCount) {

        this.cluster = cluster;
        this.evidence = evidence;
        this.counts = counts;
        this.presumedAbsentVolumes = presumedAbsentVolumes;
        hasUnreportedVolume = counts.unaccountedNodeCount() > 0
                || presumedAbsentVolumes.stream()
                        .mapToObj(cluster.roster()::getVolume)
                        .anyMatch(volume ->
                                volume.isLost() && !cluster.accounting().isPresent(volume));
        assessment = new BlockAssessment(cluster, evidence, presumedAbsentVolumes);
        scan = new ReplicationScan(maxListedCount);
    }

    public ReplicationScan getTotals() {
        return scan;
    }

    public void addBlock(long blockId) {
        RepairPriority _ = addAndClassifyBlock(blockId);
    }

    /** Returns the priority of the work that the block needs, or null. */
    @Nullable
    RepairPriority addAndClassifyBlock(long blockId) {
        if (!assessment.assessBlock(blockId)) {
            scan.addOpenBlock(
                    PipelineAssessment.assessBlock(cluster, evidence, presumedAbsentVolumes, blockId), cluster);
            if (cluster.hasHolderDigests() && cluster.hasUncountedReplicaOfAppend(blockId)) {
                evidence.getOutdatedSlots().add(BlockId.getSlot(blockId));
            }
            return null;
        }
        if (seemsDigestOutdated(blockId)) {
            evidence.getOutdatedSlots().add(BlockId.getSlot(blockId));
        }
        RepairPriority priority = assessment.findPriority(counts);
        scan.addClosedBlock(assessment, priority, counts, hasUnreportedVolume, cluster.blocks());
        return priority;
    }

    /** Running copies and awaited nodes are known only on the apply thread. */
    private boolean seemsDigestOutdated(long blockId) {
        return cluster.hasHolderDigests()
                ? assessment.computeDigest(counts, IntList.of(), IntList.of(), IntList.of())
                        != cluster.blocks().getHolderDigest(blockId)
                : assessment.mayExceedReplicaBound();
    }
}

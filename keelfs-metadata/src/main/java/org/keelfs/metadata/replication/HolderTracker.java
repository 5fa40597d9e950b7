package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.keelfs.core.BlockId;
import org.keelfs.metadata.block.HolderDigest;

/** Computes the holder digest that a closed block should have, from its reports and this epoch's orders. Called on the apply thread. */
final class HolderTracker {
    private final ClusterView cluster;
    private final RepairEvidence evidence;
    private final NodeCounter nodeCounter;
    private final BlockAssessment assessment;

    /** The nodes that have said that they have no replica, until the block's next digest. They also help to decode the present one. */
    private final Long2ObjectMap<IntList> denyingNodesByBlockId = new Long2ObjectOpenHashMap<>();

    HolderTracker(ClusterView cluster, RepairEvidence evidence, NodeCounter nodeCounter) {
        this.cluster = cluster;
        this.evidence = evidence;
        this.nodeCounter = nodeCounter;
        assessment = new BlockAssessment(cluster, evidence);
    }

    /** Records that the node has no replica of the closed block, although one of its volumes may be unreported. */
    void recordDenial(long blockId, int nodeIndex) {
        if (cluster.isClosed(blockId)
                && cluster.blocks().getHolderDigest(blockId) != HolderDigest.UNKNOWN
                && !nodeCounter.countNodes().possibleHolders().isEmpty()) {
            denyingNodesByBlockId
                    .computeIfAbsent(blockId, _ -> new IntArrayList(1))
                    .add(nodeIndex);
        }
        evidence.getOutdatedSlots().add(BlockId.getSlot(blockId));
    }

    /** Forgets the block's denials, and returns whether it had any. */
    boolean removeDenials(long blockId) {
        return denyingNodesByBlockId.remove(blockId) != null;
    }

    /** Returns whether the last computation has kept a digest that further denials can make decodable. */
    boolean needsMoreDenials() {
        return assessment.hasKeptUndecodedDigest();
    }

    /** Returns the digest of a closed block that is being copied to {@code targetNodes}, which its journaled digest names. */
    int computeDigest(long blockId, IntList targetNodes, NodeCounts counts) {
        return computeDigest(blockId, targetNodes, IntList.of(), counts);
    }

    /** Like {@link #computeDigest}, for the record that orders a further copy to {@code newTargetNode}. */
    int computeDigestForCopy(long blockId, IntList targetNodes, int newTargetNode, NodeCounts counts) {
        return cluster.hasHolderDigests()
                ? computeDigest(blockId, targetNodes, IntList.of(newTargetNode), counts)
                : HolderDigest.UNKNOWN;
    }

    private int computeDigest(long blockId, IntList targetNodes, IntList addedNodes, NodeCounts counts) {
        // In this order, a report that arrives in between cannot hide a replica.
        IntList expectedNodes = new IntArrayList(evidence.getAwaitedNodes(blockId));
        expectedNodes.addAll(targetNodes);
        boolean hasUnflaggedReplica = evidence.hasUnreportedShorterReplica(blockId)
                && !cluster.blocks().hasShorterReplicasFlag(blockId);
        return !hasUnflaggedReplica && assessment.assessBlock(blockId)
                ? assessment.computeDigest(
                        counts, expectedNodes, denyingNodesByBlockId.getOrDefault(blockId, IntList.of()), addedNodes)
                : HolderDigest.UNKNOWN;
    }
}

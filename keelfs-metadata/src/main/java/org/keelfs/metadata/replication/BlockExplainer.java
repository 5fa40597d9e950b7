package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.keelfs.metadata.membership.RosterNode;

/** Puts the repair gate's and the delete protocol's view of one block into words. Called on the apply thread. */
final class BlockExplainer {
    private static final int MAX_LISTED_NODE_COUNT = 10;

    private final ClusterView cluster;
    private final RepairEvidence evidence;
    private final RepairQueue queue;
    private final NodeCounts counts;
    private final BlockAssessment block;

    BlockExplainer(ClusterView cluster, RepairEvidence evidence, RepairQueue queue, NodeCounts counts) {
        this.cluster = cluster;
        this.evidence = evidence;
        this.queue = queue;
        this.counts = counts;
        block = new BlockAssessment(cluster, evidence);
    }

    List<String> explainBlock(long blockId) {
        List<String> sentences = new ArrayList<>();
        if (block.assessBlock(blockId)) {
            sentences.add(explainCopying());
            sentences.add(explainDeletion());
        } else if (cluster.blocks().exists(blockId)) {
            sentences.add("The block is open, with the pipeline "
                    + formatNodes(IntList.of(cluster.blocks().getMembers(blockId)))
                    + ". Nothing is copied or deleted until it is closed.");
        } else {
            sentences.add("No file has this block. Its OBSOLETE replicas are deleted; UNKNOWN ones never are.");
        }
        if (cluster.safeMode().isOn()) {
            sentences.add("Safe mode is on, so no order is sent.");
        } else if (!queue.getBarrier().hasPassed()) {
            sentences.add("This server has just become active, and first waits for every node's latest changes.");
        }
        return sentences;
    }

    private String explainCopying() {
        IntList copyTargets = queue.getCopies().getTargetNodes(block.getBlockId());
        IntList awaitedNodes = IntList.of(evidence.getAwaitedNodes(block.getBlockId()));
        String summary = block.getCountedNodes().size() + " of " + block.getTarget() + " replicas count. ";
        if (!copyTargets.isEmpty()) {
            return summary + "It is being copied to " + formatNodes(copyTargets) + ".";
        }
        if (block.needsAnotherRack(counts)) {
            return summary + "They share a rack, so it is due for a copy to another rack.";
        }
        if (block.getShortfall() <= 0) {
            return summary
                    + (block.getAbsentCount() == 0
                            ? "No copy is needed."
                            : block.getAbsentCount()
                                    + " of them are being deleted, or on absent volumes and count until those are declared lost.");
        }
        if (block.getDeficit(counts) <= awaitedNodes.size() && !awaitedNodes.isEmpty()) {
            return summary + "Waiting for the report of " + formatNodes(awaitedNodes) + ".";
        }
        if (counts.unaccountedNodeCount() > 0 && block.getReplicaCount() == 0) {
            IntList unaccountedNodes = IntArrayList.toList(
                    cluster.accounting().getUnaccountedNodes().stream().mapToInt(RosterNode::index));
            return summary + "Waiting for " + formatNodes(unaccountedNodes) + ", which may hold the others.";
        }
        if (block.getReplicaCount() == 0) {
            return summary + "Every node is accounted for, so the block is lost unless a lost node returns.";
        }
        if (block.getDeficit(counts) == 0) {
            return summary + "Waiting for the report of "
                    + formatNodes(block.findUnreportedNodes(counts, Integer.MAX_VALUE))
                    + ", which may hold the others.";
        }
        return summary + "The deficit is " + block.getDeficit(counts) + ". " + explainWaitReason();
    }

    private String explainWaitReason() {
        if (IntStream.concat(
                        block.getCountedNodes().intStream(),
                        block.getLeavingNodes().intStream())
                .noneMatch(cluster.liveness()::isResponsive)) {
            return "No node with a current replica is reachable.";
        }
        return counts.writableNodeCount() <= block.getCountedNodes().size()
                ? "Only " + counts.writableNodeCount() + " nodes accept new replicas."
                : "It waits for a free source and a free target.";
    }

    private String explainDeletion() {
        int surplusCount = block.findOutdatedReplicas().size() + Math.max(0, -block.getShortfall());
        if (surplusCount == 0) {
            return "There is nothing to delete.";
        }
        String subject = surplusCount + " excess, stale or corrupt replicas ";
        if (queue.getTrimmer().isTrimming(block.getBlockId())) {
            return subject + "are being deleted, once the survivors have confirmed.";
        }
        long reachableCount = block.getCountedNodes()
                .intStream()
                .filter(nodeIndex -> ReplicaTrimmer.canSurvive(cluster, block, nodeIndex))
                .count();
        return reachableCount < block.getTarget()
                ? subject + "are kept, because only " + reachableCount + " of " + block.getTarget()
                        + " survivors could confirm."
                : subject + "are due for deletion, on the nodes that are reachable.";
    }

    private String formatNodes(IntList nodeIndexes) {
        String names = nodeIndexes
                .intStream()
                .limit(MAX_LISTED_NODE_COUNT)
                .mapToObj(nodeIndex -> cluster.roster().getNode(nodeIndex).name())
                .collect(Collectors.joining(", "));
        return nodeIndexes.size() > MAX_LISTED_NODE_COUNT
                ? names + " and " + (nodeIndexes.size() - MAX_LISTED_NODE_COUNT) + " more"
                : names;
    }
}

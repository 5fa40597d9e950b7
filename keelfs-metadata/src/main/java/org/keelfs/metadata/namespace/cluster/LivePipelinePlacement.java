package org.keelfs.metadata.namespace.cluster;

import com.google.common.primitives.Ints;
import org.keelfs.metadata.namespace.FileBlocks;
import org.keelfs.metadata.placement.BlockPlacement;
import org.keelfs.metadata.placement.NodeHealth;

/** The {@link PipelinePlacement} of a running, active server. */
public record LivePipelinePlacement(BlockPlacement placement, NodeHealth health) implements PipelinePlacement {
    @Override
    public int[] chooseTargets(
            int count, long blockBytes, int[] existingNodes, int[] excludedNodes, String clientHost) {
        if (existingNodes.length > 0) {
            return placement.chooseReplacements(count, blockBytes, existingNodes, excludedNodes);
        }
        health.recordExclusions(excludedNodes);
        int[] nodes = placement.chooseTargets(count, blockBytes, clientHost, existingNodes, excludedNodes);

        // A client excludes a node long after it has recovered, HBase for six hours.
        int missingCount = FileBlocks.computeMinReplicaCount(count) - nodes.length;
        return missingCount <= 0 || excludedNodes.length == 0
                ? nodes
                : Ints.concat(nodes, placement.chooseTargets(missingCount, blockBytes, clientHost, nodes, new int[0]));
    }

    @Override
    public int getWritableNodeCount() {
        return placement.getWritableNodeCount();
    }

    @Override
    public void recordAbandonedPipeline(int[] members) {
        health.recordAbandonedPipeline(members);
    }

    @Override
    public void recordPipelineChange(int[] oldMembers, int[] newMembers) {
        health.recordPipelineChange(oldMembers, newMembers);
    }
}

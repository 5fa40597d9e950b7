package org.keelfs.metadata.replication;

import org.keelfs.metadata.placement.BlockPlacement;

/**
 * The facts about the whole cluster that a block's assessment depends on, in a form that any thread may read.
 *
 * @param unaccountedNodeCount the nodes with a volume that is neither reported nor declared lost
 */
record NodeCounts(int unaccountedNodeCount, int writableNodeCount, int writableRackCount) {
    /** Called on the apply thread. */
    static NodeCounts take(ClusterView cluster, BlockPlacement placement) {
        return new NodeCounts(
                cluster.accounting().getUnaccountedNodeCount(),
                placement.getWritableNodeCount(),
                placement.getWritableRackCount());
    }
}

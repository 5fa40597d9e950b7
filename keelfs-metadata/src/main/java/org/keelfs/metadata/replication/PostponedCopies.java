package org.keelfs.metadata.replication;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.placement.BlockPlacement;

/**
 * Tracks whether a block has left the queue for lack of a source or a target. Only a scan queues it again, and a node that resumes
 * after a pause causes no other event. Called on the apply thread.
 */
final class PostponedCopies {
    private final ClusterView cluster;
    private final BlockPlacement placement;

    /** Two bits for each node: it cannot be a source, and it cannot be a target. Null unless a copy is postponed. */
    private @Nullable BitSet unusableRoles;

    PostponedCopies(ClusterView cluster, BlockPlacement placement) {
        this.cluster = cluster;
        this.placement = placement;
    }

    void addCopy() {
        if (unusableRoles == null) {
            unusableRoles = findUnusableRoles();
        }
    }

    boolean isEmpty() {
        return unusableRoles == null;
    }

    /** Call it before a scan that queues the blocks again. */
    void clear() {
        unusableRoles = null;
    }

    /** Returns whether a copy is postponed, and a node has become usable since the last call. */
    boolean pollNodeRecovery() {
        BitSet recoveredRoles = unusableRoles;
        if (recoveredRoles == null) {
            return false;
        }
        unusableRoles = findUnusableRoles();
        recoveredRoles.andNot(unusableRoles);
        return !recoveredRoles.isEmpty();
    }

    private BitSet findUnusableRoles() {
        BitSet roles = new BitSet();
        for (int nodeIndex = 0; nodeIndex < cluster.roster().getNodeCount(); nodeIndex++) {
            boolean unresponsive = !cluster.liveness().isResponsive(nodeIndex);
            roles.set(2 * nodeIndex, unresponsive);
            roles.set(2 * nodeIndex + 1, unresponsive || placement.failsWrites(nodeIndex));
        }
        return roles;
    }
}

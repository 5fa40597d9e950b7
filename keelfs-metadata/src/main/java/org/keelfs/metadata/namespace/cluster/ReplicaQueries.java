package org.keelfs.metadata.namespace.cluster;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.block.ClassifiedReplica;

/** What the reports have told of replicas, and whether they are complete. {@link #getCurrentNodes} is thread-safe. */
public interface ReplicaQueries {
    /** Returns why the server is in safe mode, or null if it is not. */
    @Nullable
    String findSafeModeReason();

    /** Returns whether the log is known to be rolled back, and no operator has accepted that yet. Thread-safe. */
    boolean isRollbackPending();

    /** Returns whether a volume may hold replicas that this server has not heard of (I8). */
    boolean hasUnaccountedVolume();

    /** Returns whether a start-up safe mode is on, and its reports have not stalled. Thread-safe. */
    boolean isSafeModeEndingSoon();

    /** Returns the nodes with a current replica of a closed block (I7), in a new array. */
    int[] getCurrentNodes(long blockId);

    /** Returns at most {@code maxCount} of those nodes, which {@code rotation} selects, and at least one if there is any. Thread-safe. */
    int[] sampleCurrentNodes(long blockId, int rotation, int maxCount);

    /** Returns whether the node has a current replica of the block on a volume that is not known to be out of service. */
    boolean isReplicaInService(long blockId, int nodeIndex);

    /** Returns the nodes whose replica of the block a delete order may still remove. */
    IntList getDeletingNodes(long blockId);

    /** Returns whether a node's report of the closed block is due. Throws {@link IllegalStateException} outside the apply thread. */
    boolean hasAwaitedNode(long blockId);

    /** Returns the number of nodes that have reported a finalized replica of exactly this version of an open block. */
    int countFinalizedReplicas(BlockVersion block);

    /** Returns every reported replica of the block. */
    List<ClassifiedReplica> getReportedReplicas(long blockId);

    /** Has the node verify the checksums of its replica. */
    void verifyReplica(BlockVersion block, int nodeIndex);
}

package org.keelfs.metadata.namespace.cluster;

/** Chooses the members of pipelines, and learns from those that clients give up. */
public interface PipelinePlacement {
    /** Chooses up to {@code count} nodes for a block, other than the existing ones. Excluded ones are a last resort. */
    int[] chooseTargets(int count, long blockBytes, int[] existingNodes, int[] excludedNodes, String clientHost);

    /** Returns the number of nodes that can take new replicas. */
    int getWritableNodeCount();

    /** Records that a client has given up a new block on {@code members}. */
    void recordAbandonedPipeline(int[] members);

    /** Records that a client has replaced a block's pipeline. */
    void recordPipelineChange(int[] oldMembers, int[] newMembers);
}

package org.keelfs.metadata.namespace.location;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.proto.ServiceState;
import org.keelfs.metadata.recovery.PrefixCopier;
import org.keelfs.metadata.recovery.RecoveryOutcome;
import org.keelfs.metadata.recovery.RecoveryRequest;

/**
 * What client calls need to know about the storage nodes, and to ask of them. Nodes are named by roster index. Every
 * method and callback runs on the apply thread, and no callback runs within the call that it was passed to. {@link #getLocation}, {@link #isSilent} and {@link #getCurrentNodes} are also thread-safe.
 */
public interface StorageCluster {
    /** Returns why the server is in safe mode, or null if it is not. */
    @Nullable
    String findSafeModeReason();

    /** Returns whether a volume may hold replicas that this server has not heard of (I8). */
    boolean hasUnaccountedVolume();

    /** Returns whether a start-up safe mode is on, and its reports have not stalled. Thread-safe. */
    boolean isSafeModeEndingSoon();

    /** Returns the index of the node called {@code name}, or -1. */
    int findNode(String name);

    NodeLocation getLocation(int nodeIndex);

    /** Thread-safe. */
    ServiceState getServiceState(int nodeIndex);

    boolean isSilent(int nodeIndex);

    /** Returns whether the node heartbeats but seems to serve clients badly. Thread-safe. */
    boolean isSuspected(int nodeIndex);

    /** Returns the node's IP address, in the form of a client's host. Thread-safe. */
    String getIpAddress(int nodeIndex);

    /** Records that a client has given up a new block on {@code members}. */
    void recordAbandonedPipeline(int[] members);

    /** Records that a client has replaced a block's pipeline. */
    void recordPipelineChange(int[] oldMembers, int[] newMembers);

    /** Returns when the node's process started, for comparison with other nodes. Thread-safe. */
    long getProcessStartNanos(int nodeIndex);

    /** Records that the processes of {@code nodeIndexes} are older than the next generation stamp. */
    void recordSessions(int[] nodeIndexes);

    /** Returns the number of nodes that get no blocks now, but have not been away long enough to be called silent. */
    int countReconnectingNodes();

    /** Returns the nodes with a current replica of a closed block (I7), in a new array. */
    int[] getCurrentNodes(long blockId);

    /** Returns the nodes whose replica of the block a delete order may still remove. */
    IntList getDeletingNodes(long blockId);

    /** Returns whether a node's report of the closed block is due. Throws {@link IllegalStateException} outside the apply thread. */
    boolean hasAwaitedNode(long blockId);

    /** Returns whether an append must wait for the repair of the closed block. If so, {@code callback} runs when that wait ends. */
    boolean tryHoldAppend(long blockId, Runnable callback);

    /** Returns the number of nodes that have reported a finalized replica of exactly this version of an open block. */
    int countFinalizedReplicas(BlockVersion block);

    /** Chooses up to {@code count} nodes for a block, other than the existing ones. Excluded ones are a last resort. */
    int[] chooseTargets(int count, long blockBytes, int[] existingNodes, int[] excludedNodes, String clientHost);

    /** Returns every reported replica of the block. */
    List<ClassifiedReplica> getReportedReplicas(long blockId);

    /**
     * Returns the current replicas of an open block if its other {@code members}, at least one, are known to have lost theirs, and
     * another node can take a copy. Otherwise it returns none.
     */
    List<ClassifiedReplica> findSurvivingReplicas(long blockId, int[] members);

    /** Returns whether the node's latest heartbeat names a pipeline of the block that has not failed. */
    boolean hasConnectedWriter(int nodeIndex, long blockId);

    /** Returns whether only a recovery can give readers the length of an open block with {@code members}. */
    boolean needsRecoveryForReaders(long blockId, int[] members);

    /** Returns the number of nodes that can take new replicas. */
    int getWritableNodeCount();

    /** Passes the part of an open {@code block}'s length that its members hold to {@code callback}, or -1 if none gives a length. */
    void confirmLength(BlockVersion block, LongConsumer callback);

    /** Returns the number of recovery attempts that wait for a busy node. */
    int getQueuedRecoveryCount();

    /** Starts an attempt to recover an open block. */
    void recoverBlock(RecoveryRequest request, Consumer<RecoveryOutcome> callback);

    /** Abandons the block's recovery attempt, whose callback then never runs. */
    void cancelRecovery(long blockId);

    /** Has each node copy a prefix of {@code source} to {@code target}, and returns those that did. */
    void copyPrefix(
            BlockVersion source, BlockVersion target, int[] nodeIndexes, Consumer<PrefixCopier.Result> callback);

    /** Has the node verify the checksums of its replica. */
    void verifyReplica(BlockVersion block, int nodeIndex);
}

package org.keelfs.metadata.namespace.cluster;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.recovery.RecoveryOutcome;
import org.keelfs.metadata.recovery.RecoveryRequest;

/** Opens, measures and recovers the blocks that are being written. */
public interface OpenBlockOperations {
    /** Records that the processes of {@code nodeIndexes} are older than the next generation stamp. */
    void recordSessions(int[] nodeIndexes);

    /** Returns whether an append must wait for the repair of the closed block, or for a report of it. If so, {@code callback} runs when that wait ends. */
    boolean tryHoldAppend(long blockId, Runnable callback);

    /** Returns false if an append must start a new block, so that the repair of the closed block can finish. */
    boolean mayReopenBlock(long blockId);

    /**
     * Returns the current replicas of an open block if its other {@code members}, at least one, are known to have lost theirs, and
     * another node can take a copy. Otherwise it returns none.
     */
    List<ClassifiedReplica> findSurvivingReplicas(long blockId, int[] members);

    /** Sends a probe on the report streams of {@code members}, and returns its number. */
    long sendProbe(int[] members);

    /** Returns whether the changes that the reporting {@code members} had before the probe {@code probeNumber} are applied. */
    boolean haveAnsweredProbe(int[] members, long probeNumber);

    /** Returns whether the node's latest heartbeat names a pipeline of the block that has not failed. */
    boolean hasConnectedWriter(int nodeIndex, long blockId);

    /** Returns whether only a recovery can give readers the length of an open block with {@code members}. */
    boolean needsRecoveryForReaders(long blockId, int[] members);

    /** Passes the part of an open {@code block}'s length that its members hold to {@code callback}, or -1 if none gives a length. */
    void confirmLength(BlockVersion block, LongConsumer callback);

    /** Returns the number of recovery attempts that wait for a busy node. */
    int getQueuedRecoveryCount();

    /** Starts an attempt to recover an open block. */
    void recoverBlock(RecoveryRequest request, Consumer<RecoveryOutcome> callback);

    /** Abandons the block's recovery attempt, whose callback then never runs. */
    void cancelRecovery(long blockId);
}

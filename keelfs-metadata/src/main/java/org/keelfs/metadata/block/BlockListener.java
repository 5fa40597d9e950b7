package org.keelfs.metadata.block;

/** Observes blocks on every server, also during replay. A call must not append an edit record. */
public interface BlockListener {
    /** Called on the apply thread. The incremental reports of {@code memberNodeIndexes} may still be on their way. */
    default void onBlockClosed(long blockId, int[] memberNodeIndexes) {}

    /** Called on the apply thread, while the block that an append is about to reopen is still closed. */
    default void onBlockReopening(long blockId) {}

    /** Called on the apply thread, when a block is allocated or reopened, or its pipeline is replaced. */
    default void onPipelineChanged(long blockId, int[] memberNodeIndexes) {}

    /** Called on the apply thread, after a closed block is sealed or cut further, which can make stale replicas current. */
    default void onPrefixSealed(long blockId) {}

    /** Called on the apply thread. */
    default void onReplicationChanged(long blockId, int oldReplication, int newReplication) {}

    /** Called on the apply thread. The block's replicas are now {@link Verdict#OBSOLETE}. */
    default void onBlockDeleted(long blockId) {}

    /** Called on any thread, after a current replica has been removed, has turned corrupt or stale, or has left with its volume. */
    default void onCurrentReplicaLost(long blockId) {}

    /** The same, for a listener that needs the replica's volume. */
    default void onCurrentReplicaLost(long blockId, int volumeIndex) {
        onCurrentReplicaLost(blockId);
    }
}

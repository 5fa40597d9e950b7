package org.keelfs.metadata.block;

/** Observes blocks on every server, also during replay. A call must not append an edit record. */
public interface BlockListener {
    /** Called on the apply thread. The receipts of {@code memberNodeIndexes} may still be on their way. */
    default void onBlockClosed(long blockId, int[] memberNodeIndexes) {}

    /** Called on the apply thread. */
    default void onReplicationChanged(long blockId, int oldReplication, int newReplication) {}

    /** Called on the apply thread. The block's replicas are now {@link Verdict#OBSOLETE}. */
    default void onBlockDeleted(long blockId) {}

    /**
     * Called on any thread, after a current replica has left the map or turned corrupt: its volume failed or was
     * declared lost, its node removed it, or a new snapshot lacks it.
     */
    default void onCurrentReplicaLost(long blockId, int volumeIndex) {}
}

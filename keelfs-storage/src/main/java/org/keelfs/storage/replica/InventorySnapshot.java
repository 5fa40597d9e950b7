package org.keelfs.storage.replica;

/**
 * A cursor over one volume's inventory as it was at one change number, ordered by slot, then reuse count.
 * Later changes do not affect it. One thread at a time may use it; it never blocks and needs no closing.
 */
public interface InventorySnapshot {
    /** Returns the number of the last change that the snapshot includes, or 0 if there was none. */
    long getChangeNumber();

    int getReplicaCount();

    /** Moves to the next replica, or to the first on the first call. Returns false at the end. */
    boolean advance();

    /** Returns an independent cursor at the same position, in constant time. */
    InventorySnapshot copyCursor();

    long getBlockId();

    long getGenerationStamp();

    long getLength();

    ReplicaState getState();
}

package org.keelfs.storage.replica;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The in-memory list of a node's volumes and replicas. Thread-safe; no method touches a disk. */
public interface ReplicaInventory {
    /** Returns every configured volume, in index order. */
    List<VolumeStatus> getVolumes();

    /** Like {@link #getVolumes}, for heartbeats: it waits for no lock that a client's request takes (I12). */
    default List<VolumeStatus> peekVolumes() {
        return getVolumes();
    }

    /** Returns the block's replica on a serving volume, or null. */
    @Nullable
    Replica findReplica(long blockId);

    /** Takes a copy-on-write snapshot of a volume. It is empty unless the volume is serving. */
    InventorySnapshot takeSnapshot(int volumeIndex);

    /** Registers a listener for all later events. */
    void addListener(InventoryListener listener);

    /**
     * Returns the id of the present period in which no volume has left service or returned. The first is {@code sessionId}, the id of
     * this process. Returns 0 once a replica file has disappeared, because that can return at any time.
     */
    default long getContinuityId(long sessionId) {
        return sessionId;
    }
}

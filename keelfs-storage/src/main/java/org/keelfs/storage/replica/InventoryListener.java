package org.keelfs.storage.replica;

/**
 * Receives inventory events one at a time, in the order in which they reached the disk. Calls come
 * from any thread while the inventory's lock is held, so a listener only hands the event to its own
 * event loop.
 */
public interface InventoryListener {
    void onReplicaChanged(ReplicaChange change);

    /**
     * Called when a volume's state changes. The replicas that a scan finds, and those that a failure
     * takes away, produce no {@link ReplicaChange}.
     */
    void onVolumeChanged(VolumeStatus status);
}

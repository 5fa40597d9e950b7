package org.keelfs.storage.volume;

import java.util.Comparator;
import java.util.List;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.VolumeState;
import org.keelfs.storage.replica.VolumeStatus;

/** Chooses the volume of a new replica. Thread-safe. */
final class VolumeChooser {
    /** The space assumed for each replica that is being written, whose final length the node does not know. */
    private static final long EXPECTED_REPLICA_BYTES = 128L << 20;

    private final Inventory inventory;
    private final List<Volume> volumes;
    private int lastChosenIndex = -1;

    VolumeChooser(Inventory inventory, List<Volume> volumes) {
        this.inventory = inventory;
        this.volumes = volumes;
    }

    /**
     * Rotates among the volumes with room for a whole replica, and prefers those that are not slow. If none has that room,
     * it chooses the one with the most.
     */
    synchronized int chooseVolumeIndex() throws ReplicaException {
        inventory.requireScanned();
        lastChosenIndex = inventory.getVolumes().stream()
                .filter(status -> status.state() == VolumeState.HEALTHY)
                .min(Comparator.comparingLong(this::getShortfallBytes)
                        .thenComparing(VolumeStatus::slow)
                        .thenComparingInt(
                                status -> Math.floorMod(status.volumeIndex() - lastChosenIndex - 1, volumes.size())))
                .orElseThrow(() -> new ReplicaException(
                        ReplicaException.Reason.NO_SPACE, "All " + volumes.size() + " volumes are full or unavailable"))
                .volumeIndex();
        return lastChosenIndex;
    }

    private long getShortfallBytes(VolumeStatus status) {
        int writerCount = volumes.get(status.volumeIndex()).getWriterCount().get();
        return Math.max(0, EXPECTED_REPLICA_BYTES - status.availableBytes() / (writerCount + 1));
    }
}

package org.keelfs.storage.volume;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.keelfs.storage.replica.Replica;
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
    synchronized int chooseVolumeIndex(Predicate<Volume> isExcluded) throws ReplicaException {
        inventory.requireScanned();
        lastChosenIndex = inventory.getVolumes().stream()
                .filter(status ->
                        status.state() == VolumeState.HEALTHY && !isExcluded.test(volumes.get(status.volumeIndex())))
                .min(Comparator.comparingLong(this::getShortfallBytes)
                        .thenComparing(VolumeStatus::slow)
                        .thenComparingInt(
                                status -> Math.floorMod(status.volumeIndex() - lastChosenIndex - 1, volumes.size())))
                .orElseThrow(() -> new ReplicaException(
                        ReplicaException.Reason.NO_SPACE,
                        "All " + volumes.size()
                                + " volumes are full, unavailable or have an unreadable file of the block"))
                .volumeIndex();
        return lastChosenIndex;
    }

    /**
     * Returns the volume to move {@code replica} to before an append, if its own is nearly full and another would leave it
     * more than twice the space. The factor keeps successive appends from moving it back and forth.
     */
    Optional<VolumeStatus> findVolumeForAppend(Replica replica) {
        List<VolumeStatus> statuses = inventory.getVolumes();
        VolumeStatus current = statuses.get(replica.volumeIndex());
        if (current.availableBytes() >= EXPECTED_REPLICA_BYTES) {
            return Optional.empty();
        }
        return statuses.stream()
                .filter(status -> status.state() == VolumeState.HEALTHY && !status.slow())
                .filter(status -> status.availableBytes() - replica.length() > 2 * current.availableBytes())
                .max(Comparator.comparingLong(VolumeStatus::availableBytes));
    }

    private long getShortfallBytes(VolumeStatus status) {
        int writerCount = volumes.get(status.volumeIndex()).getWriterCount().get();
        return Math.max(0, EXPECTED_REPLICA_BYTES - status.availableBytes() / (writerCount + 1));
    }
}

package org.keelfs.storage.volume;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelfs.storage.replica.InventoryListener;
import org.keelfs.storage.replica.InventorySnapshot;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaChange;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaException.Reason;
import org.keelfs.storage.replica.VolumeState;
import org.keelfs.storage.replica.VolumeStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The in-memory state of all volumes, and the numbering of its changes. Thread-safe; it does no I/O. */
final class Inventory {
    private static final Logger LOG = LoggerFactory.getLogger(Inventory.class);

    private static final class VolumeEntry {
        final long volumeId;
        ReplicaTable table;
        VolumeState state = VolumeState.SCANNING;
        String problem = "";
        long capacityBytes;
        long availableBytes;
        boolean full;
        int scannedReplicaCount;

        VolumeEntry(int volumeIndex, long volumeId) {
            this.volumeId = volumeId;
            this.table = new ReplicaTable(volumeIndex);
        }
    }

    private final List<VolumeEntry> volumes = new ArrayList<>();
    private final List<InventoryListener> listeners = new ArrayList<>();
    private long changeNumber;
    private int lastChosenIndex = -1;

    /** Adds a volume in state SCANNING, and returns its index. */
    synchronized int addVolume(long volumeId) {
        volumes.add(new VolumeEntry(volumes.size(), volumeId));
        return volumes.size() - 1;
    }

    synchronized void addListener(InventoryListener listener) {
        listeners.add(listener);
    }

    synchronized List<VolumeStatus> getVolumes() {
        return IntStream.range(0, volumes.size()).mapToObj(this::getStatus).toList();
    }

    synchronized VolumeState getState(int volumeIndex) {
        return volumes.get(volumeIndex).state;
    }

    synchronized InventorySnapshot takeSnapshot(int volumeIndex) {
        return volumes.get(volumeIndex).table.takeSnapshot(changeNumber);
    }

    synchronized @Nullable Replica findReplica(long blockId) {
        for (VolumeEntry volume : volumes) {
            Replica replica = volume.table.findReplica(blockId);
            if (replica != null) {
                return replica;
            }
        }
        return null;
    }

    /** Returns the block's replica, or throws an exception that says how certain its absence is. */
    synchronized Replica getReplica(long blockId) throws ReplicaException {
        requireScanned();
        Replica replica = findReplica(blockId);
        if (replica != null) {
            return replica;
        }
        if (volumes.stream().allMatch(volume -> volume.state.isServing())) {
            throw new ReplicaException(Reason.NOT_FOUND, "This node has no replica of block " + blockId);
        }
        throw new ReplicaException(
                Reason.VOLUME_UNAVAILABLE,
                "Block " + blockId + " is on no working volume, but a volume is unavailable");
    }

    /** Chooses the next volume with space, in rotation. */
    synchronized int chooseVolume() throws ReplicaException {
        requireScanned();
        for (int attempt = 0; attempt < volumes.size(); attempt++) {
            lastChosenIndex = (lastChosenIndex + 1) % volumes.size();
            if (volumes.get(lastChosenIndex).state == VolumeState.HEALTHY) {
                return lastChosenIndex;
            }
        }
        throw new ReplicaException(Reason.NO_SPACE, "All " + volumes.size() + " volumes are full or unavailable");
    }

    synchronized void putReplica(Replica replica) throws ReplicaException {
        VolumeEntry volume = volumes.get(replica.volumeIndex());
        if (!volume.state.isServing()) {
            throw new ReplicaException(
                    Reason.VOLUME_UNAVAILABLE, "The volume of block " + replica.blockId() + " has failed");
        }
        publishChange(replica, volume.table.putReplica(replica), replica);
    }

    synchronized void removeReplica(Replica replica) {
        Replica previous = volumes.get(replica.volumeIndex()).table.removeReplica(replica.blockId());
        if (previous != null) {
            publishChange(replica, previous, null);
        }
    }

    synchronized void recordScanProgress(int volumeIndex, int replicaCount) {
        volumes.get(volumeIndex).scannedReplicaCount = replicaCount;
    }

    /** Puts a scanned volume into service, unless it has failed meanwhile. */
    synchronized void installTable(int volumeIndex, ReplicaTable table) {
        VolumeEntry volume = volumes.get(volumeIndex);
        if (volume.state == VolumeState.SCANNING) {
            volume.table = table;
            changeState(volumeIndex, volume.full ? VolumeState.FULL : VolumeState.HEALTHY);
        }
    }

    synchronized void updateSpace(int volumeIndex, long capacityBytes, long availableBytes, boolean full) {
        VolumeEntry volume = volumes.get(volumeIndex);
        volume.capacityBytes = capacityBytes;
        volume.availableBytes = availableBytes;
        volume.full = full;
        if (volume.state.isServing() && full != (volume.state == VolumeState.FULL)) {
            changeState(volumeIndex, full ? VolumeState.FULL : VolumeState.HEALTHY);
        }
    }

    /** Takes a volume out of service, as MISSING or FAILED, until the process restarts. */
    synchronized void retireVolume(int volumeIndex, VolumeState state, String problem) {
        VolumeEntry volume = volumes.get(volumeIndex);
        if (volume.problem.isEmpty()) {
            LOG.error("Volume {} is out of service: {}", volumeIndex, problem);
            volume.problem = problem;
            volume.table = new ReplicaTable(volumeIndex);
            changeState(volumeIndex, state);
        }
    }

    synchronized void requireScanned() throws ReplicaException {
        for (VolumeEntry volume : volumes) {
            if (volume.state == VolumeState.SCANNING) {
                throw new ReplicaException(Reason.NOT_READY, "This node is still scanning its volumes");
            }
        }
    }

    private VolumeStatus getStatus(int volumeIndex) {
        VolumeEntry volume = volumes.get(volumeIndex);
        boolean serving = volume.state.isServing();
        return new VolumeStatus(
                volumeIndex,
                volume.volumeId,
                volume.state,
                serving ? volume.capacityBytes : 0,
                volume.table.getUsedBytes(),
                serving ? volume.availableBytes : 0,
                volume.state == VolumeState.SCANNING ? volume.scannedReplicaCount : volume.table.getReplicaCount(),
                volume.problem);
    }

    private void changeState(int volumeIndex, VolumeState state) {
        volumes.get(volumeIndex).state = state;
        VolumeStatus status = getStatus(volumeIndex);
        LOG.info("Volume {} is {}, with {} replicas", volumeIndex, state, status.replicaCount());
        listeners.forEach(listener -> listener.onVolumeChanged(status));
    }

    private void publishChange(Replica subject, @Nullable Replica previous, @Nullable Replica current) {
        ReplicaChange change =
                new ReplicaChange(++changeNumber, subject.volumeIndex(), subject.blockId(), previous, current);
        listeners.forEach(listener -> listener.onReplicaChanged(change));
    }
}

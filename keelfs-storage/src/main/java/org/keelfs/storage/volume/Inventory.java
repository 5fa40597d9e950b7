package org.keelfs.storage.volume;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.config.ConfigurationException;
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
        final Path directory;
        long volumeId;
        ReplicaTable table;
        VolumeState state = VolumeState.SCANNING;
        String problem = "";
        long capacityBytes;
        long availableBytes;
        boolean full;
        boolean slow;
        int scannedReplicaCount;

        VolumeEntry(int volumeIndex, Path directory) {
            this.directory = directory;
            this.table = new ReplicaTable(volumeIndex);
        }
    }

    private final List<VolumeEntry> volumes = new ArrayList<>();
    private final List<InventoryListener> listeners = new ArrayList<>();
    private final List<VolumeStatus> publishedStatuses = new CopyOnWriteArrayList<>();
    private long changeNumber;

    /** Adds a volume in state SCANNING, and returns its index. */
    synchronized int addVolume(Path directory) {
        volumes.add(new VolumeEntry(volumes.size(), directory));
        publishedStatuses.add(getStatus(volumes.size() - 1));
        return volumes.size() - 1;
    }

    /** Sets the id that a volume has at start-up. */
    synchronized void setVolumeId(int volumeIndex, long volumeId) {
        requireUniqueId(volumeIndex, volumeId);
        volumes.get(volumeIndex).volumeId = volumeId;
        publishStatus(volumeIndex);
    }

    synchronized void addListener(InventoryListener listener) {
        listeners.add(listener);
    }

    synchronized List<VolumeStatus> getVolumes() {
        return IntStream.range(0, volumes.size()).mapToObj(this::getStatus).toList();
    }

    /** Like {@link #getVolumes}, but without the lock, so volumes that change together can appear one by one. */
    List<VolumeStatus> peekVolumes() {
        return List.copyOf(publishedStatuses);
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

    synchronized void putReplica(Replica replica) throws ReplicaException {
        VolumeEntry volume = getServingVolume(replica);
        Replica listed = findReplica(replica.blockId());
        if (listed != null && listed.volumeIndex() != replica.volumeIndex()) {
            throw new ReplicaException(Reason.EXISTS, "A volume has returned with " + listed);
        }
        publishChange(replica, volume.table.putReplica(replica), replica);
    }

    /** Lists {@code replica} in place of {@code listed}, which is on another volume. Listeners never see the block without one. */
    synchronized void replaceReplica(Replica listed, Replica replica) throws ReplicaException {
        publishChange(replica, getServingVolume(replica).table.putReplica(replica), replica);
        removeReplica(listed);
    }

    synchronized void removeReplica(Replica replica) {
        Replica previous = volumes.get(replica.volumeIndex()).table.removeReplica(replica.blockId());
        if (previous != null) {
            publishChange(replica, previous, null);
        }
    }

    synchronized void recordScanProgress(int volumeIndex, int replicaCount) {
        volumes.get(volumeIndex).scannedReplicaCount = replicaCount;
        publishStatus(volumeIndex);
    }

    /** Puts a scanned volume into service. Another {@code volumeId} than before means that the disk was replaced. */
    synchronized void installTable(int volumeIndex, long volumeId, ReplicaTable table) {
        VolumeEntry volume = volumes.get(volumeIndex);
        if (volume.volumeId != volumeId && volume.state == VolumeState.TIMED_OUT) {
            changeState(volumeIndex, VolumeState.FAILED);
        }
        volume.volumeId = volumeId;
        volume.table = table;
        volume.problem = "";
        changeState(volumeIndex, volume.full ? VolumeState.FULL : VolumeState.HEALTHY);
    }

    /** Throws if a volume other than {@code volumeIndex} has {@code volumeId}. */
    synchronized void requireUniqueId(int volumeIndex, long volumeId) {
        for (int index = 0; index < volumes.size(); index++) {
            if (index != volumeIndex && volumes.get(index).volumeId == volumeId) {
                throw new ConfigurationException("Volume '" + volumes.get(volumeIndex).directory
                        + "' is listed twice or is a copy of another volume: both have the id " + volumeId);
            }
        }
    }

    synchronized void setSlow(int volumeIndex, boolean slow) {
        VolumeEntry volume = volumes.get(volumeIndex);
        if (volume.slow != slow) {
            volume.slow = slow;
            publishStatus(volumeIndex);
            if (volume.state.isServing()) {
                LOG.warn("Volume {} is {}", volumeIndex, slow ? "slow" : "no longer slow");
                listeners.forEach(listener -> listener.onVolumeChanged(getStatus(volumeIndex)));
            }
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
        publishStatus(volumeIndex);
    }

    /** Takes a volume out of service. One that is out of service already keeps its state, and gets the new problem. */
    synchronized void retireVolume(int volumeIndex, VolumeState state, String problem) {
        VolumeEntry volume = volumes.get(volumeIndex);
        boolean wasInService = volume.problem.isEmpty();
        if (!problem.equals(volume.problem)) {
            LOG.error("Volume {} is out of service: {}", volumeIndex, problem);
            volume.problem = problem;
        }
        if (wasInService) {
            volume.table = new ReplicaTable(volumeIndex);
            changeState(volumeIndex, state);
        }
        publishStatus(volumeIndex);
    }

    synchronized void requireScanned() throws ReplicaException {
        for (VolumeEntry volume : volumes) {
            if (volume.state == VolumeState.SCANNING) {
                throw new ReplicaException(Reason.NOT_READY, "This node is still scanning its volumes");
            }
        }
    }

    private VolumeEntry getServingVolume(Replica replica) throws ReplicaException {
        VolumeEntry volume = volumes.get(replica.volumeIndex());
        if (!volume.state.isServing()) {
            throw new ReplicaException(
                    Reason.VOLUME_UNAVAILABLE, "The volume of block " + replica.blockId() + " is out of service");
        }
        return volume;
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
                serving && volume.slow ? volume.directory + ": disk operations are slow" : volume.problem);
    }

    private void publishStatus(int volumeIndex) {
        publishedStatuses.set(volumeIndex, getStatus(volumeIndex));
    }

    private void changeState(int volumeIndex, VolumeState state) {
        volumes.get(volumeIndex).state = state;
        publishStatus(volumeIndex);
        VolumeStatus status = getStatus(volumeIndex);
        LOG.info("Volume {} is {}, with {} replicas", volumeIndex, state, status.replicaCount());
        listeners.forEach(listener -> listener.onVolumeChanged(status));
    }

    private void publishChange(Replica subject, @Nullable Replica previous, @Nullable Replica current) {
        publishStatus(subject.volumeIndex());
        ReplicaChange change =
                new ReplicaChange(++changeNumber, subject.volumeIndex(), subject.blockId(), previous, current);
        listeners.forEach(listener -> listener.onReplicaChanged(change));
    }
}

package org.keelfs.storage.volume;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import org.keelfs.core.disk.Disk;
import org.keelfs.storage.proto.NodeStateCopy;
import org.keelfs.storage.replica.VolumeState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The node's small durable record, copied to every volume so that it outlives any of them. Thread-safe. */
final class NodeStateStore {
    private static final Logger LOG = LoggerFactory.getLogger(NodeStateStore.class);

    private final Disk disk;
    private final List<Volume> volumes;
    private volatile NodeStateCopy current = NodeStateCopy.getDefaultInstance();
    private long lastSequence;

    /** Loads the newest copy. If there are only damaged copies, the volumes that hold them fail. */
    NodeStateStore(Disk disk, List<Volume> volumes) {
        this.disk = disk;
        this.volumes = volumes;
        List<Volume> damagedVolumes = new ArrayList<>();
        for (Volume volume : getWorkingVolumes()) {
            try {
                NodeStateCopy copy =
                        RecordFile.readRecord(disk, volume.getLayout().getNodeStateFile(), NodeStateCopy.parser());
                if (copy.getSequence() > lastSequence) {
                    lastSequence = copy.getSequence();
                    current = copy;
                }
            } catch (NoSuchFileException e) {
                LOG.debug(
                        "Volume '{}' has no node state yet", volume.getLayout().root());
            } catch (IOException e) {
                LOG.warn("Cannot read a copy of the node state: {}", e.toString());
                damagedVolumes.add(volume);
            }
        }
        if (lastSequence == 0) {
            damagedVolumes.forEach(
                    volume -> volume.failVolume("its node state is damaged and no other volume has one"));
        }
    }

    byte[] getState() {
        return current.getState().toByteArray();
    }

    synchronized void saveState(byte[] state) throws IOException {
        NodeStateCopy copy = NodeStateCopy.newBuilder()
                .setSequence(++lastSequence)
                .setState(ByteString.copyFrom(state))
                .build();
        for (Volume volume : getWorkingVolumes()) {
            try {
                RecordFile.writeRecord(disk, volume.getLayout().getNodeStateFile(), copy);
                current = copy;
            } catch (IOException e) {
                volume.examineAfterError(e);
            }
        }
        if (current != copy) {
            throw new IOException("None of the " + volumes.size() + " volumes could save the node state");
        }
    }

    private List<Volume> getWorkingVolumes() {
        return volumes.stream()
                .filter(volume -> volume.getState().isServing() || volume.getState() == VolumeState.SCANNING)
                .toList();
    }
}

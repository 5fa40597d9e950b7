package org.keelfs.storage.volume;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.core.disk.RecordFile;
import org.keelfs.core.runtime.StallScope;
import org.keelfs.storage.order.proto.SavedLogPosition;
import org.keelfs.storage.proto.NodeStateCopy;
import org.keelfs.storage.replica.VolumeState;
import org.keelfs.storage.replica.VolumeStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The node's small durable record, copied to every volume so that it outlives any of them. A volume has two files of a
 * fixed size, which are overwritten in turn. So a save needs no free space, and a torn write leaves one intact. No lock is
 * held during I/O.
 */
final class NodeStateStore {
    private static final Logger LOG = LoggerFactory.getLogger(NodeStateStore.class);
    private static final int PADDED_BYTES = 120;

    /** A record with a list of servers is padded to a multiple of this, so that its size is as stable. */
    private static final int LONG_PADDED_BYTES = 1024;

    private final Inventory inventory;
    private final List<Volume> volumes;
    private final List<Volume> damagedVolumes = new CopyOnWriteArrayList<>();
    private final AtomicLong lastSequence = new AtomicLong();
    private volatile NodeStateCopy current = NodeStateCopy.getDefaultInstance();

    /** The copy of the latest save, even if that failed. It may be on a volume, and the node already fences by it. */
    private volatile @Nullable NodeStateCopy attempted;

    NodeStateStore(Inventory inventory, List<Volume> volumes) {
        this.inventory = inventory;
        this.volumes = volumes;
    }

    /** Reads a volume's copy at start-up. The newest becomes the state. */
    void loadCopy(Volume volume) {
        try {
            NodeStateCopy copy = readCopy(volume);
            if (copy.getSequence() > lastSequence.get()) {
                lastSequence.set(copy.getSequence());
                current = copy;
            }
        } catch (IOException e) {
            LOG.warn("Cannot read a copy of the node state: {}", e.toString());
            damagedVolumes.add(volume);
        }
    }

    /** Fails the volumes with damaged copies, if {@link #loadCopy} found no other. */
    void failDamagedVolumes() {
        if (lastSequence.get() == 0) {
            damagedVolumes.forEach(
                    volume -> volume.failVolume("its node state is damaged and no other volume has one"));
        }
    }

    /**
     * Creates the files of a volume that lacks them, while it has space. It also rewrites existing ones, because after a
     * failed sync the loaded state may be only in the page cache.
     */
    void reserveSpace(Volume volume) {
        try {
            writeCopy(volume, current);
        } catch (IOException e) {
            LOG.warn(
                    "Cannot write the node state on volume '{}': {}",
                    volume.getLayout().root(),
                    e.toString());
        }
    }

    /**
     * Prepares a volume that joins the running node. It fails while the volume has seen a later epoch than the node, which
     * could then obey a deposed server's order for that volume's replicas.
     */
    void adoptVolume(Volume volume) throws IOException {
        NodeStateCopy ours = Objects.requireNonNullElse(attempted, current);
        NodeStateCopy theirs = ours;
        try {
            theirs = readCopy(volume);
        } catch (IOException e) {
            if (current.getSequence() == 0) {
                throw e;
            }
        }
        if (!theirs.getState().isEmpty() && !theirs.getState().equals(ours.getState())) {
            requireKnownEpoch(
                    SavedLogPosition.parseFrom(theirs.getState()), SavedLogPosition.parseFrom(ours.getState()));
        }
        lastSequence.accumulateAndGet(theirs.getSequence(), Math::max);
        try {
            writeCopy(volume, ours);
        } catch (IOException e) {
            if (!volume.getMonitor().isSpaceError(e)) {
                throw e;
            }
        }
    }

    byte[] getState() {
        return current.getState().toByteArray();
    }

    /** Orders wait for a save, so it writes to a slow volume only if no other has taken the state. */
    void saveState(byte[] state) throws IOException {
        NodeStateCopy copy = NodeStateCopy.newBuilder()
                .setSequence(lastSequence.incrementAndGet())
                .setState(ByteString.copyFrom(state))
                .build();
        attempted = copy;
        List<Volume> instances = List.copyOf(volumes);
        List<VolumeStatus> targets = inventory.getVolumes().stream()
                .filter(status -> status.state().isServing() || status.state() == VolumeState.SCANNING)
                .sorted(Comparator.comparing(VolumeStatus::slow))
                .toList();
        boolean saved = false;
        try (StallScope scope = StallScope.open(() -> {})) {
            for (VolumeStatus target : targets) {
                if (!saved || !target.slow()) {
                    saved |= tryWriteCopy(instances.get(target.volumeIndex()), copy);
                }
                if (scope.isStalled()) {
                    throw new IOException(
                            "Volume " + target.volumeIndex() + " stalled, so a later save may be running");
                }
            }
        }
        if (!saved) {
            throw new IOException("None of the " + volumes.size() + " volumes could save the node state");
        }
        current = copy;
    }

    private static void requireKnownEpoch(SavedLogPosition volume, SavedLogPosition node) throws IOException {
        if (volume.getNamespaceId() != node.getNamespaceId()
                || volume.getIncarnation() > node.getIncarnation()
                || (volume.getIncarnation() == node.getIncarnation() && volume.getEpoch() > node.getEpoch())) {
            throw new IOException(
                    "the volume has seen namespace id %x, incarnation %d and epoch %d; this node has %x, %d and %d"
                            .formatted(
                                    volume.getNamespaceId(),
                                    volume.getIncarnation(),
                                    volume.getEpoch(),
                                    node.getNamespaceId(),
                                    node.getIncarnation(),
                                    node.getEpoch()));
        }
    }

    /** Returns the newer intact copy, or the default instance if no file exists. */
    private static NodeStateCopy readCopy(Volume volume) throws IOException {
        List<NodeStateCopy> copies = new ArrayList<>();
        IOException failure = null;
        for (Path file : volume.getLayout().getNodeStateFiles()) {
            try {
                if (volume.getDisk().exists(file)) {
                    copies.add(RecordFile.PLAIN.readRecord(volume.getDisk(), file, NodeStateCopy.parser()));
                }
            } catch (IOException e) {
                failure = e;
            }
        }
        if (failure != null && (copies.isEmpty() || volume.getDisk().isRevoked())) {
            throw failure;
        }
        return copies.stream()
                .max(Comparator.comparingLong(NodeStateCopy::getSequence))
                .orElse(NodeStateCopy.getDefaultInstance());
    }

    private static boolean tryWriteCopy(Volume volume, NodeStateCopy copy) {
        try {
            writeCopy(volume, copy);
            return true;
        } catch (IOException e) {
            volume.examineAfterError(e);
            return false;
        }
    }

    private static void writeCopy(Volume volume, NodeStateCopy copy) throws IOException {
        NodeStateCopy.Builder padded = copy.toBuilder().clearPadding();
        int byteCount = padded.build().getSerializedSize();
        // The padding of a long record has at least 128 bytes, so that its length always takes two.
        int paddedBytes = byteCount < PADDED_BYTES
                ? PADDED_BYTES
                : Math.ceilDiv(byteCount + 128, LONG_PADDED_BYTES) * LONG_PADDED_BYTES;
        padded.setPadding(ByteString.copyFrom(new byte[paddedBytes - byteCount]));
        byte[] contents = RecordFile.PLAIN.encode(padded.build());
        Disk disk = volume.getDisk();
        for (Path path : volume.getLayout().getNodeStateFiles()) {
            if (disk.exists(path) && disk.getSize(path) == contents.length) {
                try (DiskFile file = disk.open(path, Disk.OpenMode.WRITE)) {
                    file.write(ByteBuffer.wrap(contents), 0);
                    file.sync();
                }
            } else {
                disk.replaceFile(path, contents);
            }
        }
    }
}

package org.keelfs.storage.volume;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.VolumeState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of one volume, and the decision whether it is healthy, full or failed. Thread-safe; methods block. */
final class Volume {
    private static final Logger LOG = LoggerFactory.getLogger(Volume.class);
    private static final int PROBE_BYTES = 4096;

    /** A disk operation. */
    interface Operation<T> {
        T run() throws IOException;
    }

    private final int index;
    private final VolumeLayout layout;
    private final Disk disk;
    private final Inventory inventory;
    private final Trash trash;
    private final SpareFiles spareFiles;
    private final long maxReservedBytes;
    private final AtomicBoolean refreshPending = new AtomicBoolean();

    Volume(
            int index,
            VolumeLayout layout,
            NodeRuntime runtime,
            Configuration configuration,
            Inventory inventory,
            Executor workers) {
        this.spareFiles = new SpareFiles(runtime.getDisk(), workers);
        this.index = index;
        this.layout = layout;
        this.disk = runtime.getDisk();
        this.inventory = inventory;
        this.trash = new Trash(
                disk,
                runtime.getClock(),
                index,
                layout.getTrashDirectory(),
                configuration.get(VolumeSettings.TRASH_RETENTION));
        this.maxReservedBytes = configuration.get(VolumeSettings.RESERVED_BYTES);
    }

    int getIndex() {
        return index;
    }

    VolumeLayout getLayout() {
        return layout;
    }

    Trash getTrash() {
        return trash;
    }

    SpareFiles getSpareFiles() {
        return spareFiles;
    }

    /** Renames a spare file to {@code name}, and returns false if there is none. */
    boolean adoptSpareFile(ReplicaName name) throws IOException {
        Path spareFile = spareFiles.takeFile(layout.getBlockDirectory(name.blockId()));
        if (spareFile != null) {
            disk.rename(spareFile, layout.getReplicaFile(name));
        }
        return spareFile != null;
    }

    VolumeState getState() {
        return inventory.getState(index);
    }

    DiskFile openFile(ReplicaName name, Disk.OpenMode mode) throws IOException {
        return disk.open(layout.getReplicaFile(name), mode);
    }

    boolean hasFile(ReplicaName name) throws IOException {
        return disk.exists(layout.getReplicaFile(name));
    }

    void renameFile(ReplicaName source, ReplicaName target) throws IOException {
        disk.rename(layout.getReplicaFile(source), layout.getReplicaFile(target));
    }

    void deleteFile(ReplicaName name) throws IOException {
        disk.delete(layout.getReplicaFile(name));
    }

    void syncBlockDirectory(long blockId) throws IOException {
        disk.syncDirectory(layout.getBlockDirectory(blockId));
    }

    /** Runs {@code operation}, and examines the volume if it fails with a disk error. */
    <T> T runChecked(Operation<T> operation) throws IOException {
        try {
            return operation.run();
        } catch (ReplicaException e) {
            throw e;
        } catch (IOException e) {
            examineAfterError(e);
            throw e;
        }
    }

    /** One error can be one bad file or a full disk. The volume fails only if it has space and cannot be written. */
    synchronized void examineAfterError(IOException error) {
        LOG.warn("Disk error on volume '{}': {}", layout.root(), error.toString());
        if (!getState().isServing()) {
            return;
        }
        try {
            if (refreshSpace() > 2 * PROBE_BYTES) {
                try (DiskFile probe = disk.open(layout.getProbeFile(), Disk.OpenMode.OVERWRITE)) {
                    probe.write(ByteBuffer.allocate(PROBE_BYTES), 0);
                    probe.sync();
                }
            }
        } catch (IOException e) {
            failVolume(e.toString());
        }
    }

    /** Returns false if the previous {@link #runRefresh} has not finished, so that a stuck disk holds one thread. */
    boolean reserveRefresh() {
        return getState().isServing() && refreshPending.compareAndSet(false, true);
    }

    void runRefresh() {
        try {
            refreshSpace();
        } catch (IOException e) {
            examineAfterError(e);
        } finally {
            refreshPending.set(false);
        }
    }

    /** Empties the trash as far as needed, publishes the free space, and returns the bytes above the reserve. */
    long refreshSpace() throws IOException {
        if (!disk.exists(layout.getIdentityFile())) {
            throw new NoSuchFileException(layout.getIdentityFile().toString());
        }
        Disk.Space space = disk.getSpace(layout.root());
        long reservedBytes = Math.min(maxReservedBytes, space.capacityBytes() / 10);
        if (trash.purgeEntries(2 * reservedBytes - space.availableBytes()) > 0) {
            space = disk.getSpace(layout.root());
        }
        long usableBytes = Math.max(0, space.availableBytes() - reservedBytes);
        inventory.updateSpace(index, space.capacityBytes(), usableBytes + trash.getUsedBytes(), usableBytes == 0);
        return usableBytes;
    }

    void failVolume(String problem) {
        inventory.retireVolume(index, VolumeState.FAILED, layout.root() + ": " + problem);
    }
}

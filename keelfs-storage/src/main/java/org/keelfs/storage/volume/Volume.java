package org.keelfs.storage.volume;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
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
    private @Nullable DiskFile probeFile;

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
        return spareFiles.adoptFile(layout.getBlockDirectory(name.blockId()), name.toString());
    }

    VolumeState getState() {
        return inventory.getState(index);
    }

    DiskFile openFile(ReplicaName name, Disk.OpenMode mode) throws IOException {
        return disk.open(layout.getReplicaFile(name), mode);
    }

    /** Moves a file to the trash as {@code trashName}. Returns its new path, or null if the file was absent. */
    @Nullable
    Path trashFile(ReplicaName name, ReplicaName trashName) throws IOException {
        try {
            return trash.addFile(layout.getReplicaFile(name), trashName);
        } catch (IOException e) {
            examineAfterError(e);
            if (disk.exists(layout.getReplicaFile(name))) {
                throw e;
            }
            return null;
        }
    }

    DiskFile openTrashFile(Path trashFile) throws IOException {
        return disk.open(trashFile, Disk.OpenMode.READ);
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

    /** Opens the file for test writes now, because it is needed when the process may have no descriptor left. */
    synchronized Closeable openProbeFile() throws IOException {
        probeFile = disk.open(layout.getProbeFile(), Disk.OpenMode.OVERWRITE);
        return probeFile;
    }

    /**
     * An error can be one bad file, a full disk or a lack of file descriptors. The volume fails only if its identity file
     * is gone, or if it has space and cannot be written.
     */
    synchronized void examineAfterError(IOException error) {
        LOG.warn("Disk error on volume '{}': {}", layout.root(), error.toString());
        if (!getState().isServing()) {
            return;
        }
        try {
            refreshSpace();
        } catch (IOException e) {
            LOG.warn("Cannot refresh the free space of volume '{}': {}", layout.root(), e.toString());
        }
        try {
            if (probeFile != null && getUsableBytes(readSpace()) > 2 * PROBE_BYTES) {
                probeFile.write(ByteBuffer.allocate(PROBE_BYTES), 0);
                probeFile.sync();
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

    /** Empties the trash as far as needed, and publishes the free space. */
    void refreshSpace() throws IOException {
        Disk.Space space = readSpace();
        if (trash.purgeEntries(2 * getReservedBytes(space) - space.availableBytes()) > 0) {
            space = readSpace();
        }
        long usableBytes = getUsableBytes(space);
        inventory.updateSpace(index, space.capacityBytes(), usableBytes + trash.getUsedBytes(), usableBytes == 0);
    }

    void failVolume(String problem) {
        inventory.retireVolume(index, VolumeState.FAILED, layout.root() + ": " + problem);
    }

    private Disk.Space readSpace() throws IOException {
        if (!disk.exists(layout.getIdentityFile())) {
            throw new NoSuchFileException(layout.getIdentityFile().toString());
        }
        return disk.getSpace(layout.root());
    }

    private long getReservedBytes(Disk.Space space) {
        return Math.min(maxReservedBytes, space.capacityBytes() / 10);
    }

    private long getUsableBytes(Disk.Space space) {
        return Math.max(0, space.availableBytes() - getReservedBytes(space));
    }
}

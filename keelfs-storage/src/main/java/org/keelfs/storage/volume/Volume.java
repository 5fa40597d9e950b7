package org.keelfs.storage.volume;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.VolumeState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of one volume, from one scan until it is retired. A volume that returns gets a new instance, so no earlier
 * reader or writer can reach it. Thread-safe; methods block.
 */
final class Volume {
    private static final Logger LOG = LoggerFactory.getLogger(Volume.class);

    /** Covers the directory, header and checksum pages that one operation can allocate. */
    private static final int OVERHEAD_BYTES = 64 << 10;

    /** A disk operation. */
    interface Operation<T> {
        T run() throws IOException;
    }

    private final int index;
    private final VolumeLayout layout;
    private final VolumeDisk disk;
    private final VolumeMonitor monitor;
    private final Trash trash;
    private final SpareFiles spareFiles;
    private final SuspectReplicas suspects;
    private final Executor worker;
    private final AtomicBoolean checkPending = new AtomicBoolean();
    private final AtomicInteger writerCount = new AtomicInteger();
    private final Queue<Closeable> heldFiles = new ConcurrentLinkedQueue<>();
    private volatile boolean installed;

    Volume(int index, VolumeLayout layout, NodeRuntime runtime, Configuration configuration, Inventory inventory) {
        this.index = index;
        this.layout = layout;
        monitor = new VolumeMonitor(index, layout, runtime, configuration, inventory);
        disk = monitor.getDisk();
        trash = monitor.getTrash();
        worker = runtime.getWorkerPool("volume-" + index, 1);
        spareFiles = new SpareFiles(disk, worker);
        suspects = new SuspectReplicas(runtime.getClock());
    }

    VolumeDisk getDisk() {
        return disk;
    }

    VolumeMonitor getMonitor() {
        return monitor;
    }

    SuspectReplicas getSuspects() {
        return suspects;
    }

    Executor getWorker() {
        return worker;
    }

    AtomicInteger getWriterCount() {
        return writerCount;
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

    boolean isServing() {
        return installed && !disk.isRevoked();
    }

    void markInstalled() {
        installed = true;
    }

    /** Fails on a read-only file system, if a disk is mounted inside the volume, and if another process has the lock. */
    void lockDirectory() throws IOException {
        disk.holdSubdirectories(layout.listSubdirectories());
        heldFiles.add(disk.lockDirectory(layout.root()));
        heldFiles.add(monitor.openProbeFile());
    }

    /** Releases the lock, the directory and the files that nobody uses, so that the disk can be unmounted. */
    void releaseFiles() throws IOException {
        for (Closeable file = heldFiles.poll(); file != null; file = heldFiles.poll()) {
            file.close();
        }
        disk.close();
        disk.closeRemainingFiles();
    }

    DiskFile openFile(ReplicaName name, Disk.OpenMode mode) throws IOException {
        return disk.open(layout.getReplicaFile(name), mode);
    }

    /** Moves a file to the trash as {@code trashName}. Returns its new path, or null if the file is gone. */
    @Nullable
    Path trashFile(ReplicaName name, ReplicaName trashName) throws IOException {
        try {
            return trash.addFile(layout.getReplicaFile(name), trashName);
        } catch (IOException e) {
            examineAfterError(e);
            if (!isServing() && ReplicaCatalog.isDamageError(e)) {
                // The check below would replace the error by the volume's refusal.
                throw e;
            }
            if (disk.exists(layout.getReplicaFile(name))) {
                if (!monitor.isSpaceError(e)) {
                    throw e;
                }
                // A rename can need a new directory block, and the trash of a full volume is emptied at once anyway.
                deleteFile(name);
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

    /**
     * Syncs a rename that the inventory is about to follow. The rename has happened either way, so this fails only if the volume
     * leaves service, after which its next scan syncs the directory.
     */
    void syncRename(long blockId) throws IOException {
        try {
            syncBlockDirectory(blockId);
        } catch (IOException e) {
            examineAfterError(e);
            if (!isServing()) {
                throw e;
            }
            LOG.warn("Cannot sync the directory of block {} on volume {}: {}", blockId, index, e.toString());
        }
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

    /** Runs a repeatable {@code operation} that allocates {@code byteCount} bytes, which the trash may be using. */
    <T> T runAllocating(long byteCount, Operation<T> operation) throws IOException {
        try {
            return operation.run();
        } catch (ReplicaException e) {
            throw e;
        } catch (IOException e) {
            monitor.refreshSpace(byteCount + OVERHEAD_BYTES);
            return operation.run();
        } finally {
            // A fast disk could use up its reserve before the next periodic check.
            if (monitor.recordAllocation(byteCount)) {
                startPeriodicCheck();
            }
        }
    }

    void examineAfterError(IOException error) {
        if (isServing()) {
            monitor.examineAfterError(error);
        }
    }

    /** Has the worker check the volume, unless the previous check is unfinished. It never blocks. */
    void startPeriodicCheck() {
        if (isServing() && checkPending.compareAndSet(false, true)) {
            worker.execute(() -> {
                monitor.runPeriodicCheck();
                checkPending.set(false);
            });
        }
    }

    void failVolume(String problem) {
        monitor.retireVolume(VolumeState.FAILED, problem);
    }
}

package org.keelfs.storage.volume;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.storage.replica.VolumeState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether one {@link Volume} is slow, full, timed out or failed. Thread-safe. */
final class VolumeMonitor {
    static final int TICKS_PER_TIMEOUT = 40;

    private static final Logger LOG = LoggerFactory.getLogger(VolumeMonitor.class);
    private static final int SLOW_TICK_COUNT = TICKS_PER_TIMEOUT / 10;
    private static final int PROBE_BYTES = 4096;
    private static final int MAX_RESERVED_INODE_COUNT = 16_384;

    /** The messages of ENOSPC and EDQUOT. Java gives no error number. */
    private static final List<String> SPACE_REASONS = List.of("No space left on device", "Disk quota exceeded");

    private final int index;
    private final VolumeLayout layout;
    private final VolumeDisk disk;
    private final Inventory inventory;
    private final Trash trash;
    private final long maxReservedBytes;
    private final Duration diskTimeout;

    /** The bytes that can be written before the volume reaches its reserve. It has no limit while the volume is full. */
    private final AtomicLong remainingUsableBytes = new AtomicLong(Long.MAX_VALUE);

    private volatile @Nullable DiskFile probeFile;
    private volatile byte @Nullable [] identityBytes;
    private volatile boolean retired;
    private int remainingSlowTickCount;

    VolumeMonitor(
            int index, VolumeLayout layout, NodeRuntime runtime, Configuration configuration, Inventory inventory) {
        this.index = index;
        this.layout = layout;
        this.inventory = inventory;
        maxReservedBytes = configuration.get(VolumeSettings.RESERVED_BYTES);
        diskTimeout = configuration.get(VolumeSettings.DISK_TIMEOUT);
        disk = new VolumeDisk(runtime.getDisk(), layout.root(), this::handleTimeout);
        trash = new Trash(
                disk,
                runtime.getClock(),
                index,
                layout.getTrashDirectory(),
                configuration.get(VolumeSettings.TRASH_RETENTION));
    }

    VolumeDisk getDisk() {
        return disk;
    }

    Trash getTrash() {
        return trash;
    }

    boolean isRetired() {
        return retired;
    }

    /** Ends this volume's access to the disk, and takes it out of service in {@code state}. It never blocks. */
    void retireVolume(VolumeState state, String cause) {
        String problem = layout.root() + ": " + cause;
        if (disk.revokeAccess(problem)) {
            inventory.retireVolume(index, state, problem);
            retired = true;
        }
    }

    /** Checks the deadlines. One thread calls it {@link #TICKS_PER_TIMEOUT} times in each timeout; it never blocks. */
    void handleTick() {
        long oldestCallAge = disk.advanceTick();
        if (oldestCallAge > TICKS_PER_TIMEOUT) {
            handleTimeout();
        }
        remainingSlowTickCount =
                oldestCallAge > SLOW_TICK_COUNT ? TICKS_PER_TIMEOUT : Math.max(0, remainingSlowTickCount - 1);
        inventory.setSlow(index, remainingSlowTickCount > 0);
    }

    /** Opens the file for test writes now, because it is needed when the process may have no descriptor left. */
    Closeable openProbeFile() throws IOException {
        identityBytes = disk.readAllBytes(layout.getIdentityFile());
        DiskFile file = disk.open(layout.getProbeFile(), Disk.OpenMode.OVERWRITE);
        probeFile = file;
        return file;
    }

    /** Makes a test write, and throws if it fails although there is space for it. */
    void probeDisk() throws IOException {
        DiskFile file = probeFile;
        try {
            if (file != null && !isOutOfSpace()) {
                file.write(ByteBuffer.allocate(PROBE_BYTES), 0);
                file.sync();
            }
        } catch (IOException e) {
            if (!isSpaceError(e)) {
                throw e;
            }
        }
    }

    /**
     * An error can be one bad file, a full disk or a lack of file descriptors. The volume fails only if its identity file
     * is gone, or if it has space and cannot be written.
     */
    void examineAfterError(IOException error) {
        LOG.warn("Disk error on volume '{}': {}", layout.root(), error.toString());
        try {
            refreshSpace(0);
        } catch (IOException e) {
            LOG.warn("Cannot refresh the free space of volume '{}': {}", layout.root(), e.toString());
        }
        try {
            probeDisk();
        } catch (IOException e) {
            retireVolume(VolumeState.FAILED, e.toString());
        }
    }

    void runPeriodicCheck() {
        try {
            if (disk.isReplaced()) {
                retireVolume(VolumeState.FAILED, "a mount, an unmount or a rename has replaced its directory");
                return;
            }
            refreshSpace(0);
            if (!Arrays.equals(identityBytes, disk.readAllBytes(layout.getIdentityFile()))) {
                retireVolume(VolumeState.FAILED, "its identity file has changed");
            } else if (disk.getUntimedCallAge() > SLOW_TICK_COUNT) {
                probeDisk();
            }
        } catch (IOException e) {
            examineAfterError(e);
        }
    }

    /** Empties the trash until twice the reserves and {@code neededBytes} are free, and publishes the free space. */
    void refreshSpace(long neededBytes) throws IOException {
        Disk.Space space = readSpace();
        if (trash.purgeEntries(
                        2 * getReservedBytes(space) + neededBytes - space.availableBytes(),
                        2 * getReservedInodeCount(space) - space.availableInodeCount())
                > 0) {
            space = readSpace();
        }
        long usableBytes = space.availableInodeCount() < getReservedInodeCount(space)
                ? 0
                : Math.max(0, space.availableBytes() - getReservedBytes(space));
        remainingUsableBytes.set(usableBytes == 0 ? Long.MAX_VALUE : usableBytes);
        inventory.updateSpace(index, space.capacityBytes(), usableBytes + trash.getUsedBytes(), usableBytes == 0);
    }

    /** Records a write of {@code byteCount} bytes, and returns whether the volume may have become full since the last refresh. */
    boolean recordAllocation(long byteCount) {
        return remainingUsableBytes.addAndGet(-byteCount) <= 0;
    }

    /** Returns whether a lack of space explains {@code error}. A full XFS still reports some available bytes, and a quota any number. */
    boolean isSpaceError(IOException error) throws IOException {
        String message = String.valueOf(error.getMessage());
        return SPACE_REASONS.stream().anyMatch(message::contains) || isOutOfSpace();
    }

    /** Returns whether even the reserve is used up, so that any allocation can fail. */
    private boolean isOutOfSpace() throws IOException {
        return readSpace().availableBytes() <= 2 * PROBE_BYTES;
    }

    private void handleTimeout() {
        retireVolume(VolumeState.TIMED_OUT, "a disk operation exceeded " + diskTimeout.toMillis() + " ms");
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

    private static long getReservedInodeCount(Disk.Space space) {
        return Math.min(MAX_RESERVED_INODE_COUNT, space.inodeCount() / 16);
    }
}

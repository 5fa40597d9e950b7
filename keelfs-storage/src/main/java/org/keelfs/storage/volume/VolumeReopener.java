package org.keelfs.storage.volume;

import java.io.IOException;
import org.keelfs.core.config.ConfigurationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Returns one retired volume, or the disk that has replaced it, to service. An attempt starts only when all earlier I/O
 * has ended, and needs a test write and a full scan to succeed. Thread-safe.
 */
final class VolumeReopener {
    private static final Logger LOG = LoggerFactory.getLogger(VolumeReopener.class);
    private static final int MAX_DELAY_SECONDS = 64;

    /** A volume that has served for this long gets the shortest delay again. */
    private static final int STABLE_SECONDS = 600;

    private final VolumeContext context;
    private final int volumeIndex;
    private int delaySeconds = 1;
    private int waitedSeconds;
    private int servedSeconds;
    private boolean running;

    VolumeReopener(VolumeContext context, int volumeIndex) {
        this.context = context;
        this.volumeIndex = volumeIndex;
    }

    /** Called once a second. It never blocks. */
    synchronized void handleTick() {
        Volume volume = context.volumes().get(volumeIndex);
        servedSeconds = volume.isServing() ? servedSeconds + 1 : 0;
        if (servedSeconds == STABLE_SECONDS) {
            delaySeconds = 1;
        }
        if (!running
                && volume.getMonitor().isRetired()
                && volume.getDisk().isIdle()
                && ++waitedSeconds >= delaySeconds) {
            running = true;
            volume.getWorker().execute(() -> finishAttempt(reopenVolume(volume)));
        }
    }

    /** Each scan doubles the delay, which limits the cost of a disk that fails again and again. */
    private synchronized void finishAttempt(boolean scanned) {
        running = false;
        waitedSeconds = 0;
        if (scanned) {
            delaySeconds = Math.min(2 * delaySeconds, MAX_DELAY_SECONDS);
        }
    }

    /** Returns whether the attempt got as far as the scan. */
    private boolean reopenVolume(Volume retired) {
        Volume volume = context.createVolume(volumeIndex, retired.getLayout());
        boolean scanned = false;
        try {
            retired.releaseFiles();
            context.volumes().set(volumeIndex, volume);
            long volumeId = context.readVolumeId(volume);
            if (volumeId != 0) {
                context.inventory().requireUniqueId(volumeIndex, volumeId);
                volume.lockDirectory();
                volume.getMonitor().probeDisk();
                context.nodeState().adoptVolume(volume);
                scanned = true;
                VolumeScanner scanner =
                        new VolumeScanner(volume, context.catalog().getLateReadErrors());
                scanner.scanVolume(_ -> {});
                context.catalog().installScan(scanner, volumeId);
            }
        } catch (IOException e) {
            volume.failVolume(e.toString());
        } catch (ConfigurationException e) {
            volume.failVolume(String.valueOf(e.getMessage()));
        }
        if (volume.getMonitor().isRetired()) {
            releaseRefusedVolume(volume);
        }
        return scanned;
    }

    /** A disk that stayed held until the next attempt could never be unmounted. */
    private static void releaseRefusedVolume(Volume volume) {
        try {
            if (volume.getDisk().isIdle()) {
                volume.releaseFiles();
            }
        } catch (IOException e) {
            LOG.warn("Cannot release volume '{}': {}", volume.getLayout().root(), e.toString());
        }
    }
}

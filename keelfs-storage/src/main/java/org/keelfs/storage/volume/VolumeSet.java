package org.keelfs.storage.volume;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.config.ConfigurationException;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.storage.replica.VolumeState;
import org.keelfs.storage.replica.VolumeStatus;

/** Opens, scans and watches a node's volumes. */
final class VolumeSet implements Closeable {
    private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);

    private final NodeRuntime runtime;
    private final Configuration configuration;
    private final Inventory inventory;
    private final Executor workers;
    private final List<Volume> volumes = new ArrayList<>();
    private final List<Closeable> openFiles = new ArrayList<>();
    private final List<Cancellable> timers = new ArrayList<>();
    private final List<VolumeScanner> finishedScans = new ArrayList<>();
    private boolean scansPublished;

    VolumeSet(NodeRuntime runtime, Configuration configuration, Inventory inventory, int volumeCount) {
        this.runtime = runtime;
        this.configuration = configuration;
        this.inventory = inventory;
        this.workers = runtime.getWorkerPool("storage-volumes", Math.max(1, volumeCount));
    }

    List<Volume> getVolumes() {
        return volumes;
    }

    /** Identifies every volume before it locks any, so that a foreign one is refused without a change. */
    void openVolumes(List<Path> directories) {
        for (Path directory : directories) {
            addVolume(new VolumeLayout(directory));
        }
        for (Volume volume : volumes) {
            if (volume.getState() == VolumeState.SCANNING) {
                lockVolume(volume);
            }
        }
    }

    /**
     * Scans the volumes in parallel. They enter service together, so that duplicates are resolved before any
     * operation runs; {@code scanSink} receives each finished scan first.
     */
    void startScans(Consumer<VolumeScanner> scanSink) {
        List<VolumeStatus> statuses = inventory.getVolumes();
        if (statuses.stream().noneMatch(status -> status.state() == VolumeState.SCANNING)) {
            throw new ConfigurationException("This node has no usable volume: "
                    + statuses.stream().map(VolumeStatus::problem).collect(Collectors.joining("; ")));
        }
        for (Volume volume : volumes) {
            if (volume.getState() == VolumeState.SCANNING) {
                workers.execute(() -> scanVolume(volume, scanSink));
            }
        }
        EventLoop loop = runtime.getEventLoop("control");
        Duration timeout = configuration.get(VolumeSettings.SCAN_TIMEOUT);
        timers.add(loop.schedule(timeout, () -> failUnfinishedScans(timeout, scanSink)));
        timers.add(loop.scheduleRepeating(REFRESH_INTERVAL, this::refreshVolumes));
    }

    @Override
    public void close() throws IOException {
        timers.forEach(Cancellable::cancel);
        for (Closeable file : openFiles) {
            file.close();
        }
    }

    private void addVolume(VolumeLayout layout) {
        try {
            String clusterId = configuration.get(ClusterSettings.CLUSTER_ID);
            long volumeId = VolumeFormatter.readIdentity(runtime.getDisk(), layout, clusterId)
                    .getVolumeId();
            if (inventory.getVolumes().stream().anyMatch(status -> status.volumeId() == volumeId)) {
                throw new ConfigurationException("Volume '" + layout.root()
                        + "' is listed twice or is a copy of another volume: both have the id " + volumeId);
            }
            registerVolume(layout, volumeId);
        } catch (NoSuchFileException e) {
            inventory.retireVolume(
                    registerVolume(layout, 0).getIndex(),
                    VolumeState.MISSING,
                    layout.root() + ": it is absent or not formatted; mount it, or run 'keelfs format'");
        } catch (IOException e) {
            registerVolume(layout, 0).failVolume(e.toString());
        }
    }

    private Volume registerVolume(VolumeLayout layout, long volumeId) {
        Volume volume = new Volume(inventory.addVolume(volumeId), layout, runtime, configuration, inventory, workers);
        volumes.add(volume);
        return volume;
    }

    /** A read-only file system and another process's lock both make the volume unusable. */
    private void lockVolume(Volume volume) {
        try {
            openFiles.add(runtime.getDisk().lockDirectory(volume.getLayout().root()));
            openFiles.add(volume.openProbeFile());
        } catch (IOException e) {
            volume.failVolume(e.toString());
        }
    }

    private void scanVolume(Volume volume, Consumer<VolumeScanner> scanSink) {
        VolumeScanner scanner = new VolumeScanner(runtime.getDisk(), volume);
        try {
            scanner.scanVolume(replicaCount -> inventory.recordScanProgress(volume.getIndex(), replicaCount));
        } catch (IOException e) {
            volume.failVolume(e.toString());
        }
        synchronized (this) {
            finishedScans.add(scanner);
            publishFinishedScans(scanSink);
        }
    }

    private synchronized void failUnfinishedScans(Duration timeout, Consumer<VolumeScanner> scanSink) {
        volumes.stream()
                .filter(this::isScanRunning)
                .forEach(volume -> volume.failVolume("its scan exceeded " + timeout.toSeconds() + " s"));
        publishFinishedScans(scanSink);
    }

    private synchronized void publishFinishedScans(Consumer<VolumeScanner> scanSink) {
        if (scansPublished || volumes.stream().anyMatch(this::isScanRunning)) {
            return;
        }
        scansPublished = true;
        finishedScans.removeIf(scan -> scan.getVolume().getState() != VolumeState.SCANNING);
        finishedScans.sort(Comparator.comparingInt(scan -> scan.getVolume().getIndex()));
        for (int index = 1; index < finishedScans.size(); index++) {
            finishedScans.subList(0, index).forEach(finishedScans.get(index)::resolveDuplicates);
        }
        finishedScans.forEach(scanSink);
        synchronized (inventory) {
            finishedScans.forEach(
                    scan -> inventory.installTable(scan.getVolume().getIndex(), scan.getTable()));
        }
        finishedScans.clear();
    }

    private boolean isScanRunning(Volume volume) {
        return volume.getState() == VolumeState.SCANNING
                && finishedScans.stream().noneMatch(scan -> scan.getVolume() == volume);
    }

    private void refreshVolumes() {
        for (Volume volume : volumes) {
            if (volume.reserveRefresh()) {
                workers.execute(volume::runRefresh);
            }
        }
    }
}

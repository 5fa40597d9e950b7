package org.keelfs.hdfs.transfer;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.keelfs.core.report.ReportProtocols;
import org.keelfs.storage.replica.VolumeStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Samples how long clients wait for this node's disks, and ends a request whose disk call stalls while other nodes' disks are
 * fast. When they are slow too, another node would serve it no sooner, and moving it would add load. Thread-safe.
 */
final class DiskMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(DiskMonitor.class);
    private static final long STALL_MILLIS = 2000;

    private static final int PEER_SPEED_FACTOR = 4;

    private final ReplicaAccess replicas;
    private final PeerMonitor peers;
    private final Executor threads;
    private final Set<DiskWatch> watches = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean testing = new AtomicBoolean();

    /** The age of the oldest call at each check. */
    private final SampleWindow recentWaits = new SampleWindow(Duration.ofSeconds(3));

    private final SampleWindow peakWaits = new SampleWindow(Duration.ofSeconds(10));
    private long lastWaitMillis;

    DiskMonitor(ReplicaAccess replicas, PeerMonitor peers, Executor threads) {
        this.replicas = replicas;
        this.peers = peers;
        this.threads = threads;
    }

    DiskWatch openWatch() {
        DiskWatch watch = new DiskWatch(watches::remove);
        watches.add(watch);
        return watch;
    }

    /** Returns the median sample of the last 3 s, which one slow call does not raise. */
    long getMedianWaitMillis() {
        return recentWaits.getMedianMillis();
    }

    /** Returns the highest sample of the last 10 s. */
    long getPeakWaitMillis() {
        return peakWaits.getMaxMillis();
    }

    /** One thread calls this every {@link SocketWatchdog#CHECK_INTERVAL}. */
    void checkCalls() {
        long oldestMillis =
                watches.stream().mapToLong(DiskWatch::getWaitMillis).max().orElse(0);
        // A faster increase means that this process was paused.
        long waitMillis = Math.min(oldestMillis, lastWaitMillis + 2 * SocketWatchdog.CHECK_INTERVAL.toMillis());
        lastWaitMillis = waitMillis;
        recentWaits.addSample(waitMillis);
        peakWaits.addSample(waitMillis);
        // The peers are asked early, so that their answers are there in time.
        if (waitMillis >= STALL_MILLIS / 2
                && peers.arePeerDisksFaster(waitMillis / PEER_SPEED_FACTOR)
                && waitMillis >= STALL_MILLIS) {
            watches.forEach(this::endIfStalled);
        }
        if (waitMillis == 0 && needsTest() && testing.compareAndSet(false, true)) {
            threads.execute(this::testVolumes);
        }
    }

    private void endIfStalled(DiskWatch watch) {
        Runnable handler = watch.takeStallHandler(STALL_MILLIS);
        if (handler != null) {
            threads.execute(() -> {
                handler.run();
                LOG.warn(
                        "Ended a request whose disk call took more than {} ms while other nodes were fast",
                        STALL_MILLIS);
            });
        }
    }

    private boolean needsTest() {
        return getMedianWaitMillis() >= ReportProtocols.MIN_SLOW_MILLIS;
    }

    /** A slow node gets no requests, so only test writes show when it has recovered. They end then, or at a request. */
    private void testVolumes() {
        try (DiskWatch watch = openWatch()) {
            boolean slow = true;
            while (slow && needsTest() && watches.stream().allMatch(other -> other.getWaitMillis() == 0)) {
                long startNanos = System.nanoTime();
                for (VolumeStatus volume : replicas.store().getVolumes()) {
                    if (volume.state().isServing()) {
                        watch.runStep(() -> replicas.store().probeVolume(volume.volumeIndex()));
                    }
                }
                slow = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) >= ReportProtocols.MIN_SLOW_MILLIS;
            }
        } catch (IOException e) {
            LOG.debug("A test write failed: {}", e.toString());
        } finally {
            testing.set(false);
        }
    }
}

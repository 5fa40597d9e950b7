package org.keelfs.storage.scrub;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.storage.copy.BandwidthLimiter;
import org.keelfs.storage.replica.InventorySnapshot;
import org.keelfs.storage.replica.ReplicaReader;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies every finalized replica at a limited rate. The store marks a damaged one corrupt, which is reported like any
 * other change; nothing is deleted here (I10). The first pass starts at a random replica, so frequent restarts leave none
 * unvisited. Every method is called on the control loop.
 */
public final class Scrubber {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

    /** Leaves the disks to the scan and to returning clients after a start. */
    private static final Duration MAX_START_DELAY = Duration.ofMinutes(10);

    private static final int STEP_BYTES = 1 << 20;

    /** Charged for a smaller step, which costs a seek all the same. */
    private static final int MIN_STEP_BYTES = 64 * 1024;

    private final EventLoop loop;
    private final Executor worker;
    private final ReplicaStore store;
    private final RandomGenerator random;
    private final Duration interval;
    private final BandwidthLimiter limiter;
    private Cancellable timer = () -> {};
    private int volumeIndex;
    private boolean closed;

    public Scrubber(NodeRuntime runtime, EventLoop loop, ReplicaStore store, Duration interval, long bytesPerSecond) {
        this.loop = loop;
        this.store = store;
        this.interval = interval;
        worker = runtime.getWorkerPool("scrub", 1);
        random = runtime.createRandom();
        limiter = new BandwidthLimiter(runtime.getClock(), loop, bytesPerSecond);
    }

    public void start() {
        timer = loop.schedule(interval.compareTo(MAX_START_DELAY) < 0 ? interval : MAX_START_DELAY, () -> {
            int volumeCount = store.getVolumes().size();
            volumeIndex = random.nextInt(volumeCount);
            InventorySnapshot cursor = store.takeSnapshot(volumeIndex);
            for (int skipCount = random.nextInt(Math.max(1, cursor.getReplicaCount())); skipCount > 0; skipCount--) {
                cursor.advance();
            }
            verifyNextReplica(cursor, volumeCount);
        });
    }

    public void close() {
        closed = true;
        timer.cancel();
    }

    private void verifyNextReplica(InventorySnapshot cursor, int remainingVolumeCount) {
        while (cursor.advance()) {
            if (cursor.getState() == ReplicaState.FINALIZED) {
                verifyFrom(0, cursor, remainingVolumeCount);
                return;
            }
        }
        int volumeCount = store.getVolumes().size();
        volumeIndex = (volumeIndex + 1) % volumeCount;
        if (remainingVolumeCount > 0) {
            verifyNextReplica(store.takeSnapshot(volumeIndex), remainingVolumeCount - 1);
        } else {
            timer = loop.schedule(interval, () -> verifyNextReplica(store.takeSnapshot(volumeIndex), volumeCount - 1));
        }
    }

    private void verifyFrom(long offset, InventorySnapshot cursor, int remainingVolumeCount) {
        long blockId = cursor.getBlockId();
        long generationStamp = cursor.getGenerationStamp();
        long remainingBytes = cursor.getLength() - offset;
        limiter.runWhenAllowed(
                Math.clamp(remainingBytes, MIN_STEP_BYTES, STEP_BYTES),
                () -> worker.execute(() -> {
                    boolean continuesReplica =
                            verifyStep(blockId, generationStamp, offset) && remainingBytes > STEP_BYTES;
                    loop.execute(() -> {
                        if (closed) {
                            return;
                        }
                        if (continuesReplica) {
                            verifyFrom(offset + STEP_BYTES, cursor, remainingVolumeCount);
                        } else {
                            verifyNextReplica(cursor, remainingVolumeCount);
                        }
                    });
                }));
    }

    /** Opens the replica for each step, so that a slow pass never keeps a deleted one's space in use. */
    private boolean verifyStep(long blockId, long generationStamp, long offset) {
        try (ReplicaReader reader = store.openReader(blockId, generationStamp)) {
            reader.verifyRange(offset, STEP_BYTES);
            return true;
        } catch (IOException e) {
            if (store.findReplica(blockId) != null) {
                LOG.warn("Block {} failed verification at offset {}: {}", blockId, offset, e.toString());
            }
            return false;
        }
    }
}

package org.keelfs.metadata.block;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Applies the claimed chunks of a {@link GroupBuffer} to the replica map, one slot range at a time on each thread. All
 * volumes together are dense in slot order, so rows and words are accessed in sequence (journal/1900).
 */
public final class RangeSweep {
    private final ClaimedChunks chunks;
    private final int[] ranges;
    private final Runnable callback;
    private final AtomicInteger nextRangeIndex = new AtomicInteger();
    private final AtomicInteger runningCount = new AtomicInteger();

    private RangeSweep(GroupBuffer buffer, Runnable callback) {
        this.callback = callback;
        chunks = new ClaimedChunks(buffer);
        ranges = buffer.getRanges();
    }

    /** Sweeps on {@code threads} in tasks of a few milliseconds, and then runs {@code callback} on any thread. */
    public static void start(
            ReplicaUpdater updater, GroupBuffer buffer, List<? extends Executor> threads, Runnable callback) {
        RangeSweep sweep = new RangeSweep(buffer, callback);
        // Each thread allocates the arrays for a whole range, which a small batch would not repay.
        int threadCount = Math.clamp(
                Math.min(sweep.ranges.length, buffer.getUsedBytes() >> buffer.getRangeBits()), 1, threads.size());
        sweep.runningCount.set(threadCount);
        for (Executor thread : threads.subList(0, threadCount)) {
            thread.execute(() -> sweep.matchNextRange(new RangeUpdater(updater, buffer, sweep.chunks), thread));
        }
    }

    /** The two steps are separate tasks, so that the simulator changes rows between them. */
    private void matchNextRange(RangeUpdater rangeUpdater, Executor thread) {
        int rangeIndex = nextRangeIndex.getAndIncrement();
        if (rangeIndex < ranges.length) {
            rangeUpdater.matchGroups(ranges[rangeIndex]);
            thread.execute(() -> {
                rangeUpdater.attachReplicas();
                thread.execute(() -> matchNextRange(rangeUpdater, thread));
            });
        } else if (runningCount.decrementAndGet() == 0) {
            callback.run();
        }
    }
}

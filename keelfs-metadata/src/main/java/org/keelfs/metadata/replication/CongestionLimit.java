package org.keelfs.metadata.replication;

import java.time.Duration;

/**
 * The number of small copies that one node may have in flight. It doubles with each round trip, and halves with each one in which
 * copies fail or wait in queues. So the queues of a saturated node stay shorter than the timeouts of a copy.
 */
final class CongestionLimit {
    /** Doubling can overshoot this by a factor of two. A target gives up after 5 s without a message. */
    private static final long MAX_QUEUE_NANOS = Duration.ofSeconds(1).toNanos();

    private final int minCopyCount;
    private double copyCount;

    /** The most copies that were in flight since the last decrease. An unused limit proves nothing, so it does not grow. */
    private int peakCopyCount;

    /** The latency without a queue. A slow disk or journal raises it, and fewer copies would not lower it. */
    private long baseLatencyNanos;

    CongestionLimit(int minCopyCount) {
        this.minCopyCount = minCopyCount;
        copyCount = minCopyCount;
    }

    int getCopyCount() {
        return (int) copyCount;
    }

    /** {@code runningCount} includes the copy that has started. */
    void recordStart(int runningCount) {
        peakCopyCount = Math.max(peakCopyCount, runningCount);
    }

    void recordSuccess(long latencyNanos, int runningCount) {
        if (runningCount <= minCopyCount && copyCount <= minCopyCount) {
            baseLatencyNanos = latencyNanos;
        }
        baseLatencyNanos = Math.min(baseLatencyNanos, latencyNanos);
        if (latencyNanos - baseLatencyNanos > MAX_QUEUE_NANOS) {
            recordCongestion(runningCount);
        } else if (copyCount < 2 * peakCopyCount) {
            copyCount++;
        }
    }

    void recordCongestion(int runningCount) {
        copyCount = Math.max(minCopyCount, Math.min(copyCount - 0.5, runningCount));
        peakCopyCount = runningCount;
    }

    /** Starts again, because an idle node's load can have changed. */
    void reset() {
        copyCount = minCopyCount;
        peakCopyCount = 0;
    }
}

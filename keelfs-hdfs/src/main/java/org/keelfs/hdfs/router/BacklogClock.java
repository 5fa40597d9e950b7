package org.keelfs.hdfs.router;

import java.time.Duration;

/**
 * Estimates when each change of one client was due, so that the server can run the oldest first (journal/3505). A client that waits
 * for one change queues its further work, which the router sees only afterwards: the other calls of that write, and the next writes.
 */
final class BacklogClock {
    /** The nth change after a delayed one counts as due n strides after its predecessor, so a client that never pauses soon loses its lead. */
    private static final long STRIDE_NANOS = Duration.ofMillis(10).toNanos();

    private long dueNanos;
    private int changeCount;

    /** Whether {@link #dueNanos} follows from a held change, and not only from a held query. */
    private boolean startedByChange;

    /** When a held call was last sent. No estimate is later. */
    private long resendNanos;

    /** For how long after {@link #resendNanos} the client counts as behind: as long as that call had waited. */
    private long windowNanos;

    /** Returns when a change that arrives at {@code nowNanos} was due. */
    long estimateDueNanos(long nowNanos) {
        if (isBehind(nowNanos)) {
            dueNanos += STRIDE_NANOS * ++changeCount;
        }
        return isBehind(nowNanos) ? dueNanos : nowNanos;
    }

    /**
     * Records that a call which was due at {@code callDueNanos} has been held, and is sent at {@code nowNanos}. A query counts only for a client
     * without a held change: its write can begin with queries, as rclone's does.
     */
    void recordResend(long callDueNanos, boolean isChange, long nowNanos) {
        if (!isBehind(nowNanos) || (isChange && !startedByChange)) {
            dueNanos = callDueNanos;
            changeCount = 0;
            startedByChange = isChange;
        } else if (!isChange) {
            return;
        }
        resendNanos = nowNanos;
        windowNanos = nowNanos - dueNanos;
    }

    private boolean isBehind(long nowNanos) {
        return windowNanos > 0 && nowNanos - resendNanos < windowNanos && dueNanos - resendNanos < 0;
    }
}

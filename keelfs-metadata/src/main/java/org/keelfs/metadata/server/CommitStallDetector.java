package org.keelfs.metadata.server;

import java.time.Duration;
import org.keelfs.journal.log.WriteQueue;

/**
 * Detects that records stay uncommitted although a journal majority answers, as when its disks hang. It counts checks, so a pause of this
 * process is no stall.
 */
final class CommitStallDetector {
    static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

    private static final long MAX_STALLED_CHECK_COUNT = WriteQueue.STALL_TIMEOUT.dividedBy(CHECK_INTERVAL);

    /**
     * Calls that have run wait this long, just below a router's 30 s. With slow disks, each repeat of a call that was ended earlier
     * could be ended again before its commit.
     */
    private static final long PENDING_CALL_CHECK_COUNT = Duration.ofSeconds(28).dividedBy(CHECK_INTERVAL);

    private long lastCommittedId;
    private long stalledCheckCount;

    /** Must run every {@link #CHECK_INTERVAL}. Time without a majority neither starts nor ends a stall. */
    void recordPositions(long committedId, long appliedId, boolean hasQuorum) {
        if (committedId != lastCommittedId || committedId == appliedId) {
            lastCommittedId = committedId;
            stalledCheckCount = 0;
        } else if (hasQuorum) {
            stalledCheckCount++;
        }
    }

    boolean havePendingCallsExpired() {
        return stalledCheckCount >= PENDING_CALL_CHECK_COUNT;
    }

    boolean isStalled() {
        return stalledCheckCount > MAX_STALLED_CHECK_COUNT;
    }
}

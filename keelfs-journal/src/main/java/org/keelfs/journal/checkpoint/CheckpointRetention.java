package org.keelfs.journal.checkpoint;

import java.util.concurrent.atomic.AtomicInteger;

/** The checkpoint that one connection is loading. The node deletes neither its chunks nor the log after it. Thread-safe. */
final class CheckpointRetention {
    /** Bounds the disk space that a paused or partitioned reader holds. */
    private static final int TIMEOUT_SECONDS = 60;

    private final AtomicInteger silentSeconds = new AtomicInteger();
    private volatile CheckpointDirectory.Pin pin = new CheckpointDirectory.Pin();
    private volatile long transactionId = Long.MAX_VALUE;

    /** Returns the transaction id of the retained checkpoint, or {@link Long#MAX_VALUE}. */
    long getTransactionId() {
        return transactionId;
    }

    /** Replaces the retained checkpoint, and returns the pin for the new one's chunks. */
    CheckpointDirectory.Pin retainCheckpoint(long checkpointTransactionId) {
        release();
        transactionId = checkpointTransactionId;
        pin = new CheckpointDirectory.Pin();
        return pin;
    }

    void recordMessage() {
        silentSeconds.set(0);
    }

    /** Called once a second. */
    void checkTimeout() {
        if (silentSeconds.incrementAndGet() > TIMEOUT_SECONDS) {
            release();
        }
    }

    void release() {
        pin.release();
        transactionId = Long.MAX_VALUE;
    }
}

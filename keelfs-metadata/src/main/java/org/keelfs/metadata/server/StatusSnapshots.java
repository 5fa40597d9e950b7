package org.keelfs.metadata.server;

import java.time.Duration;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.metadata.editlog.EditLog;

/** Keeps a recent snapshot of the status whose records have all committed (I1). */
final class StatusSnapshots implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMillis(500);

    private final MetadataState state;
    private final Cancellable timer;
    private StatusSnapshot committedSnapshot;
    private StatusSnapshot pendingSnapshot;
    private long pendingTransactionId;

    /** Must be created before the epoch's services append their first records. */
    StatusSnapshots(MetadataState state, EditLog editLog, EventLoop applyLoop) {
        this.state = state;
        committedSnapshot = StatusSnapshot.captureState(state);
        pendingSnapshot = committedSnapshot;
        timer = applyLoop.scheduleRepeating(INTERVAL, () -> updateSnapshot(editLog));
    }

    StatusSnapshot getCommittedSnapshot() {
        return committedSnapshot;
    }

    @Override
    public void close() {
        timer.cancel();
    }

    /** Starts no journal round, which would delay the next change. */
    private void updateSnapshot(EditLog editLog) {
        if (editLog.getCommittedTransactionId() >= pendingTransactionId) {
            StatusSnapshot snapshot = StatusSnapshot.captureState(state);
            pendingTransactionId = editLog.getLastAppliedTransactionId();
            committedSnapshot =
                    editLog.getCommittedTransactionId() >= pendingTransactionId ? snapshot : pendingSnapshot;
            pendingSnapshot = snapshot;
        }
    }
}

package org.keelfs.metadata.safemode;

import org.jspecify.annotations.Nullable;
import org.keelfs.core.report.proto.LogPosition;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.membership.HeartbeatServer;
import org.keelfs.metadata.membership.SeenPositions;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.proto.SafeModeEdit;

/**
 * The evidence of a rollback at feature version 3, where epochs have no ids: a node has seen an epoch or a transaction beyond
 * the adopted log. The log can grow before the nodes connect, so until then they are told of no later transaction. That limit
 * is journaled, so that a successor compares with it too.
 */
final class Version3Rollback {
    private final EditLog editLog;
    private final SafeMode safeMode;
    private final HeartbeatServer heartbeatServer;
    private final long adoptedTransactionId;

    Version3Rollback(EditLog editLog, long adoptedTransactionId, SafeMode safeMode, HeartbeatServer heartbeatServer) {
        this.editLog = editLog;
        this.safeMode = safeMode;
        this.heartbeatServer = heartbeatServer;
        long inheritedLimit = safeMode.getAnnouncementLimit();
        this.adoptedTransactionId = inheritedLimit != 0 ? inheritedLimit : adoptedTransactionId;
    }

    /** Called at promotion. */
    void startLimit() {
        if (awaitsNodes()) {
            setLimit(adoptedTransactionId);
        }
    }

    /** Called while there is no evidence. */
    void endLimitIfNodesConnected() {
        if (editLog.isOpen() && !awaitsNodes()) {
            setLimit(0);
        }
    }

    long getAnnouncedTransactionId() {
        long limit = safeMode.getAnnouncementLimit();
        return limit != 0 ? limit : editLog.getLastAppliedTransactionId();
    }

    /** {@code seen} must be of this server's incarnation. */
    @Nullable
    String findEvidence(SeenPositions seen) {
        String evidence =
                seen.fromOtherEpochs().getIncarnation() == seen.overall().getIncarnation()
                        ? comparePosition(seen.fromOtherEpochs(), adoptedTransactionId)
                        : null;
        return evidence != null ? evidence : comparePosition(seen.overall(), editLog.getLastAppliedTransactionId());
    }

    private boolean awaitsNodes() {
        return heartbeatServer.hasRosteredNodes()
                && (!safeMode.getStartupCompletion().isDone()
                        || heartbeatServer.getSeenPositions().overall().getEpoch() == 0);
    }

    private void setLimit(long transactionId) {
        if (transactionId != safeMode.getAnnouncementLimit()) {
            editLog.append(EditRecord.newBuilder()
                    .setSafeMode(SafeModeEdit.newBuilder().setAnnouncementLimit(transactionId)));
        }
    }

    private @Nullable String comparePosition(LogPosition seen, long lastTransactionId) {
        return seen.getEpoch() > editLog.getEpoch() || seen.getCommittedTransactionId() > lastTransactionId
                ? "a storage node has seen transaction " + seen.getCommittedTransactionId() + " (epoch "
                        + seen.getEpoch() + "), but the log ended at " + lastTransactionId + " (epoch "
                        + editLog.getEpoch() + ")"
                : null;
    }
}

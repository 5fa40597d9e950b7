package org.keelfs.metadata.safemode;

import java.util.Map;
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
 * is journaled, so that a successor compares with it too. A server can fail before that record commits, so a position is also
 * compared with the end of its own epoch in the log, which needs no record.
 */
final class Version3Rollback {
    private final EditLog editLog;
    private final SafeMode safeMode;
    private final HeartbeatServer heartbeatServer;
    private final long adoptedTransactionId;

    /** The input of {@code epochEvidence}, which is cached because every change asks for it. */
    private Map<Long, Long> comparedTransactionIds = Map.of();

    private @Nullable String epochEvidence;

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
        if (evidence == null) {
            evidence = comparePosition(seen.overall(), editLog.getLastAppliedTransactionId());
        }
        return evidence != null ? evidence : compareEpochEnds(seen.transactionIdsByEpoch());
    }

    /** A server announces only committed transactions, so every later epoch of the same log starts after them. */
    @SuppressWarnings("ReferenceEquality") // An unchanged map is the same instance.
    private @Nullable String compareEpochEnds(Map<Long, Long> transactionIdsByEpoch) {
        if (transactionIdsByEpoch != comparedTransactionIds) {
            comparedTransactionIds = transactionIdsByEpoch;
            epochEvidence = transactionIdsByEpoch.entrySet().stream()
                    .filter(seen -> seen.getValue() > editLog.getLastTransactionBound(seen.getKey()))
                    .findFirst()
                    .map(seen -> "a storage node has seen transaction " + seen.getValue() + " in epoch " + seen.getKey()
                            + ", but that epoch of the log ended by transaction "
                            + editLog.getLastTransactionBound(seen.getKey()))
                    .orElse(null);
        }
        return epochEvidence;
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

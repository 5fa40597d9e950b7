package org.keelfs.metadata.safemode;

import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.report.proto.LogPosition;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.metadata.block.ReplicaUpdater;
import org.keelfs.metadata.block.StampCounter;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.membership.HeartbeatServer;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.proto.RollbackDetected;
import org.keelfs.metadata.proto.RollbackOverride;
import org.keelfs.metadata.proto.SafeModeEdit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds safe mode when storage nodes have seen more than this server's log contains. It exists while the server is
 * active, and is used on the apply thread only.
 *
 * <p>A deposed server sees the same evidence. It refuses changes too, but journals nothing, because the journal round
 * that has to confirm the evidence first never completes.
 *
 * <p>The log can grow past a rollback before the nodes connect. So until they have, they are told of no transaction after the
 * adopted log. That limit is journaled, so that a successor compares their positions with the same transaction.
 * A position is also compared with the end of its own epoch in the log, which needs no record.
 */
public final class RollbackDetector implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RollbackDetector.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

    private final EditLog editLog;
    private final SafeMode safeMode;
    private final StampCounter stamps;
    private final ReplicaUpdater updater;
    private final HeartbeatServer heartbeatServer;
    private final long promotionTransactionId;
    private final Cancellable checkTimer;

    /** The input of {@code epochEvidence}, which is cached because every change asks for it. */
    private Map<Long, Long> comparedTransactionIds = Map.of();

    private @Nullable String epochEvidence;

    /**
     * Starts checking. Called at promotion, before this epoch's first change.
     *
     * @param adoptedTransactionId the highest transaction that an earlier epoch can have announced
     */
    public RollbackDetector(
            EventLoop applyLoop,
            EditLog editLog,
            long adoptedTransactionId,
            SafeMode safeMode,
            StampCounter stamps,
            ReplicaUpdater updater,
            HeartbeatServer heartbeatServer) {
        this.editLog = editLog;
        this.safeMode = safeMode;
        this.stamps = stamps;
        this.updater = updater;
        this.heartbeatServer = heartbeatServer;
        long inheritedLimit = safeMode.getAnnouncementLimit();
        promotionTransactionId = inheritedLimit != 0 ? inheritedLimit : adoptedTransactionId;
        boolean limited = inheritedLimit != 0 || awaitsNodes();
        setAnnouncementLimit(limited ? promotionTransactionId : 0);
        safeMode.setRollbackEvidenceSource(this::findEvidence);
        checkTimer = applyLoop.scheduleRepeating(CHECK_INTERVAL, this::checkEvidence);
    }

    /**
     * Returns the edit that accepts this server's metadata as it is. It starts an incarnation above every one that the
     * nodes have seen, so their later replicas are neither counted nor deleted, and no id or stamp is issued again.
     *
     * @throws IllegalStateException if every incarnation has been used
     */
    public SafeModeEdit createOverrideEdit() {
        long highestIncarnation = Math.max(
                Integer.toUnsignedLong(
                        heartbeatServer.getSeenPositions().overall().getIncarnation()),
                Math.max(stamps.getIncarnation(), StampCounter.getIncarnation(updater.getHighestReportedStamp())));
        if (highestIncarnation >= StampCounter.MAX_INCARNATION) {
            throw new IllegalStateException("a file system can be restored at most " + StampCounter.MAX_INCARNATION
                    + " times, and incarnation " + highestIncarnation + " exists");
        }
        RollbackOverride.Builder override = RollbackOverride.newBuilder().setIncarnation((int) highestIncarnation + 1);
        override.setFileIdOffset(HashCommon.murmurHash3(override.getIncarnation()) & (Integer.MAX_VALUE - 1));
        return SafeModeEdit.newBuilder().setRollbackOverride(override).build();
    }

    @Override
    public void close() {
        checkTimer.cancel();
        safeMode.setRollbackEvidenceSource(() -> null);
    }

    private boolean awaitsNodes() {
        return heartbeatServer.hasRosteredNodes()
                && (!safeMode.getStartupCompletion().isDone()
                        || heartbeatServer.getSeenPositions().overall().getEpoch() == 0);
    }

    private void setAnnouncementLimit(long transactionId) {
        if (transactionId != safeMode.getAnnouncementLimit()) {
            editLog.append(EditRecord.newBuilder()
                    .setSafeMode(SafeModeEdit.newBuilder().setAnnouncementLimit(transactionId)));
        }
        heartbeatServer.setAnnouncementLimit(transactionId == 0 ? Long.MAX_VALUE : transactionId);
    }

    private void checkEvidence() {
        if (editLog.isOpen() && !awaitsNodes() && findEvidence() == null) {
            setAnnouncementLimit(0);
        }
        if (!safeMode.isRollbackJournaled() && findEvidence() != null) {
            editLog.runWhenCommitted(this::journalEvidence);
        }
    }

    private void journalEvidence() {
        String evidence = findEvidence();
        if (editLog.isOpen() && evidence != null && !safeMode.isRollbackJournaled()) {
            LOGGER.error("The metadata was rolled back: {}", evidence);
            editLog.append(EditRecord.newBuilder()
                    .setSafeMode(SafeModeEdit.newBuilder()
                            .setRollbackDetected(RollbackDetected.newBuilder().setEvidence(evidence))));
        }
    }

    private @Nullable String findEvidence() {
        long reportedStamp = updater.getHighestReportedStamp();
        if (reportedStamp > stamps.getLastStamp()) {
            return "a replica has generation stamp " + reportedStamp + ", but the last one issued is "
                    + stamps.getLastStamp();
        }
        HeartbeatServer.SeenPositions seen = heartbeatServer.getSeenPositions();
        String evidence = comparePosition(seen.fromOtherEpochs(), promotionTransactionId);
        if (evidence == null) {
            evidence = comparePosition(seen.overall(), editLog.getLastAppliedTransactionId());
        }
        return evidence != null || seen.overall().getIncarnation() != stamps.getIncarnation()
                ? evidence
                : compareEpochEnds(seen.transactionIdsByEpoch());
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

    private @Nullable String comparePosition(LogPosition seen, long lastTransactionId) {
        boolean beyondLog = seen.getIncarnation() == stamps.getIncarnation()
                ? seen.getEpoch() > editLog.getEpoch() || seen.getCommittedTransactionId() > lastTransactionId
                : seen.getIncarnation() > stamps.getIncarnation();
        return beyondLog
                ? "a storage node has seen transaction " + seen.getCommittedTransactionId() + " (incarnation "
                        + seen.getIncarnation() + ", epoch " + seen.getEpoch() + "), but the log ended at "
                        + lastTransactionId + " (incarnation " + stamps.getIncarnation() + ", epoch "
                        + editLog.getEpoch() + ")"
                : null;
    }
}

package org.keelfs.metadata.safemode;

import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.report.proto.ChangePosition;
import org.keelfs.core.report.proto.LogPosition;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.metadata.block.ReplicaUpdater;
import org.keelfs.metadata.block.StampCounter;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.history.Ancestry;
import org.keelfs.metadata.history.ChangeHistory;
import org.keelfs.metadata.membership.Announcement;
import org.keelfs.metadata.membership.HeartbeatServer;
import org.keelfs.metadata.membership.SeenPositions;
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
 * <p>A node's last change is compared with the log by {@link Ancestry}. An epoch that made no change is no loss, but the nodes
 * fence by its number, so this server then starts a higher one. A node that knows no epoch id, as after a migration from feature
 * version 1 to 3, is compared by its transaction id.
 */
public final class RollbackDetector implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RollbackDetector.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

    private final EditLog editLog;
    private final SafeMode safeMode;
    private final StampCounter stamps;
    private final ReplicaUpdater updater;
    private final HeartbeatServer heartbeatServer;
    private final ChangeHistory history;
    private final long adoptedTransactionId;
    private final Cancellable checkTimer;

    /** The input of {@code ancestryEvidence}, which is cached because every change asks for it. */
    private Map<Long, ChangePosition> comparedChanges = Map.of();

    private @Nullable String ancestryEvidence;

    /** The input of {@code epochEvidence}, which is cached for the same reason. */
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
            ChangeHistory history,
            StampCounter stamps,
            ReplicaUpdater updater,
            HeartbeatServer heartbeatServer) {
        this.editLog = editLog;
        this.safeMode = safeMode;
        this.stamps = stamps;
        this.updater = updater;
        this.heartbeatServer = heartbeatServer;
        this.history = history;
        this.adoptedTransactionId = adoptedTransactionId;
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

    /** Returns what to tell the nodes once every applied record has committed. */
    public Announcement createAnnouncement() {
        LogPosition position = LogPosition.newBuilder()
                .setIncarnation(stamps.getIncarnation())
                .setEpoch(editLog.getEpoch())
                .setCommittedTransactionId(editLog.getLastAppliedTransactionId())
                .setEpochId(editLog.getEpochId())
                .build();
        // A node that missed the lost changes would otherwise hold this log's operator actions against the intact one.
        boolean isRolledBack = safeMode.isRollbackJournaled() || findEvidence() != null;
        return new Announcement(position, isRolledBack ? null : history.getAncestry());
    }

    @Override
    public void close() {
        checkTimer.cancel();
        safeMode.setRollbackEvidenceSource(() -> null);
    }

    private void checkEvidence() {
        if (safeMode.isRollbackJournaled()) {
            return;
        }
        SeenPositions seen = heartbeatServer.getSeenPositions();
        if (findEvidence() != null) {
            editLog.runWhenCommitted(this::journalEvidence);
        } else if (isEpochFenced(seen)) {
            editLog.runWhenCommitted(() -> startEpochAbove(seen.overall().getEpoch()));
        }
    }

    /** Returns whether a node knows a higher epoch, or another writer of this one. */
    private boolean isEpochFenced(SeenPositions seen) {
        long seenEpoch = seen.overall().getEpoch();
        return seen.overall().getIncarnation() == stamps.getIncarnation()
                && (seenEpoch == editLog.getEpoch()
                        ? seen.epochIds().stream().anyMatch(epochId -> epochId != editLog.getEpochId())
                        : seenEpoch > editLog.getEpoch());
    }

    private void startEpochAbove(long seenEpoch) {
        if (editLog.isOpen()) {
            LOGGER.warn(
                    "A storage node has seen epoch {} of another copy of the journal, and no change that this one lacks",
                    seenEpoch);
            editLog.requestEpochAbove(seenEpoch);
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
        SeenPositions seen = heartbeatServer.getSeenPositions();
        int seenIncarnation = seen.overall().getIncarnation();
        if (seenIncarnation != stamps.getIncarnation()) {
            return seenIncarnation < stamps.getIncarnation()
                    ? null
                    : "a storage node has seen incarnation " + seenIncarnation + ", but the log is at incarnation "
                            + stamps.getIncarnation();
        }
        String evidence = compareChanges(seen.changesByEpochId());
        return evidence != null ? evidence : compareEpochEnds(seen.transactionIdsByEpoch());
    }

    /** A server announces only committed transactions, so every later epoch of the same log starts after them. */
    @SuppressWarnings("ReferenceEquality") // An unchanged map is the same instance.
    private @Nullable String compareEpochEnds(Map<Long, Long> transactionIdsByEpoch) {
        if (transactionIdsByEpoch != comparedTransactionIds) {
            comparedTransactionIds = transactionIdsByEpoch;
            epochEvidence = transactionIdsByEpoch.entrySet().stream()
                    .filter(seen -> seen.getValue() > getLastTransactionBound(seen.getKey()))
                    .findFirst()
                    .map(seen ->
                            "a storage node has seen transaction %d in epoch %d, but the log had at most %d by then"
                                    .formatted(seen.getValue(), seen.getKey(), getLastTransactionBound(seen.getKey())))
                    .orElse(null);
        }
        return epochEvidence;
    }

    private long getLastTransactionBound(long epoch) {
        return Math.min(adoptedTransactionId, editLog.getLastTransactionBound(epoch));
    }

    /** Later records cannot change the result, because they belong to an epoch whose changes only this server announces. */
    @SuppressWarnings("ReferenceEquality") // An unchanged map is the same instance.
    private @Nullable String compareChanges(Map<Long, ChangePosition> changesByEpochId) {
        if (changesByEpochId != comparedChanges) {
            comparedChanges = changesByEpochId;
            Ancestry ancestry = history.getAncestry();
            ancestryEvidence = changesByEpochId.values().stream()
                    .filter(change -> !ancestry.contains(change))
                    .findFirst()
                    .map(change ->
                            "a storage node has seen change %d, of the epoch with id %x, which is not among the log's %d changes"
                                    .formatted(change.getNumber(), change.getEpochId(), ancestry.changeCount()))
                    .orElse(null);
        }
        return ancestryEvidence;
    }
}

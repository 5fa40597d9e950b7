package org.keelfs.metadata.safemode;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.block.ReplicaLocations;
import org.keelfs.metadata.checkpoint.DurableState;
import org.keelfs.metadata.membership.ForeignNodes;
import org.keelfs.metadata.membership.Roster;
import org.keelfs.metadata.membership.VolumeAccounting;
import org.keelfs.metadata.proto.ManualSafeModeChange;
import org.keelfs.metadata.proto.RollbackDetected;
import org.keelfs.metadata.proto.SafeModeEdit;
import org.keelfs.metadata.proto.SafeModeSection;
import org.keelfs.metadata.safemode.SafeModeStatus.StartupPhase;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this server accepts changes (P2). The startup rule runs once in each process, active or standby; a
 * manual entry, a detected rollback and a running restore are durable. A namespace that has never held a block also refuses changes
 * while most storage nodes hold another namespace.
 * Used on the apply thread only.
 */
public final class SafeMode implements DurableState, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SafeMode.class);
    private static final Duration COVERAGE_CHECK_INTERVAL = Duration.ofMillis(20);

    private final Clock clock;
    private final EventLoop applyLoop;
    private final BlockTable blocks;
    private final ReplicaLocations locations;
    private final double threshold;
    private final Duration gracePeriod;
    private final Duration shortGracePeriod;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Boolean> startupCompletion = new CompletableFuture<>();

    private StartupPhase startupPhase = StartupPhase.LOADING;
    private long graceStartNanos;
    private boolean wasCovered;
    private Cancellable coverageTimer = () -> {};
    private @Nullable ManualSafeModeChange manualEntry;
    private volatile @Nullable String journaledRollbackEvidence;
    private boolean restoring;
    private Supplier<@Nullable String> rollbackEvidenceSource = () -> null;
    private BooleanSupplier allVolumesAccounted = () -> false;
    private IntSupplier foreignMajorityCount = () -> 0;
    private BooleanSupplier awaitsFirstNode = () -> false;
    private long announcementLimit;
    private boolean foreignNodesIgnored;
    private boolean applyingInheritedRecords;
    private volatile boolean endingSoon;

    public SafeMode(
            Configuration configuration,
            Clock clock,
            EventLoop applyLoop,
            BlockTable blocks,
            ReplicaLocations locations) {
        this.clock = clock;
        this.applyLoop = applyLoop;
        this.blocks = blocks;
        this.locations = locations;
        threshold = configuration.get(SafeModeSettings.THRESHOLD);
        gracePeriod = configuration.get(SafeModeSettings.GRACE_PERIOD);
        shortGracePeriod =
                Collections.min(List.of(gracePeriod, configuration.get(SafeModeSettings.SHORT_GRACE_PERIOD)));
    }

    /** Enables the short grace period, and the hold for the storage nodes of another namespace. */
    public void watchStorageNodes(Roster roster, VolumeAccounting accounting, ForeignNodes foreignNodes) {
        allVolumesAccounted = () -> roster.getNodeCount() > 0 && !accounting.hasUnaccountedVolume();
        foreignMajorityCount = () -> {
            int foreignCount = foreignNodes.getCount();
            return foreignCount >= roster.getNodeCount() ? foreignCount : 0;
        };
    }

    /**
     * Keeps the startup rule from ending while {@code condition} holds. Until a storage node has registered, an empty
     * namespace may be the result of formatting by mistake, and its changes would be lost with it.
     */
    public void setFirstNodeCondition(BooleanSupplier condition) {
        awaitsFirstNode = condition;
    }

    /** Adds a listener for each new startup phase and each applied edit. It must not append an edit record. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    public void removeListener(Runnable listener) {
        listeners.remove(listener);
    }

    /** Starts watching the coverage, so that the grace period can pass while the log is replayed. */
    public void onBlocksLoaded() {
        coverageTimer = applyLoop.scheduleRepeating(COVERAGE_CHECK_INTERVAL, this::checkCoverage);
    }

    /** Lets the startup rule end, once this server has replayed the log that existed when it started. Idempotent. */
    public void onCaughtUp() {
        if (startupPhase == StartupPhase.LOADING) {
            enterPhase(StartupPhase.AWAITING_REPORTS);
            checkCoverage();
        }
    }

    /** Marks the records that were in the journal when this server started, but are applied after it has caught up. */
    public void setApplyingInheritedRecords(boolean applyingInheritedRecords) {
        this.applyingInheritedRecords = applyingInheritedRecords;
    }

    /** Returns whether changes, lease expiry and orders are suspended. */
    public boolean isOn() {
        return startupPhase != StartupPhase.FINISHED
                || manualEntry != null
                || restoring
                || findRollbackEvidence() != null
                || getBlockingForeignNodeCount() > 0;
    }

    /** Returns whether routers are holding refused calls until a start-up safe mode ends. Thread-safe. */
    public boolean isEndingSoon() {
        return endingSoon;
    }

    public void setEndingSoon(boolean endingSoon) {
        this.endingSoon = endingSoon;
    }

    public StartupPhase getStartupPhase() {
        return startupPhase;
    }

    /** Returns a future that completes at {@link StartupPhase#FINISHED}. */
    public CompletableFuture<?> getStartupCompletion() {
        return startupCompletion;
    }

    public SafeModeStatus getStatus() {
        return new SafeModeStatus(
                startupPhase,
                getCoveredBlockCount(),
                blocks.getExpectedBlockCount(),
                getRequiredBlockCount(),
                getRemainingGracePeriod(),
                manualEntry,
                findRollbackEvidence(),
                restoring,
                getBlockingForeignNodeCount());
    }

    /** Returns the edit by which {@code user} enters safe mode, until a manual leave. */
    public SafeModeEdit createEnterEdit(String user, String reason) {
        return SafeModeEdit.newBuilder()
                .setEnter(createManualChange(user, reason))
                .build();
    }

    /** Returns the edit that ends a manual entry, the wait for a restore and the startup rule of the running servers, but no rollback hold. */
    public SafeModeEdit createLeaveEdit(String user, String reason) {
        return SafeModeEdit.newBuilder()
                .setLeave(createManualChange(user, reason))
                .build();
    }

    public void apply(SafeModeEdit edit) {
        switch (edit.getChangeCase()) {
            case ENTER -> manualEntry = edit.getEnter();
            case LEAVE -> {
                manualEntry = null;
                restoring = false;
                // A leave from before this server's start was meant for the servers that were running then.
                boolean meantForThisServer = startupPhase != StartupPhase.LOADING && !applyingInheritedRecords;
                foreignNodesIgnored |= meantForThisServer && getBlockingForeignNodeCount() > 0;
                if (meantForThisServer && startupPhase != StartupPhase.FINISHED) {
                    enterPhase(StartupPhase.FINISHED);
                }
            }
            case ROLLBACK_DETECTED ->
                journaledRollbackEvidence = edit.getRollbackDetected().getEvidence();
            case ROLLBACK_OVERRIDE -> {
                blocks.startIncarnation(edit.getRollbackOverride().getIncarnation());
                journaledRollbackEvidence = null;
                restoring = blocks.getFeatureVersion().isAtLeast(FeatureVersion.SEALED_BLOCKS);
            }
            case RESTORE_FINISHED -> restoring = false;
            case HISTORY_DISCARDED -> blocks.getStampCounter().discardHistory();
            case BLOCKS_DECLARED_LOST ->
                edit.getBlocksDeclaredLost().getBlockIdsList().forEach(blocks::declareLost);
            case DECLARED_LOSS_WITHDRAWN ->
                edit.getDeclaredLossWithdrawn().getBlockIdsList().forEach(blocks::withdrawDeclaredLoss);
            case ANNOUNCEMENT_LIMIT -> announcementLimit = edit.getAnnouncementLimit();
            case CHANGE_NOT_SET -> throw new IllegalStateException("safe mode edit has no known change: " + edit);
        }
        listeners.forEach(Runnable::run);
    }

    @Override
    public String getName() {
        return "safemode";
    }

    @Override
    public ByteString saveSection() {
        SafeModeSection.Builder section = SafeModeSection.newBuilder()
                .setAnnouncementLimit(announcementLimit)
                .setRestoring(restoring);
        if (manualEntry != null) {
            section.setManualEntry(manualEntry);
        }
        if (journaledRollbackEvidence != null) {
            section.setRollback(RollbackDetected.newBuilder().setEvidence(journaledRollbackEvidence));
        }
        return section.build().toByteString();
    }

    @Override
    public void loadSection(ByteString bytes) throws InvalidProtocolBufferException {
        SafeModeSection section = SafeModeSection.parseFrom(bytes);
        announcementLimit = section.getAnnouncementLimit();
        restoring = section.getRestoring();
        manualEntry = section.hasManualEntry() ? section.getManualEntry() : null;
        journaledRollbackEvidence =
                section.hasRollback() ? section.getRollback().getEvidence() : null;
    }

    @Override
    public void close() {
        coverageTimer.cancel();
    }

    /** Thread-safe. */
    public boolean isRollbackJournaled() {
        return journaledRollbackEvidence != null;
    }

    /** Sets where evidence comes from that is not journaled yet, so that no change slips in before it is. */
    void setRollbackEvidenceSource(Supplier<@Nullable String> source) {
        rollbackEvidenceSource = source;
    }

    private int getBlockingForeignNodeCount() {
        return foreignNodesIgnored || blocks.getStampCounter().getLastStamp() != 0
                ? 0
                : foreignMajorityCount.getAsInt();
    }

    private @Nullable String findRollbackEvidence() {
        return journaledRollbackEvidence != null ? journaledRollbackEvidence : rollbackEvidenceSource.get();
    }

    /**
     * The threshold must hold when the grace period starts and when it ends. A dip in between does not restart it: on a
     * small, busy cluster each block whose incremental reports are on their way causes one. Until the log is replayed a dip does
     * restart it, because the threshold was then met for fewer blocks than there are.
     */
    private void checkCoverage() {
        boolean covered = getCoveredBlockCount() >= getRequiredBlockCount() && !awaitsFirstNode.getAsBoolean();
        if (startupPhase != StartupPhase.GRACE_PERIOD) {
            graceStartNanos = covered && wasCovered ? graceStartNanos : clock.nowNanos();
            wasCovered = covered;
        }
        if (!covered || startupPhase == StartupPhase.LOADING) {
            return;
        }
        if (startupPhase == StartupPhase.AWAITING_REPORTS) {
            enterPhase(StartupPhase.GRACE_PERIOD);
        }
        if (getRemainingGracePeriod().isZero()) {
            enterPhase(StartupPhase.FINISHED);
        }
    }

    private void enterPhase(StartupPhase phase) {
        startupPhase = phase;
        if (phase == StartupPhase.FINISHED) {
            coverageTimer.cancel();
            startupCompletion.complete(true);
        }
        LOGGER.info("{}", getStatus().describe());
        listeners.forEach(Runnable::run);
    }

    /** Report threads publish their counts a chunk at a time, so the sum can be briefly out of range. */
    private long getCoveredBlockCount() {
        return Math.clamp(locations.getCoveredBlockCount(), 0, blocks.getExpectedBlockCount());
    }

    private long getRequiredBlockCount() {
        return (long) Math.ceil(threshold * blocks.getExpectedBlockCount());
    }

    private Duration getRemainingGracePeriod() {
        return switch (startupPhase) {
            case LOADING, AWAITING_REPORTS -> gracePeriod;
            case GRACE_PERIOD -> {
                Duration period = allVolumesAccounted.getAsBoolean() ? shortGracePeriod : gracePeriod;
                yield Duration.ofNanos(Math.max(0, period.toNanos() - (clock.nowNanos() - graceStartNanos)));
            }
            case FINISHED -> Duration.ZERO;
        };
    }

    private ManualSafeModeChange createManualChange(String user, String reason) {
        return ManualSafeModeChange.newBuilder()
                .setUser(user)
                .setReason(reason)
                .setCoverage(getStatus().getCoverage())
                .build();
    }
}

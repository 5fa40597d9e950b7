package org.keelfs.metadata.server;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.net.VersionProbe;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.journal.checkpoint.Checkpoint;
import org.keelfs.journal.client.Journal;
import org.keelfs.journal.client.JournalClient;
import org.keelfs.journal.client.JournalListener;
import org.keelfs.journal.client.Readiness;
import org.keelfs.metadata.admin.ClusterStatus;
import org.keelfs.metadata.admin.FutureReplicaCounter;
import org.keelfs.metadata.checkpoint.CheckpointScheduler;
import org.keelfs.metadata.checkpoint.CheckpointStore;
import org.keelfs.metadata.editlog.JournalEditLog;
import org.keelfs.metadata.membership.Liveness;
import org.keelfs.metadata.namespace.location.OpenBlockLocator;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.recovery.MemberLengths;
import org.keelfs.metadata.safemode.SafeMode;
import org.keelfs.metadata.safemode.SafeModeStatus.StartupPhase;
import org.keelfs.metadata.server.CallDispatcher.Route;
import org.keelfs.metadata.server.StartTimeline.Milestone;
import org.keelfs.metadata.table.TableMemory;
import org.keelfs.metadata.upgrade.FeatureState;
import org.keelfs.metadata.upgrade.PeerVersions;
import org.keelfs.metadata.upgrade.UpgradeSettings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One copy of the metadata, from its checkpoint through any number of promotions and demotions. When it cannot be
 * continued, {@link MetadataServer} replaces it. Used on the apply thread.
 */
public final class ServerInstance implements JournalListener, CheckpointScheduler.Source {
    private static final Logger LOG = LoggerFactory.getLogger(ServerInstance.class);
    private static final long MAX_UNCOMMITTED_BYTES = 32 << 20;

    private static final Route LOADING = createHold("is loading its state", Duration.ofSeconds(10));
    private static final Route ELECTING = createHold("is waiting for an election", Duration.ofSeconds(2));
    private static final Route BACKLOGGED = createHold("is waiting for the journal", Duration.ofSeconds(10));
    private static final Route NO_QUORUM = createHold("has no journal majority", Duration.ZERO);
    private static final Route.Hold STALLED = createHold("cannot commit to the journal", Duration.ZERO);

    /** A retry suggests that the active has just failed, which this server may learn a moment after the client. */
    private static final Route STANDBY =
            new Route.Hold("This metadata server is a standby", Duration.ZERO, Duration.ofMillis(50));

    private final MetadataServer server;
    private final ServerContext context;
    private final TableMemory memory;
    private final MetadataState state;
    private final StandingServices standingServices;
    private final ClusterStatus clusterStatus;
    private final CheckpointStore checkpointStore;
    private final Journal journal;
    private final InheritedLog inheritedLog = new InheritedLog();
    private @Nullable CheckpointScheduler checkpointScheduler;
    private @Nullable ActiveServices activeServices;
    private @Nullable JournalEditLog editLog;

    /** The gate of the current epoch, or of the one that is ending until its fate is known. */
    private @Nullable CommitGate commitGate;

    /** Completes when the records applied in the last epoch are known to be committed. */
    private CompletableFuture<Boolean> epochSettled = CompletableFuture.completedFuture(true);

    private CommitStallDetector stallDetector = new CommitStallDetector();
    private Cancellable stallTimer = () -> {};
    private boolean hasQuorum;
    private long appliedByteCount;

    ServerInstance(MetadataServer server, ServerContext context, TableMemory memory) throws IOException {
        this.server = server;
        this.context = context;
        this.memory = memory;
        state = MetadataState.createEmpty(
                context.configuration(), context.runtime().getClock(), context.getApplyLoop(), memory);
        state.safeMode().addListener(this::handleSafeModeChange);
        checkpointStore = server.createCheckpointStore(state);
        standingServices = new StandingServices(context, state, memory, server.getRollbackMarker());
        clusterStatus = new ClusterStatus(
                context.runtime().getClock(),
                standingServices.getLiveness(),
                standingServices.getAccounting(),
                standingServices.getNodeHealth(),
                new FutureReplicaCounter(context.runtime(), context.getApplyLoop(), standingServices.getScanner()));
        journal = JournalClient.start(
                context.runtime(),
                context.getApplyLoop(),
                context.configuration(),
                context.members(),
                context.serverIndex(),
                context.dataDirectory(),
                this);
        server.getHealthMonitor()
                .monitorState(
                        journal, state.roster(), standingServices.getLiveness(), state.namespace()::getJoinedFileCount);
        state.features().getVersion().addListener(() -> context.getApplyLoop().execute(this::publishFeatureVersion));
    }

    public MetadataState getState() {
        return state;
    }

    public StandingServices getStandingServices() {
        return standingServices;
    }

    /** Returns the services of the current epoch, or null unless this server is active. */
    public @Nullable ActiveServices getActiveServices() {
        return activeServices;
    }

    /** Returns whether this server had a journal majority when it was last active. */
    boolean hasQuorum() {
        return hasQuorum;
    }

    /** Returns whether that majority also committed records. */
    boolean canCommit() {
        return hasQuorum && !stallDetector.isStalled();
    }

    Liveness getLiveness() {
        return standingServices.getLiveness();
    }

    ClusterStatus getClusterStatus() {
        return clusterStatus;
    }

    public Journal getJournal() {
        return journal;
    }

    /** Returns null until the log has been replayed. */
    public @Nullable CheckpointScheduler getCheckpointScheduler() {
        return checkpointScheduler;
    }

    @Override
    public boolean isActive() {
        return activeServices != null;
    }

    @Override
    public boolean hasStandby() {
        return journal.hasStandby();
    }

    @Override
    public long getRestoreEpoch() {
        return journal.getRestoreEpoch();
    }

    @Override
    public long getAppliedTransactionId() {
        return journal.getAppliedTransactionId();
    }

    @Override
    public long getAppliedByteCount() {
        return appliedByteCount;
    }

    @Override
    public CompletableFuture<?> awaitCommit() {
        CompletableFuture<Boolean> committed = epochSettled.copy();
        if (editLog != null) {
            editLog.runWhenCommitted(() -> committed.complete(true));
        }
        return committed;
    }

    @Override
    public void applyRecords(long firstTransactionId, List<ByteString> records) {
        records.forEach(record -> appliedByteCount += record.size());
        int inheritedCount = inheritedLog.countInheritedRecords(firstTransactionId, records);
        state.safeMode().setApplyingInheritedRecords(true);
        RecordReplayer.replayRecords(context.runtime(), state, firstTransactionId, records.subList(0, inheritedCount));
        state.safeMode().setApplyingInheritedRecords(false);
        RecordReplayer.replayRecords(
                context.runtime(),
                state,
                firstTransactionId + inheritedCount,
                records.subList(inheritedCount, records.size()));
    }

    @Override
    public void onCaughtUp() {
        refuseOldCluster();
        inheritedLog.captureEnd(journal.getStatus().nodes());
        server.getTimeline().recordMilestone(Milestone.LOG_REPLAYED);
        server.getCheckpointSelector().recordSuccess();
        // Every change, lease renewal and order waits for this thread. The replay must not slow another server down.
        context.getApplyLoop().raisePriority();
        checkpointScheduler =
                new CheckpointScheduler(context.getApplyLoop(), context.configuration(), checkpointStore, this);
        standingServices.onCaughtUp();
    }

    @Override
    public void onPromoted(long epoch) {
        LOG.info("Active in epoch {} at transaction {}", epoch, journal.getAppliedTransactionId());
        server.getTimeline().recordMilestone(Milestone.ELECTED);
        hasQuorum = true;
        stallDetector = new CommitStallDetector();
        stallTimer = context.getApplyLoop().scheduleRepeating(CommitStallDetector.CHECK_INTERVAL, this::checkCommits);
        standingServices.getHeartbeatServer().setQuorumReached(true);
        epochSettled = new CompletableFuture<>();
        editLog = new JournalEditLog(
                context.runtime(),
                journal,
                epoch,
                state.features().getVersion(),
                this::applyOwnRecord,
                MetadataState::isChange,
                state.safeMode().getStartupCompletion());

        // The last transaction is this epoch's first, and can stand in for a lost one.
        long adoptedTransactionId = editLog.getLastAppliedTransactionId() - 1;
        int minVersion = state.roster().getNamespaceId() == 0
                ? context.configuration().get(UpgradeSettings.INITIAL_FEATURE_VERSION)
                : FeatureVersion.OLDEST_RUNNING;
        if (!editLog.getFeatureVersion().isAtLeast(minVersion)) {
            LOG.info(
                    "Raising the feature version from {} to {}",
                    editLog.getFeatureVersion().getNumber(),
                    minVersion);
            editLog.append(FeatureState.createUpgradeRecord(minVersion));
        }
        activeServices = new ActiveServices(
                context,
                state,
                standingServices,
                editLog,
                adoptedTransactionId,
                new PeerVersions(journal::getPeerVersion, server::getRouterVersions));
        MemberLengths lengths = activeServices.getBlockRecovery().getLengths();
        commitGate = new CommitGate(
                editLog,
                activeServices.getClientService(),
                new OpenBlockLocator(
                        activeServices.getClientService()::handle,
                        lengths,
                        context.getApplyLoop(),
                        context.runtime().getClock()),
                new ResultConfirmer(editLog::confirmResults),
                this::handleCommittedChange);
        server.handlePromotion(editLog, activeServices);
        publishFeatureVersion();
    }

    @Override
    public void onQuorumChanged(boolean quorumReached) {
        LOG.warn("The journal majority is {}", quorumReached ? "reachable again" : "unreachable");
        hasQuorum = quorumReached;
        standingServices.getHeartbeatServer().setQuorumReached(quorumReached);
        publishCommitAvailability();
        if (!quorumReached) {
            server.disconnectClients();
        }
    }

    @Override
    public void onDemoted() {
        if (activeServices == null || editLog == null || commitGate == null) {
            return;
        }
        LOG.info("No longer active in epoch {}", editLog.getEpoch());
        server.handleDemotion();
        editLog.close();
        activeServices.close();
        editLog = null;
        activeServices = null;
        commitGate.refuseHeldCalls();
    }

    @Override
    public boolean tryUndoRecords(long committedId, long lastId) {
        if (!state.blocks().getUndoLog().tryUndoRecords(committedId, lastId)) {
            return false;
        }
        LOG.info("Undid the uncommitted transactions {} to {}", committedId + 1, lastId);
        epochSettled.completeExceptionally(
                new IllegalStateException("the transactions after " + committedId + " were undone"));
        epochSettled = new CompletableFuture<>();
        publishFeatureVersion();
        return true;
    }

    @Override
    public void onStandby() {
        epochSettled.complete(true);
        endEpoch();
    }

    @Override
    public void onReloadRequired(String reason) {
        server.replaceInstance(reason);
    }

    /** Loads the newest usable checkpoint, and then replays and follows the log. */
    void load() {
        server.getCheckpointSelector().selectNext(checkpointStore).whenComplete((checkpoint, failure) -> {
            if (failure != null) {
                server.replaceInstance("cannot list the checkpoints: " + failure);
            } else {
                // A task of its own, because a future would swallow an exception.
                context.getApplyLoop().execute(() -> loadCheckpoint(checkpoint.orElse(null)));
            }
        });
    }

    Route getRoute() {
        if (editLog != null && commitGate != null) {
            if (!hasQuorum) {
                return NO_QUORUM;
            }
            if (stallDetector.isStalled()) {
                return new Route.ServeQueries(commitGate, STALLED);
            }
            return editLog.getUncommittedBytes() > MAX_UNCOMMITTED_BYTES ? BACKLOGGED : new Route.Serve(commitGate);
        }
        OptionalInt activeIndex = journal.getActiveServerIndex();
        if (activeIndex.isPresent() && activeIndex.getAsInt() != context.serverIndex()) {
            return STANDBY;
        }
        return checkpointScheduler == null ? LOADING : ELECTING;
    }

    void close() {
        onDemoted();
        endEpoch();
        journal.close();
        if (checkpointScheduler != null) {
            checkpointScheduler.close();
        }
        checkpointStore.close();
        standingServices.close();
        memory.close();
    }

    private void loadCheckpoint(@Nullable Checkpoint checkpoint) {
        journal.startFetching(checkpoint == null ? 0 : checkpoint.transactionId());
        if (checkpoint == null) {
            startReports();
            startReplay();
            return;
        }
        LOG.info("Loading the checkpoint at transaction {}", checkpoint.transactionId());
        checkpointStore
                .load(checkpoint, component -> {
                    if (component instanceof SafeMode) {
                        startReports();
                    }
                })
                .whenComplete((_, failure) -> context.getApplyLoop().execute(() -> {
                    if (failure == null) {
                        startReplay();
                    } else {
                        server.rejectCheckpoint(checkpoint, failure);
                    }
                }));
    }

    /** Reports need the components up to the safe mode, and are applied while the namespace loads. */
    private void startReports() {
        server.getTimeline().recordMilestone(Milestone.BLOCKS_LOADED);
        standingServices.onBlocksLoaded();
    }

    private void startReplay() {
        server.getTimeline().recordMilestone(Milestone.CHECKPOINT_LOADED);
        journal.startApplying();
    }

    private void applyOwnRecord(EditRecord record) {
        state.applyUncommitted(record, journal.getAppliedTransactionId() + 1, journal.getCommittedTransactionId());
        appliedByteCount += record.getSerializedSize();
    }

    /** This server would end the rollback of a running cluster as soon as it became active. */
    private void refuseOldCluster() {
        int version = state.features().getVersion().getNumber();
        int activeVersion = journal.getActiveServerIndex().stream()
                .map(journal::getPeerVersion)
                .findAny()
                .orElse(VersionProbe.UNKNOWN);
        if (version < FeatureVersion.OLDEST_RUNNING && activeVersion == FeatureVersion.OLDEST_RUNNING) {
            throw context.runtime().halt(FeatureVersion.describeRefusedCluster(version));
        }
    }

    private void checkCommits() {
        boolean wasStalled = stallDetector.isStalled();
        boolean hadExpired = stallDetector.havePendingCallsExpired();
        stallDetector.recordPositions(
                journal.getCommittedTransactionId(), journal.getAppliedTransactionId(), hasQuorum);
        if (stallDetector.isStalled() != wasStalled) {
            LOG.warn("Commits have {}", wasStalled ? "resumed" : "stalled, although a journal majority answers");
            publishCommitAvailability();
        }
        if (stallDetector.havePendingCallsExpired() && !hadExpired) {
            server.disconnectClients();
        }
    }

    private void publishCommitAvailability() {
        if (activeServices != null) {
            activeServices.getClientService().setQuorumReached(canCommit());
        }
        server.handleQuorumChange(canCommit());
    }

    private void publishFeatureVersion() {
        int version = state.features().getVersion().getNumber();
        long namespaceId = version >= FeatureVersion.V3 ? state.roster().getNamespaceId() : 0;
        awaitCommit().thenRun(() -> {
            journal.setFeatureVersion(version);
            journal.setNamespaceId(namespaceId);
        });
    }

    /** Safe mode answers the retry of a change that committed earlier, which is not a write of this process. */
    private void handleCommittedChange() {
        if (!state.safeMode().isOn()) {
            server.getTimeline().recordMilestone(Milestone.FIRST_WRITE);
        }
    }

    private void handleSafeModeChange() {
        StartupPhase phase = state.safeMode().getStartupPhase();
        if (phase == StartupPhase.GRACE_PERIOD) {
            server.getTimeline().recordMilestone(Milestone.COVERAGE_REACHED);
        } else if (phase == StartupPhase.FINISHED) {
            server.getTimeline().recordMilestone(Milestone.SAFE_MODE_ENDED);
        }
        if (phase != StartupPhase.LOADING) {
            journal.setReadiness(phase == StartupPhase.FINISHED ? Readiness.READY : Readiness.ELIGIBLE);
        }
    }

    /** Makes the clients whose calls have an unknown outcome retry them on another server. */
    private void endEpoch() {
        if (commitGate != null && commitGate.hasUncommittedReplies()) {
            server.disconnectClients();
        }
        commitGate = null;
        stallTimer.cancel();
        server.handleEpochEnd();
    }

    private static Route.Hold createHold(String condition, Duration timeout) {
        return new Route.Hold("This metadata server " + condition, timeout, timeout);
    }
}

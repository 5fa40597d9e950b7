package org.keelfs.metadata.server;

import java.time.Duration;
import java.util.function.IntUnaryOperator;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.metadata.admin.AdminHandlers;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.RepairReports;
import org.keelfs.metadata.admin.SafeModeActions;
import org.keelfs.metadata.block.BlockReportListener;
import org.keelfs.metadata.block.StampCounter;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.membership.Liveness;
import org.keelfs.metadata.membership.RosterMonitor;
import org.keelfs.metadata.membership.VolumeAccounting;
import org.keelfs.metadata.namespace.location.LiveStorageCluster;
import org.keelfs.metadata.namespace.service.NamespaceService;
import org.keelfs.metadata.order.OrderDispatcher;
import org.keelfs.metadata.placement.BlockPlacement;
import org.keelfs.metadata.placement.SpaceReservations;
import org.keelfs.metadata.recovery.BlockRecovery;
import org.keelfs.metadata.recovery.PrefixCopier;
import org.keelfs.metadata.recovery.ReplicaVerifier;
import org.keelfs.metadata.replication.ClusterView;
import org.keelfs.metadata.replication.RepairManager;
import org.keelfs.metadata.report.ReportServer;
import org.keelfs.metadata.restore.RestoreManager;
import org.keelfs.metadata.safemode.RollbackDetector;
import org.keelfs.metadata.upgrade.UpgradeOperations;

/** Wires the services that append records or send orders. They live for one epoch, and start without bulk work. */
public final class ActiveServices implements AutoCloseable {
    private static final Duration SNAPSHOT_INTERVAL = Duration.ofMillis(500);

    private final MetadataState state;
    private final AdminHandlers adminHandlers = new AdminHandlers();
    private final ReportServer reportServer;
    private final RollbackDetector rollbackDetector;
    private final RosterMonitor rosterMonitor;
    private final OrderDispatcher orders;
    private final BlockPlacement placement;
    private final BlockRecovery recovery;
    private final RepairManager repair;
    private final RepairReports repairReports;
    private final NamespaceService namespace;
    private final RestoreManager restore;
    private final BlockReportListener reportListener;
    private final Cancellable snapshotTimer;
    private StatusSnapshot committedSnapshot;
    private StatusSnapshot pendingSnapshot;
    private long pendingTransactionId;

    ActiveServices(
            ServerContext context,
            MetadataState state,
            StandingServices standing,
            EditLog editLog,
            long adoptedTransactionId,
            IntUnaryOperator peerVersions) {
        this.state = state;
        committedSnapshot = StatusSnapshot.captureState(state);
        pendingSnapshot = committedSnapshot;
        NodeRuntime runtime = context.runtime();
        EventLoop applyLoop = context.getApplyLoop();
        Liveness liveness = standing.getLiveness();
        VolumeAccounting accounting = standing.getAccounting();
        StampCounter stamps = state.blocks().getStampCounter();

        rollbackDetector = new RollbackDetector(
                applyLoop,
                editLog,
                adoptedTransactionId,
                state.safeMode(),
                state.history(),
                stamps,
                standing.getUpdater(),
                standing.getHeartbeatServer());
        rosterMonitor = new RosterMonitor(
                runtime,
                context.configuration(),
                applyLoop,
                editLog,
                state.roster(),
                liveness,
                accounting,
                standing.getHeartbeatServer(),
                rollbackDetector::createAnnouncement);
        rosterMonitor.start();
        reportServer = standing.getReportServer();
        reportServer.setEditLog(editLog);
        new UpgradeOperations(
                        runtime,
                        applyLoop,
                        context.configuration(),
                        editLog,
                        state.roster(),
                        liveness,
                        state.safeMode(),
                        peerVersions)
                .addHandlers(adminHandlers);
        adminHandlers.add(
                AdminOperation.SAFE_MODE,
                new SafeModeActions(
                        editLog,
                        state.safeMode(),
                        rollbackDetector,
                        state.namespace().getRetryCache()));
        orders = new OrderDispatcher(
                runtime, applyLoop, context.configuration(), editLog, state.roster(), liveness, stamps);
        placement = new BlockPlacement(
                runtime,
                state.roster(),
                liveness,
                accounting,
                standing.getNodeHealth(),
                new SpaceReservations(
                        runtime.getClock(), state.blocks(), state.namespace().getInodes()::getBlockSize));
        ClusterView view = standing.getClusterView();
        recovery = new BlockRecovery(
                view, orders, placement, context.configuration().get(ClusterSettings.SYNC_ON_FLUSH));
        recovery.getSessions().startPublishing(editLog, standing.getHeartbeatServer());
        repair = new RepairManager(
                view,
                context.configuration(),
                standing.getRepairEvidence(),
                placement,
                orders,
                reportServer::resetConnection,
                state.balancer(),
                editLog);
        editLog.runWhenCommitted(() -> reportServer.requestBarrier(editLog.getEpoch()));
        repairReports =
                new RepairReports(view, repair, orders, rosterMonitor::evaluateAbsences, state.namespace(), editLog);
        LiveStorageCluster cluster = new LiveStorageCluster(
                state.roster(),
                liveness,
                accounting,
                state.safeMode(),
                state.locations(),
                placement,
                standing.getNodeHealth(),
                recovery,
                standing.getRepairEvidence()::getDeletingNodes,
                standing.getRepairEvidence()::hasAwaitedNode,
                repair.getAppendHolds()::tryHoldAppend,
                new PrefixCopier(orders),
                new ReplicaVerifier(orders));
        namespace = new NamespaceService(
                context.configuration(),
                state.namespace(),
                cluster,
                context.tokens(),
                editLog,
                applyLoop,
                runtime.getClock());
        restore = new RestoreManager(view, editLog, orders, recovery, state.namespace(), namespace::appendServerEdit);
        RepairOperations.addHandlers(adminHandlers, view, editLog, recovery, restore, repair, repairReports);
        reportListener = namespace::onIncrementalReport;
        state.locations().addBlockReportListener(reportListener);
        snapshotTimer = applyLoop.scheduleRepeating(SNAPSHOT_INTERVAL, () -> updateSnapshot(editLog));
    }

    /** Returns a recent snapshot whose records have all committed. */
    StatusSnapshot getCommittedSnapshot() {
        return committedSnapshot;
    }

    public BlockRecovery getBlockRecovery() {
        return recovery;
    }

    RepairReports getRepairReports() {
        return repairReports;
    }

    /** Returns the handler of client calls, whose replies have not passed the commit gate yet. */
    NamespaceService getClientService() {
        return namespace;
    }

    AdminHandlers getAdminHandlers() {
        return adminHandlers;
    }

    @Override
    public void close() {
        state.locations().removeBlockReportListener(reportListener);
        restore.close();
        namespace.close();
        repair.close();
        recovery.close();
        placement.close();
        orders.close();
        reportServer.setEditLog(null);
        rosterMonitor.close();
        rollbackDetector.close();
        snapshotTimer.cancel();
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

package org.keelfs.metadata.server;

import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.metadata.admin.RepairReports;
import org.keelfs.metadata.admin.VolumeProbe;
import org.keelfs.metadata.block.StampCounter;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.membership.Liveness;
import org.keelfs.metadata.membership.RosterMonitor;
import org.keelfs.metadata.membership.VolumeAccounting;
import org.keelfs.metadata.namespace.cluster.LiveNodeQueries;
import org.keelfs.metadata.namespace.cluster.LiveOpenBlockOperations;
import org.keelfs.metadata.namespace.cluster.LivePipelinePlacement;
import org.keelfs.metadata.namespace.cluster.LiveReplicaQueries;
import org.keelfs.metadata.namespace.cluster.StorageCluster;
import org.keelfs.metadata.order.OrderDispatcher;
import org.keelfs.metadata.placement.BlockPlacement;
import org.keelfs.metadata.placement.NodeHealth;
import org.keelfs.metadata.placement.SpaceReservations;
import org.keelfs.metadata.recovery.BlockRecovery;
import org.keelfs.metadata.recovery.ReplicaVerifier;
import org.keelfs.metadata.replication.ClusterView;
import org.keelfs.metadata.replication.RepairManager;
import org.keelfs.metadata.report.ReportServer;

/** Wires one epoch's services that send orders to storage nodes. */
final class BlockServices implements AutoCloseable {
    private final OrderDispatcher orders;
    private final BlockPlacement placement;
    private final BlockRecovery recovery;
    private final RepairManager repair;
    private final RepairReports repairReports;
    private final StorageCluster cluster;

    BlockServices(
            ServerContext context,
            MetadataState state,
            StandingServices standing,
            EditLog editLog,
            RosterMonitor rosterMonitor) {
        NodeRuntime runtime = context.runtime();
        EventLoop applyLoop = context.getApplyLoop();
        Liveness liveness = standing.getLiveness();
        VolumeAccounting accounting = standing.getAccounting();
        StampCounter stamps = state.blocks().getStampCounter();
        ReportServer reportServer = standing.getReportServer();
        orders = new OrderDispatcher(
                runtime, applyLoop, context.configuration(), editLog, state.roster(), liveness, stamps);
        placement = createPlacement(runtime, state, liveness, accounting, standing.getNodeHealth());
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
                reportServer::resetOrders,
                state.balancer(),
                editLog);
        editLog.runWhenCommitted(() -> reportServer.requestBarrier(editLog.getEpoch()));
        repairReports = new RepairReports(
                view,
                repair,
                orders,
                rosterMonitor::evaluateAbsences,
                state.namespace(),
                editLog,
                new VolumeProbe(view, editLog, reportServer::sendProbe));
        cluster = new StorageCluster(
                new LiveNodeQueries(state.roster(), liveness, accounting, standing.getNodeHealth()),
                new LiveReplicaQueries(
                        accounting,
                        state.safeMode(),
                        state.locations(),
                        standing.getRepairEvidence()::getDeletingNodes,
                        standing.getRepairEvidence()::hasAwaitedNode,
                        new ReplicaVerifier(orders)),
                new LivePipelinePlacement(placement, standing.getNodeHealth()),
                new LiveOpenBlockOperations(
                        state.roster(),
                        liveness,
                        accounting,
                        state.locations(),
                        placement,
                        recovery,
                        reportServer::sendProbe,
                        repair::tryHoldAppend,
                        repair::mayReopenBlock));
    }

    /** The warm-up uses it too, because compiled code depends on the class of each lambda that it has called. */
    static BlockPlacement createPlacement(
            NodeRuntime runtime,
            MetadataState state,
            Liveness liveness,
            VolumeAccounting accounting,
            NodeHealth health) {
        return new BlockPlacement(
                runtime,
                state.roster(),
                liveness,
                accounting,
                health,
                new SpaceReservations(
                        runtime.getClock(), state.blocks(), state.namespace().getInodes()::getBlockSize));
    }

    OrderDispatcher getOrders() {
        return orders;
    }

    BlockRecovery getRecovery() {
        return recovery;
    }

    RepairManager getRepair() {
        return repair;
    }

    RepairReports getRepairReports() {
        return repairReports;
    }

    StorageCluster getCluster() {
        return cluster;
    }

    @Override
    public void close() {
        repair.close();
        recovery.close();
        placement.close();
        orders.close();
    }
}

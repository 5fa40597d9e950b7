package org.keelfs.metadata.server;

import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.metadata.admin.AdminHandlers;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.SafeModeActions;
import org.keelfs.metadata.block.StampCounter;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.membership.Liveness;
import org.keelfs.metadata.membership.RosterMonitor;
import org.keelfs.metadata.membership.VolumeAccounting;
import org.keelfs.metadata.report.ReportServer;
import org.keelfs.metadata.safemode.RollbackDetector;
import org.keelfs.metadata.upgrade.PeerVersions;
import org.keelfs.metadata.upgrade.UpgradeOperations;

/** Wires one epoch's services that keep the roster, the safe mode and the feature version. */
final class MembershipServices implements AutoCloseable {
    private final RollbackDetector rollbackDetector;
    private final RosterMonitor rosterMonitor;
    private final ReportServer reportServer;

    MembershipServices(
            ServerContext context,
            MetadataState state,
            StandingServices standing,
            EditLog editLog,
            AdminHandlers adminHandlers,
            long adoptedTransactionId,
            PeerVersions peerVersions) {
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
                state.features().getVersion(),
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
                        context.members(),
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
    }

    RosterMonitor getRosterMonitor() {
        return rosterMonitor;
    }

    @Override
    public void close() {
        reportServer.setEditLog(null);
        rosterMonitor.close();
        rollbackDetector.close();
    }
}

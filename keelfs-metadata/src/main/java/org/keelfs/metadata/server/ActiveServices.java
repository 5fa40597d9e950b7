package org.keelfs.metadata.server;

import java.util.ArrayDeque;
import java.util.Deque;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.metadata.admin.AdminHandlers;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.RepairReports;
import org.keelfs.metadata.admin.S3Operations;
import org.keelfs.metadata.admin.SnapshotOperations;
import org.keelfs.metadata.admin.WatchOperations;
import org.keelfs.metadata.block.BlockReportListener;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.namespace.service.NamespaceService;
import org.keelfs.metadata.recovery.BlockRecovery;
import org.keelfs.metadata.replication.ClusterView;
import org.keelfs.metadata.restore.RestoreManager;
import org.keelfs.metadata.s3.SecretEncryption;
import org.keelfs.metadata.upgrade.PeerVersions;

/** Wires the services that append records or send orders. They live for one epoch, and start without bulk work. */
public final class ActiveServices implements AutoCloseable {
    private final AdminHandlers adminHandlers = new AdminHandlers();

    /** Closes the services in the reverse order of their starts. */
    private final Deque<Runnable> closeActions = new ArrayDeque<>();

    private final StatusSnapshots snapshots;
    private final BlockServices blocks;
    private final NamespaceService namespace;

    ActiveServices(
            ServerContext context,
            MetadataState state,
            StandingServices standing,
            EditLog editLog,
            long adoptedTransactionId,
            PeerVersions peerVersions) {
        EventLoop applyLoop = context.getApplyLoop();
        snapshots = new StatusSnapshots(state, editLog, applyLoop);
        closeActions.push(snapshots::close);
        MembershipServices membership = new MembershipServices(
                context, state, standing, editLog, adminHandlers, adoptedTransactionId, peerVersions);
        closeActions.push(membership::close);
        blocks = new BlockServices(context, state, standing, editLog, membership.getRosterMonitor());
        closeActions.push(blocks::close);
        namespace = new NamespaceService(
                context.configuration(),
                state.namespace(),
                blocks.getCluster(),
                context.tokens(),
                editLog,
                applyLoop,
                context.runtime().getClock());
        closeActions.push(namespace::close);
        ClusterView view = standing.getClusterView();
        RestoreManager restore = new RestoreManager(
                view,
                editLog,
                blocks.getOrders(),
                blocks.getRecovery(),
                state.namespace(),
                namespace::appendServerEdit);
        closeActions.push(restore::close);
        RepairOperations.addHandlers(
                adminHandlers,
                view,
                editLog,
                blocks.getRecovery(),
                restore,
                blocks.getRepair(),
                blocks.getRepairReports());
        new S3Operations(
                        view,
                        editLog,
                        state.namespace(),
                        new SecretEncryption(context.tokens().getSecret()))
                .addHandlers(adminHandlers);
        new SnapshotOperations(view, editLog, state.namespace(), namespace).addHandlers(adminHandlers);
        new WatchOperations(view, editLog, state.namespace().getChangeFeed(), namespace.getFeedCalls())
                .addHandlers(adminHandlers);
        BlockReportListener reportListener = namespace::onIncrementalReport;
        state.locations().addBlockReportListener(reportListener);
        closeActions.push(() -> state.locations().removeBlockReportListener(reportListener));
    }

    /** Returns a recent snapshot whose records have all committed. */
    StatusSnapshot getCommittedSnapshot() {
        return snapshots.getCommittedSnapshot();
    }

    public BlockRecovery getBlockRecovery() {
        return blocks.getRecovery();
    }

    RepairReports getRepairReports() {
        return blocks.getRepairReports();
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
        closeActions.forEach(Runnable::run);
    }
}

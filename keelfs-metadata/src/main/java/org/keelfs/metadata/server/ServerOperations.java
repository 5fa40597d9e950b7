package org.keelfs.metadata.server;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.journal.client.Journal;
import org.keelfs.journal.client.JournalStatus;
import org.keelfs.metadata.admin.AdminHandlers;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.Blockers;
import org.keelfs.metadata.admin.Operator;
import org.keelfs.metadata.admin.proto.ActionResult;
import org.keelfs.metadata.admin.proto.CheckpointResult;
import org.keelfs.metadata.admin.proto.ServerStatus;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.checkpoint.CheckpointScheduler;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.proto.EditRecord;

/** The operator calls that concern the server itself: its status, audit trail, handover and checkpoints. */
final class ServerOperations {
    private final MetadataServer server;

    ServerOperations(MetadataServer server) {
        this.server = server;
    }

    AdminHandlers createAnyRoleHandlers() {
        return new AdminHandlers()
                .add(
                        AdminOperation.STATUS,
                        (operator, request, reply) -> reply.succeed(getStatus(request.getIncludeNodes())))
                .add(
                        AdminOperation.AUDIT,
                        (operator, request, reply) -> reply.succeed(server.getInstance()
                                .getState()
                                .auditTrail()
                                .getLog(getVisibleState().actionCount())));
    }

    /** Adds the handlers for the epoch of {@code editLog}. */
    AdminHandlers addActiveHandlers(AdminHandlers handlers, EditLog editLog) {
        return new MemberOperations(
                        server.getContext(),
                        server.getInstance().getJournal(),
                        editLog,
                        (operator, description) -> recordAction(editLog, operator, description))
                .addHandlers(handlers)
                .add(
                        AdminOperation.FAILOVER,
                        (operator, request, reply) -> startHandover(editLog, operator, request.getSuccessor(), reply))
                .add(
                        AdminOperation.CHECKPOINT,
                        (operator, request, reply) -> writeCheckpoint(editLog, operator, reply));
    }

    private ServerStatus getStatus(boolean includeNodes) {
        ServerInstance instance = server.getInstance();
        ServerContext context = server.getContext();
        CheckpointScheduler checkpoints = instance.getCheckpointScheduler();
        StatusSnapshot visible = getVisibleState();
        ServerStatus.Builder status = ServerStatus.newBuilder()
                .setClusterId(context.configuration().get(ClusterSettings.CLUSTER_ID))
                .setServer(getServerName(context.serverIndex()))
                .setUptimeMillis(server.getTimeline().getProcessAge().toMillis())
                .setInodeCount(visible.inodeCount())
                .setOpenFileCount(visible.openFileCount())
                .setSnapshotCount(visible.snapshotCount())
                .setSnapshotRetainedBytes(visible.retainedBytes())
                .setSnapshotTableBytes(visible.snapshotTableBytes())
                .setWatchedPathCount(visible.watchedPathCount());
        if (checkpoints != null) {
            status.setRole(getLoadedRole(instance));
        }
        // The scheduler lists the checkpoints only at its first poll, and the nodes' reports can be a tick behind it.
        status.setCheckpointTransactionId(Math.max(
                checkpoints == null ? 0 : checkpoints.getNewestTransactionId(),
                instance.getJournal().getStatus().getCheckpointTransactionId()));
        if (context.members().getMembers().getVersion() > 0) {
            status.setMembership(context.members().getMembers().membership());
        }
        instance.getJournal().findImpairment().ifPresent(status::setImpairment);
        fillJournal(status, instance.getJournal().getStatus());
        server.getTimeline().getMilestones().entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .forEach(milestone -> status.addTimelineBuilder()
                        .setName(milestone.getKey().getLabel())
                        .setElapsedMillis(milestone.getValue().toMillis()));
        status.addAllBlockers(Blockers.findBlockers(
                instance.getState().safeMode().getStatus(),
                instance.getJournal().getStatus(),
                server.getCheckpointSelector().findFailure()));
        instance.getClusterStatus().fill(status, visible.safeMode(), visible.roster(), includeNodes);
        ActiveServices activeServices = instance.getActiveServices();
        if (activeServices != null && instance.canCommit()) {
            activeServices.getRepairReports().fillStatus(status);
            Blockers.findUnrecoverableBlocks(activeServices.getBlockRecovery().getLossRisks())
                    .ifPresent(status::addBlockers);
        }
        return status.build();
    }

    /** While nothing can commit, a reply waits for no commit, so it must leave out the uncommitted records (I1). */
    private StatusSnapshot getVisibleState() {
        ServerInstance instance = server.getInstance();
        ActiveServices activeServices = instance.getActiveServices();
        return activeServices != null && !instance.canCommit()
                ? activeServices.getCommittedSnapshot()
                : StatusSnapshot.captureState(instance.getState());
    }

    private static ServerStatus.Role getLoadedRole(ServerInstance instance) {
        if (!instance.isActive()) {
            return ServerStatus.Role.STANDBY;
        }
        return instance.canCommit() ? ServerStatus.Role.ACTIVE : ServerStatus.Role.NO_MAJORITY;
    }

    private static void fillJournal(ServerStatus.Builder status, JournalStatus journal) {
        status.setEpoch(journal.epoch())
                .setAppliedTransactionId(journal.appliedTransactionId())
                .setCommittedTransactionId(journal.committedTransactionId());
        if (status.getRole() == ServerStatus.Role.ACTIVE) {
            status.setActive(status.getServer());
        } else if (status.getRole() != ServerStatus.Role.NO_MAJORITY && journal.epochEstablished()) {
            journal.activeServerIndex().ifPresent(index -> status.setActive(getServerName(index)));
        }
        for (JournalStatus.NodeStatus node : journal.nodes()) {
            status.addJournalNodesBuilder()
                    .setName("journal-" + node.index())
                    .setState(node.state().name())
                    .setPromisedEpoch(node.promisedEpoch())
                    .setLastTransactionId(node.lastTransactionId())
                    .setCheckpointMissing(node.checkpointMissing());
        }
    }

    private void startHandover(EditLog editLog, Operator operator, String successor, Reply<ActionResult> reply)
            throws ClientException {
        ServerContext context = server.getContext();
        int successorIndex = context.members().getMembers().servers().addresses().keySet().stream()
                .filter(index -> getServerName(index).equals(successor))
                .findFirst()
                .orElseThrow(() -> new ClientException(
                        ErrorKind.INVALID_ARGUMENT,
                        "the successor must be a metadata server, got '" + successor + "'"));
        if (successorIndex == context.serverIndex()) {
            // The successor won an election after the caller had chosen it.
            reply.succeed(ActionResult.newBuilder()
                    .setSummary(successor + " is already active")
                    .build());
            return;
        }
        recordAction(editLog, operator, "failover to " + successor);
        reply.succeed(ActionResult.newBuilder()
                .setSummary("Handing over to " + successor)
                .build());
        // Queued behind the reply, which the end of the epoch would otherwise fail.
        Journal journal = server.getInstance().getJournal();
        editLog.runWhenCommitted(() -> journal.resign(successorIndex));
    }

    private void writeCheckpoint(EditLog editLog, Operator operator, Reply<CheckpointResult> reply) {
        recordAction(editLog, operator, "checkpoint");
        requireNonNull(server.getInstance().getCheckpointScheduler())
                .requestCheckpoint()
                .whenComplete((transactionId, failure) -> {
                    if (failure == null) {
                        reply.succeed(CheckpointResult.newBuilder()
                                .setTransactionId(transactionId)
                                .build());
                    } else {
                        reply.fail(new ClientException(ErrorKind.IO, "the checkpoint failed: " + failure.getMessage()));
                    }
                });
    }

    private void recordAction(EditLog editLog, Operator operator, String description) {
        double coverage = server.getInstance().getState().safeMode().getStatus().getCoverage();
        editLog.append(EditRecord.newBuilder().setOperatorAction(operator.createAction(description, coverage)));
    }

    private static String getServerName(int index) {
        return "metadata-" + index;
    }
}

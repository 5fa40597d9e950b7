package org.keelfs.metadata.admin;

import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import org.keelfs.metadata.admin.proto.ActionResult;
import org.keelfs.metadata.admin.proto.BlockLossPreview;
import org.keelfs.metadata.admin.proto.BlockLosses;
import org.keelfs.metadata.admin.proto.BlockReport;
import org.keelfs.metadata.admin.proto.BlockReportRequest;
import org.keelfs.metadata.admin.proto.FsckReport;
import org.keelfs.metadata.admin.proto.FsckRequest;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.proto.RosterEdit;
import org.keelfs.metadata.recovery.BlockRecovery;
import org.keelfs.metadata.replication.ClusterView;
import org.keelfs.metadata.replication.RepairManager;
import org.keelfs.metadata.restore.RestoreManager;

/** The operator calls about storage nodes and blocks. Only the active server answers them. */
public final class RepairOperations {
    public static final AdminOperation<NodeActionRequest, ActionResult> NODE_ACTION =
            new AdminOperation<>("node-action", NodeActionRequest.parser(), ActionResult.parser());

    /** Ignores the request's action. */
    public static final AdminOperation<NodeActionRequest, ActionResult> ACCEPT_MOVE =
            new AdminOperation<>("accept-move", NodeActionRequest.parser(), ActionResult.parser());

    /** Excludes the blocks that no node has from safe mode's threshold, and lets recovery trust a single member. The request is that of the confirmed preview. */
    public static final AdminOperation<BlockLosses, ActionResult> DECLARE_BLOCKS_LOST =
            new AdminOperation<>("declare-blocks-lost", BlockLosses.parser(), ActionResult.parser());

    /** Checks that {@link #DECLARE_BLOCKS_LOST} is allowed, and describes its consequences. */
    public static final AdminOperation<Empty, BlockLossPreview> PREVIEW_BLOCK_LOSS =
            new AdminOperation<>("preview-block-loss", Empty.parser(), BlockLossPreview.parser());

    /** Lets the replicas that only other backups need be deleted. */
    public static final AdminOperation<Empty, ActionResult> DISCARD_HISTORY =
            new AdminOperation<>("discard-history", Empty.parser(), ActionResult.parser());

    /** Checks that {@link #DISCARD_HISTORY} is allowed, and describes its consequences. */
    public static final AdminOperation<Empty, ActionResult> PREVIEW_HISTORY_DISCARD =
            new AdminOperation<>("preview-history-discard", Empty.parser(), ActionResult.parser());

    public static final AdminOperation<FsckRequest, FsckReport> FSCK =
            new AdminOperation<>("fsck", FsckRequest.parser(), FsckReport.parser());

    /** Has its own name, because a server of an earlier release would ignore the path. */
    public static final AdminOperation<FsckRequest, FsckReport> FSCK_PATH =
            new AdminOperation<>("fsck-path", FsckRequest.parser(), FsckReport.parser());

    /** Like {@link #FSCK}, with every node in maintenance counted as absent. */
    public static final AdminOperation<FsckRequest, FsckReport> FSCK_MAINTENANCE =
            new AdminOperation<>("fsck-maintenance", FsckRequest.parser(), FsckReport.parser());

    public static final AdminOperation<BlockReportRequest, BlockReport> EXPLAIN_BLOCK =
            new AdminOperation<>("explain-block", BlockReportRequest.parser(), BlockReport.parser());

    /** Commits a record that changes nothing, and returns its transaction id. Only a write exposes a hung disk. */
    public static final AdminOperation<Empty, Int64Value> PROBE_JOURNAL =
            new AdminOperation<>("probe-journal", Empty.parser(), Int64Value.parser());

    private RepairOperations() {}

    /** Adds the handlers for the epoch of {@code editLog}. */
    public static void addHandlers(
            AdminHandlers handlers,
            ClusterView cluster,
            EditLog editLog,
            BlockRecovery recovery,
            RestoreManager restore,
            RepairManager repair,
            RepairReports reports) {
        new BalancerOperations(cluster, editLog, repair.getBalancer()).addHandlers(handlers);
        ReplicaActions replicaActions = new ReplicaActions(cluster, editLog, recovery);
        HistoryActions historyActions = new HistoryActions(cluster, editLog, restore);
        handlers.add(NODE_ACTION, new NodeActions(cluster, editLog, reports))
                .add(ACCEPT_MOVE, new NodeMoves(cluster, editLog))
                .add(DECLARE_BLOCKS_LOST, replicaActions::declareBlocksLost)
                .add(PREVIEW_BLOCK_LOSS, (_, _, reply) -> replicaActions.previewBlockLoss(reports::getPath, reply))
                .add(DISCARD_HISTORY, (operator, _, reply) -> reply.succeed(historyActions.discardHistory(operator)))
                .add(PREVIEW_HISTORY_DISCARD, (_, _, reply) -> historyActions.describeDiscard(reply))
                .add(PROBE_JOURNAL, (_, _, reply) -> reply.succeed(Int64Value.of(appendProbeRecord(editLog))))
                .add(FSCK, (_, request, reply) -> reports.checkBlocks(request, reply))
                .add(FSCK_PATH, (_, request, reply) -> reports.checkPath(request, reply))
                .add(FSCK_MAINTENANCE, (_, request, reply) -> reports.checkMaintenance(request, reply))
                .add(EXPLAIN_BLOCK, (_, request, reply) -> reply.succeed(reports.explainBlock(request.getBlockId())));
    }

    /** Appends a record that changes nothing, and returns its transaction id. */
    public static long appendProbeRecord(EditLog editLog) {
        return editLog.append(EditRecord.newBuilder().setRoster(RosterEdit.getDefaultInstance()));
    }

    static ActionResult createResult(String summary) {
        return ActionResult.newBuilder().setSummary(summary).build();
    }

    /** Returns a record whose audit entry is {@code description}. */
    static EditRecord.Builder createRecord(ClusterView cluster, Operator operator, String description) {
        return EditRecord.newBuilder()
                .setOperatorAction(operator.createAction(
                        description, cluster.safeMode().getStatus().getCoverage()));
    }
}

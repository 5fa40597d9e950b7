package org.keelfs.metadata.admin;

import com.google.protobuf.Empty;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import org.keelfs.metadata.admin.proto.ActionResult;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.block.ReplicaScanner;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.proto.SafeModeEdit;
import org.keelfs.metadata.replication.ClusterView;
import org.keelfs.metadata.restore.RestoreManager;
import org.keelfs.metadata.safemode.SafeModeStatus;

/** {@code admin discard-history}, which gives up the replicas that a restore has kept for other backups. Apply thread only. */
record HistoryActions(ClusterView cluster, EditLog editLog, RestoreManager restore) {
    void describeDiscard(Reply<ActionResult> reply) throws ClientException {
        requireFinishedRestore();
        SafeModeStatus status = cluster.safeMode().getStatus();
        long missingCount = cluster.blocks().getClosedBlockCount() - status.coveredBlockCount();
        ReplicaScanner scanner = new ReplicaScanner(cluster.runtime(), cluster.blocks(), cluster.locations());
        cluster.runtime().getWorkerPool("admin", 1).execute(() -> {
            LongSummaryStatistics lengths = scanner.summarizeUnknownReplicas();
            String summary = String.format(
                    Locale.ROOT,
                    "%,d reported replicas (%,d bytes) were written after the restored backup, and no file uses them. They"
                            + " move to the trash, and so do those of nodes that report later.%n"
                            + "Once the trash has expired, a backup that needs them can no longer be restored.%n"
                            + "%,d blocks of the restored files have no reported replica.",
                    lengths.getCount(),
                    lengths.getSum(),
                    missingCount);
            cluster.applyLoop().execute(() -> reply.succeed(RepairOperations.createResult(summary)));
        });
    }

    ActionResult discardHistory(Operator operator) throws ClientException {
        operator.requireReason("discarding history");
        requireFinishedRestore();
        editLog.append(RepairOperations.createRecord(cluster, operator, "discard-history")
                .setSafeMode(SafeModeEdit.newBuilder().setHistoryDiscarded(Empty.getDefaultInstance())));
        return RepairOperations.createResult("The replicas that only other backups need are being deleted");
    }

    private void requireFinishedRestore() throws ClientException {
        SafeModeStatus status = cluster.safeMode().getStatus();
        if (status.rollbackEvidence() != null) {
            throw createRefusal(
                    "the restored metadata has not been accepted; see 'keelfs admin safemode override-rollback'");
        }
        if (cluster.blocks().getStampCounter().getIncarnation() == 0) {
            throw createRefusal("the metadata has never been restored, so there is no history to discard");
        }
        if (status.restoring()) {
            throw createRefusal("the restore has not finished; run 'keelfs admin safemode wait' first");
        }
        int openFileCount = restore.countOpenFiles();
        if (openFileCount > 0) {
            throw createRefusal(
                    openFileCount + " files have been open since the backup, and may need those replicas."
                            + " They close once each storage node has reported or is lost, unless 'keelfs admin status' shows a blocker");
        }
    }

    private static ClientException createRefusal(String message) {
        return new ClientException(ErrorKind.INVALID_ARGUMENT, message);
    }
}

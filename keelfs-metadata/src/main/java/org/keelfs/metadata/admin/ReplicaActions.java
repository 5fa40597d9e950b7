package org.keelfs.metadata.admin;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Locale;
import org.keelfs.metadata.admin.proto.ActionResult;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.block.ReplicaScanner;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.proto.BlocksDeclaredLost;
import org.keelfs.metadata.proto.SafeModeEdit;
import org.keelfs.metadata.recovery.BlockRecovery;
import org.keelfs.metadata.replication.ClusterView;
import org.keelfs.metadata.safemode.SafeModeStatus;

/** The operator action that accepts the loss of blocks. Apply thread only. */
record ReplicaActions(ClusterView cluster, EditLog editLog, BlockRecovery recovery) {
    private static final int MAX_BLOCKS_PER_RECORD = 50_000;

    ActionResult describeBlockLoss() throws ClientException {
        requireAllVolumesAccounted();
        SafeModeStatus status = cluster.safeMode().getStatus();
        return RepairOperations.createResult(String.format(
                Locale.ROOT,
                "%,d blocks have no reported replica; 'keelfs admin fsck' lists them. Safe mode will stop waiting for"
                        + " them. Their files stay, and are readable again if a replica returns.%n"
                        + "%,d open blocks cannot be recovered. Each closes at its longest usable replica, even if saved bytes are"
                        + " lost. One that has no such replica loses all bytes of its last writer.",
                status.expectedBlockCount() - status.coveredBlockCount(),
                recovery.getLossRisks().size()));
    }

    void declareBlocksLost(Operator operator, Reply<ActionResult> reply) throws ClientException {
        operator.requireReason("declaring blocks lost");
        requireAllVolumesAccounted();
        int openBlockCount = recovery.acceptLosses();
        if (openBlockCount > 0) {
            editLog.append(RepairOperations.createRecord(
                    cluster, operator, "declare-lost missing replicas of " + openBlockCount + " open blocks"));
        }
        declareNextBlocksLost(operator, 0, reply);
    }

    private void requireAllVolumesAccounted() throws ClientException {
        if (cluster.accounting().hasUnaccountedVolume()) {
            throw new ClientException(
                    ErrorKind.INVALID_ARGUMENT,
                    "unreported blocks may be on "
                            + NodeSelections.formatNames(cluster.accounting().getUnaccountedNodes())
                            + "; start these nodes or declare them lost first");
        }
    }

    private void declareNextBlocksLost(Operator operator, long declaredCount, Reply<ActionResult> reply) {
        ReplicaScanner scanner = new ReplicaScanner(cluster.runtime(), cluster.blocks(), cluster.locations());
        cluster.runtime().getWorkerPool("admin", 1).execute(() -> {
            LongList blockIds = scanner.findUncoveredBlocks(MAX_BLOCKS_PER_RECORD);
            cluster.applyLoop().execute(() -> {
                // The end of the epoch fails the call.
                if (editLog.isOpen()) {
                    journalLostBlocks(operator, blockIds, declaredCount + blockIds.size(), reply);
                }
            });
        });
    }

    private void journalLostBlocks(
            Operator operator, LongList blockIds, long declaredCount, Reply<ActionResult> reply) {
        if (!blockIds.isEmpty()) {
            editLog.append(
                    RepairOperations.createRecord(cluster, operator, "declare-lost " + blockIds.size() + " blocks")
                            .setSafeMode(SafeModeEdit.newBuilder()
                                    .setBlocksDeclaredLost(
                                            BlocksDeclaredLost.newBuilder().addAllBlockIds(blockIds))));
        }
        if (blockIds.size() == MAX_BLOCKS_PER_RECORD) {
            editLog.runWhenCommitted(() -> declareNextBlocksLost(operator, declaredCount, reply));
        } else {
            reply.succeed(RepairOperations.createResult("Declared " + declaredCount + " blocks lost"));
        }
    }
}

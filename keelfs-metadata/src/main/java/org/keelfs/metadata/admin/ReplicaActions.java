package org.keelfs.metadata.admin;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.keelfs.metadata.admin.proto.ActionResult;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.block.ReplicaScanner;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.proto.BlocksDeclaredLost;
import org.keelfs.metadata.proto.SafeModeEdit;
import org.keelfs.metadata.recovery.BlockRecovery;
import org.keelfs.metadata.recovery.LossPreview;
import org.keelfs.metadata.replication.ClusterView;
import org.keelfs.metadata.safemode.SafeModeStatus;

/** The operator action that accepts the loss of blocks. Apply thread only. */
record ReplicaActions(ClusterView cluster, EditLog editLog, BlockRecovery recovery) {
    private static final int MAX_BLOCKS_PER_RECORD = 50_000;

    void previewBlockLoss(LongFunction<String> pathsByBlockId, Reply<ActionResult> reply) throws ClientException {
        requireAllVolumesAccounted();
        recovery.previewLosses(previews -> {
            SafeModeStatus status = cluster.safeMode().getStatus();
            // A block can have been closed or deleted while its replicas were examined.
            List<LossPreview> openPreviews = previews.stream()
                    .filter(preview -> cluster.blocks().exists(preview.block().blockId())
                            && cluster.blocks().isOpen(preview.block().blockId()))
                    .toList();
            reply.succeed(RepairOperations.createResult(BlockLossText.describeLoss(
                    status.expectedBlockCount() - status.coveredBlockCount(),
                    recovery.getLossRisks().size(),
                    openPreviews,
                    pathsByBlockId)));
        });
    }

    void declareBlocksLost(Operator operator, Reply<ActionResult> reply) throws ClientException {
        operator.requireReason("declaring blocks lost");
        requireAllVolumesAccounted();
        int openBlockCount = recovery.acceptLosses();
        if (openBlockCount > 0) {
            editLog.append(RepairOperations.createRecord(
                    cluster, operator, "declare-lost missing replicas of " + openBlockCount + " open blocks"));
        }
        String suffix = openBlockCount > 0 ? "; " + openBlockCount + " open blocks are being closed" : "";
        declareNextBlocksLost(
                operator,
                0,
                count -> reply.succeed(RepairOperations.createResult("Declared " + count + " blocks lost" + suffix)));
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

    private void declareNextBlocksLost(Operator operator, long declaredCount, LongConsumer callback) {
        ReplicaScanner scanner = new ReplicaScanner(cluster.runtime(), cluster.blocks(), cluster.locations());
        cluster.runtime().getWorkerPool("admin", 1).execute(() -> {
            LongList blockIds = scanner.findUncoveredBlocks(MAX_BLOCKS_PER_RECORD);
            cluster.applyLoop().execute(() -> {
                // The end of the epoch fails the call.
                if (editLog.isOpen()) {
                    journalLostBlocks(operator, blockIds, declaredCount + blockIds.size(), callback);
                }
            });
        });
    }

    private void journalLostBlocks(Operator operator, LongList blockIds, long declaredCount, LongConsumer callback) {
        if (!blockIds.isEmpty()) {
            editLog.append(
                    RepairOperations.createRecord(cluster, operator, "declare-lost " + blockIds.size() + " blocks")
                            .setSafeMode(SafeModeEdit.newBuilder()
                                    .setBlocksDeclaredLost(
                                            BlocksDeclaredLost.newBuilder().addAllBlockIds(blockIds))));
        }
        if (blockIds.size() == MAX_BLOCKS_PER_RECORD) {
            editLog.runWhenCommitted(() -> declareNextBlocksLost(operator, declaredCount, callback));
        } else {
            callback.accept(declaredCount);
        }
    }
}

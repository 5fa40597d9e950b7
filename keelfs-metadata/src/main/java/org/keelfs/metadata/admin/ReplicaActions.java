package org.keelfs.metadata.admin;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.keelfs.metadata.admin.proto.ActionResult;
import org.keelfs.metadata.admin.proto.BlockLossPreview;
import org.keelfs.metadata.admin.proto.BlockLosses;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.block.ReplicaScanner;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.membership.RosterVolume;
import org.keelfs.metadata.membership.VolumeAccounting;
import org.keelfs.metadata.proto.BlocksDeclaredLost;
import org.keelfs.metadata.proto.SafeModeEdit;
import org.keelfs.metadata.recovery.BlockRecovery;
import org.keelfs.metadata.recovery.LossPreview;
import org.keelfs.metadata.replication.ClusterView;
import org.keelfs.metadata.safemode.SafeModeStatus;

/** The operator action that accepts the loss of blocks. Apply thread only. */
record ReplicaActions(ClusterView cluster, EditLog editLog, BlockRecovery recovery) {
    private static final int MAX_BLOCKS_PER_RECORD = 50_000;

    void previewBlockLoss(LongFunction<String> pathsByBlockId, Reply<BlockLossPreview> reply) throws ClientException {
        requireAllVolumesAccounted();
        recovery.previewLosses(previews -> {
            // A block can have been closed or deleted while its replicas were examined.
            List<LossPreview> openPreviews = previews.stream()
                    .filter(preview -> cluster.blocks().exists(preview.block().blockId())
                            && cluster.blocks().isOpen(preview.block().blockId()))
                    .toList();
            BlockLosses.Builder losses = BlockLosses.newBuilder().setUnreportedCount(countUnreportedBlocks());
            openPreviews.forEach(
                    preview -> losses.putKeptLengths(preview.block().blockId(), preview.keptLength()));
            reply.succeed(BlockLossPreview.newBuilder()
                    .setSummary(BlockLossText.describeLoss(losses.getUnreportedCount(), openPreviews, pathsByBlockId))
                    .setLosses(losses)
                    .build());
        });
    }

    void declareBlocksLost(Operator operator, BlockLosses confirmed, Reply<ActionResult> reply) throws ClientException {
        operator.requireReason("declaring blocks lost");
        requireAllVolumesAccounted();
        if (countUnreportedBlocks() > confirmed.getUnreportedCount()) {
            throw new ClientException(
                    ErrorKind.INVALID_ARGUMENT,
                    countUnreportedBlocks() + " blocks have no reported replica, but the preview showed "
                            + confirmed.getUnreportedCount() + ", so none was declared lost; run the command again");
        }
        int openBlockCount = recovery.acceptLosses(confirmed.getKeptLengthsMap());
        if (openBlockCount > 0) {
            editLog.append(RepairOperations.createRecord(
                    cluster, operator, "declare-lost missing replicas of " + openBlockCount + " open blocks"));
        }
        int unlistedCount = recovery.getLossRisks().size();
        String suffix = (openBlockCount > 0 ? "; " + openBlockCount + " open blocks are being closed" : "")
                + (unlistedCount > 0
                        ? "; " + unlistedCount + " open blocks were not in the preview, and stay open"
                        : "");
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
        List<RosterNode> returningNodes = cluster.roster().getNodes().stream()
                .filter(node -> cluster.roster().hasVolume(node, this::isReturning))
                .toList();
        if (!returningNodes.isEmpty()) {
            throw new ClientException(
                    ErrorKind.INVALID_ARGUMENT,
                    "unreported blocks may be on " + NodeSelections.formatNames(returningNodes)
                            + "; wait until these nodes have reported");
        }
    }

    /** A volume that is scanning, or is back from its loss, may hold replicas that this server does not know. */
    private boolean isReturning(RosterVolume volume) {
        return cluster.liveness().isResponsive(volume.nodeIndex())
                && cluster.liveness().hasWorkingVolume(volume)
                && cluster.accounting().getReportState(volume.index()) != VolumeAccounting.ReportState.STREAMING;
    }

    private long countUnreportedBlocks() {
        SafeModeStatus status = cluster.safeMode().getStatus();
        return status.expectedBlockCount() - status.coveredBlockCount();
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

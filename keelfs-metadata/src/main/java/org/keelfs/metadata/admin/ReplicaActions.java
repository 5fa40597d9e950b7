package org.keelfs.metadata.admin;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.RestoreOrder;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.admin.proto.ActionResult;
import org.keelfs.metadata.admin.proto.RestoreTrashRequest;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.block.ReplicaScanner;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.lease.ClientLibrary;
import org.keelfs.metadata.lease.proto.Lease;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.order.OrderGroup;
import org.keelfs.metadata.order.OrderSender;
import org.keelfs.metadata.proto.BlocksDeclaredLost;
import org.keelfs.metadata.proto.SafeModeEdit;
import org.keelfs.metadata.recovery.BlockRecovery;
import org.keelfs.metadata.replication.ClusterView;
import org.keelfs.metadata.safemode.SafeModeStatus;

/** The operator actions on blocks: accepting their loss, and restoring deleted replicas. Apply thread only. */
record ReplicaActions(ClusterView cluster, EditLog editLog, OrderSender orders, BlockRecovery recovery) {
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

    void restoreTrash(
            Operator operator,
            RestoreTrashRequest request,
            List<RosterNode> unavailableNodes,
            Reply<ActionResult> reply)
            throws ClientException {
        if (request.getBlockIdsCount() > OrderProtocol.MAX_BLOCKS_PER_ORDER) {
            throw new ClientException(
                    ErrorKind.INVALID_ARGUMENT,
                    "at most " + OrderProtocol.MAX_BLOCKS_PER_ORDER + " blocks can be named, got "
                            + request.getBlockIdsCount());
        }
        if (cluster.safeMode().getStatus().rollbackEvidence() != null) {
            throw new ClientException(
                    ErrorKind.INVALID_ARGUMENT,
                    "the metadata was rolled back, so storage nodes can refuse this server's orders; run"
                            + " 'keelfs admin safemode override-rollback' first");
        }
        List<RosterNode> selectedNodes = NodeSelections.resolveNodes(cluster.roster(), request.getNodes());
        List<RosterNode> nodes = selectedNodes.isEmpty()
                ? cluster.roster().getNodes().stream()
                        .filter(node -> cluster.liveness().isResponsive(node.index()))
                        .toList()
                : selectedNodes;
        if (nodes.isEmpty()) {
            throw new ClientException(ErrorKind.IO, "no storage node is reachable");
        }
        editLog.append(RepairOperations.createRecord(cluster, operator, "trash restore on " + nodes.size() + " nodes"));
        RestoreOrder.Builder order = RestoreOrder.newBuilder().addAllBlockIds(request.getBlockIdsList());
        if (request.getBlockIdsCount() == 0) {
            // A replica with any other stamp would be neither counted nor ever deleted again.
            order.addAllStampRanges(cluster.blocks().getStampCounter().getIssuedRanges());
        } else if (editLog.getFeatureVersion().isAtLeast(FeatureVersion.V3)) {
            request.getBlockIdsList().stream()
                    .filter(blockId -> cluster.blocks().exists(blockId)
                            && (!cluster.blocks().isOpen(blockId)
                                    || cluster.blocks().isFromBeforeRestore(blockId)))
                    .forEach(blockId -> order.putCommittedStamps(
                                    blockId, cluster.blocks().getStamp(blockId))
                            .putCommittedLengths(blockId, computeMinCurrentLength(blockId)));
        }
        List<RosterNode> skippedNodes = unavailableNodes.stream()
                .filter(node -> selectedNodes.isEmpty() || selectedNodes.contains(node))
                .toList();
        sendRestoreOrders(nodes, order.build(), skippedNodes, reply);
    }

    /** An open append without a new stamp may record no length, so only a longer replica is known to have its bytes. */
    private long computeMinCurrentLength(long blockId) {
        long length = cluster.blocks().getLength(blockId);
        Lease lease = cluster.leases().findLease(cluster.blocks().getOwner(blockId));
        return cluster.blocks().isOpen(blockId)
                        && lease != null
                        && ClientLibrary.of(lease.getClientName()).mayAppendWithoutNewStamp()
                ? Math.max(length, lease.getSavedBlockLength() + 1)
                : length;
    }

    private void sendRestoreOrders(
            List<RosterNode> nodes, RestoreOrder order, List<RosterNode> skippedNodes, Reply<ActionResult> reply) {
        AtomicLong restoredCount = new AtomicLong();
        List<String> failures = new ArrayList<>();
        OrderGroup.sendToAll(
                nodes.stream().mapToInt(RosterNode::index).toArray(),
                (nodeIndex, onResult) ->
                        orders.sendOrder(nodeIndex, Order.newBuilder().setRestore(order), result -> {
                            restoredCount.addAndGet(result.getReplicaCount());
                            if (result.getOutcome() != Outcome.OUTCOME_DONE) {
                                failures.add(
                                        cluster.roster().getNode(nodeIndex).name() + " (" + result.getDetail() + ")");
                            }
                            onResult.accept(result);
                        }),
                succeededNodes -> {
                    String summary = "Restored " + restoredCount + " replicas on " + succeededNodes.length + " nodes";
                    if (failures.isEmpty() && skippedNodes.isEmpty()) {
                        reply.succeed(RepairOperations.createResult(summary));
                    } else {
                        summary += failures.isEmpty() ? "." : ", but failed on " + String.join(", ", failures) + ".";
                        reply.fail(new ClientException(
                                ErrorKind.IO, summary + RepairOperations.describeSkippedNodes(skippedNodes)));
                    }
                });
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

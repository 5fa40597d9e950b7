package org.keelfs.metadata.admin;

import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import org.keelfs.core.BlockId;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.RestoreOrder;
import org.keelfs.core.report.proto.ReplicaStatus;
import org.keelfs.metadata.admin.proto.ActionResult;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.block.ReplicaScanner;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.lease.ClientLibrary;
import org.keelfs.metadata.lease.proto.Lease;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.order.OrderGroup;
import org.keelfs.metadata.order.OrderSender;
import org.keelfs.metadata.replication.ClusterView;

/** One run of {@code admin restore-trash}. Apply thread only; the end of the epoch fails the call. */
final class TrashRestore {
    private final ClusterView cluster;
    private final BlockTable blocks;
    private final EditLog editLog;
    private final OrderSender orders;
    private final List<RosterNode> skippedNodes;
    private final Reply<ActionResult> reply;
    private final List<String> failures = new ArrayList<>();

    /** The blocks of the current batch that a node has, whether it has reported them or not. */
    private final LongSet heldBlockIds = new LongOpenHashSet();

    /** The selected nodes on which no order has failed. */
    private int[] nodeIndexes;

    private long restoredCount;

    TrashRestore(
            ClusterView cluster,
            EditLog editLog,
            OrderSender orders,
            List<RosterNode> nodes,
            List<RosterNode> skippedNodes,
            Reply<ActionResult> reply) {
        this.cluster = cluster;
        this.editLog = editLog;
        this.orders = orders;
        this.skippedNodes = skippedNodes;
        this.reply = reply;
        blocks = cluster.blocks();
        nodeIndexes = nodes.stream().mapToInt(RosterNode::index).toArray();
    }

    /** Restores the replicas of {@code namedBlockIds}, or of all blocks if it is empty. */
    void start(List<Long> namedBlockIds) {
        if (namedBlockIds.isEmpty()) {
            // A replica with any other stamp would be neither counted nor ever deleted again.
            sendOrders(
                    RestoreOrder.newBuilder()
                            .addAllStampRanges(blocks.getStampCounter().getIssuedRanges()),
                    () -> findMissingBlocks(0));
        } else {
            sendOrders(createOrder(namedBlockIds), this::sendReply);
        }
    }

    /**
     * Continues with the blocks from {@code fromSlot} on that a discarded history has appended to and deleted. Their replicas are now
     * the oldest entries of the trash, which the next write to a nearly full volume would purge.
     */
    private void findMissingBlocks(int fromSlot) {
        ReplicaScanner scanner = new ReplicaScanner(cluster.runtime(), blocks, cluster.locations());
        cluster.runtime().getWorkerPool("admin", 1).execute(() -> {
            LongList blockIds = scanner.findOpenOrUncoveredRestoredBlocks(fromSlot, OrderProtocol.MAX_BLOCKS_PER_ORDER);
            cluster.applyLoop().execute(() -> {
                if (editLog.isOpen()) {
                    restoreMissingBlocks(blockIds);
                }
            });
        });
    }

    private void restoreMissingBlocks(LongList candidateIds) {
        if (candidateIds.isEmpty()) {
            sendReply();
            return;
        }
        Runnable next = () -> findMissingBlocks(BlockId.getSlot(candidateIds.getLong(candidateIds.size() - 1)) + 1);
        heldBlockIds.clear();
        // A result can overtake its node's report, so the nodes first say which of these blocks they have.
        restoreIfMissing(
                candidateIds,
                blocks.getStampCounter().getIssuedRanges(),
                () -> restoreIfMissing(candidateIds, blocks.getStampCounter().getEndedIncarnationRanges(), next));
    }

    private void restoreIfMissing(LongList candidateIds, List<RestoreOrder.StampRange> stampRanges, Runnable next) {
        List<Long> missingIds =
                candidateIds.longStream().filter(this::isMissing).boxed().toList();
        if (missingIds.isEmpty()) {
            next.run();
        } else {
            sendOrders(createOrder(missingIds).addAllStampRanges(stampRanges), next);
        }
    }

    /** Returns whether the block exists, and no replica is known to start with its bytes. */
    private boolean isMissing(long blockId) {
        return blocks.exists(blockId)
                && !heldBlockIds.contains(blockId)
                && cluster.locations().getReplicas(blockId).stream()
                        .map(ClassifiedReplica::replica)
                        .filter(replica -> replica.status() != ReplicaStatus.REPLICA_STATUS_CORRUPT)
                        .noneMatch(replica -> replica.stamp() == blocks.getStamp(blockId)
                                ? replica.length() >= computeMinCurrentLength(blockId)
                                : replica.stamp() > blocks.getStamp(blockId)
                                        && blocks.getStampCounter().isOfEndedIncarnation(replica.stamp()));
    }

    private RestoreOrder.Builder createOrder(List<Long> blockIds) {
        RestoreOrder.Builder order = RestoreOrder.newBuilder().addAllBlockIds(blockIds);

        blockIds.stream()
                .filter(blockId ->
                        blocks.exists(blockId) && (!blocks.isOpen(blockId) || blocks.isFromBeforeRestore(blockId)))
                .forEach(blockId -> order.putCommittedStamps(blockId, blocks.getStamp(blockId))
                        .putCommittedLengths(blockId, computeMinCurrentLength(blockId)));
        return order;
    }

    /** An open append without a new stamp may record no length, so only a longer replica is known to have its bytes. */
    private long computeMinCurrentLength(long blockId) {
        long length = blocks.getLength(blockId);
        Lease lease = cluster.leases().findLease(blocks.getOwner(blockId));
        return blocks.isOpen(blockId)
                        && lease != null
                        && ClientLibrary.of(lease.getClientName()).mayAppendWithoutNewStamp()
                ? Math.max(length, lease.getSavedBlockLength() + 1)
                : length;
    }

    /** Sends {@code order} to each node, and then runs {@code next}, or replies if it has failed on all of them. */
    private void sendOrders(RestoreOrder.Builder order, Runnable next) {
        OrderGroup.sendToAll(
                nodeIndexes,
                (nodeIndex, onResult) ->
                        orders.sendOrder(nodeIndex, Order.newBuilder().setRestore(order), result -> {
                            restoredCount += result.getReplicaCount();
                            heldBlockIds.addAll(result.getHeldBlockIdsList());
                            if (result.getOutcome() != Outcome.OUTCOME_DONE) {
                                failures.add(
                                        cluster.roster().getNode(nodeIndex).name() + " (" + result.getDetail() + ")");
                            }
                            onResult.accept(result);
                        }),
                succeededNodes -> {
                    nodeIndexes = succeededNodes;
                    if (succeededNodes.length == 0) {
                        sendReply();
                    } else {
                        next.run();
                    }
                });
    }

    private void sendReply() {
        String summary = "Restored " + restoredCount + " replicas on " + nodeIndexes.length + " nodes";
        if (failures.isEmpty() && skippedNodes.isEmpty()) {
            reply.succeed(RepairOperations.createResult(summary));
        } else {
            summary += failures.isEmpty() ? "." : ", but failed on " + String.join(", ", failures) + ".";
            reply.fail(
                    new ClientException(ErrorKind.IO, summary + RepairOperations.describeSkippedNodes(skippedNodes)));
        }
    }
}

package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.LongConsumer;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.DeleteOrder;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.block.DistinctIntList;
import org.keelfs.metadata.order.OrderGroup;
import org.keelfs.metadata.order.OrderSender;
import org.keelfs.metadata.placement.BlockPlacement;
import org.keelfs.metadata.proto.ServiceState;

/**
 * Deletes excess, stale and corrupt replicas of live blocks (I9). A trim names a full target of survivors, has each
 * confirm its replica under this epoch and one of them verify its checksums, and only then deletes the others.
 *
 * <p>A block has one trim at a time. A confirmation shuts out every earlier deletion on that node, from this server or a
 * deposed one, so two trims can never remove each other's survivors. Called on the apply thread.
 */
final class ReplicaTrimmer {
    private static final int MAX_VERIFICATIONS_PER_NODE = 2;

    /** The time for the deletions to be reported, so that they are not ordered twice. Safety does not depend on it. */
    private static final Duration SETTLE_DELAY = Duration.ofSeconds(2);

    /** Bounds the orders of the running trims of blocks with many replicas, whose results and reports all reach the apply thread. */
    private static final int MAX_BULK_ORDER_COUNT = 8192;

    private record Trim(ReplicaVersion version, int[] survivors, Int2ObjectMap<ReplicaVersion> victimsByNode) {
        int countBulkOrders() {
            int orderCount = survivors.length + victimsByNode.size();
            return orderCount > BlockAssessment.MAX_USUAL_REPLICA_COUNT ? orderCount : 0;
        }
    }

    private final ClusterView cluster;
    private final BlockPlacement placement;
    private final OrderSender orders;
    private final CopyScheduler copies;
    private final LongConsumer completionListener;
    private final BlockAssessment assessment;
    private final PendingDeletions pendingDeletions;
    private final LongSet trimmedBlockIds = new LongOpenHashSet();
    private final Long2IntMap preferredVictimsByBlockId = new Long2IntOpenHashMap();
    private final Int2IntOpenHashMap verificationCounts = new Int2IntOpenHashMap();
    private int bulkOrderCount;

    /** {@code completionListener} gets a trim's block when its verification has ended, and again when it has settled. */
    ReplicaTrimmer(
            ClusterView cluster,
            RepairEvidence evidence,
            BlockPlacement placement,
            OrderSender orders,
            CopyScheduler copies,
            LongConsumer completionListener) {
        this.copies = copies;
        this.cluster = cluster;
        this.placement = placement;
        this.orders = orders;
        this.completionListener = completionListener;
        assessment = new BlockAssessment(cluster, evidence);
        pendingDeletions = evidence.getPendingDeletions();
    }

    /** Has a trim of the block delete the replica on {@code nodeIndex}, if the rack rule allows it. */
    void setPreferredVictim(long blockId, int nodeIndex) {
        preferredVictimsByBlockId.put(blockId, nodeIndex);
    }

    void clearPreferredVictim(long blockId) {
        preferredVictimsByBlockId.remove(blockId);
    }

    boolean isTrimming(long blockId) {
        return trimmedBlockIds.contains(blockId);
    }

    /**
     * Returns whether a trim may rely on the node's replica of {@code block}, or else delete it as excess. A node in
     * maintenance is about to be stopped.
     */
    static boolean canSurvive(ClusterView cluster, BlockAssessment block, int nodeIndex) {
        return block.getPresentNodes().contains(nodeIndex)
                && cluster.liveness().isResponsive(nodeIndex)
                && cluster.roster().getNode(nodeIndex).serviceState() == ServiceState.IN_SERVICE;
    }

    /** Starts a trim of an assessed block that has at least its target. */
    Attempt startTrim(BlockAssessment block) {
        IntList survivors = new IntArrayList(block.getCountedNodes());
        survivors.removeIf(nodeIndex -> !canSurvive(cluster, block, nodeIndex));
        // A restarted server would not wait for a lost volume, and would copy the block again if that held a survivor.
        if (isTrimming(block.getBlockId()) || block.hasReplicaOnLostVolume() || survivors.size() < block.getTarget()) {
            return Attempt.IMPOSSIBLE;
        }
        if (survivors.size() > BlockAssessment.MAX_USUAL_REPLICA_COUNT && bulkOrderCount >= MAX_BULK_ORDER_COUNT) {
            return Attempt.BUSY;
        }
        ReplicaVersion version = cluster.getVersion(block.getBlockId());
        Int2ObjectMap<ReplicaVersion> victimsByNode = new Int2ObjectOpenHashMap<>(2);
        chooseVictims(survivors, block).forEach(victim -> victimsByNode.put(victim, version));
        survivors.removeIf(victimsByNode::containsKey);
        for (ClassifiedReplica classified : block.findOutdatedReplicas()) {
            if (cluster.liveness().isResponsive(classified.nodeIndex())
                    && cluster.isVolumeStreaming(classified.replica().volumeIndex())) {
                victimsByNode.put(
                        classified.nodeIndex(),
                        OrderProtocol.createVersion(
                                version.getBlockId(), classified.replica().stamp(), 0));
            }
        }
        if (victimsByNode.isEmpty()) {
            return Attempt.IMPOSSIBLE;
        }
        survivors.sort(
                (first, second) -> Integer.compare(verificationCounts.get(first), verificationCounts.get(second)));
        if (verificationCounts.get(survivors.getInt(0)) >= MAX_VERIFICATIONS_PER_NODE) {
            return Attempt.BUSY;
        }
        confirmSurvivors(new Trim(version, survivors.toIntArray(), victimsByNode));
        return Attempt.STARTED;
    }

    /** Returns the excess ones of {@code holders}: the most loaded in the most crowded racks. The block id breaks ties evenly. */
    private IntList chooseVictims(IntList holders, BlockAssessment block) {
        long blockId = block.getBlockId();
        int preferredVictim = preferredVictimsByBlockId.getOrDefault(blockId, -1);
        // A heartbeat can change a load during the sort.
        Int2IntOpenHashMap loadsByNode = new Int2IntOpenHashMap(holders.size());
        holders.forEach(nodeIndex -> loadsByNode.put(nodeIndex, placement.getLoad(nodeIndex)));
        Comparator<Integer> order = Comparator.<Integer, Boolean>comparing(nodeIndex -> nodeIndex == preferredVictim)
                .thenComparingInt(nodeIndex -> loadsByNode.get(nodeIndex.intValue()))
                .thenComparingLong(nodeIndex -> HashCommon.murmurHash3(blockId * 31 + nodeIndex));
        return ExcessReplicas.chooseVictims(
                holders,
                holders.size() - block.getTarget(),
                DistinctIntList.copyOf(block.getNewerNodes())::contains,
                nodeIndex -> cluster.roster().getNode(nodeIndex).rackIndex(),
                order::compare);
    }

    private void confirmSurvivors(Trim trim) {
        long blockId = trim.version().getBlockId();
        int verifier = trim.survivors()[0];
        trimmedBlockIds.add(blockId);
        bulkOrderCount += trim.countBulkOrders();
        verificationCounts.addTo(verifier, 1);
        OrderGroup.sendToAll(
                trim.survivors(),
                (nodeIndex, onResult) ->
                        orders.sendConfirmOrder(nodeIndex, trim.version(), nodeIndex == verifier, onResult),
                confirmedNodes -> {
                    verificationCounts.addTo(verifier, -1);
                    if (confirmedNodes.length == trim.survivors().length && isStillJustified(trim)) {
                        deleteVictims(trim);
                    } else {
                        settleTrim(trim);
                    }
                    completionListener.accept(blockId);
                });
    }

    /** The block may have been reopened, its target raised, or a survivor lost or drained, during the confirmation. */
    private boolean isStillJustified(Trim trim) {
        return !cluster.safeMode().isOn()
                && cluster.isCurrent(trim.version())
                && assessment.assessBlock(trim.version().getBlockId())
                && trim.survivors().length >= assessment.getTarget()
                && Arrays.stream(trim.survivors())
                        .noneMatch(nodeIndex ->
                                cluster.roster().getNode(nodeIndex).serviceState() == ServiceState.MAINTENANCE)
                && assessment.getCountedNodes().containsAll(IntList.of(trim.survivors()));
    }

    private void deleteVictims(Trim trim) {
        long blockId = trim.version().getBlockId();
        if (Arrays.stream(trim.survivors()).anyMatch(trim.victimsByNode()::containsKey)) {
            throw cluster.runtime().halt("the trim of block " + blockId + " names a survivor as a victim");
        }
        OrderGroup.sendToAll(
                trim.victimsByNode().keySet().toIntArray(),
                (nodeIndex, onResult) -> {
                    ReplicaVersion victim = trim.victimsByNode().get(nodeIndex);
                    copies.recordDenial(blockId, nodeIndex);
                    PendingDeletions.Deletion deletion = pendingDeletions.addDeletion(blockId, nodeIndex, orders);
                    orders.sendOrder(
                            nodeIndex,
                            Order.newBuilder()
                                    .setDelete(DeleteOrder.newBuilder()
                                            .addReplicas(victim)
                                            .setDurable(true)),
                            result -> {
                                deletion.handleOutcome(result.getOutcome());
                                onResult.accept(result);
                            });
                },
                _ -> settleTrim(trim));
    }

    private void settleTrim(Trim trim) {
        long blockId = trim.version().getBlockId();
        cluster.applyLoop().schedule(SETTLE_DELAY, () -> {
            trimmedBlockIds.remove(blockId);
            bulkOrderCount -= trim.countBulkOrders();
            completionListener.accept(blockId);
        });
    }
}

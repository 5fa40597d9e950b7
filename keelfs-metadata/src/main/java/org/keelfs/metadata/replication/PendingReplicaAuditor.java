package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.core.report.proto.RunningOrders;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.membership.VolumeAccounting.ReportState;
import org.keelfs.metadata.order.OrderSender;

/**
 * Settles incremental reports that are overdue. No timeout can tell a late report from a replica that was never stored, so the node
 * is asked, and the block is repaired only if the node says that it has none, or cannot be asked although its reports arrive.
 * A node that refuses order connections is asked on its report stream. Called on the apply thread.
 */
final class PendingReplicaAuditor {
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(2);

    /**
     * After a reporting node has refused order connections for this long, its report connection is reset, because it may be
     * stalled. After the same time on a new connection, its unreported replicas count as missing: an older node cannot answer there.
     */
    private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(30);

    private static final int MAX_BLOCKS_PER_AUDIT = 100;
    private static final int MAX_OUTSTANDING_COUNT = 1_000;

    private final ClusterView cluster;
    private final RepairEvidence evidence;
    private final OrderSender orders;
    private final CopyScheduler copies;
    private final LongConsumer blockEnqueuer;
    private final Consumer<RosterNode> reportResetter;
    private final BiConsumer<RosterNode, Consumer<RunningOrders>> orderResetter;

    /** The replicas whose confirmation was refused since the last audit. */
    private final Int2ObjectMap<List<ReplicaVersion>> refusedVersionsByNode = new Int2ObjectLinkedOpenHashMap<>();

    private final Int2LongMap firstRefusalNanosByNode = new Int2LongOpenHashMap();
    private final IntSet resetNodes = new IntOpenHashSet();
    private int outstandingCount;

    PendingReplicaAuditor(
            ClusterView cluster,
            RepairEvidence evidence,
            OrderSender orders,
            CopyScheduler copies,
            LongConsumer blockEnqueuer,
            Consumer<RosterNode> reportResetter,
            BiConsumer<RosterNode, Consumer<RunningOrders>> orderResetter) {
        this.orderResetter = orderResetter;
        this.cluster = cluster;
        this.evidence = evidence;
        this.orders = orders;
        this.copies = copies;
        this.blockEnqueuer = blockEnqueuer;
        this.reportResetter = reportResetter;
    }

    void auditOverdueReplicas() {
        firstRefusalNanosByNode
                .keySet()
                .removeIf((int nodeIndex) -> !isReporting(nodeIndex) || !evidence.isAwaited(nodeIndex));
        resetNodes.removeIf((int nodeIndex) -> !evidence.isAwaited(nodeIndex));
        refusedVersionsByNode.forEach(this::askOnReportStream);
        refusedVersionsByNode.clear();
        evidence.pollOverdueBlocks(REPORT_TIMEOUT, MAX_BLOCKS_PER_AUDIT).forEach(blockId -> {
            for (int nodeIndex : evidence.getAwaitedNodes(blockId)) {
                if (mayAsk(nodeIndex)) {
                    askNode(cluster.getVersion(blockId), nodeIndex);
                }
            }
            blockEnqueuer.accept(blockId);
        });
        evidence.pollBlocksWithShorterReplica(REPORT_TIMEOUT, MAX_BLOCKS_PER_AUDIT)
                .forEach(blockId -> {
                    for (int nodeIndex : evidence.getNodesWithShorterReplica(blockId)) {
                        if (cluster.isClosed(blockId) && mayAsk(nodeIndex)) {
                            askForShorterReplica(cluster.getVersion(blockId), nodeIndex);
                        }
                    }
                    blockEnqueuer.accept(blockId);
                });
    }

    private boolean mayAsk(int nodeIndex) {
        return outstandingCount < MAX_OUTSTANDING_COUNT && cluster.liveness().isResponsive(nodeIndex);
    }

    /** A node that has a replica of any version answers with a mismatch, and then reports that replica. */
    private void askForShorterReplica(ReplicaVersion version, int nodeIndex) {
        outstandingCount++;
        orders.sendConfirmOrder(nodeIndex, version, false, result -> {
            outstandingCount--;
            if (hasNoReplica(nodeIndex, result) && cluster.isCurrent(version)) {
                evidence.removeShorterReplica(version.getBlockId(), nodeIndex);
                blockEnqueuer.accept(version.getBlockId());
            }
        });
    }

    private boolean hasNoReplica(int nodeIndex, OrderResult result) {
        return result.getOutcome() == Outcome.OUTCOME_NOT_FOUND
                || (result.getOutcome() == Outcome.OUTCOME_VOLUME_UNAVAILABLE
                        && cluster.accounting()
                                .areOtherVolumesLostOrFailed(nodeIndex, result.getSearchedVolumeIdsList()));
    }

    /** The answer counts only while the refusals last, because a node that takes orders again can get a new copy of the block. */
    private void askOnReportStream(int nodeIndex, List<ReplicaVersion> versions) {
        if (!firstRefusalNanosByNode.containsKey(nodeIndex)) {
            return;
        }
        long firstRefusalNanos = firstRefusalNanosByNode.get(nodeIndex);
        orderResetter.accept(cluster.roster().getNode(nodeIndex), runningOrders -> {
            if (!isReporting(nodeIndex)
                    || !firstRefusalNanosByNode.containsKey(nodeIndex)
                    || firstRefusalNanosByNode.get(nodeIndex) != firstRefusalNanos) {
                return;
            }
            LongSet copiedBlockIds = new LongOpenHashSet(runningOrders.getCopiedBlockIdsList());
            for (ReplicaVersion version : versions) {
                if (!copiedBlockIds.contains(version.getBlockId())
                        && IntList.of(evidence.getAwaitedNodes(version.getBlockId()))
                                .contains(nodeIndex)) {
                    recordMissingReplica(version, nodeIndex);
                }
            }
            copies.recordRefusal(nodeIndex);
        });
    }

    private void recordMissingReplica(ReplicaVersion version, int nodeIndex) {
        if (cluster.isCurrent(version)) {
            copies.recordDenial(version.getBlockId(), nodeIndex);
            blockEnqueuer.accept(version.getBlockId());
        }
    }

    private boolean isReporting(int nodeIndex) {
        return cluster.liveness().isResponsive(nodeIndex)
                && cluster.accounting().isNodeAccounted(nodeIndex)
                && !cluster.roster()
                        .hasVolume(
                                cluster.roster().getNode(nodeIndex),
                                volume ->
                                        cluster.accounting().getReportState(volume.index()) == ReportState.INTERRUPTED);
    }

    /** Handles a refused order, and returns whether the node's unreported replicas count as missing. */
    private boolean handleRefusal(int nodeIndex) {
        firstRefusalNanosByNode.putIfAbsent(nodeIndex, cluster.nowNanos());
        if (!isReporting(nodeIndex)
                || cluster.nowNanos() - firstRefusalNanosByNode.get(nodeIndex) < REFUSAL_TIMEOUT.toNanos()) {
            return false;
        }
        if (resetNodes.add(nodeIndex)) {
            firstRefusalNanosByNode.remove(nodeIndex);
            reportResetter.accept(cluster.roster().getNode(nodeIndex));
            return false;
        }
        return true;
    }

    private void askNode(ReplicaVersion version, int nodeIndex) {
        outstandingCount++;
        orders.sendConfirmOrder(nodeIndex, version, false, result -> {
            outstandingCount--;
            if (result.getOutcome() != Outcome.OUTCOME_REFUSED) {
                firstRefusalNanosByNode.remove(nodeIndex);
                resetNodes.remove(nodeIndex);
            } else {
                refusedVersionsByNode
                        .computeIfAbsent(nodeIndex, _ -> new ArrayList<>())
                        .add(version);
            }
            boolean lacksReplica = switch (result.getOutcome()) {
                case OUTCOME_MISMATCH -> true;
                case OUTCOME_REFUSED -> handleRefusal(nodeIndex);
                default -> hasNoReplica(nodeIndex, result);
            };
            if (lacksReplica) {
                recordMissingReplica(version, nodeIndex);
            }
        });
    }
}

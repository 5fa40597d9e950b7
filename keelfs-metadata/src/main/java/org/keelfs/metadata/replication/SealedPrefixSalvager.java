package org.keelfs.metadata.replication;

import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import org.keelfs.core.order.proto.FinalizeOrder;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.block.Verdict;
import org.keelfs.metadata.order.OrderSender;

/**
 * Recovers a sealed block that has no current replica from a corrupt one whose damage lies after the block's length. A node
 * does not know that length, so it marks the whole replica corrupt. Each node runs one order at a time. Apply thread only.
 */
final class SealedPrefixSalvager {
    /** Follows an order that has found damage within the block's length. Each order reads the damaged sector again. */
    private static final Duration MISMATCH_RETRY_DELAY = Duration.ofHours(1);

    private static final Duration RETRY_DELAY = Duration.ofSeconds(30);

    private record Salvage(ReplicaVersion version, int nodeIndex) {}

    private final ClusterView cluster;
    private final OrderSender orders;
    private final Set<Salvage> recentSalvages = new HashSet<>();
    private final BitSet busyNodes = new BitSet();

    SealedPrefixSalvager(ClusterView cluster, OrderSender orders) {
        this.cluster = cluster;
        this.orders = orders;
    }

    /** Sends the orders that are due for {@code blockId}, which may be any value. */
    void salvageBlock(long blockId) {
        if (cluster.safeMode().isOn()
                || !cluster.isClosed(blockId)
                || !cluster.blocks().isSealed(blockId)
                || cluster.locations().getCurrentNodes(blockId).length > 0) {
            return;
        }
        for (ClassifiedReplica classified : cluster.locations().getReplicas(blockId)) {
            // After a restore, the replica can have the stamp of a later append.
            ReplicaVersion version = cluster.getVersion(blockId).toBuilder()
                    .setGenerationStamp(classified.replica().stamp())
                    .build();
            Salvage salvage = new Salvage(version, classified.nodeIndex());
            if (classified.verdict() == Verdict.CORRUPT
                    && cluster.locations().wouldBeCurrent(blockId, version.getGenerationStamp(), version.getLength())
                    && classified.replica().length() > version.getLength()
                    && cluster.liveness().isResponsive(salvage.nodeIndex())
                    && !busyNodes.get(salvage.nodeIndex())
                    && recentSalvages.add(salvage)) {
                sendOrder(salvage);
            }
        }
    }

    private void sendOrder(Salvage salvage) {
        busyNodes.set(salvage.nodeIndex());
        FinalizeOrder.Builder order =
                FinalizeOrder.newBuilder().setReplica(salvage.version()).setSalvagesPrefix(true);
        orders.sendOrder(salvage.nodeIndex(), Order.newBuilder().setFinalize(order), result -> {
            busyNodes.clear(salvage.nodeIndex());
            Duration delay = result.getOutcome() == Outcome.OUTCOME_MISMATCH ? MISMATCH_RETRY_DELAY : RETRY_DELAY;
            cluster.applyLoop().schedule(delay, () -> recentSalvages.remove(salvage));
        });
    }
}

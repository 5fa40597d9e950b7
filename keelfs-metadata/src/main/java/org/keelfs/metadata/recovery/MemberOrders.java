package org.keelfs.metadata.recovery;

import java.util.function.Consumer;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.ExtendOrder;
import org.keelfs.core.order.proto.MeasurePrefixOrder;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.QueryLengthOrder;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.metadata.order.OrderSender;
import org.keelfs.metadata.replication.ClusterView;

/**
 * Sends the orders that query or extend the replicas of an open block. Callbacks run as those of {@link
 * OrderSender} do. Apply thread only.
 */
final class MemberOrders {
    private final ClusterView cluster;
    private final OrderSender orders;

    MemberOrders(ClusterView cluster, OrderSender orders) {
        this.cluster = cluster;
        this.orders = orders;
    }

    void queryLength(int nodeIndex, OpenBlock block, Consumer<OrderResult> callback) {
        QueryLengthOrder.Builder query =
                QueryLengthOrder.newBuilder().setBlockId(block.blockId()).setMinStamp(block.committedStamp());
        orders.sendQuery(nodeIndex, Order.newBuilder().setQueryLength(query), callback);
    }

    /** Replaces the target's replica of {@code block} by an open one with the source's first {@code length} bytes. */
    void extendReplica(OpenBlock block, long length, int sourceIndex, int targetIndex, Consumer<OrderResult> callback) {
        ReplicaVersion replica = OrderProtocol.createVersion(block.blockId(), block.committedStamp(), length);
        ExtendOrder.Builder extension = ExtendOrder.newBuilder()
                .setReplica(replica)
                .setSourceAddress(getAddress(sourceIndex).toString());
        orders.sendOrder(targetIndex, Order.newBuilder().setExtend(extension), callback);
    }

    void measurePrefix(int nodeIndex, long blockId, Consumer<OrderResult> callback) {
        MeasurePrefixOrder.Builder order = MeasurePrefixOrder.newBuilder().setBlockId(blockId);
        orders.sendOrder(nodeIndex, Order.newBuilder().setMeasurePrefix(order), callback);
    }

    private NodeAddress getAddress(int nodeIndex) {
        return cluster.roster().getNode(nodeIndex).address();
    }
}

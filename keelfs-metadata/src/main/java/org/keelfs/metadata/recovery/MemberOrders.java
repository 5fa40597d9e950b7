package org.keelfs.metadata.recovery;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.ExtendOrder;
import org.keelfs.core.order.proto.MeasurePrefixOrder;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.QueryLengthOrder;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.membership.NodeHeartbeat;
import org.keelfs.metadata.order.OrderSender;
import org.keelfs.metadata.replication.ClusterView;

/**
 * Sends the orders that query or extend the replicas of an open block, in the form that each node understands. Callbacks run as those of {@link
 * OrderSender} do. Apply thread only.
 */
public final class MemberOrders {
    private final ClusterView cluster;
    private final OrderSender orders;
    private final NodeSessions sessions;
    private @Nullable Version3Members version3Members;

    MemberOrders(ClusterView cluster, OrderSender orders, NodeSessions sessions) {
        this.cluster = cluster;
        this.orders = orders;
        this.sessions = sessions;
    }

    /** {@code members} is null where every node runs this release. */
    public void setVersion3Members(@Nullable Version3Members members) {
        version3Members = members;
    }

    void queryLength(int nodeIndex, OpenBlock block, Consumer<OrderResult> callback) {
        if (version3Members != null && !hasVersion4(nodeIndex)) {
            long sessionId = sessions.findSessionBefore(nodeIndex, block.openingStamp());
            version3Members.queryLength(getAddress(nodeIndex), block, sessionId, runOnApplyThread(callback));
            return;
        }
        QueryLengthOrder.Builder query =
                QueryLengthOrder.newBuilder().setBlockId(block.blockId()).setMinStamp(block.committedStamp());
        orders.sendQuery(nodeIndex, Order.newBuilder().setQueryLength(query), callback);
    }

    /** Replaces the target's replica of {@code block} by an open one with the source's first {@code length} bytes. */
    void extendReplica(OpenBlock block, long length, int sourceIndex, int targetIndex, Consumer<OrderResult> callback) {
        ReplicaVersion replica = OrderProtocol.createVersion(block.blockId(), block.committedStamp(), length);
        if (version3Members != null && !(hasVersion4(sourceIndex) && hasVersion4(targetIndex))) {
            version3Members.extendReplica(
                    replica, getAddress(sourceIndex), getAddress(targetIndex), runOnApplyThread(callback));
            return;
        }
        ExtendOrder.Builder extension = ExtendOrder.newBuilder()
                .setReplica(replica)
                .setSourceAddress(getAddress(sourceIndex).toString());
        orders.sendOrder(targetIndex, Order.newBuilder().setExtend(extension), callback);
    }

    /** A node of version 3 cannot salvage a corrupt replica, so the order fails for it. */
    void measurePrefix(int nodeIndex, long blockId, Consumer<OrderResult> callback) {
        if (hasVersion4(nodeIndex)) {
            MeasurePrefixOrder.Builder order = MeasurePrefixOrder.newBuilder().setBlockId(blockId);
            orders.sendOrder(nodeIndex, Order.newBuilder().setMeasurePrefix(order), callback);
        } else {
            runOnApplyThread(callback)
                    .accept(OrderProtocol.createResult(Outcome.OUTCOME_FAILED, "the node has feature version 3"));
        }
    }

    private boolean hasVersion4(int nodeIndex) {
        NodeHeartbeat heartbeat = cluster.liveness().findHeartbeat(nodeIndex);
        return cluster.blocks().getFeatureVersion().isAtLeast(FeatureVersion.OPEN_BLOCK_ORDERS)
                || (heartbeat != null && heartbeat.message().getSupportedVersion() >= FeatureVersion.OPEN_BLOCK_ORDERS);
    }

    private NodeAddress getAddress(int nodeIndex) {
        return cluster.roster().getNode(nodeIndex).address();
    }

    private Consumer<OrderResult> runOnApplyThread(Consumer<OrderResult> callback) {
        return result -> cluster.applyLoop().execute(() -> callback.accept(result));
    }
}

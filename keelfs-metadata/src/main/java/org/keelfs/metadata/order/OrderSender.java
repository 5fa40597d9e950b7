package org.keelfs.metadata.order;

import java.util.List;
import java.util.function.Consumer;
import org.keelfs.core.order.proto.ConfirmOrder;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.ReplicaVersion;

/**
 * Sends orders to storage nodes, which are named by roster index. Every method is called on the apply thread.
 *
 * <p>An order leaves only once every record applied before the call has committed (I1), and orders reach a node in the
 * order of the calls. The callback runs exactly once on the apply thread, never within the call, and not at all if the
 * server is deposed. {@link Outcome#OUTCOME_UNKNOWN} means that the order may or may not have taken effect, but cannot
 * start after a later order to the same node.
 */
public interface OrderSender {
    /** The arguments of one {@link #sendCopyOrder}. */
    record CopyCommand(
            int targetNodeIndex,
            String targetVolumeId,
            int sourceNodeIndex,
            ReplicaVersion replica,
            Consumer<OrderResult> callback) {}

    void sendOrder(int nodeIndex, Order.Builder order, Consumer<OrderResult> callback);

    /** Like {@link #sendOrder}, for an order that changes nothing and has no epoch. It need not wait for a commit. */
    default void sendQuery(int nodeIndex, Order.Builder order, Consumer<OrderResult> callback) {
        sendOrder(nodeIndex, order, callback);
    }

    /** Orders {@code targetNodeIndex} to fetch {@code replica} from {@code sourceNodeIndex}, to any volume if {@code targetVolumeId} is empty. */
    void sendCopyOrder(
            int targetNodeIndex,
            String targetVolumeId,
            int sourceNodeIndex,
            ReplicaVersion replica,
            Consumer<OrderResult> callback);

    /** Like {@link #sendCopyOrder} for each of {@code commands}, at a lower cost. */
    default void sendCopyOrders(List<CopyCommand> commands) {
        commands.forEach(command -> sendCopyOrder(
                command.targetNodeIndex(),
                command.targetVolumeId(),
                command.sourceNodeIndex(),
                command.replica(),
                command.callback()));
    }

    /** Asks whether the node has {@code replica}, after reading all of it if {@code verifiesChecksums} is set. */
    default void sendConfirmOrder(
            int nodeIndex, ReplicaVersion replica, boolean verifiesChecksums, Consumer<OrderResult> callback) {
        sendOrder(
                nodeIndex,
                Order.newBuilder()
                        .setConfirm(
                                ConfirmOrder.newBuilder().setReplica(replica).setVerifyChecksums(verifiesChecksums)),
                callback);
    }
}

package org.keelfs.metadata.recovery;

import java.util.function.Consumer;
import org.keelfs.core.order.proto.CopyPrefixOrder;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.metadata.order.OrderGroup;
import org.keelfs.metadata.order.OrderSender;

/**
 * Has the holders of a block copy a prefix of it to a reserved block, so the saved bytes of the
 * original never change (I6). Active server only; every method and callback runs on the apply thread.
 */
public final class PrefixCopier {
    private final OrderSender orderSender;

    public PrefixCopier(OrderSender orderSender) {
        this.orderSender = orderSender;
    }

    /**
     * Copies the first {@code target.getLength()} bytes of {@code source} on each of {@code nodeIndexes}, which must not
     * be empty. The record that reserves the target must have been appended. {@code callback} runs once, never within
     * this call, with the nodes that hold the synced, finalized target; the caller decides whether they are enough.
     */
    public void copyPrefix(ReplicaVersion source, ReplicaVersion target, int[] nodeIndexes, Consumer<int[]> callback) {
        CopyPrefixOrder order =
                CopyPrefixOrder.newBuilder().setSource(source).setTarget(target).build();
        OrderGroup.sendToAll(
                nodeIndexes,
                (nodeIndex, onResult) ->
                        orderSender.sendOrder(nodeIndex, Order.newBuilder().setCopyPrefix(order), onResult),
                holders -> confirmAfterFailure(target, nodeIndexes.length, holders, callback));
    }

    /**
     * A failed order can end long after the others, whose nodes may have lost {@code target} since. The adoption deletes the source on the
     * failed node too, so the {@code holders} confirm until a round of {@code orderCount} orders has no failure (I9).
     */
    private void confirmAfterFailure(ReplicaVersion target, int orderCount, int[] holders, Consumer<int[]> callback) {
        if (holders.length == orderCount || holders.length == 0) {
            callback.accept(holders);
            return;
        }
        OrderGroup.sendToAll(
                holders,
                (nodeIndex, onResult) -> orderSender.sendConfirmOrder(nodeIndex, target, false, onResult),
                confirmedNodes -> confirmAfterFailure(target, holders.length, confirmedNodes, callback));
    }
}

package org.keelfs.metadata.recovery;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import java.util.function.Consumer;
import org.keelfs.core.order.proto.CopyPrefixOrder;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.metadata.order.OrderGroup;
import org.keelfs.metadata.order.OrderSender;

/**
 * Has the holders of a block copy a prefix of it to a reserved block, so the saved bytes of the
 * original never change (I6). Active server only; every method and callback runs on the apply thread.
 */
public final class PrefixCopier {
    /**
     * The end of a copy.
     *
     * @param holders the nodes that hold the synced, finalized target
     * @param interruptedCount the nodes whose order was lost, which another attempt can add to the holders. A refusal does not count, because it can recur at once.
     */
    public record Result(int[] holders, int interruptedCount) {}

    private final OrderSender orderSender;

    public PrefixCopier(OrderSender orderSender) {
        this.orderSender = orderSender;
    }

    /**
     * Copies the first {@code target.getLength()} bytes of {@code source} on each of {@code nodeIndexes}, which must not
     * be empty. The record that reserves the target must have been appended. {@code callback} runs once, never within
     * this call, and the caller decides whether the holders are enough.
     */
    public void copyPrefix(ReplicaVersion source, ReplicaVersion target, int[] nodeIndexes, Consumer<Result> callback) {
        CopyPrefixOrder order =
                CopyPrefixOrder.newBuilder().setSource(source).setTarget(target).build();
        sendRound(
                nodeIndexes,
                (nodeIndex, onResult) ->
                        orderSender.sendOrder(nodeIndex, Order.newBuilder().setCopyPrefix(order), onResult),
                /* earlierInterruptedCount= */ 0,
                result -> confirmAfterFailure(target, nodeIndexes.length, result, callback));
    }

    /**
     * A failed order can end long after the others, whose nodes may have lost {@code target} since. The adoption deletes the source on the
     * failed node too, so the holders in {@code result} confirm until a round of {@code orderCount} orders has no failure (I9).
     */
    private void confirmAfterFailure(ReplicaVersion target, int orderCount, Result result, Consumer<Result> callback) {
        int[] holders = result.holders();
        if (holders.length == orderCount || holders.length == 0) {
            callback.accept(result);
            return;
        }
        sendRound(
                holders,
                (nodeIndex, onResult) -> orderSender.sendConfirmOrder(nodeIndex, target, false, onResult),
                result.interruptedCount(),
                confirmed -> confirmAfterFailure(target, holders.length, confirmed, callback));
    }

    private static void sendRound(
            int[] nodeIndexes, OrderGroup.Member member, int earlierInterruptedCount, Consumer<Result> callback) {
        Multiset<Outcome> outcomes = EnumMultiset.create(Outcome.class);
        OrderGroup.sendToAll(
                nodeIndexes,
                (nodeIndex, onResult) -> member.sendOrder(nodeIndex, result -> {
                    outcomes.add(result.getOutcome());
                    onResult.accept(result);
                }),
                holders -> callback.accept(
                        new Result(holders, earlierInterruptedCount + outcomes.count(Outcome.OUTCOME_UNKNOWN))));
    }
}

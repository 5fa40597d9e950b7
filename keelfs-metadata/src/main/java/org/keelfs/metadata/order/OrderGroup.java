package org.keelfs.metadata.order;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.Consumer;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;

/** Collects the results of one order to each of several nodes. */
public final class OrderGroup {
    /** Sends one order of the group. */
    public interface Member {
        void sendOrder(int nodeIndex, Consumer<OrderResult> callback);
    }

    private final IntList succeededNodes = new IntArrayList();
    private int outstandingCount;

    private OrderGroup(int outstandingCount) {
        this.outstandingCount = outstandingCount;
    }

    /**
     * Sends an order to each of {@code nodeIndexes}, which must not be empty. When all have ended, {@code callback}
     * receives the nodes that succeeded.
     */
    public static void sendToAll(int[] nodeIndexes, Member member, Consumer<int[]> callback) {
        if (nodeIndexes.length == 0) {
            throw new IllegalArgumentException("nodeIndexes must not be empty");
        }
        OrderGroup group = new OrderGroup(nodeIndexes.length);
        for (int nodeIndex : nodeIndexes) {
            member.sendOrder(nodeIndex, result -> {
                if (result.getOutcome() == Outcome.OUTCOME_DONE) {
                    group.succeededNodes.add(nodeIndex);
                }
                if (--group.outstandingCount == 0) {
                    callback.accept(group.succeededNodes.toIntArray());
                }
            });
        }
    }
}

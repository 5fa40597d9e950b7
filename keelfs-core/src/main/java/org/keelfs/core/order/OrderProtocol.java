package org.keelfs.core.order;

import java.util.List;
import org.keelfs.core.net.Port;
import org.keelfs.core.net.Protocol;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.ReplicaVersion;

/** The order connection, which the active metadata server opens to a storage node when it first has an order for it. */
public final class OrderProtocol {
    /** The most blocks that one delete or restore order names. */
    public static final int MAX_BLOCKS_PER_ORDER = 1_000;

    public static final Protocol<Order, OrderResult> PROTOCOL =
            new Protocol<>("order", 1, Port.ORDER, Order.parser(), OrderResult.parser(), 64 * 1024);

    private OrderProtocol() {}

    public static ReplicaVersion createVersion(long blockId, long generationStamp, long length) {
        return ReplicaVersion.newBuilder()
                .setBlockId(blockId)
                .setGenerationStamp(generationStamp)
                .setLength(length)
                .build();
    }

    /** Returns the orders for which {@code message} stands. */
    public static List<Order> listOrders(Order message) {
        return message.getBatchCount() == 0 ? List.of(message) : message.getBatchList();
    }

    public static OrderResult createResult(Outcome outcome, String detail) {
        return OrderResult.newBuilder().setOutcome(outcome).setDetail(detail).build();
    }
}

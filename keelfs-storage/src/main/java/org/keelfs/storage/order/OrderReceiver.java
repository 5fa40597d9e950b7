package org.keelfs.storage.order;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ConnectionHandler;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.report.proto.LogPosition;
import org.keelfs.core.report.proto.RunningOrders;

/**
 * Admits orders. Confirmations and deletions pass the same check, so once a node has confirmed a replica, no deletion
 * that was issued earlier, by any server, can still start (I9). Runs on the control loop.
 */
public final class OrderReceiver {
    /** Keeps a barrier's answer within the size limit of a report message. */
    private static final int MAX_RUNNING_ORDERS_BYTES = 512 << 10;

    private final String nodeName;
    private final LogPositionStore positionStore;
    private final OrderExecutor executor;
    private final OrderLog orderLog;
    private final Set<OrderConnection> connections = new LinkedHashSet<>();
    private Order lastAdmitted = Order.getDefaultInstance();

    public OrderReceiver(String nodeName, LogPositionStore positionStore, OrderExecutor executor, OrderLog orderLog) {
        this.nodeName = nodeName;
        this.positionStore = positionStore;
        this.executor = executor;
        this.orderLog = orderLog;
    }

    public ConnectionHandler<Order> accept(Connection<OrderResult> connection) {
        OrderConnection handler = new OrderConnection(connection);
        connections.add(handler);
        return handler;
    }

    /** Makes sure that no delayed order arrives, and returns what {@link #findRunningOrders} does for the last admitted epoch. */
    public Optional<RunningOrders> closeConnections() {
        for (OrderConnection handler : List.copyOf(connections)) {
            handler.connection.close();
            handler.onClosed("a server has reset the orders");
        }
        return findRunningOrders(lastAdmitted.getEpoch());
    }

    /** Returns the running orders, or empty while an order before {@code epoch} can still start, or they are too many. */
    public Optional<RunningOrders> findRunningOrders(long epoch) {
        return positionStore.hasSavedEpoch(epoch)
                ? Optional.of(executor.listRunningOrders())
                        .filter(orders -> orders.getSerializedSize() <= MAX_RUNNING_ORDERS_BYTES)
                : Optional.empty();
    }

    /** Returns why the order is refused, or empty after admitting it. */
    private Optional<String> admitOrder(Order order) {
        if (!order.getNodeName().equals(nodeName)) {
            return Optional.of("the order is for node '" + order.getNodeName() + "', and this is '" + nodeName + "'");
        }
        if (order.hasQueryLength()) {
            return order.getNamespaceId() == positionStore.getNamespaceId()
                    ? Optional.empty()
                    : Optional.of("the query has namespace id %x; this node has %x"
                            .formatted(order.getNamespaceId(), positionStore.getNamespaceId()));
        }
        LogPosition position = LogPosition.newBuilder()
                .setIncarnation(order.getIncarnation())
                .setEpoch(order.getEpoch())
                .build();
        if (!positionStore.observePosition(order.getNamespaceId(), position)) {
            LogPosition highest = positionStore.getPosition();
            return Optional.of(
                    "the order has namespace id %x, incarnation %d and epoch %d; this node has seen %x, %d and %d"
                            .formatted(
                                    order.getNamespaceId(),
                                    order.getIncarnation(),
                                    order.getEpoch(),
                                    positionStore.getNamespaceId(),
                                    highest.getIncarnation(),
                                    highest.getEpoch()));
        }
        if (order.getIncarnation() == lastAdmitted.getIncarnation()
                && order.getEpoch() == lastAdmitted.getEpoch()
                && order.getSequenceNumber() <= lastAdmitted.getSequenceNumber()) {
            return Optional.of("sequence number " + order.getSequenceNumber() + " is not above "
                    + lastAdmitted.getSequenceNumber());
        }
        if (order.getIncarnation() > lastAdmitted.getIncarnation()) {
            // A fence of the discarded history would refuse the copies of a block with an older stamp.
            executor.dropFences();
        }
        lastAdmitted = order;
        return Optional.empty();
    }

    private final class OrderConnection implements ConnectionHandler<Order> {
        private final Connection<OrderResult> connection;
        private final LongSet copiedBlockIds = new LongOpenHashSet();

        OrderConnection(Connection<OrderResult> connection) {
            this.connection = connection;
        }

        @Override
        public void onMessage(Order message) {
            OrderProtocol.listOrders(message).forEach(this::handleOrder);
        }

        private void handleOrder(Order order) {
            orderLog.logOrder(order, nodeName);
            Optional<String> refusal = admitOrder(order);
            if (refusal.isPresent()) {
                sendResult(order, OrderProtocol.createResult(Outcome.OUTCOME_REFUSED, refusal.get()));
                return;
            }
            if (order.hasQueryLength()) {
                // It changes nothing, and readers must not depend on a disk write.
                executeOrder(order);
                return;
            }
            positionStore.runWhenEpochSaved(isSaved -> {
                if (isSaved) {
                    executeOrder(order);
                } else {
                    sendResult(
                            order,
                            OrderProtocol.createResult(
                                    Outcome.OUTCOME_FAILED, "cannot save epoch " + order.getEpoch()));
                }
            });
        }

        /** The sender no longer tracks its copies, and will order them again if they are still needed. */
        @Override
        public void onClosed(String reason) {
            connections.remove(this);
            for (long blockId : copiedBlockIds.toLongArray()) {
                executor.cancelCopy(blockId);
            }
        }

        private void executeOrder(Order order) {
            long copiedBlockId = order.getCopy().getReplica().getBlockId();
            boolean isTracked = order.hasCopy() && copiedBlockIds.add(copiedBlockId);
            executor.executeOrder(order, result -> {
                if (isTracked) {
                    copiedBlockIds.remove(copiedBlockId);
                }
                if (order.hasFence() && result.getOutcome() == Outcome.OUTCOME_NOT_FOUND) {
                    sendWhenFenceSaved(order, result);
                } else {
                    sendResult(order, result);
                }
            });
        }

        /** The server may drop the block on this result, and no replica's stamp would refuse its writer after a restart. */
        private void sendWhenFenceSaved(Order order, OrderResult result) {
            long stamp = order.getFence().getRecoveryStamp();
            positionStore.runWhenFenceSaved(
                    stamp,
                    isSaved -> sendResult(
                            order,
                            isSaved
                                    ? result
                                    : OrderProtocol.createResult(
                                            Outcome.OUTCOME_FAILED, "cannot save fence stamp " + stamp)));
        }

        private void sendResult(Order order, OrderResult result) {
            orderLog.logResult(order, result);
            connection.send(result.toBuilder()
                    .setSequenceNumber(order.getSequenceNumber())
                    .build());
        }
    }
}

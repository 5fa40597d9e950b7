package org.keelfs.metadata.order;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ConnectionHandler;
import org.keelfs.core.net.MessageBatcher;
import org.keelfs.core.net.ProtocolViolationException;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.OrderSettings;
import org.keelfs.core.order.proto.CopyOrder;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.QueryLengthOrder;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.core.runtime.BatchingExecutor;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.metadata.block.StampCounter;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.membership.Liveness;
import org.keelfs.metadata.membership.NodeHeartbeat;
import org.keelfs.metadata.membership.Roster;
import org.keelfs.metadata.membership.RosterNode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link OrderSender} of one epoch. It dials a node when it first has an order for it, and never resends: when a
 * connection ends, its outstanding orders end with an unknown outcome, or as refused if it was never
 * established. Called on the apply thread. The connections
 * run on a loop of their own, so that their handshakes and system calls delay no client call.
 */
public final class OrderDispatcher implements OrderSender, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(OrderDispatcher.class);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    /** The last resort for a node that heartbeats but whose disk hangs. A node's silence ends its orders much sooner. */
    private static final Duration BASE_TIMEOUT = Duration.ofMinutes(2);

    /** A copy shares its bandwidth with others, so it gets this multiple of the time that it would take alone. */
    private static final int TRANSFER_TIMEOUT_FACTOR = 16;

    /** The server does not know how large a trash or an open replica is, and restoring a replica syncs two directories. */
    private static final Duration RESTORE_TIMEOUT = Duration.ofHours(1);

    /** A fence verifies a replica whose length the server does not know, so each timeout doubles its next one, up to 64 minutes. */
    private static final int MAX_FENCE_DOUBLING_COUNT = 5;

    /** A connection with outstanding orders is closed if it delivers nothing in this many checks, while the node's heartbeats arrive. */
    private static final int MAX_SILENT_CHECK_COUNT = 4;

    /** A query for no node, which every node refuses at once, without a log line. No other order has its sequence number, 0. */
    private static final Order PING = Order.newBuilder()
            .setQueryLength(QueryLengthOrder.getDefaultInstance())
            .build();

    /**
     * A system call costs both ends more than a small copy does. So the orders of small copies that follow another within this time
     * are written together at its end. It is a fifth of the time that a node's window of copies lasts.
     */
    private static final long MIN_WRITE_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

    private static final long MAX_HELD_COPY_BYTES = 256 << 10;

    /** Client calls wait behind this many results, each of which takes a few microseconds. */
    private static final int MAX_RESULTS_PER_TASK = 64;

    private record UnsentOrder(int nodeIndex, Order.Builder order, Consumer<OrderResult> callback) {}

    /** {@code sessionId} is that of the node's latest heartbeat before a restore's order was sent, and otherwise 0. */
    private record OutstandingOrder(Order order, long deadlineNanos, long sessionId, Consumer<OrderResult> callback) {}

    private final NodeRuntime runtime;
    private final EventLoop applyLoop;
    private final EventLoop orderLoop;
    private final Executor resultExecutor;
    private final EditLog editLog;
    private final Roster roster;
    private final Liveness liveness;
    private final StampCounter stampCounter;
    private final Supplier<Long> bytesPerSecond;

    /** Used on {@code orderLoop} only. */
    private final Int2ObjectMap<Channel> channelsByNode = new Int2ObjectOpenHashMap<>();

    /** The blocks with a fence that has timed out in this epoch. Used on {@code orderLoop} only. */
    private final Long2IntOpenHashMap fenceTimeoutCountsByBlockId = new Long2IntOpenHashMap();

    private final Cancellable checkTimer;
    private long lastSequenceNumber;
    private long copyOrderCount;
    private long deleteOrderCount;
    private boolean closed;

    public OrderDispatcher(
            NodeRuntime runtime,
            EventLoop applyLoop,
            Configuration configuration,
            EditLog editLog,
            Roster roster,
            Liveness liveness,
            StampCounter stampCounter) {
        this.runtime = runtime;
        this.applyLoop = applyLoop;
        this.editLog = editLog;
        this.roster = roster;
        this.liveness = liveness;
        this.stampCounter = stampCounter;
        bytesPerSecond = configuration.watch(OrderSettings.REPAIR_BANDWIDTH);
        orderLoop = runtime.getEventLoop("orders");
        resultExecutor = new BatchingExecutor(applyLoop, MAX_RESULTS_PER_TASK);
        checkTimer = orderLoop.scheduleRepeating(
                CHECK_INTERVAL, () -> List.copyOf(channelsByNode.values()).forEach(Channel::closeIfOverdue));
    }

    @Override
    public void sendOrder(int nodeIndex, Order.Builder order, Consumer<OrderResult> callback) {
        sendWhenCommitted(List.of(new UnsentOrder(nodeIndex, order, callback)));
    }

    @Override
    public void sendQuery(int nodeIndex, Order.Builder order, Consumer<OrderResult> callback) {
        applyLoop.assertInEventLoop();
        addRecipient(nodeIndex, order);
        dispatchOrders(List.of(new UnsentOrder(nodeIndex, order, callback)));
    }

    @Override
    public void sendCopyOrder(
            int targetNodeIndex,
            String targetVolumeId,
            int sourceNodeIndex,
            ReplicaVersion replica,
            Consumer<OrderResult> callback) {
        sendCopyOrders(List.of(new CopyCommand(targetNodeIndex, targetVolumeId, sourceNodeIndex, replica, callback)));
    }

    @Override
    public void sendCopyOrders(List<CopyCommand> commands) {
        List<UnsentOrder> orders = new ArrayList<>(commands.size());
        for (CopyCommand command : commands) {
            RosterNode source = roster.getNode(command.sourceNodeIndex());
            CopyOrder.Builder copy = CopyOrder.newBuilder()
                    .setReplica(command.replica())
                    .setTargetVolumeId(command.targetVolumeId())
                    .setSourceName(source.name())
                    .setSourceAddress(source.address().toString());
            orders.add(new UnsentOrder(
                    command.targetNodeIndex(), Order.newBuilder().setCopy(copy), command.callback()));
        }
        sendWhenCommitted(orders);
    }

    public long getCopyOrderCount() {
        return copyOrderCount;
    }

    /** Returns the number of replicas that delete orders have named. */
    public long getDeleteOrderCount() {
        return deleteOrderCount;
    }

    @Override
    public void close() {
        closed = true;
        checkTimer.cancel();
        orderLoop.execute(() -> {
            channelsByNode.values().forEach(channel -> channel.connection.close());
            channelsByNode.clear();
        });
    }

    private void addRecipient(int nodeIndex, Order.Builder order) {
        order.setNamespaceId(roster.getNamespaceId())
                .setNodeName(roster.getNode(nodeIndex).name());
    }

    private void sendWhenCommitted(List<UnsentOrder> orders) {
        applyLoop.assertInEventLoop();
        for (UnsentOrder unsent : orders) {
            unsent.order().setEpoch(editLog.getEpoch()).setIncarnation(stampCounter.getIncarnation());
            addRecipient(unsent.nodeIndex(), unsent.order());
        }
        editLog.runWhenCommitted(() -> dispatchOrders(orders));
    }

    private void dispatchOrders(List<UnsentOrder> orders) {
        if (closed) {
            return;
        }
        for (UnsentOrder unsent : orders) {
            Order.Builder order = unsent.order();
            copyOrderCount += order.hasCopy() ? 1 : 0;
            deleteOrderCount += order.getDelete().getReplicasCount();
            order.setSequenceNumber(++lastSequenceNumber);
        }
        orderLoop.execute(() -> orders.forEach(unsent -> channelsByNode
                .computeIfAbsent(unsent.nodeIndex(), Channel::new)
                .sendOrder(unsent.order().build(), unsent.callback())));
    }

    private void deliverResult(OutstandingOrder order, OrderResult result) {
        resultExecutor.execute(() -> {
            if (!closed) {
                order.callback().accept(result);
            }
        });
    }

    private static boolean isRestoreOrder(Order order) {
        return order.hasListTrash() || order.hasRestoreTrash() || order.hasSeal();
    }

    private long getSessionId(int nodeIndex) {
        NodeHeartbeat heartbeat = liveness.findHeartbeat(nodeIndex);
        return heartbeat == null ? 0 : heartbeat.message().getSessionId();
    }

    private long computeTimeoutNanos(Order order) {
        if (isRestoreOrder(order)) {
            return RESTORE_TIMEOUT.toNanos();
        }
        if (order.hasFence()) {
            int timeoutCount = fenceTimeoutCountsByBlockId.get(order.getFence().getBlockId());
            return BASE_TIMEOUT.toNanos() << Math.min(timeoutCount, MAX_FENCE_DOUBLING_COUNT);
        }
        long byteCount = order.getCopy().getReplica().getLength()
                + order.getExtend().getReplica().getLength()
                + order.getConfirm().getReplica().getLength();
        return BASE_TIMEOUT
                .plusSeconds(byteCount * TRANSFER_TIMEOUT_FACTOR / bytesPerSecond.get())
                .toNanos();
    }

    /** One connection to a node. */
    private final class Channel implements ConnectionHandler<OrderResult> {
        private final int nodeIndex;
        private final Connection<Order> connection;
        private final Long2ObjectMap<OutstandingOrder> ordersBySequenceNumber = new Long2ObjectLinkedOpenHashMap<>();

        private final MessageBatcher<Order> sender;

        /** When the latest small copy was, or will be, ordered. */
        private long writeNanos = runtime.getClock().nowNanos() - MIN_WRITE_INTERVAL_NANOS;

        private boolean connected;
        private int silentCheckCount;
        private long heartbeatSequence;

        Channel(int nodeIndex) {
            this.nodeIndex = nodeIndex;
            connection = runtime.getNetwork()
                    .connect(roster.getNode(nodeIndex).address(), OrderProtocol.PROTOCOL, orderLoop, this);
            sender = new MessageBatcher<>(
                    orderLoop,
                    connection,
                    batch -> Order.newBuilder().addAllBatch(batch).build());
        }

        void sendOrder(Order order, Consumer<OrderResult> callback) {
            long nowNanos = runtime.getClock().nowNanos();
            ordersBySequenceNumber.put(
                    order.getSequenceNumber(),
                    new OutstandingOrder(
                            order,
                            nowNanos + computeTimeoutNanos(order),
                            isRestoreOrder(order) ? getSessionId(nodeIndex) : 0,
                            callback));
            if (!order.hasCopy() || order.getCopy().getReplica().getLength() > MAX_HELD_COPY_BYTES) {
                sender.sendNow(order);
                return;
            }
            if (nowNanos - writeNanos >= MIN_WRITE_INTERVAL_NANOS) {
                writeNanos = nowNanos;
                sender.sendNow(order);
                return;
            }
            if (nowNanos - writeNanos >= 0) {
                writeNanos += MIN_WRITE_INTERVAL_NANOS;
            }
            sender.sendLater(order, Duration.ofNanos(writeNanos - nowNanos));
        }

        void closeIfOverdue() {
            long nowNanos = runtime.getClock().nowNanos();
            if (liveness.isSilent(nodeIndex)) {
                onClosed("the node is silent");
                return;
            }
            if (checkDropped()) {
                LOG.warn(
                        "The order connection to {} delivers nothing, although its heartbeats arrive",
                        roster.getNode(nodeIndex).name());
                onClosed("the connection delivers nothing");
                return;
            }
            // A power loss closes no connection, and safe mode would last for RESTORE_TIMEOUT if the node is back
            // before it is silent.
            if (ordersBySequenceNumber.values().stream()
                    .anyMatch(outstanding -> isRestoreOrder(outstanding.order())
                            && outstanding.sessionId() != getSessionId(nodeIndex))) {
                onClosed("the node has restarted");
                return;
            }
            List<Order> overdueOrders = ordersBySequenceNumber.values().stream()
                    .filter(outstanding -> nowNanos - outstanding.deadlineNanos() > 0)
                    .map(OutstandingOrder::order)
                    .toList();
            if (!overdueOrders.isEmpty()) {
                overdueOrders.stream()
                        .filter(Order::hasFence)
                        .forEach(order -> fenceTimeoutCountsByBlockId.addTo(
                                order.getFence().getBlockId(), 1));
                onClosed("an order timed out");
            }
        }

        /** Pings a silent connection, and returns whether it has been dropped, as by a firewall. A pause of either end does not count. */
        private boolean checkDropped() {
            NodeHeartbeat heartbeat = liveness.findHeartbeat(nodeIndex);
            if (!connected
                    || ordersBySequenceNumber.isEmpty()
                    || heartbeat == null
                    || heartbeat.message().getSequence() == heartbeatSequence) {
                return false;
            }
            heartbeatSequence = heartbeat.message().getSequence();
            if (++silentCheckCount == 2) {
                connection.send(PING);
            }
            return silentCheckCount > MAX_SILENT_CHECK_COUNT;
        }

        @Override
        public void onConnected() {
            connected = true;
        }

        @Override
        public void onMessage(OrderResult result) {
            silentCheckCount = 0;
            if (result.getSequenceNumber() == PING.getSequenceNumber()) {
                return;
            }
            OutstandingOrder order = ordersBySequenceNumber.remove(result.getSequenceNumber());
            if (order == null) {
                throw new ProtocolViolationException(
                        "no outstanding order has sequence number " + result.getSequenceNumber());
            }
            deliverResult(order, result);
        }

        @Override
        public void onClosed(String reason) {
            connection.close();
            channelsByNode.remove(nodeIndex, this);
            OrderResult result =
                    OrderProtocol.createResult(connected ? Outcome.OUTCOME_UNKNOWN : Outcome.OUTCOME_REFUSED, reason);
            ordersBySequenceNumber.values().forEach(order -> deliverResult(order, result));
        }
    }
}

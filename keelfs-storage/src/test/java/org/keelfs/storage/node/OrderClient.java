package org.keelfs.storage.node;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ConnectionHandler;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.Simulation;

/** One order connection, on which a test chooses each order's epoch and sequence number. */
final class OrderClient implements ConnectionHandler<OrderResult> {
    static final long NAMESPACE_ID = 7;

    final Connection<Order> connection;

    private final Simulation simulation;
    private final String nodeName;
    private final Map<Long, CompletableFuture<OrderResult>> resultsBySequenceNumber = new HashMap<>();
    private long lastSequenceNumber;

    OrderClient(Simulation simulation, SimulatedStorageNode target) {
        this.simulation = simulation;
        nodeName = target.machine.getName();
        SimulatedNode machine = simulation.getNode("order-client");
        NodeRuntime runtime = machine.isRunning() ? machine.getRuntime() : machine.start();
        connection = runtime.getNetwork()
                .connect(target.machine.getAddress(), OrderProtocol.PROTOCOL, runtime.getEventLoop("test"), this);
    }

    Order.Builder createOrder(long epoch) {
        return Order.newBuilder()
                .setNodeName(nodeName)
                .setNamespaceId(NAMESPACE_ID)
                .setEpoch(epoch)
                .setSequenceNumber(++lastSequenceNumber);
    }

    CompletableFuture<OrderResult> sendOrder(Order.Builder order) {
        connection.send(order.build());
        return resultsBySequenceNumber.computeIfAbsent(order.getSequenceNumber(), _ -> new CompletableFuture<>());
    }

    Outcome runOrder(Order.Builder order) {
        return simulation.awaitResult(sendOrder(order)).getOutcome();
    }

    @Override
    public void onMessage(OrderResult result) {
        resultsBySequenceNumber.remove(result.getSequenceNumber()).complete(result);
    }

    @Override
    public void onClosed(String reason) {}
}

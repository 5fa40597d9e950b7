package org.keelfs.sim;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.net.Protocol;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.version.FeatureVersion;

/**
 * The links between nodes, with TCP's behavior. A connection delivers a prefix of its messages in order, while
 * different connections overtake each other. A blocked link is silent, and delivers what it held back once it heals.
 * Loss and duplication arise from resets and from the retries that follow them.
 */
public final class SimulatedNetwork {
    private static final DelayRange RETRANSMISSION_DELAY = new DelayRange(100_000, 200_000_000);

    private final Simulation simulation;
    private final RandomGenerator random;
    private final List<BitSet> blockedTargetsBySource = new ArrayList<>();
    private final BitSet refusingNodes = new BitSet();
    private final List<Runnable> stalledDeliveries = new ArrayList<>();
    private final Set<Endpoint<?, ?>> openEndpoints = new LinkedHashSet<>();

    /** A closed listener stays here, because it records which node owns the address. */
    private final Map<String, SimulatedListener<?, ?>> listenersByAddress = new HashMap<>();

    private final Map<SimulatedNode, Integer> maxWireVersions = new HashMap<>();
    private final Map<String, String> hostsByAlias = new HashMap<>();
    private DelayRange delay = new DelayRange(50_000, 2_000_000);
    private MessageObserver observer = (_, _, _) -> {};
    private MessageObserver sendObserver = (_, _, _) -> {};

    /** Sees messages between nodes. */
    public interface MessageObserver {
        void onMessage(SimulatedNode source, SimulatedNode target, Object message);
    }

    SimulatedNetwork(Simulation simulation, RandomGenerator random) {
        this.simulation = simulation;
        this.random = random;
    }

    /** Sets the one-way delay of all links. The default is 0.05 to 2 ms, mostly near the minimum. */
    public void setDelay(Duration min, Duration max) {
        delay = new DelayRange(min, max);
    }

    /** Makes the later connections of {@code node} negotiate as a release whose newest version is {@code version}. */
    public void setMaxWireVersion(SimulatedNode node, int version) {
        maxWireVersions.put(node, version);
    }

    /** Sets what sees each message just before its handler does. It sees a batch of orders as those orders. */
    public void setMessageObserver(MessageObserver observer) {
        this.observer = (source, target, message) -> {
            if (message instanceof Order batch) {
                OrderProtocol.listOrders(batch).forEach(order -> observer.onMessage(source, target, order));
            } else {
                observer.onMessage(source, target, message);
            }
        };
    }

    /** Sets what sees each message that is sent on an accepted connection, even if it is closed by then. */
    public void setSendObserver(MessageObserver observer) {
        sendObserver = observer;
    }

    /** Makes {@code alias} a second host name of {@code node}. */
    public void addHostAlias(String alias, SimulatedNode node) {
        hostsByAlias.put(alias, node.getName());
    }

    /** Blocks one direction: {@code source} still hears {@code target}, but no new connection succeeds. */
    public void block(SimulatedNode source, SimulatedNode target) {
        getBlockedTargets(source).set(target.getIndex());
    }

    public void unblock(SimulatedNode source, SimulatedNode target) {
        getBlockedTargets(source).clear(target.getIndex());
        retransmit();
    }

    /** Blocks both directions between the two groups, in addition to the links that are already blocked. */
    public void partition(Collection<SimulatedNode> firstGroup, Collection<SimulatedNode> secondGroup) {
        for (SimulatedNode first : firstGroup) {
            for (SimulatedNode second : secondGroup) {
                if (first != second) {
                    block(first, second);
                    block(second, first);
                }
            }
        }
    }

    /** Cuts {@code node} off from every other node that exists now. */
    public void isolate(SimulatedNode node) {
        partition(List.of(node), simulation.getNodes());
    }

    /** Makes {@code node} refuse new inbound connections, as a host firewall does. Its other connections keep working. */
    public void refuseConnections(SimulatedNode node) {
        refusingNodes.set(node.getIndex());
    }

    /** Unblocks every link, and ends {@link #refuseConnections}. */
    public void heal() {
        refusingNodes.clear();
        blockedTargetsBySource.forEach(BitSet::clear);
        retransmit();
    }

    /** Breaks every connection of {@code node}. Messages in flight may be lost, and both ends are told. */
    public void resetConnections(SimulatedNode node) {
        findEndpoints(endpoint -> endpoint.getNode() == node).forEach(Endpoint::reset);
    }

    /** Breaks every connection between the two nodes. */
    public void resetConnections(SimulatedNode first, SimulatedNode second) {
        findEndpoints(endpoint -> endpoint.getNode() == first && endpoint.getPeerNode() == second)
                .forEach(Endpoint::reset);
    }

    /**
     * Stalls each direction of each connection of {@code node} with a probability of one in {@code ratio}, as TCP's
     * retransmission backoff does. Other connections between the same nodes keep working.
     */
    public void stallConnections(SimulatedNode node, int ratio, Duration duration) {
        findEndpoints(endpoint ->
                        (endpoint.getNode() == node || endpoint.getPeerNode() == node) && random.nextInt(ratio) == 0)
                .forEach(endpoint -> endpoint.stall(duration));
    }

    /** Stalls both directions of the open connections of {@code node} that use {@code protocol}. */
    public void stallConnections(SimulatedNode node, Protocol<?, ?> protocol, Duration duration) {
        findEndpoints(endpoint -> (endpoint.getNode() == node || endpoint.getPeerNode() == node)
                        && endpoint.getProtocolName().equals(protocol.name()))
                .forEach(endpoint -> endpoint.stall(duration));
    }

    /** Breaks one connection, if there is any. */
    public void resetRandomConnection() {
        List<Endpoint<?, ?>> endpoints = findEndpoints(_ -> true);
        if (!endpoints.isEmpty()) {
            endpoints.get(random.nextInt(endpoints.size())).reset();
        }
    }

    List<Endpoint<?, ?>> findEndpoints(Predicate<Endpoint<?, ?>> filter) {
        return openEndpoints.stream().filter(filter).toList();
    }

    Set<Endpoint<?, ?>> getOpenEndpoints() {
        return openEndpoints;
    }

    @Nullable
    SimulatedListener<?, ?> findListener(String address) {
        String host = address.substring(0, address.lastIndexOf(':'));
        return listenersByAddress.get(hostsByAlias.getOrDefault(host, host) + address.substring(host.length()));
    }

    void addListener(String address, SimulatedListener<?, ?> listener) {
        listenersByAddress.put(address, listener);
    }

    boolean refusesConnections(SimulatedNode node) {
        return refusingNodes.get(node.getIndex());
    }

    boolean canDeliver(SimulatedNode source, SimulatedNode target) {
        return target.isPoweredOn() && !getBlockedTargets(source).get(target.getIndex());
    }

    /** Runs {@code delivery} again after the next change that may have opened its link. */
    void stall(Runnable delivery) {
        stalledDeliveries.add(delivery);
    }

    void retransmit() {
        stalledDeliveries.forEach(
                delivery -> simulation.scheduleNanos(RETRANSMISSION_DELAY.drawNanos(random), delivery));
        stalledDeliveries.clear();
    }

    int getMaxWireVersion(SimulatedNode node) {
        return maxWireVersions.getOrDefault(node, FeatureVersion.NEWEST);
    }

    long drawDelayNanos() {
        return delay.drawNanos(random);
    }

    RandomGenerator getRandom() {
        return random;
    }

    MessageObserver getSendObserver() {
        return sendObserver;
    }

    MessageObserver getObserver() {
        return observer;
    }

    private BitSet getBlockedTargets(SimulatedNode source) {
        while (blockedTargetsBySource.size() <= source.getIndex()) {
            blockedTargetsBySource.add(new BitSet());
        }
        return blockedTargetsBySource.get(source.getIndex());
    }
}

package org.keelfs.sim;

import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ConnectionHandler;
import org.keelfs.core.net.Protocol;
import org.keelfs.core.net.ProtocolViolationException;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.version.FeatureVersion;

/**
 * One end of a simulated connection, with the segments that it has in flight. Messages are immutable, so they are
 * passed by reference.
 *
 * @param <O> the messages that this end sends
 * @param <I> the messages that this end receives
 */
final class Endpoint<O extends MessageLite, I extends MessageLite> implements Connection<O> {
    private enum Kind {
        ACCEPT,
        DATA,
        CLOSE
    }

    private record Segment<M>(Kind kind, @Nullable M message, long arrivalNanos) {}

    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final SimulatedProcess process;
    private final String protocolName;
    private final int maxMessageBytes;
    private final int maxWireVersion;
    private final EventLoop eventLoop;
    private final String peerDescription;
    private final ArrayDeque<Segment<O>> outbound = new ArrayDeque<>();
    private final Runnable delivery = this::deliverNext;
    private @Nullable Endpoint<I, O> peer;
    private @Nullable ConnectionHandler<I> handler;
    private boolean established;
    private boolean deliveryPending;
    private boolean closeSent;
    private long stallEndNanos;

    /** No segment is sent or accepted any more. */
    private boolean closed;

    /** The handler gets no further call. */
    private boolean detached;

    Endpoint(
            Simulation simulation,
            SimulatedProcess process,
            Protocol<?, ?> protocol,
            EventLoop eventLoop,
            String peerDescription) {
        this.simulation = simulation;
        this.process = process;
        this.eventLoop = eventLoop;
        this.peerDescription = peerDescription;
        network = simulation.getNetwork();
        protocolName = protocol.name();
        maxMessageBytes = protocol.maxMessageBytes();
        maxWireVersion = network.getMaxWireVersion(process.getNode());
        closed = process.hasEnded();
        if (!closed) {
            network.getOpenEndpoints().add(this);
        }
    }

    @Override
    public void send(O message) {
        if (peer != null) {
            network.getSendObserver().onMessage(getNode(), peer.getNode(), message);
        }
        if (!closed) {
            enqueue(Kind.DATA, message);
        }
    }

    @Override
    public void close() {
        detached = true;
        shutDown();
    }

    @Override
    public String getPeerDescription() {
        return peerDescription;
    }

    @Override
    public int getWireVersion() {
        return established && peer != null
                ? Math.min(maxWireVersion, peer.maxWireVersion)
                : FeatureVersion.OLDEST_RUNNING;
    }

    void setHandler(ConnectionHandler<I> handler) {
        this.handler = handler;
    }

    /** Makes this the listening end of {@code client}'s connection. */
    void accept(Endpoint<I, O> client, Function<Connection<O>, ConnectionHandler<I>> acceptor) {
        peer = client;
        client.peer = this;
        established = true;
        eventLoop.execute(() -> {
            if (!closed) {
                enqueue(Kind.ACCEPT, null);
                handler = acceptor.apply(this);
            }
        });
    }

    void failUnlessEstablished() {
        if (!established) {
            fail("the handshake with " + peerDescription + " timed out");
        }
    }

    String getProtocolName() {
        return protocolName;
    }

    /** Delivers nothing that this end has sent for {@code duration}. */
    void stall(Duration duration) {
        stallEndNanos = simulation.nowNanos() + duration.toNanos();
    }

    void reset() {
        fail("connection reset");
    }

    /** Closes this end, and tells the handler after the messages that have already arrived. */
    void fail(String reason) {
        if (closed) {
            return;
        }
        shutDown();
        eventLoop.execute(() -> {
            if (!detached && handler != null) {
                detached = true;
                handler.onClosed(reason);
            }
        });
    }

    boolean isClosed() {
        return closed;
    }

    SimulatedNode getNode() {
        return process.getNode();
    }

    @Nullable
    SimulatedNode getPeerNode() {
        return peer == null ? null : peer.getNode();
    }

    private void shutDown() {
        if (closed) {
            return;
        }
        closed = true;
        network.getOpenEndpoints().remove(this);
        RandomGenerator random = network.getRandom();
        int keptCount = !established ? 0 : random.nextBoolean() ? outbound.size() : random.nextInt(outbound.size() + 1);
        while (outbound.size() > keptCount) {
            outbound.removeLast();
        }
        if (getNode().isPoweredOn()) {
            sendClose();
        }
    }

    private void sendClose() {
        if (!closeSent && peer != null && !peer.closed) {
            closeSent = true;
            established = true;
            enqueue(Kind.CLOSE, null);
        }
    }

    private void enqueue(Kind kind, @Nullable O message) {
        long delayNanos = network.drawDelayNanos() + getNode().getSendDelayNanos();
        outbound.add(new Segment<>(kind, message, simulation.nowNanos() + delayNanos));
        scheduleDelivery();
    }

    private void scheduleDelivery() {
        if (established && !deliveryPending && !outbound.isEmpty()) {
            deliveryPending = true;
            simulation.scheduleNanos(outbound.element().arrivalNanos() - simulation.nowNanos(), delivery);
        }
    }

    private void deliverNext() {
        Endpoint<I, O> receiver = Objects.requireNonNull(peer);
        if (!outbound.isEmpty() && !network.canDeliver(getNode(), receiver.getNode())) {
            network.stall(delivery);
            return;
        }
        if (simulation.nowNanos() < stallEndNanos) {
            simulation.scheduleNanos(stallEndNanos - simulation.nowNanos(), delivery);
            return;
        }
        deliveryPending = false;
        Segment<O> segment = outbound.poll();
        if (segment != null) {
            scheduleDelivery();
            receiver.receive(segment, getNode());
        }
    }

    private void receive(Segment<I> segment, SimulatedNode source) {
        if (closed) {
            // After a power loss this is how the peer learns that the connection is gone.
            sendClose();
            return;
        }
        switch (segment.kind()) {
            case ACCEPT -> dispatch(this::completeHandshake);
            case DATA -> dispatch(() -> handleMessage(Objects.requireNonNull(segment.message()), source));
            case CLOSE -> fail("closed by " + peerDescription);
        }
    }

    private void dispatch(Runnable task) {
        if (eventLoop instanceof SimulatedExecutor executor) {
            executor.dispatch(task);
        } else {
            eventLoop.execute(task);
        }
    }

    private void completeHandshake() {
        if (!detached && handler != null) {
            established = true;
            scheduleDelivery();
            handler.onConnected();
        }
    }

    private void handleMessage(I message, SimulatedNode source) {
        if (detached || handler == null) {
            return;
        }
        try {
            if (message.getSerializedSize() > maxMessageBytes) {
                throw new ProtocolViolationException(
                        "a message of " + message.getSerializedSize() + " bytes exceeds " + maxMessageBytes);
            }
            network.getObserver().onMessage(source, getNode(), message);
            handler.onMessage(message);
        } catch (ProtocolViolationException e) {
            if (!detached) {
                close();
                handler.onClosed("protocol violation: " + e.getMessage());
            }
        }
    }
}

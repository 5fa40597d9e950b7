package org.keelfs.sim;

import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ConnectionHandler;
import org.keelfs.core.net.Listener;
import org.keelfs.core.net.Protocol;
import org.keelfs.core.runtime.EventLoop;

/** A bound port and the connections that it has accepted. */
final class SimulatedListener<C extends MessageLite, S extends MessageLite> implements Listener {
    private final Simulation simulation;
    private final SimulatedProcess process;
    private final Protocol<C, S> protocol;
    private final List<EventLoop> eventLoops;
    private final Function<Connection<S>, ConnectionHandler<C>> acceptor;
    private final List<Endpoint<S, C>> endpoints = new ArrayList<>();
    private int acceptedCount;
    private boolean closed;

    SimulatedListener(
            Simulation simulation,
            SimulatedProcess process,
            Protocol<C, S> protocol,
            List<EventLoop> eventLoops,
            Function<Connection<S>, ConnectionHandler<C>> acceptor) {
        this.simulation = simulation;
        this.process = process;
        this.protocol = protocol;
        this.eventLoops = List.copyOf(eventLoops);
        this.acceptor = acceptor;
    }

    /** Closes the accepted connections. Their handlers get {@code onClosed}. */
    @Override
    public void close() {
        closed = true;
        endpoints.forEach(endpoint -> endpoint.fail("the listener was closed"));
        endpoints.clear();
    }

    void accept(Endpoint<C, S> client) {
        EventLoop eventLoop = eventLoops.get(acceptedCount++ % eventLoops.size());
        Endpoint<S, C> server = new Endpoint<>(
                simulation, process, protocol, eventLoop, client.getNode().getName());
        endpoints.removeIf(Endpoint::isClosed);
        endpoints.add(server);
        server.accept(client, acceptor);
    }

    boolean isOpen() {
        return !closed && !process.hasEnded();
    }

    boolean speaks(Protocol<?, ?> other) {
        return protocol.name().equals(other.name()) && protocol.version() == other.version();
    }

    SimulatedNode getNode() {
        return process.getNode();
    }
}

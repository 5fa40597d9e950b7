package org.keelfs.hdfs.rpc;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.config.Configuration;

/** Accepts Hadoop RPC connections on one address. Thread-safe. It has no threads of its own. */
public final class RpcServer implements AutoCloseable {
    private final RpcStatistics.Counters counters = new RpcStatistics.Counters();
    private final Map<String, RpcProtocol> protocolsByName;
    private final ConnectionGate gate;
    private final RpcLimits limits;
    private final Map<EventExecutor, CallScheduler> schedulersByThread = new HashMap<>();
    private @Nullable Channel listener;
    private @Nullable Function<Channel, ChannelHandler> authenticator;

    /** Creates a server that does not bind {@code address}, and has only the routers' sessions of {@link #acceptConnection}. */
    public RpcServer(
            InetSocketAddress address,
            Configuration configuration,
            List<RpcProtocol> protocols,
            EventLoopGroup eventLoops) {
        this(
                address,
                configuration,
                protocols,
                eventLoops,
                RpcSettings.getLimits(configuration).addRouterFields());
    }

    private RpcServer(
            InetSocketAddress address,
            Configuration configuration,
            List<RpcProtocol> protocols,
            EventLoopGroup eventLoops,
            RpcLimits limits) {
        protocolsByName = protocols.stream().collect(Collectors.toMap(RpcProtocol::getName, protocol -> protocol));
        gate = new ConnectionGate(address, configuration);
        this.limits = limits;
        long threadCount = StreamSupport.stream(eventLoops.spliterator(), false).count();
        for (EventExecutor thread : eventLoops) {
            schedulersByThread.put(
                    thread,
                    new CallScheduler(
                            thread,
                            limits.bufferBytes() / threadCount,
                            limits.stallTimeout().toNanos()));
        }
    }

    /**
     * Binds {@code address}. Connections are spread over {@code eventLoops}, which may have a single thread.
     *
     * @throws IOException if the port cannot be bound
     */
    public RpcServer(
            EventLoopGroup eventLoops,
            InetSocketAddress address,
            Configuration configuration,
            List<RpcProtocol> protocols)
            throws IOException {
        this(eventLoops, address, configuration, protocols, null);
    }

    /** The same. {@code authenticator} creates the handler that establishes a connection's caller; null means simple authentication. */
    public RpcServer(
            EventLoopGroup eventLoops,
            InetSocketAddress address,
            Configuration configuration,
            List<RpcProtocol> protocols,
            @Nullable Function<Channel, ChannelHandler> authenticator)
            throws IOException {
        this(address, configuration, protocols, eventLoops, RpcSettings.getLimits(configuration));
        this.authenticator = authenticator;
        listener = Sockets.listen(eventLoops, address, this::acceptConnection);
    }

    public InetSocketAddress getAddress() {
        return (InetSocketAddress) requireNonNull(listener).localAddress();
    }

    public RpcStatistics getStatistics() {
        return counters.createSnapshot(gate.getConnections().size());
    }

    /**
     * Gives every unanswered call a retryable error, without blocking, and discards its later completion. Closing the
     * connections instead would hang the Rust client.
     */
    public void failPendingCalls() {
        for (Channel channel : gate.getConnections()) {
            RpcConnection connection = channel.pipeline().get(RpcConnection.class);
            if (connection != null) {
                connection.execute(connection::failPendingCalls);
            }
        }
    }

    @Override
    public void close() {
        if (listener != null) {
            listener.close().awaitUninterruptibly();
        }
        gate.getConnections().forEach(Channel::close);
    }

    /** Serves {@code channel}, which is not active yet, or closes it if its peer may not connect. */
    public void acceptConnection(Channel channel) {
        InetSocketAddress peer = (InetSocketAddress) channel.remoteAddress();
        if (gate.admitConnection(channel)) {
            if (authenticator != null) {
                channel.pipeline().addLast(authenticator.apply(channel));
            }
            channel.pipeline()
                    .addLast(new RpcConnection(
                            channel,
                            peer.getAddress().getHostAddress(),
                            protocolsByName,
                            limits,
                            counters,
                            requireNonNull(schedulersByThread.get(channel.eventLoop()))));
        }
    }
}

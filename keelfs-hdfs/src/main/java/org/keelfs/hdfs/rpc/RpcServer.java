package org.keelfs.hdfs.rpc;

import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.netty.DescriptorTable;
import org.keelfs.core.netty.NettyTransport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts Hadoop RPC connections on one address. Thread-safe. It has no threads of its own. */
public final class RpcServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RpcServer.class);

    /** The listener shares its thread with connections. With Netty's 16, new clients would queue behind their backlog. */
    private static final int MAX_ACCEPTS_PER_POLL = 512;

    /** Holds an ordinary call. A read that fills its buffer costs a second system call. */
    private static final int MIN_READ_BYTES = 1024;

    private final Set<Channel> connections = ConcurrentHashMap.newKeySet();
    private final RpcStatistics.Counters counters = new RpcStatistics.Counters();
    private final Map<String, RpcProtocol> protocolsByName;
    private final TrustedNetworks trustedNetworks;
    private final RpcLimits limits;
    private final Map<EventExecutor, CallScheduler> schedulersByThread = new HashMap<>();
    private @Nullable Channel listener;

    /** Creates a server that does not bind {@code address}, and has only the connections of {@link #acceptConnection}. */
    public RpcServer(
            InetSocketAddress address,
            Configuration configuration,
            List<RpcProtocol> protocols,
            EventLoopGroup eventLoops) {
        protocolsByName = protocols.stream().collect(Collectors.toMap(RpcProtocol::getName, protocol -> protocol));
        trustedNetworks = TrustedNetworks.forListener(address, configuration);
        limits = RpcSettings.getLimits(configuration);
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
        this(address, configuration, protocols, eventLoops);
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoops)
                .channel(NettyTransport.SERVER_CHANNEL)
                .option(ChannelOption.SO_BACKLOG, NettyTransport.ACCEPT_BACKLOG)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(MAX_ACCEPTS_PER_POLL))
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childOption(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new AdaptiveRecvByteBufAllocator(
                                MIN_READ_BYTES, MIN_READ_BYTES, RpcConnection.READ_AHEAD_BYTES))
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        acceptConnection(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "cannot listen on " + address + ": " + binding.cause().getMessage(), binding.cause());
        }
        listener = binding.channel();
    }

    public InetSocketAddress getAddress() {
        return (InetSocketAddress) requireNonNull(listener).localAddress();
    }

    /**
     * Makes the port refuse connections before any client can notice the death of this process. A client that reconnects
     * while the listener closes can lose its SYN, and then waits for a second.
     */
    public void closeListenerFirstOnExit() {
        if (listener != null) {
            DescriptorTable.closeFirstOnExit(listener);
        }
    }

    public RpcStatistics getStatistics() {
        return counters.createSnapshot(connections.size());
    }

    /** Closes every client connection without blocking, which makes HA clients try the next server. */
    public void closeConnections() {
        connections.forEach(Channel::close);
    }

    @Override
    public void close() {
        if (listener != null) {
            listener.close().awaitUninterruptibly();
        }
        closeConnections();
    }

    /** Serves {@code channel}, which is not active yet, or closes it if its peer may not connect. */
    public void acceptConnection(Channel channel) {
        InetSocketAddress peer = (InetSocketAddress) channel.remoteAddress();
        if (!trustedNetworks.contains(peer)) {
            LOG.warn("Refused an RPC connection from {}: not in {}", peer, RpcSettings.TRUSTED_NETWORKS.name());
            channel.close();
        } else if (connections.size() >= limits.maxConnections()) {
            LOG.warn(
                    "Refused an RPC connection from {}: {} is {}",
                    peer,
                    RpcSettings.MAX_CONNECTIONS.name(),
                    limits.maxConnections());
            channel.close();
        } else {
            connections.add(channel);
            channel.closeFuture().addListener(future -> connections.remove(channel));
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

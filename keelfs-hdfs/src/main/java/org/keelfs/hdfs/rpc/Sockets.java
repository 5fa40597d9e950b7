package org.keelfs.hdfs.rpc;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.Port;
import org.keelfs.core.netty.NettyTransport;

/** Opens the listeners and connections of Hadoop RPC and of routers. */
public final class Sockets {
    /** A listener shares its thread with connections. With Netty's 16, new clients would queue behind their backlog. */
    private static final int MAX_ACCEPTS_PER_POLL = 512;

    /** Holds an ordinary call. A read that fills its buffer costs a second system call. */
    private static final int MIN_READ_BYTES = 1024;

    private static final int CONNECT_TIMEOUT_MILLIS = 900;

    private Sockets() {}

    /**
     * Binds {@code address}, and passes each connection to {@code acceptor} on the connection's event loop.
     *
     * @throws IOException if the port cannot be bound
     */
    public static Channel listen(EventLoopGroup eventLoops, InetSocketAddress address, Consumer<Channel> acceptor)
            throws IOException {
        return listen(eventLoops, eventLoops, address, acceptor);
    }

    /** The same, with the listener on a thread of {@code listenerEventLoops}. */
    public static Channel listen(
            EventLoopGroup listenerEventLoops,
            EventLoopGroup eventLoops,
            InetSocketAddress address,
            Consumer<Channel> acceptor)
            throws IOException {
        ChannelFuture binding = new ServerBootstrap()
                .group(listenerEventLoops, eventLoops)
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
                .childHandler(createInitializer(acceptor))
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "cannot listen on " + address + ": " + binding.cause().getMessage(), binding.cause());
        }
        return binding.channel();
    }

    /**
     * Starts one connection attempt. On {@code eventLoop}, either {@code onConnected} gets the channel before anything is
     * read from it, or {@code onFailure} gets the cause.
     */
    public static void connect(
            EventLoop eventLoop,
            NodeAddress address,
            Port port,
            Consumer<Channel> onConnected,
            Consumer<Throwable> onFailure) {
        // A name lookup can block, so it must not run on an event loop.
        Thread.startVirtualThread(() -> {
            InetSocketAddress resolved = address.resolve(port);
            try {
                eventLoop.execute(() -> connectResolved(eventLoop, resolved, onConnected, onFailure));
            } catch (RejectedExecutionException _) {
                // The event loop has shut down, so nothing awaits the connection.
            }
        });
    }

    public static ChannelHandler createInitializer(Consumer<Channel> action) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                action.accept(channel);
            }
        };
    }

    private static void connectResolved(
            EventLoop eventLoop,
            InetSocketAddress address,
            Consumer<Channel> onConnected,
            Consumer<Throwable> onFailure) {
        if (address.isUnresolved()) {
            onFailure.accept(
                    new UnknownHostException("cannot resolve the host name '" + address.getHostString() + "'"));
            return;
        }
        ChannelFuture attempt = new Bootstrap()
                .group(eventLoop)
                .channel(NettyTransport.CHANNEL)
                .disableResolver()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(createInitializer(_ -> {}))
                .connect(address);
        attempt.addListener(_ -> {
            if (attempt.isSuccess()) {
                onConnected.accept(attempt.channel());
            } else {
                onFailure.accept(attempt.cause());
            }
        });
    }
}

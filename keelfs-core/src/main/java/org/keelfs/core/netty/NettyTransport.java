package org.keelfs.core.netty;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;

/** The Netty transport that all listeners and connections use. */
public final class NettyTransport {
    public static final Class<EpollServerSocketChannel> SERVER_CHANNEL = EpollServerSocketChannel.class;
    public static final Class<EpollSocketChannel> CHANNEL = EpollSocketChannel.class;

    /** Holds a reconnect of every client at once. The kernel caps it at {@code net.core.somaxconn}. */
    public static final int ACCEPT_BACKLOG = 16_384;

    private NettyTransport() {}

    /** Creates a group of daemon threads, each of which starts when it is first used. */
    public static EventLoopGroup createGroup(String name, int threadCount) {
        return new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory(name, true), EpollIoHandler.newFactory());
    }
}

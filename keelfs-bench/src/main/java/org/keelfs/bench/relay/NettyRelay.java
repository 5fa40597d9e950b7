package org.keelfs.bench.relay;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.keelfs.bench.fleet.FleetSpec;
import org.keelfs.core.netty.NettyTransport;

/** A {@link Relay} that suspends forwarding by blocking its event loops. */
public final class NettyRelay implements Relay {
    private final Map<Peer, EventLoopGroup> eventLoopsByPeer = new EnumMap<>(Peer.class);
    private volatile long delayNanos;
    private CompletableFuture<Boolean> resumption = CompletableFuture.completedFuture(true);

    @Override
    public void addRoute(Peer peer, int port, int targetPort) {
        new ServerBootstrap()
                .group(getEventLoops(peer))
                .channel(NettyTransport.SERVER_CHANNEL)
                .option(ChannelOption.SO_BACKLOG, NettyTransport.ACCEPT_BACKLOG)
                .childOption(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel accepted) {
                        connectTarget(accepted, targetPort);
                    }
                })
                .bind(new InetSocketAddress(FleetSpec.HOST, port))
                .syncUninterruptibly();
    }

    @Override
    public void suspendForwarding(Set<Peer> peers) {
        resumption = new CompletableFuture<>();
        peers.forEach(peer -> getEventLoops(peer).forEach(eventLoop -> eventLoop.execute(resumption::join)));
    }

    @Override
    public void delayForwarding(Duration delay) {
        delayNanos = delay.toNanos();
    }

    @Override
    public void resumeForwarding() {
        delayNanos = 0;
        resumption.complete(true);
    }

    private EventLoopGroup getEventLoops(Peer peer) {
        int threadCount = peer == Peer.STORAGE_NODE
                ? 2
                : Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4);
        return eventLoopsByPeer.computeIfAbsent(peer, _ -> NettyTransport.createGroup("relay", threadCount));
    }

    private void connectTarget(Channel accepted, int targetPort) {
        var attempt = new Bootstrap()
                .group(accepted.eventLoop())
                .channel(NettyTransport.CHANNEL)
                .handler(new Forwarder(accepted, true))
                .connect(new InetSocketAddress(FleetSpec.HOST, targetPort));
        accepted.pipeline().addLast(new Forwarder(attempt.channel(), false));
        attempt.addListener(_ -> {
            if (attempt.isSuccess()) {
                accepted.config().setAutoRead(true);
            } else {
                accepted.close();
            }
        });
    }

    /** Copies the input of its channel to {@code peer}, and reads {@code peer} only while its channel is writable. */
    private final class Forwarder extends ChannelInboundHandlerAdapter {
        private final Channel peer;

        private final boolean delayed;
        private final Queue<Runnable> pendingWrites = new ArrayDeque<>();

        Forwarder(Channel peer, boolean delayed) {
            this.peer = peer;
            this.delayed = delayed;
        }

        /** Runs the writes in order, also when the delay ends while some are pending. */
        private void scheduleWrite(Runnable write) {
            pendingWrites.add(write);
            long nanos = delayed ? delayNanos : 0;
            if (nanos > 0) {
                peer.eventLoop().schedule(this::runNextWrite, nanos, TimeUnit.NANOSECONDS);
            } else {
                while (!pendingWrites.isEmpty()) {
                    runNextWrite();
                }
            }
        }

        private void runNextWrite() {
            if (!pendingWrites.isEmpty()) {
                pendingWrites.remove().run();
            }
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            scheduleWrite(() -> peer.writeAndFlush(message, peer.voidPromise()));
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            peer.config().setAutoRead(context.channel().isWritable());
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            scheduleWrite(() -> peer.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}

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
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.keelfs.bench.fleet.FleetSpec;
import org.keelfs.core.netty.NettyTransport;

/** A {@link Relay} that suspends forwarding by blocking its event loops. */
public final class NettyRelay implements Relay {
    private final EventLoopGroup eventLoops = NettyTransport.createGroup(
            "relay", Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4));
    private CompletableFuture<Boolean> resumption = CompletableFuture.completedFuture(true);

    @Override
    public void listen(Map<Integer, Integer> targetPortsByPort) {
        targetPortsByPort.forEach((port, targetPort) -> new ServerBootstrap()
                .group(eventLoops)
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
                .syncUninterruptibly());
    }

    @Override
    public void suspendForwarding() {
        resumption = new CompletableFuture<>();
        eventLoops.forEach(eventLoop -> eventLoop.execute(resumption::join));
    }

    @Override
    public void resumeForwarding() {
        resumption.complete(true);
    }

    private static void connectTarget(Channel accepted, int targetPort) {
        var attempt = new Bootstrap()
                .group(accepted.eventLoop())
                .channel(NettyTransport.CHANNEL)
                .handler(new Forwarder(accepted))
                .connect(new InetSocketAddress(FleetSpec.HOST, targetPort));
        accepted.pipeline().addLast(new Forwarder(attempt.channel()));
        attempt.addListener(_ -> {
            if (attempt.isSuccess()) {
                accepted.config().setAutoRead(true);
            } else {
                accepted.close();
            }
        });
    }

    /** Copies the input of its channel to {@code peer}, and reads {@code peer} only while its channel is writable. */
    private static final class Forwarder extends ChannelInboundHandlerAdapter {
        private final Channel peer;

        Forwarder(Channel peer) {
            this.peer = peer;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            peer.writeAndFlush(message, peer.voidPromise());
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            peer.config().setAutoRead(context.channel().isWritable());
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            peer.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}

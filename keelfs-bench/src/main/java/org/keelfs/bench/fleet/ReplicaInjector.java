package org.keelfs.bench.fleet;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.keelfs.core.net.Port;
import org.keelfs.core.netty.NettyTransport;

/**
 * Replaces the write pipeline for the light generator, which measures metadata calls only. The generator tells a
 * storage host that a node holds a finished replica, and the node reports it as usual. A message is the node index (4
 * bytes), the block id (8), the generation stamp (8) and the length (4). The host acknowledges each with one byte. Like a real writer, the generator must wait for that before it closes the block, or the server rightly replaces the missing replica.
 */
public final class ReplicaInjector {
    private static final int MESSAGE_BYTES = 24;

    /** Adds a replica to a node. */
    public interface Handler {
        void addReplica(int nodeIndex, long blockId, long generationStamp, int length);
    }

    private final Channel[] channels;
    private final List<Queue<CompletableFuture<Void>>> acknowledgementsByHost = new ArrayList<>();

    /** Connects to every host. All later calls must come from {@code eventLoop}. */
    public ReplicaInjector(EventLoop eventLoop, FleetSpec spec) {
        Bootstrap bootstrap = new Bootstrap().group(eventLoop).channel(NettyTransport.CHANNEL);
        channels = new Channel[StorageFleet.getHostCount(spec.dataset().nodeCount())];
        for (int host = 0; host < channels.length; host++) {
            Queue<CompletableFuture<Void>> acknowledgements = new ArrayDeque<>();
            acknowledgementsByHost.add(acknowledgements);
            channels[host] = bootstrap
                    .handler(new SimpleChannelInboundHandler<ByteBuf>() {
                        @Override
                        protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
                            for (int count = input.readableBytes(); count > 0; count--) {
                                acknowledgements.remove().complete(null);
                            }
                        }
                    })
                    .connect(spec.getHostName(host), getPort(spec.firstPort(), host))
                    .syncUninterruptibly()
                    .channel();
        }
    }

    /** Listens for the host whose lowest node index is {@code hostIndex}. */
    public static void listen(FleetSpec spec, int hostIndex, Handler handler) {
        new ServerBootstrap()
                .group(NettyTransport.createGroup("replica-injector", 1))
                .channel(NettyTransport.SERVER_CHANNEL)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new ByteToMessageDecoder() {
                            @Override
                            protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
                                int messageCount = input.readableBytes() / MESSAGE_BYTES;
                                for (int index = 0; index < messageCount; index++) {
                                    handler.addReplica(
                                            input.readInt(), input.readLong(), input.readLong(), input.readInt());
                                }
                                context.writeAndFlush(
                                        context.alloc().ioBuffer(messageCount).writeZero(messageCount),
                                        context.voidPromise());
                            }
                        });
                    }
                })
                .bind(spec.getHostName(hostIndex), getPort(spec.firstPort(), hostIndex))
                .syncUninterruptibly();
    }

    /** Queues a message until {@link #flush}. The result completes on the event loop, once the node holds the replica. */
    public CompletableFuture<Void> addReplica(int nodeIndex, long blockId, long generationStamp, int length) {
        Channel channel = channels[nodeIndex % channels.length];
        channel.write(
                channel.alloc()
                        .ioBuffer(MESSAGE_BYTES)
                        .writeInt(nodeIndex)
                        .writeLong(blockId)
                        .writeLong(generationStamp)
                        .writeInt(length),
                channel.voidPromise());
        CompletableFuture<Void> acknowledgement = new CompletableFuture<>();
        acknowledgementsByHost.get(nodeIndex % channels.length).add(acknowledgement);
        return acknowledgement;
    }

    public void flush() {
        for (Channel channel : channels) {
            channel.flush();
        }
    }

    /** Uses the HTTP port of the host's first node, on which a synthetic node does not listen. */
    private static int getPort(int firstPort, int hostIndex) {
        return FleetSpec.getPort(firstPort, hostIndex) + Port.HTTP.getOffset();
    }
}

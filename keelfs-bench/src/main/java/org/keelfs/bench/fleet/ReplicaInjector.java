package org.keelfs.bench.fleet;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.net.Port;
import org.keelfs.core.netty.NettyTransport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the write pipeline for the light generator, which measures metadata calls only. The generator tells a
 * storage host that a node holds a finished replica, and the node reports it as usual. A message is the node index (4
 * bytes), the block id (8), the generation stamp (8), the length (4), the sender's {@code System.nanoTime} (8), and
 * whether the host acknowledges the message with one byte (1).
 */
public final class ReplicaInjector {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaInjector.class);
    private static final int MESSAGE_BYTES = 33;

    /** A server repairs a block that lacks a replica 2 s after its close, so a longer delay explains a copy order. */
    private static final Duration MIN_LOGGED_DELAY = Duration.ofSeconds(2);

    /** Adds a replica to a node. */
    public interface Handler {
        void addReplica(int nodeIndex, long blockId, long generationStamp, int length);
    }

    private final Channel[] channels;

    /** Connects to every host. All later calls must come from {@code eventLoop}. */
    public ReplicaInjector(EventLoop eventLoop, int firstPort, int nodeCount) {
        Bootstrap bootstrap = new Bootstrap().group(eventLoop).channel(NettyTransport.CHANNEL);
        channels = new Channel[StorageFleet.getHostCount(nodeCount)];
        for (int host = 0; host < channels.length; host++) {
            channels[host] = bootstrap
                    .handler(new AcknowledgementDecoder())
                    .connect(FleetSpec.HOST, getPort(firstPort, host))
                    .syncUninterruptibly()
                    .channel();
        }
    }

    /** Listens for the host whose lowest node index is {@code hostIndex}. */
    public static void listen(int firstPort, int hostIndex, Handler handler) {
        new ServerBootstrap()
                .group(NettyTransport.createGroup("replica-injector", 1))
                .channel(NettyTransport.SERVER_CHANNEL)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new ByteToMessageDecoder() {
                            @Override
                            protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
                                while (input.readableBytes() >= MESSAGE_BYTES) {
                                    handleMessage(context, input, handler);
                                }
                                context.flush();
                            }
                        });
                    }
                })
                .bind(FleetSpec.HOST, getPort(firstPort, hostIndex))
                .syncUninterruptibly();
    }

    private static void handleMessage(ChannelHandlerContext context, ByteBuf input, Handler handler) {
        int nodeIndex = input.readInt();
        long blockId = input.readLong();
        handler.addReplica(nodeIndex, blockId, input.readLong(), input.readInt());
        Duration delay = Duration.ofNanos(System.nanoTime() - input.readLong());
        if (delay.compareTo(MIN_LOGGED_DELAY) >= 0) {
            LOG.warn("Node {} stored block {} after {} ms", nodeIndex, blockId, delay.toMillis());
        }
        if (input.readBoolean()) {
            context.write(context.alloc().ioBuffer(1).writeByte(0), context.voidPromise());
        }
    }

    /** Queues a message until {@link #flush}. {@code callback} runs on the event loop once the node has the replica. */
    public void addReplica(int nodeIndex, long blockId, long generationStamp, int length, @Nullable Runnable callback) {
        Channel channel = channels[nodeIndex % channels.length];
        if (callback != null) {
            channel.pipeline().get(AcknowledgementDecoder.class).callbacks.add(callback);
        }
        channel.write(
                channel.alloc()
                        .ioBuffer(MESSAGE_BYTES)
                        .writeInt(nodeIndex)
                        .writeLong(blockId)
                        .writeLong(generationStamp)
                        .writeInt(length)
                        .writeLong(System.nanoTime())
                        .writeBoolean(callback != null),
                channel.voidPromise());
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

    private static final class AcknowledgementDecoder extends ByteToMessageDecoder {
        final Queue<Runnable> callbacks = new ArrayDeque<>();

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
            input.skipBytes(1);
            callbacks.remove().run();
        }
    }
}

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
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.net.Port;
import org.keelfs.core.netty.NettyTransport;

/**
 * Replaces the write pipeline for the light generator, which measures metadata calls only. The generator tells a
 * storage host that a node holds a finished replica, and the node reports it as usual. A message is the node index (4
 * bytes), the block id (8), the generation stamp (8) and the length (4). The host acknowledges each with one byte. Like a real writer, the generator must wait for that before it closes the block, or the server rightly replaces the missing replica.
 */
public final class ReplicaInjector {
    private static final int MESSAGE_BYTES = 24;

    /** Below the 5 s after which the server recovers the lease of a block that has only one, finalized, replica. */
    private static final long TIMEOUT_NANOS = 3_000_000_000L;

    /** A host with a state directory blocks in a sync for each replica. */
    private static final int SYNC_THREAD_COUNT = 8;

    /** Adds a replica to a node. */
    public interface Handler {
        void addReplica(int nodeIndex, long blockId, long generationStamp, int length);
    }

    private record Acknowledgement(long sendNanos, CompletableFuture<Void> result) {}

    private final EventLoop eventLoop;
    private final FleetSpec spec;
    private final @Nullable Connection[] connectionsByHost;

    /** All calls must come from {@code eventLoop}. */
    public ReplicaInjector(EventLoop eventLoop, FleetSpec spec) {
        this.eventLoop = eventLoop;
        this.spec = spec;
        connectionsByHost = new Connection[spec.getHostCount()];
    }

    /** Listens for the host whose lowest node index is {@code hostIndex}. */
    public static void listen(FleetSpec spec, int hostIndex, Handler handler) {
        new ServerBootstrap()
                .group(NettyTransport.createGroup(
                        "replica-injector", spec.stateDirectory() == null ? 1 : SYNC_THREAD_COUNT))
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

    /**
     * Queues a message until {@link #flush}. The result completes on the event loop, once the node holds the replica. It fails if
     * the host is down or silent.
     */
    public CompletableFuture<Void> addReplica(int nodeIndex, long blockId, long generationStamp, int length) {
        int host = nodeIndex % connectionsByHost.length;
        Connection connection = connectionsByHost[host];
        if (connection == null) {
            connection = new Connection(host);
            connectionsByHost[host] = connection;
        }
        Channel channel = connection.channel;
        channel.write(
                channel.alloc()
                        .ioBuffer(MESSAGE_BYTES)
                        .writeInt(nodeIndex)
                        .writeLong(blockId)
                        .writeLong(generationStamp)
                        .writeInt(length),
                channel.voidPromise());
        CompletableFuture<Void> result = new CompletableFuture<>();
        connection.acknowledgements.add(new Acknowledgement(System.nanoTime(), result));
        return result;
    }

    /** Sends the queued messages, and fails those of closed and silent connections. */
    public void flush() {
        long nowNanos = System.nanoTime();
        for (int host = 0; host < connectionsByHost.length; host++) {
            Connection connection = connectionsByHost[host];
            if (connection == null) {
                continue;
            }
            Acknowledgement oldest = connection.acknowledgements.peek();
            if (!connection.channel.isOpen() || (oldest != null && nowNanos - oldest.sendNanos() > TIMEOUT_NANOS)) {
                connectionsByHost[host] = null;
                connection.channel.close();
                IOException failure = new IOException("storage host " + host + " is down or silent");
                connection.acknowledgements.forEach(pending -> pending.result().completeExceptionally(failure));
            } else if (connection.channel.isActive()) {
                connection.channel.flush();
            }
        }
    }

    /** Uses the HTTP port of the host's first node, on which a synthetic node does not listen. */
    private static int getPort(int firstPort, int hostIndex) {
        return FleetSpec.getPort(firstPort, hostIndex) + Port.HTTP.getOffset();
    }

    private final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
        private final Queue<Acknowledgement> acknowledgements = new ArrayDeque<>();
        private final Channel channel;

        Connection(int host) {
            channel = new Bootstrap()
                    .group(eventLoop)
                    .channel(NettyTransport.CHANNEL)
                    .handler(this)
                    .connect(spec.getHostName(host), getPort(spec.firstPort(), host))
                    .channel();
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
            for (int count = input.readableBytes(); count > 0; count--) {
                acknowledgements.remove().result().complete(null);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}

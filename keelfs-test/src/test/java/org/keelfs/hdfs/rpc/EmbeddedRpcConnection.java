package org.keelfs.hdfs.rpc;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Collectors;
import org.keelfs.core.config.Configuration;

/** The server's end of an RPC connection without a socket, for the fuzzers. Unexpected exceptions reach the caller. */
public final class EmbeddedRpcConnection implements AutoCloseable {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final RpcConnection connection;

    public EmbeddedRpcConnection(Configuration configuration, List<RpcProtocol> protocols) {
        connection = new RpcConnection(
                channel,
                "127.0.0.1",
                protocols.stream().collect(Collectors.toMap(RpcProtocol::getName, protocol -> protocol)),
                RpcSettings.getLimits(configuration),
                new RpcStatistics.Counters(),
                new CallScheduler(channel.eventLoop(), Long.MAX_VALUE, Long.MAX_VALUE));
        channel.pipeline().addLast(connection);
    }

    public void receive(byte[] bytes) {
        connection.channelRead(channel.pipeline().context(connection), Unpooled.copiedBuffer(bytes));
    }

    /** Encodes the pending responses, and returns whether there was any. */
    public boolean drainResponses() {
        channel.runPendingTasks();
        channel.checkException();
        return channel.releaseOutbound();
    }

    @Override
    public void close() {
        channel.finishAndReleaseAll();
    }
}

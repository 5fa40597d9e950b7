package org.keelfs.cli.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.ha.proto.HAServiceProtocolProtos.GetServiceStatusResponseProto;
import org.apache.hadoop.ha.proto.HAServiceProtocolProtos.HAServiceStateProto;
import org.apache.hadoop.thirdparty.protobuf.Empty;
import org.junit.jupiter.api.Test;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.netty.NettyTransport;
import org.keelfs.hdfs.rpc.RpcProtocol;
import org.keelfs.hdfs.rpc.RpcServer;

class RouterProbeTest {
    private static final String HOST = "127.0.0.1";
    private static final String REFUSAL_MESSAGE = "The metadata server at this address does not answer";

    @Test
    void waitsForRouterThatIsStillConnectingToItsServer() throws IOException {
        assertThat(probeRouter(1)).isEmpty();
    }

    @Test
    void reportsTheMessageOfRouterThatKeepsRefusing() throws IOException {
        assertThat(probeRouter(Integer.MAX_VALUE)).contains(REFUSAL_MESSAGE);
    }

    /** Probes a port that refuses its first {@code refusalCount} calls, as a router without a link does. */
    private static Optional<String> probeRouter(int refusalCount) throws IOException {
        AtomicInteger callCount = new AtomicInteger();
        RpcProtocol protocol = new RpcProtocol("org.apache.hadoop.ha.HAServiceProtocol")
                .addMethod("getServiceStatus", Empty.parser(), (call, _) -> {
                    if (callCount.incrementAndGet() <= refusalCount) {
                        call.fail(IOException.class.getName(), REFUSAL_MESSAGE);
                    } else {
                        call.respond(() -> GetServiceStatusResponseProto.newBuilder()
                                .setState(HAServiceStateProto.STANDBY)
                                .build());
                    }
                });
        EventLoopGroup eventLoops = NettyTransport.createGroup("router", 1);
        try (RpcServer server = new RpcServer(
                eventLoops, new InetSocketAddress(HOST, 0), Configuration.of(Map.of()), List.of(protocol))) {
            return RouterProbe.findFailure(
                    new NodeAddress(HOST, server.getAddress().getPort()));
        } finally {
            eventLoops.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
        }
    }
}

package org.keelfs.hdfs.router;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoopGroup;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcStatusProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.StringValue;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.config.ClusterSecret;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.net.Port;
import org.keelfs.core.netty.NettyTransport;
import org.keelfs.hdfs.link.RouterListener;
import org.keelfs.hdfs.rpc.RawRpcClient;
import org.keelfs.hdfs.rpc.RpcCall;
import org.keelfs.hdfs.rpc.RpcProtocol;
import org.keelfs.hdfs.rpc.RpcServer;
import org.keelfs.hdfs.rpc.RpcSettings;
import org.keelfs.hdfs.rpc.StateIds;
import org.keelfs.metadata.api.AttemptNumbers;
import org.keelfs.metadata.api.CallOrigin;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.api.proto.ServiceState;
import org.keelfs.metadata.api.proto.ServiceState.Role;
import org.keelfs.sim.junit.ExpectedToFail;

/** A real router and real links on loopback, in front of two servers whose calls the test answers. */
@Timeout(120)
class RouterTest {
    private static final String PROTOCOL = "test";
    /** Not the address from which the router's links come. */
    private static final String CLIENT_HOST = "127.0.0.9";
    /** More than the sockets' buffers hold. */
    private static final int HUGE_RESPONSE_BYTES = 24 << 20;

    private final class Server {
        final BlockingQueue<RpcCall> calls = new LinkedBlockingQueue<>();
        final AtomicInteger hugeCallCount = new AtomicInteger();
        final RouterListener listener;

        Server(int index, Role role) throws IOException {
            RpcProtocol protocol = new RpcProtocol(PROTOCOL)
                    .addMethod("hold", StringValue.parser(), (call, _) -> calls.add(call))
                    .addMethod(
                            "getHost",
                            StringValue.parser(),
                            (call, _) ->
                                    call.respond(() -> StringValue.of(call.getUser() + "@" + call.getClientHost())))
                    .addMethod("getHuge", StringValue.parser(), (call, _) -> {
                        hugeCallCount.incrementAndGet();
                        call.prepareResponse(
                                        output -> output.writeFields(StringValue.of("x".repeat(HUGE_RESPONSE_BYTES))))
                                .run();
                    });
            InetSocketAddress address = configuration
                    .get(ClusterSettings.METADATA_SERVERS)
                    .get(index)
                    .resolve(Port.ROUTER);
            listener = new RouterListener(
                    eventLoops,
                    address,
                    configuration,
                    ClusterSecret.load(configuration),
                    new RpcServer(address, configuration, List.of(protocol), eventLoops));
            announce(role, 1);
        }

        void announce(Role role, long epoch) {
            listener.publishState(
                    ServiceState.newBuilder().setRole(role).setEpoch(epoch).build());
        }
    }

    private final EventLoopGroup eventLoops = NettyTransport.createGroup("server", 2);
    private final List<AutoCloseable> resources = new ArrayList<>();
    private Configuration configuration;
    private Server active;
    private Server standby;

    @BeforeEach
    void startServers(@TempDir Path directory) throws IOException {
        configuration = Configuration.of(Map.of(
                "cluster.id",
                "test",
                "cluster.secret-file",
                Files.writeString(directory.resolve("secret"), "0123456789abcdef")
                        .toString(),
                "cluster.metadata-servers",
                findFreeAddress("127.0.0.2") + "," + findFreeAddress("127.0.0.3")));
        active = new Server(0, Role.ACTIVE);
        standby = new Server(1, Role.STANDBY);
    }

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }

    @Test
    void repeatsUnansweredCallWithItsIdentityAtNewActive() throws Exception {
        RawRpcClient client = connect(configuration, ClusterSecret.load(configuration));
        long startNanos = System.nanoTime();
        sendCall(client, 5, "hold");
        RpcCall first = active.calls.take();

        standby.announce(Role.ACTIVE, 2);
        RpcCall second = standby.calls.take();
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        first.respond(() -> StringValue.of("deposed"));
        second.respond(() -> StringValue.of("successor"));

        assertThat(readText(client)).isEqualTo("successor");
        long secondAgeMillis = second.getHeader().getTraceInfo().getParentId();
        assertThat(secondAgeMillis).isBetween(first.getHeader().getTraceInfo().getParentId(), elapsedMillis);
        assertThat(second.getHeader())
                .isEqualTo(first.getHeader().toBuilder()
                        .setRetryCount(second.getHeader().getRetryCount())
                        .setTraceInfo(
                                first.getHeader().getTraceInfo().toBuilder().setParentId(secondAgeMillis))
                        .build());
        assertThat(AttemptNumbers.isLater(
                        second.getHeader().getRetryCount(), first.getHeader().getRetryCount()))
                .isTrue();
    }

    @Test
    void forwardsARequestOfTheMaximumSize() throws Exception {
        RawRpcClient client = connect(configuration, null);
        int maxFrameBytes = RpcSettings.getLimits(configuration).maxFrameBytes();
        IntFunction<byte[]> encodeCall =
                textLength -> RawRpcClient.encodeCall(1, PROTOCOL, "getHost", StringValue.of("x".repeat(textLength)));
        int overheadBytes = encodeCall.apply(maxFrameBytes / 2).length - maxFrameBytes / 2;
        byte[] call = encodeCall.apply(Integer.BYTES + maxFrameBytes - overheadBytes);
        assertThat(call).hasSize(Integer.BYTES + maxFrameBytes);

        client.sendBytes(call);

        assertThat(readText(client)).startsWith("ana@");
    }

    @Test
    void statesConnectionIdOfEachGoCall() throws Exception {
        Router router = startRouter(configuration, null);
        RawRpcClient client = connect(router);
        long connectionId = fetchConnectionId(client, 1);

        assertThat(fetchConnectionId(client, 2)).isEqualTo(connectionId).isNotZero();
        assertThat(fetchConnectionId(connect(router), 1)).isNotIn(0L, connectionId);
        assertThat(fetchConnectionId(connect(router), 2)).isNotIn(0L, connectionId);
    }

    @Test
    void statesAPositionThatPrecedesTheArrivalOfEachChange() throws Exception {
        active.listener.publishPosition(1000);
        RawRpcClient client = connect(configuration, null);
        await().atMost(Duration.ofMinutes(1)).until(() -> fetchOrigin(client).arrivalPosition() == 1000);

        active.listener.publishPosition(2000);

        await().atMost(Duration.ofMinutes(1)).until(() -> fetchOrigin(client).arrivalPosition() == 2000);
        assertThat(fetchOrigin(client).routerId()).isEqualTo(1);
    }

    @Test
    void refusesRustCallThatCrossesTheEndOfItsConnection() throws Exception {
        RawRpcClient client = connectRustClientAndStopRouter();

        RawRpcClient.Response response = client.readResponse();

        assertThat(response.header().getCallId()).isEqualTo(1);
        assertThat(response.header().getExceptionClassName()).endsWith("StandbyException");
    }

    @Test
    @ExpectedToFail(
            value =
                    "A Rust call that starts between a stopping router's last response and the end of the stream is lost",
            failure = "answers rust call that starts after the last response")
    void answersRustCallThatStartsAfterTheLastResponse() throws Exception {
        RawRpcClient client = connectRustClientAndStopRouter();
        while (!client.isClosedByServer()) {
            // Each check consumes a byte of the responses.
        }

        sendCall(client, 1, "getHost");

        assertThat(client.isClosedByServer())
                .as("answers rust call that starts after the last response")
                .isFalse();
    }

    private RawRpcClient connectRustClientAndStopRouter() throws Exception {
        Router router = startRouter(configuration, null);
        RawRpcClient client = connect(router);
        client.sendBytes(RawRpcClient.encodeCall(
                RawRpcClient.createHeader(0).toBuilder()
                        .setRetryCount(0)
                        .setClientId(ByteString.fromHex("40".repeat(8) + "80".repeat(8)))
                        .build(),
                PROTOCOL,
                "getHost",
                StringValue.of("")));
        readText(client);

        router.drainClients();

        return client;
    }

    @Test
    void statesClientAddressOnlyWithSecret() throws IOException {
        assertThat(fetchHost(connect(configuration, ClusterSecret.load(configuration))))
                .isEqualTo("ana@" + CLIENT_HOST);
        assertThat(fetchHost(connect(configuration, null))).isEqualTo("ana@127.0.0.1");
    }

    @Test
    void getsNoLinkWithWrongSecretOrClusterId() throws IOException {
        sendCall(connect(configuration, new ClusterSecret("another secret..")), 1, "hold");
        sendCall(connect(configuration.with(ClusterSettings.CLUSTER_ID, "other"), null), 1, "hold");

        await().during(Duration.ofMillis(500))
                .until(() -> active.listener.getLinkCount() == 0 && active.calls.isEmpty());
    }

    @Test
    void reachesActiveThroughStandbyWithoutGainingItsSecret() throws IOException {
        Configuration cutOff = configuration.with(
                ClusterSettings.METADATA_SERVERS,
                findFreeAddress("127.0.0.4") + ","
                        + configuration.get(ClusterSettings.METADATA_SERVERS).get(1));
        RawRpcClient client = connect(cutOff, null);
        await().atMost(Duration.ofMinutes(1)).until(() -> active.listener.getLinkCount() == 1);

        assertThat(fetchHost(client)).isEqualTo("ana@127.0.0.1");
        sendCall(client, 2, "getHuge");
        assertThat(readText(client)).hasSize(HUGE_RESPONSE_BYTES);
    }

    @Test
    void tellsServerThatClientLeft() throws Exception {
        RawRpcClient client = connect(configuration, null);
        sendCall(client, 1, "hold");
        RpcCall call = active.calls.take();
        assertThat(call.isAbandoned()).isFalse();

        client.close();

        await().until(call::isAbandoned);
    }

    @Test
    void passesBackpressureThroughWithoutBlockingOtherClients() throws IOException {
        Router router = startRouter(configuration, null);
        RawRpcClient slowClient = connect(router);
        for (int callId = 0; callId < 4; callId++) {
            sendCall(slowClient, callId, "getHuge");
        }
        await().until(() -> active.hugeCallCount.get() > 0);

        assertThat(fetchHost(connect(router))).startsWith("ana@");
        await().during(Duration.ofMillis(300)).until(() -> active.hugeCallCount.get() == 1);

        for (int callId = 0; callId < 4; callId++) {
            assertThat(readText(slowClient)).hasSize(HUGE_RESPONSE_BYTES);
        }
    }

    @Test
    void answersMoreCallsThanFitInItsMemory() throws Exception {
        RawRpcClient client = connect(configuration, null);
        int callCount = 200;
        FutureTask<Boolean> sender = new FutureTask<>(() -> {
            for (int callId = 0; callId < callCount; callId++) {
                client.sendBytes(
                        RawRpcClient.encodeCall(callId, PROTOCOL, "getHost", StringValue.of("x".repeat(100_000))));
            }
            return true;
        });
        Thread.startVirtualThread(sender);

        for (int callId = 0; callId < callCount; callId++) {
            assertThat(readText(client)).startsWith("ana@");
        }
        assertThat(sender.get()).isTrue();
    }

    @Test
    void closesOnlyTheConnectionThatSentMalformedFrame() throws IOException {
        Router router = startRouter(configuration, null);
        RawRpcClient client = connect(router);
        RawRpcClient otherClient = connect(router);

        client.sendBytes(new byte[] {0, 0, 0, 2, 9, 9});

        assertThat(client.readResponse().header().getStatus()).isEqualTo(RpcStatusProto.FATAL);
        assertThat(client.isClosedByServer()).isTrue();
        assertThat(fetchHost(otherClient)).startsWith("ana@");
    }

    @Test
    void limitsRequestsQueuedOnALinkToTheBufferMemory() throws Exception {
        long bufferBytes = 4 << 20;
        configuration = configuration.with(Map.of(
                "rpc.buffer-memory",
                bufferBytes + "B",
                "cluster.metadata-servers",
                findFreeAddress("127.0.0.4") + "," + findFreeAddress("127.0.0.5")));
        Server server = new Server(0, Role.ACTIVE);
        standby = new Server(1, Role.STANDBY);
        Router router = startRouter(configuration, null);
        List<RawRpcClient> clients = new ArrayList<>();
        for (int clientIndex = 0; clientIndex < 32; clientIndex++) {
            RawRpcClient client = connect(router);
            clients.add(client);
            for (int callId = 0; callId < 4; callId++) {
                client.sendBytes(
                        RawRpcClient.encodeCall(callId, PROTOCOL, "hold", StringValue.of("x".repeat(100_000))));
            }
        }
        await().atMost(Duration.ofMinutes(1)).until(() -> router.getStatus().pendingCallCount() == 32 * 4);

        // No metric has the queued bytes. Each answer lets the server read on, so the samples cover the whole backlog.
        for (int callIndex = 0; callIndex < 32 * 4; callIndex++) {
            RpcCall call = server.calls.take();
            assertThat(server.listener)
                    .extracting("links", InstanceOfAssertFactories.MAP)
                    .allSatisfy((link, _) -> assertThat(link)
                            .extracting("unreadBytes", InstanceOfAssertFactories.LONG)
                            .isLessThanOrEqualTo(bufferBytes));
            call.respond(() -> StringValue.of("done"));
        }
        for (RawRpcClient client : clients) {
            for (int callId = 0; callId < 4; callId++) {
                client.readResponse();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resetsOnlyTheConnectionOfAGoClientWhenItEnds(boolean goClient) throws Exception {
        Router router = startRouter(configuration, null);
        RawRpcClient client = connect(router);
        if (goClient) {
            fetchConnectionId(client, 1);
        } else {
            fetchHost(client);
        }

        router.close();

        assertThatThrownBy(client::readResponse).isInstanceOf(goClient ? SocketException.class : EOFException.class);
    }

    private Router startRouter(Configuration routerConfiguration, @Nullable ClusterSecret secret) throws IOException {
        Router router = new Router(new RouterSpec(
                routerConfiguration,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                ServerSelector.NONE,
                secret,
                1));
        resources.add(router);
        return router;
    }

    private RawRpcClient connect(Configuration routerConfiguration, @Nullable ClusterSecret secret) throws IOException {
        return connect(startRouter(routerConfiguration, secret));
    }

    private RawRpcClient connect(Router router) throws IOException {
        RawRpcClient client = new RawRpcClient(new Socket(
                router.getAddress().getAddress(),
                router.getAddress().getPort(),
                InetAddress.ofLiteral(CLIENT_HOST),
                0));
        resources.add(client);
        return client.sendHandshake("ana");
    }

    /** Sends a call without a retry count, and returns the connection id that reaches the server. */
    private long fetchConnectionId(RawRpcClient client, int callId) throws Exception {
        client.sendBytes(RawRpcClient.encodeCall(
                RawRpcClient.createHeader(callId).toBuilder()
                        .clearRetryCount()
                        .setClientId(ByteString.copyFromUtf8("go".repeat(8)))
                        .build(),
                PROTOCOL,
                "hold",
                StringValue.of("")));
        return active.calls.take().getHeader().getStateId();
    }

    private CallOrigin fetchOrigin(RawRpcClient client) throws Exception {
        client.sendBytes(RawRpcClient.encodeCall(
                RawRpcClient.createHeader(1).toBuilder().setRetryCount(0).build(),
                PROTOCOL,
                "hold",
                StringValue.of("")));
        RpcCall call = active.calls.take();
        call.respond(() -> StringValue.of(""));
        readText(client);
        return StateIds.decodeOrigin(call, 0, ClientProfile.JAVA);
    }

    private static String fetchHost(RawRpcClient client) throws IOException {
        sendCall(client, 1, "getHost");
        return readText(client);
    }

    private static void sendCall(RawRpcClient client, int callId, String method) throws IOException {
        client.sendBytes(RawRpcClient.encodeCall(callId, PROTOCOL, method, StringValue.of("")));
    }

    private static String readText(RawRpcClient client) throws IOException {
        RawRpcClient.Response response = client.readResponse();
        assertThat(response.header().getErrorMsg()).isEmpty();
        return StringValue.parseDelimitedFrom(response.body()).getValue();
    }

    private static String findFreeAddress(String host) throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.ofLiteral(host))) {
            return host + ":" + (socket.getLocalPort() - Port.ROUTER.getOffset());
        }
    }
}

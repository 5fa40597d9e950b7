package org.keelfs.hdfs.rpc;

import static org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcStatusProto.ERROR;
import static org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcStatusProto.FATAL;
import static org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcStatusProto.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoopGroup;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcSaslProto;
import org.apache.hadoop.thirdparty.protobuf.StringValue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.netty.NettyTransport;

@Timeout(120)
class RpcServerTest {
    private static final String PROTOCOL = "test";

    /** More than the sockets' buffers hold. */
    private static final int HUGE_RESPONSE_BYTES = 24 << 20;

    private final EventLoopGroup eventLoops = NettyTransport.createGroup("rpc-test", 1);
    private final BlockingQueue<RpcCall> heldCalls = new LinkedBlockingQueue<>();
    private final List<AutoCloseable> resources = new ArrayList<>();
    private final AtomicInteger hugeCallCount = new AtomicInteger();
    private RpcServer server;

    @BeforeEach
    void startDefaultServer() throws IOException {
        startServer(Map.of());
    }

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }

    @Test
    void echoesCallIdentityAndPassesUser() throws IOException {
        RawRpcClient client = connect().sendHandshake("ana");
        client.sendBytes(encodeCall(7, "echo", "hello"));

        RawRpcClient.Response response = client.readResponse();

        assertThat(response.header().getStatus()).isEqualTo(SUCCESS);
        assertThat(response.header().getCallId()).isEqualTo(7);
        assertThat(response.header().getRetryCount()).isEqualTo(2);
        assertThat(response.header().getClientId().toByteArray()).isEqualTo(RawRpcClient.CLIENT_ID.toByteArray());
        assertThat(StringValue.parseDelimitedFrom(response.body()).getValue()).isEqualTo("ana:hello");
        assertThat(response.body().available()).isZero();
    }

    @Test
    void decodesFrameThatArrivesByteByByteAndIgnoresPing() throws IOException {
        RawRpcClient client = connect().sendHandshake("ana");
        client.sendBytes(RawRpcClient.encodeFrame(RawRpcClient.createHeader(RpcFrames.PING_CALL_ID)));
        for (byte value : encodeCall(1, "echo", "hello")) {
            client.sendBytes(new byte[] {value});
        }

        assertThat(client.readResponse().header().getCallId()).isEqualTo(1);
    }

    @Test
    void switchesSaslClientToSimpleAuthentication() throws IOException {
        RawRpcClient client = connect();
        client.sendPreamble(RpcFrames.VERSION, RpcFrames.SASL);
        client.sendBytes(RawRpcClient.encodeFrame(RawRpcClient.createHeader(RpcFrames.SASL)));

        assertThat(RpcSaslProto.parseDelimitedFrom(client.readResponse().body()).getState())
                .isEqualTo(RpcSaslProto.SaslState.SUCCESS);
        client.sendContext("ana");
        assertServes(client);
    }

    @Test
    void namesUnsupportedCallAndKeepsConnection() throws IOException {
        RawRpcClient client = connect().sendHandshake("ana");
        client.sendBytes(encodeCall(1, "createSnapshot", ""));

        RpcResponseHeaderProto header = client.readResponse().header();

        assertThat(header.getStatus()).isEqualTo(ERROR);
        assertThat(header.getErrorMsg()).contains("createSnapshot");
        assertServes(client);
        assertThat(server.getStatistics().errorCount()).isEqualTo(1);
    }

    @Test
    void dispatchesAfterMoreMethodNamesThanAreCached() throws IOException {
        RawRpcClient client = connect().sendHandshake("ana");
        for (int index = 0; index < 600; index++) {
            String method = "m".repeat(index / 2) + index;
            client.sendBytes(encodeCall(index, method, ""));

            assertThat(client.readResponse().header().getErrorMsg()).endsWith(" " + method);
            assertServes(client);
        }
    }

    @ParameterizedTest
    @CsvSource({"7fffffff, 2147483647", "ffffffff, got -1", "00000000, got 0", "00000003ffffff, malformed"})
    void closesOnlyTheConnectionWithBadFrame(String frameHex, String expectedMessage) throws IOException {
        RawRpcClient healthyClient = connect().sendHandshake("ana");
        RawRpcClient faultyClient = connect().sendHandshake("ben");

        faultyClient.sendBytes(HexFormat.of().parseHex(frameHex));

        assertAborted(faultyClient, expectedMessage);
        assertServes(healthyClient);
    }

    @Test
    void rejectsWrongVersion() throws IOException {
        RawRpcClient client = connect();
        client.sendPreamble(8, RpcFrames.SIMPLE_AUTHENTICATION);

        assertAborted(client, "version 8");
    }

    @Test
    void rejectsCallBeforeConnectionContext() throws IOException {
        RawRpcClient client = connect();
        client.sendPreamble(RpcFrames.VERSION, RpcFrames.SIMPLE_AUTHENTICATION);
        client.sendBytes(encodeCall(1, "echo", ""));

        assertAborted(client, "unexpected call id 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ana\nben"})
    void rejectsInvalidUserName(String user) throws IOException {
        assertAborted(connect().sendHandshake(user), "user name");
    }

    @Test
    void closesConnectionWithoutHandshake() throws IOException {
        startServer(Map.of("rpc.handshake-timeout", "10ms"));

        assertAborted(connect(), "no handshake");
    }

    @Test
    void refusesConnectionsBeyondLimit() throws IOException {
        startServer(Map.of("rpc.max-connections", "1"));
        RawRpcClient firstClient = connect().sendHandshake("ana");
        assertServes(firstClient);

        assertThat(connect().isClosedByServer()).isTrue();
        assertServes(firstClient);
    }

    @Test
    void stopsDecodingAtCallLimitAndResumesAfterResponse() throws Exception {
        startServer(Map.of("rpc.max-calls-per-connection", "2", "rpc.waiting-call-delay", "1h"));
        RawRpcClient greedyClient = connect().sendHandshake("ana");
        greedyClient.sendBytes(encodeCalls(3, "hold", ""));
        heldCalls.take();
        RpcCall secondCall = heldCalls.take();

        // Both connections share one thread, so the third call would have been decoded by now.
        assertServes(connect().sendHandshake("ben"));
        assertThat(heldCalls).isEmpty();

        secondCall.respond(StringValue::getDefaultInstance);
        assertThat(greedyClient.readResponse().header().getCallId()).isEqualTo(1);
        assertThat(heldCalls.take().getHeader().getCallId()).isEqualTo(2);
    }

    @Test
    void waitingCallsBlockNoLaterCallOfTheirConnection() throws Exception {
        startServer(Map.of("rpc.max-calls-per-connection", "2"));
        RawRpcClient client = connect().sendHandshake("ana");

        client.sendBytes(encodeCalls(5, "hold", ""));
        client.sendBytes(encodeCall(5, "large", ""));

        assertThat(client.readResponse().header().getCallId()).isEqualTo(5);
        assertThat(heldCalls).hasSize(5);
    }

    @Test
    void answersEveryCallOfClientThatReadsLate() throws IOException {
        RawRpcClient client = connect().sendHandshake("ana");
        int callCount = 300;
        for (int callId = 0; callId < callCount; callId++) {
            client.sendBytes(encodeCall(callId, "large", ""));
        }

        for (int callId = 0; callId < callCount; callId++) {
            assertThat(client.readResponse().header().getCallId()).isEqualTo(callId);
        }
    }

    @Test
    void abandonsCallWhenItsClientCloses() throws Exception {
        RawRpcClient client = connect().sendHandshake("ana");
        client.sendBytes(encodeCall(1, "hold", ""));
        RpcCall call = heldCalls.take();
        assertThat(call.isAbandoned()).isFalse();

        client.close();

        await().until(call::isAbandoned);
    }

    @Test
    void answersPendingCallsOnceAndKeepsTheirConnections() throws Exception {
        RawRpcClient client = connect().sendHandshake("ana");
        client.sendBytes(encodeCall(1, "hold", ""));
        RpcCall call = heldCalls.take();
        assertThat(call.isAbandoned()).isFalse();

        server.failPendingCalls();

        RpcResponseHeaderProto header = client.readResponse().header();
        assertThat(header.getExceptionClassName()).isEqualTo("org.apache.hadoop.ipc.RetriableException");
        assertThat(header.getErrorMsg()).startsWith(RpcCall.UNKNOWN_OUTCOME);
        assertThat(call.isAbandoned()).isTrue();
        call.fail("java.io.IOException", "a late completion");
        assertServes(client);
    }

    @Test
    void computesOneLargeResponseAtATimeForClientThatDoesNotRead() throws IOException {
        RawRpcClient stalledClient = connect().sendHandshake("ana");
        stalledClient.sendBytes(encodeCalls(4, "huge", ""));
        await().until(() -> hugeCallCount.get() > 0);

        RawRpcClient healthyClient = connect().sendHandshake("ana");
        for (int round = 0; round < 5; round++) {
            assertServes(healthyClient);
        }
        assertThat(hugeCallCount).hasValue(1);
        for (int callId = 0; callId < 4; callId++) {
            assertThat(stalledClient.readResponse().header().getCallId()).isEqualTo(callId);
        }
    }

    @Test
    void blocksOnlyTheUserAboveItsShareAndSkipsCallersThatLeft() throws IOException {
        startServer(Map.of("rpc.buffer-memory", "80MiB", "rpc.stall-timeout", "1h"));
        RawRpcClient stalledClient = connect().sendHandshake("ana");
        stalledClient.sendBytes(encodeCall(0, "huge", ""));
        await().until(() -> hugeCallCount.get() == 1);
        RawRpcClient leavingClient = connect().sendHandshake("ana");
        leavingClient.sendBytes(encodeCall(0, "huge", ""));
        RawRpcClient waitingClient = connect().sendHandshake("ana");
        waitingClient.sendBytes(encodeCall(5, "huge", ""));

        assertServes(connect().sendHandshake("ben"));
        leavingClient.close();
        await().until(() -> server.getStatistics().connectionCount() == 3);
        assertThat(hugeCallCount).hasValue(1);

        stalledClient.close();
        assertThat(waitingClient.readResponse().header().getCallId()).isEqualTo(5);
        assertThat(hugeCallCount).hasValue(2);
    }

    @Test
    void closesStalledConnectionOfUserAboveItsShare() throws IOException {
        startServer(Map.of("rpc.buffer-memory", "80MiB", "rpc.stall-timeout", "50ms"));
        connect().sendHandshake("ana").sendBytes(encodeCall(0, "huge", ""));
        await().until(() -> hugeCallCount.get() == 1);

        assertServes(connect().sendHandshake("ana"));
        assertThat(server.getStatistics().connectionCount()).isEqualTo(1);
    }

    @Test
    void resumesCallWhileRequestsExhaustTheUsersShare() throws Exception {
        startServer(Map.of("rpc.buffer-memory", "4MiB"));
        RawRpcClient client = connect().sendHandshake("ana");
        client.sendBytes(encodeCall(1, "hold", "x".repeat(1_200_000)));
        client.sendBytes(encodeCall(2, "hold", ""));
        RpcCall firstCall = heldCalls.take();
        assertServes(connect().sendHandshake("ben"));
        assertThat(heldCalls).isEmpty();

        firstCall.resume(() -> firstCall.respond(StringValue::getDefaultInstance));
        assertThat(client.readResponse().header().getCallId()).isEqualTo(1);
        assertThat(heldCalls.take().getHeader().getCallId()).isEqualTo(2);
    }

    @Test
    void startsAChangeBeforeItsUsersBacklogOfQueries() throws Exception {
        List<RawRpcClient> readers = new ArrayList<>();
        for (int index = 0; index < 50; index++) {
            readers.add(connect().sendHandshake("ana"));
            assertServes(readers.getLast());
        }
        RawRpcClient writer = connect().sendHandshake("ana");
        assertServes(writer);

        // The network thread reads all calls in one poll, in the order of their arrival.
        CompletableFuture<Void> blocked = new CompletableFuture<>();
        CompletableFuture<Void> sent = new CompletableFuture<>();
        eventLoops.execute(() -> {
            blocked.complete(null);
            sent.join();
        });
        blocked.join();
        try {
            for (RawRpcClient reader : readers) {
                reader.sendBytes(encodeCall(1, "getHeld", ""));
            }
            writer.sendBytes(encodeCall(2, "hold", ""));
        } finally {
            sent.complete(null);
        }

        await().until(() -> heldCalls.size() == readers.size() + 1);
        assertThat(List.copyOf(heldCalls).getLast().getMethodName()).isEqualTo("getHeld");
    }

    @Test
    void countsCallsByMethodAndUser() throws IOException {
        RawRpcClient client = connect().sendHandshake("ana");
        assertServes(client);
        client.sendBytes(encodeCall(1, "noSuchMethod", ""));
        client.readResponse();
        assertServes(connect().sendHandshake("ben"));

        RpcStatistics statistics = server.getStatistics();
        assertThat(statistics.callCountsByUser()).isEqualTo(Map.of("ana", 2L, "ben", 1L));
        assertThat(statistics.latenciesByMethod()).containsOnlyKeys("echo", "unsupported");
        assertThat(statistics.latenciesByMethod().get("echo").bucketCounts().stream()
                        .mapToLong(Long::longValue)
                        .sum())
                .isEqualTo(2);
    }

    private static byte[] encodeCalls(int callCount, String method, String argument) {
        ByteArrayOutputStream calls = new ByteArrayOutputStream();
        IntStream.range(0, callCount).forEach(callId -> calls.writeBytes(encodeCall(callId, method, argument)));
        return calls.toByteArray();
    }

    private void startServer(Map<String, String> settings) throws IOException {
        StringValue largeValue = StringValue.of("x".repeat(100_000));
        RpcProtocol protocol = new RpcProtocol(PROTOCOL)
                .addMethod(
                        "echo",
                        StringValue.parser(),
                        (call, request) ->
                                call.respond(() -> StringValue.of(call.getUser() + ":" + request.getValue())))
                .addMethod("large", StringValue.parser(), (call, request) -> call.respond(() -> largeValue))
                .addMethod("huge", StringValue.parser(), (call, request) -> {
                    hugeCallCount.incrementAndGet();
                    call.prepareResponse(output -> output.writeBytes(1, new byte[HUGE_RESPONSE_BYTES]))
                            .run();
                })
                .addMethod("getHeld", StringValue.parser(), (call, request) -> heldCalls.add(call))
                .addMethod("hold", StringValue.parser(), (call, request) -> heldCalls.add(call));
        server = new RpcServer(
                eventLoops,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                Configuration.of(settings),
                List.of(protocol));
        resources.add(server);
    }

    private RawRpcClient connect() throws IOException {
        RawRpcClient client = new RawRpcClient(server.getAddress());
        resources.add(client);
        return client;
    }

    private static byte[] encodeCall(int callId, String method, String argument) {
        return RawRpcClient.encodeCall(callId, PROTOCOL, method, StringValue.of(argument));
    }

    private static void assertServes(RawRpcClient client) throws IOException {
        client.sendBytes(encodeCall(99, "echo", ""));
        assertThat(client.readResponse().header().getStatus()).isEqualTo(SUCCESS);
    }

    private static void assertAborted(RawRpcClient client, String expectedMessage) throws IOException {
        RpcResponseHeaderProto header = client.readResponse().header();
        assertThat(header.getStatus()).isEqualTo(FATAL);
        assertThat(header.getErrorMsg()).contains(expectedMessage);
        assertThat(client.isClosedByServer()).isTrue();
    }
}

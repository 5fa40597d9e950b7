package org.keelfs.hdfs.transfer;

import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto.BlockConstructionStage.PIPELINE_SETUP_CREATE;
import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.platform.commons.support.ReflectionSupport.invokeMethod;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BaseHeaderProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.ClientOperationHeaderProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpReadBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto.BlockConstructionStage;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.security.proto.SecurityProtos.TokenProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.core.config.ClusterSecret;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.netty.ProcessRuntime;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientService;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.metadata.api.Reply;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.ReplicaStore;
import org.keelfs.storage.volume.DiskReplicaStore;
import org.keelfs.storage.volume.VolumeFormatter;

/** Three nodes with real sockets and disks, driven packet by packet. */
abstract class DataTransferTestBase {
    static final long BLOCK_ID = 11;
    static final long SESSION_ID = 7;
    static final ChecksumFormat FORMAT = ChecksumFormat.DEFAULT;
    static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    static final ClusterSecret SECRET = new ClusterSecret("the secret of this cluster");
    static final Configuration CONFIGURATION = Configuration.of(Map.of("cluster.id", "test"));

    final byte[] contents = new byte[700_123];
    final ProcessRuntime runtime = new ProcessRuntime("test", SECRET);
    final BlockTokens tokens = new BlockTokens(SECRET, runtime, CONFIGURATION);
    final List<DiskReplicaStore> stores = new ArrayList<>();
    final List<DataTransferServer.Listener> listeners = new ArrayList<>();
    final List<InetSocketAddress> addresses = new ArrayList<>();
    final List<AutoCloseable> resources = new ArrayList<>(List.of(runtime));
    byte[] token = tokens.issueWriteToken(BLOCK_ID, 5, 2, null);
    volatile boolean readGateOpen = true;
    DataTransferServer sharedServer;
    final List<Path> volumeDirectories = new ArrayList<>();

    @BeforeEach
    void startNodes(@TempDir Path directory) throws IOException {
        new SplittableRandom(1).nextBytes(contents);
        sharedServer = closeLater(new DataTransferServer(CONFIGURATION));
        for (int index = 0; index < 3; index++) {
            List<Path> volumes = List.of(directory.resolve("node-" + index));
            volumeDirectories.addAll(volumes);
            VolumeFormatter.format(runtime, CONFIGURATION, volumes);
            DiskReplicaStore store = closeLater(DiskReplicaStore.open(runtime, CONFIGURATION, volumes));
            await().pollDelay(Duration.ZERO)
                    .until(() -> store.getVolumes().getFirst().state().isServing());
            stores.add(store);
            listeners.add(sharedServer.listen(
                    new InetSocketAddress(LOOPBACK, 0),
                    new ReplicaAccess(store, tokens, _ -> readGateOpen, SESSION_ID)));
            addresses.add(listeners.getLast().getAddress());
        }
    }

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources.reversed()) {
            resource.close();
        }
    }

    /** Writes all of {@code contents} with stamp 1, sending every packet before it reads an ack. */
    void writeBlock() throws IOException {
        WireClient pipeline = openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1, 2);
        int[] boundaries = {0, 512, 65_536, 131_072, 600_064, contents.length, contents.length};
        for (int index = 1; index < boundaries.length; index++) {
            pipeline.sendBytes(pipeline.encodePacket(contents, boundaries[index - 1], boundaries[index]));
        }
        for (int sequenceNumber = 0; sequenceNumber < boundaries.length - 1; sequenceNumber++) {
            assertThat(pipeline.readAck())
                    .returns((long) sequenceNumber, ack -> ack.getSeqno())
                    .returns(List.of(SUCCESS, SUCCESS, SUCCESS), ack -> ack.getReplyList());
        }
    }

    byte[] readRange(int node, long stamp, int offset, int length) throws IOException {
        return readRange(node, createRead(stamp, offset, length));
    }

    byte[] readRange(int node, OpReadBlockProto request) throws IOException {
        WireClient client = connect(node);
        assertThat(client.sendRequest(WireFormat.READ_BLOCK, request).getStatus())
                .isEqualTo(SUCCESS);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (Packet packet = client.readPacket();
                !packet.header().getLastPacketInBlock();
                packet = client.readPacket()) {
            assertThat(FORMAT.computeChecksums(packet.data())).isEqualTo(packet.checksums());
            Channels.newChannel(bytes).write(packet.data());
        }
        return bytes.toByteArray();
    }

    WireClient openPipeline(BlockConstructionStage stage, long newStamp, int acknowledgedLength, int... nodes)
            throws IOException {
        List<InetSocketAddress> targets =
                Arrays.stream(nodes).skip(1).mapToObj(addresses::get).toList();
        WireClient client = connect(nodes[0]);
        assertThat(client.sendRequest(
                        WireFormat.WRITE_BLOCK, createWrite(stage, newStamp, acknowledgedLength, targets)))
                .isEqualTo(WireFormat.SUCCESS);
        return client;
    }

    /** Sends the request of HBase's write-ahead log. */
    WireClient openFanOutPipeline(int node) throws IOException {
        OpWriteBlockProto.Builder request = createWrite(PIPELINE_SETUP_CREATE, 0, 0, List.of()).toBuilder();
        request.getCachingStrategyBuilder().setDropBehind(true);
        WireClient pipeline = connect(node);
        assertThat(pipeline.sendRequest(WireFormat.WRITE_BLOCK, request.build()))
                .isEqualTo(WireFormat.SUCCESS);
        return pipeline;
    }

    OpWriteBlockProto createWrite(
            BlockConstructionStage stage, long newStamp, int acknowledgedLength, List<InetSocketAddress> targets) {
        return OpWriteBlockProto.newBuilder()
                .setHeader(createHeader(1, 1 << 20))
                .addAllTargets(
                        targets.stream().map(DataTransferTestBase::describeNode).toList())
                .setStage(stage)
                .setPipelineSize(targets.size() + 1)
                .setMinBytesRcvd(acknowledgedLength)
                .setMaxBytesRcvd(contents.length)
                .setLatestGenerationStamp(newStamp)
                .setRequestedChecksum(WireFormat.encodeChecksumFormat(FORMAT))
                .build();
    }

    OpReadBlockProto createRead(long stamp, int offset, int length) {
        return OpReadBlockProto.newBuilder()
                .setHeader(createReadHeader(stamp, 0))
                .setOffset(offset)
                .setLen(length)
                .build();
    }

    ClientOperationHeaderProto createReadHeader(long stamp, long length) {
        return createHeader(stamp, length, tokens.issueShortReadToken(BLOCK_ID));
    }

    ClientOperationHeaderProto createHeader(long stamp, long length) {
        return createHeader(stamp, length, token);
    }

    private static ClientOperationHeaderProto createHeader(long stamp, long length, byte[] token) {
        ExtendedBlockProto.Builder block = ExtendedBlockProto.newBuilder()
                .setPoolId("test")
                .setBlockId(BLOCK_ID)
                .setGenerationStamp(stamp)
                .setNumBytes(length);
        TokenProto.Builder blockToken = TokenProto.newBuilder()
                .setIdentifier(ByteString.copyFrom(token))
                .setPassword(ByteString.EMPTY)
                .setKind("")
                .setService("");
        return ClientOperationHeaderProto.newBuilder()
                .setBaseHeader(BaseHeaderProto.newBuilder().setBlock(block).setToken(blockToken))
                .setClientName("test")
                .build();
    }

    static DatanodeInfoProto describeNode(InetSocketAddress address) {
        return DatanodeInfoProto.newBuilder()
                .setId(DatanodeIDProto.newBuilder()
                        .setIpAddr(LOOPBACK.getHostAddress())
                        .setHostName("localhost")
                        .setDatanodeUuid("")
                        .setXferPort(address.getPort())
                        .setInfoPort(0)
                        .setIpcPort(0))
                .build();
    }

    /** Serves {@code store} as node 0. */
    DataTransferServer.Listener replaceFirstNode(ReplicaStore store, Map<String, String> settings) throws IOException {
        DataTransferServer.Listener listener = closeLater(new DataTransferServer(CONFIGURATION.with(settings)))
                .listen(new InetSocketAddress(LOOPBACK, 0), new ReplicaAccess(store, tokens, _ -> true));
        addresses.set(0, listener.getAddress());
        return listener;
    }

    /** Inverts the byte at {@code position} in the replica file of {@code node}. */
    void corruptReplica(int node, int position) throws IOException {
        try (Stream<Path> files = Files.walk(volumeDirectories.get(node))) {
            Path file = files.filter(path -> path.getFileName().toString().startsWith(BLOCK_ID + "_"))
                    .findAny()
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(file);
            bytes[position] ^= -1;
            Files.write(file, bytes);
        }
    }

    interface CallObserver<T> {
        void observeCall(T target, String methodName, Object[] arguments) throws Exception;
    }

    /** Runs {@code observer} after each call of a reader or writer of {@code type} that node 0's store returns. */
    <T> void observeFirstNode(Class<T> type, Map<String, String> settings, CallObserver<T> observer)
            throws IOException {
        replaceFirstNode(
                createProxy(ReplicaStore.class, (_, storeMethod, storeArguments) -> {
                    Object target = invokeMethod(storeMethod, stores.getFirst(), storeArguments);
                    return !type.isInstance(target)
                            ? target
                            : createProxy(type, (_, method, arguments) -> {
                                Object result = invokeMethod(method, target, arguments);
                                observer.observeCall(type.cast(target), method.getName(), arguments);
                                return result;
                            });
                }),
                settings);
    }

    /** Returns the nodes, named by their indexes. */
    List<NodeLocation> getLocations() {
        return IntStream.range(0, 3)
                .mapToObj(index -> new NodeLocation(
                        Integer.toString(index),
                        LOOPBACK.getHostAddress(),
                        addresses.get(index).getPort(),
                        1,
                        "/rack"))
                .toList();
    }

    /** Returns the reply of {@code decorator} around a service that answers {@code request} with {@code serviceResult}. */
    static <T> T submitRequest(UnaryOperator<ClientService> decorator, ClientRequest<T> request, T serviceResult) {
        ClientService service = new ClientService() {
            @Override
            @SuppressWarnings("unchecked")
            public <R> void submit(CallContext context, ClientRequest<R> submitted, Reply<R> reply) {
                reply.succeed((R) serviceResult);
            }
        };
        return submitAsync(decorator.apply(service), request).join();
    }

    static <T> CompletableFuture<T> submitAsync(ClientService service, ClientRequest<T> request) {
        CompletableFuture<T> result = new CompletableFuture<>();
        service.submit(new CallContext("user", 0, 0, 0, 0, ""), request, new Reply<>() {
            @Override
            public void succeed(T value) {
                result.complete(value);
            }

            @Override
            public void fail(ClientException error) {
                result.completeExceptionally(error);
            }
        });
        return result;
    }

    static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    WireClient connect(int node) throws IOException {
        return closeLater(new WireClient(addresses.get(node)));
    }

    <T extends AutoCloseable> T closeLater(T resource) {
        resources.add(resource);
        return resource;
    }
}

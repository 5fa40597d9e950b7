package org.keelfs.hdfs.transfer;

import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto.BlockConstructionStage.PIPELINE_CLOSE_RECOVERY;
import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto.BlockConstructionStage.PIPELINE_SETUP_CREATE;
import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto.BlockConstructionStage.PIPELINE_SETUP_STREAMING_RECOVERY;
import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status.ERROR;
import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status.ERROR_ACCESS_TOKEN;
import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status.ERROR_CHECKSUM;
import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status.ERROR_INVALID;
import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BaseHeaderProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.ClientOperationHeaderProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpBlockChecksumProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpReadBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpTransferBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto.BlockConstructionStage;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.BlockChecksumOptionsProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.BlockChecksumTypeProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.security.proto.SecurityProtos.TokenProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.config.ClusterSecret;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.netty.ProcessRuntime;
import org.keelfs.core.report.proto.DataPathStatus;
import org.keelfs.core.runtime.StallScope;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaStore;
import org.keelfs.storage.replica.ReplicaWriter;
import org.keelfs.storage.volume.DiskReplicaStore;
import org.keelfs.storage.volume.VolumeFormatter;

/** Three nodes with real sockets and disks, driven packet by packet. */
final class DataTransferServerTest {
    private static final long BLOCK_ID = 11;
    private static final ChecksumFormat FORMAT = ChecksumFormat.DEFAULT;
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final ClusterSecret SECRET = new ClusterSecret("the secret of this cluster");
    private static final Configuration CONFIGURATION = Configuration.of(Map.of("cluster.id", "test"));

    private final byte[] contents = new byte[700_123];
    private final ProcessRuntime runtime = new ProcessRuntime("test", SECRET);
    private final BlockTokens tokens = new BlockTokens(SECRET, runtime, CONFIGURATION);
    private final List<DiskReplicaStore> stores = new ArrayList<>();
    private final List<DataTransferServer.Listener> listeners = new ArrayList<>();
    private final List<InetSocketAddress> addresses = new ArrayList<>();
    private final List<AutoCloseable> resources = new ArrayList<>(List.of(runtime));
    private byte[] token = tokens.issueWriteToken(BLOCK_ID, 5, 2);
    private volatile boolean readGateOpen = true;
    private long lastRecoveryStamp = 1;
    private DataTransferServer sharedServer;

    @BeforeEach
    void startNodes(@TempDir Path directory) throws IOException {
        new SplittableRandom(1).nextBytes(contents);
        sharedServer = closeLater(new DataTransferServer(CONFIGURATION));
        for (int index = 0; index < 3; index++) {
            List<Path> volumes = List.of(directory.resolve("node-" + index));
            VolumeFormatter.format(runtime, CONFIGURATION, volumes);
            DiskReplicaStore store = closeLater(DiskReplicaStore.open(runtime, CONFIGURATION, volumes));
            await().pollDelay(Duration.ZERO)
                    .until(() -> store.getVolumes().getFirst().state().isServing());
            stores.add(store);
            listeners.add(sharedServer.listen(
                    new InetSocketAddress(LOOPBACK, 0), new ReplicaAccess(store, tokens, _ -> readGateOpen)));
            addresses.add(listeners.getLast().getAddress());
        }
    }

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources.reversed()) {
            resource.close();
        }
    }

    @Test
    void finalizesOnEveryMemberBeforeLastAckAndReadsRanges() throws IOException {
        writeBlock();

        for (int node = 0; node < 3; node++) {
            assertThat(stores.get(node).findReplica(BLOCK_ID).state()).isEqualTo(ReplicaState.FINALIZED);
            assertThat(readRange(node, 1, 0, contents.length)).isEqualTo(contents);
        }
        assertThat(readRange(0, 1, 524_000, 1000)).isEqualTo(Arrays.copyOfRange(contents, 523_776, 525_312));
    }

    /** hdfs-native shuts down its sending side after the last packet. */
    @RepeatedTest(5)
    void acknowledgesLastPacketAfterClientHalfCloses() throws IOException {
        WireClient pipeline = openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1, 2);
        pipeline.sendPacket(contents, 0, 65_536);
        pipeline.sendBytes(pipeline.encodePacket(contents, 65_536, 65_536));
        pipeline.shutdownOutput();

        assertThat(pipeline.readAck().getReplyList()).containsExactly(SUCCESS, SUCCESS, SUCCESS);
    }

    /** hdfs-native names the length that it has buffered, which the source need not have received. */
    @Test
    void transfersReplicaShorterThanRequestedLength() throws IOException {
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1).sendPacket(contents, 0, 1024);

        assertThat(requestTransfer(new UUID(1, 1).toString(), 70_000).getStatus())
                .isEqualTo(SUCCESS);

        assertThat(stores.get(2).findReplica(BLOCK_ID).length()).isEqualTo(1024);
    }

    /** Hadoop's client names the acknowledged length, which a member can lack after a power loss. */
    @Test
    void refusesTransferOfReplicaThatLacksAcknowledgedBytes() throws IOException {
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1).sendPacket(contents, 0, 1024);

        BlockOpResponseProto response = requestTransfer("DFSClient_1", 1025);

        assertThat(response.getStatus()).isEqualTo(ERROR);
        assertThat(response.getMessage()).contains("1025 acknowledged bytes");
        assertThat(stores.get(2).findReplica(BLOCK_ID)).isNull();
    }

    @Test
    void refusesEmptyTransferAfterRecoveryFoundNoReplica() throws IOException {
        String rustClientName = new UUID(1, 1).toString();
        assertThat(requestTransfer(rustClientName, 700).getStatus()).isEqualTo(SUCCESS);

        connect(0)
                .sendRequest(
                        WireFormat.WRITE_BLOCK,
                        createWrite(PIPELINE_SETUP_STREAMING_RECOVERY, 2, 512, addresses.subList(1, 2)));

        assertThat(requestTransfer(rustClientName, 700).getStatus()).isEqualTo(ERROR);
    }

    @Test
    void acceptsNextWriteOnConnectionFromPreviousMember() throws IOException {
        WireClient previousMember = connect(1);
        for (BlockConstructionStage stage :
                List.of(PIPELINE_SETUP_CREATE, BlockConstructionStage.PIPELINE_SETUP_APPEND)) {
            int start = stage == PIPELINE_SETUP_CREATE ? 0 : 512;
            OpWriteBlockProto request = createWrite(stage, 2, start, addresses.subList(2, 3)).toBuilder()
                    .setSource(describeNode(addresses.get(1)))
                    .build();
            assertThat(previousMember.sendRequest(WireFormat.WRITE_BLOCK, request))
                    .isEqualTo(WireFormat.SUCCESS);
            previousMember.sendPacket(contents, start, start + 512);
            assertThat(previousMember
                            .sendPacket(contents, start + 512, start + 512)
                            .getReplyList())
                    .containsExactly(SUCCESS, SUCCESS);
        }

        assertThat(readRange(2, 2, 0, 1024)).isEqualTo(Arrays.copyOf(contents, 1024));
    }

    /** HDFS-4660: the source holds more than was acknowledged, and the client resends from inside that. */
    @ParameterizedTest
    @CsvSource({"1, 2", "100, 511", "511, 512", "512, 513", "700, 700", "700, 900", "700, 1024", "700, 70000"})
    void seedsReplacementAndSkipsResentBytes(int acknowledgedLength, int receivedLength) throws IOException {
        WireClient failedPipeline = openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1);
        failedPipeline.sendPacket(contents, 0, acknowledgedLength);
        int resendOffset = (int) FORMAT.getChunkStart(acknowledgedLength);
        failedPipeline.sendPacket(contents, resendOffset, receivedLength);
        transferReplica(acknowledgedLength);
        assertThat(stores.get(2).getVisibleLength(BLOCK_ID, 1)).isEmpty();

        WireClient pipeline = openPipeline(PIPELINE_SETUP_STREAMING_RECOVERY, 2, acknowledgedLength, 0, 2);
        pipeline.sendPacket(contents, resendOffset, receivedLength);
        pipeline.sendPacket(contents, (int) FORMAT.getChunkStart(receivedLength), 80_000);
        assertThat(pipeline.sendPacket(contents, 80_000, 80_000).getReplyList()).containsExactly(SUCCESS, SUCCESS);

        assertThat(readRange(0, 2, 0, 80_000))
                .isEqualTo(readRange(2, 2, 0, 80_000))
                .isEqualTo(Arrays.copyOf(contents, 80_000));
        assertThat(failedPipeline.sendPacket(contents, 0, 512).getReplyList()).contains(ERROR);
    }

    @Test
    void transferLeavesEqualFinalizedReplicaInPlace() throws IOException {
        writeBlock();
        transferReplica(contents.length);

        assertThat(stores.get(2).findReplica(BLOCK_ID).state()).isEqualTo(ReplicaState.FINALIZED);
        assertThat(stores.get(2).listTrash()).isEmpty();
    }

    @Test
    void finalizesDuringCloseRecoverySetup() throws IOException {
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1, 2).sendPacket(contents, 0, 700);
        openPipeline(PIPELINE_CLOSE_RECOVERY, 2, 700, 0, 2);

        assertThat(stores)
                .extracting(store -> store.findReplica(BLOCK_ID).generationStamp())
                .containsExactly(2L, 1L, 2L);
        assertThat(stores.get(2).findReplica(BLOCK_ID).state()).isEqualTo(ReplicaState.FINALIZED);
    }

    /** HDFS-16146. */
    @Test
    void refusesPipelineBelowMinimumReplicaCount() throws IOException {
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1).sendPacket(contents, 0, 700);
        BlockOpResponseProto response =
                connect(0).sendRequest(WireFormat.WRITE_BLOCK, createWrite(PIPELINE_CLOSE_RECOVERY, 2, 700, List.of()));

        assertThat(response.getMessage()).contains("needs 2 replicas");
        assertThat(stores.getFirst().findReplica(BLOCK_ID).state()).isEqualTo(ReplicaState.OPEN);
    }

    @Test
    void namesMemberThatFailsDuringSetup() throws IOException {
        stores.get(2).createCopy(BLOCK_ID, 3, FORMAT).finalizeReplica();
        BlockOpResponseProto response = connect(0)
                .sendRequest(WireFormat.WRITE_BLOCK, createWrite(PIPELINE_SETUP_CREATE, 0, 0, addresses.subList(1, 3)));

        assertThat(response.getFirstBadLink()).endsWith(":" + addresses.get(2).getPort());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void namesMemberThatFailsWhileStreaming(int failedIndex) throws IOException {
        WireClient pipeline = openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1, 2);
        pipeline.sendPacket(contents, 0, 700);
        listeners.get(failedIndex).close();

        assertThat(pipeline.sendPacket(contents, 512, 800).getReplyList().indexOf(ERROR))
                .isEqualTo(failedIndex);
    }

    @Test
    void unreachableMemberNamesItselfWhenItsConnectionFails() throws Exception {
        WireClient pipeline = openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1, 2);
        listeners.getFirst().setUnreachable(true);
        assertThat(pipeline.sendPacket(contents, 0, 700).getReplyList()).containsOnly(SUCCESS);
        listeners.get(1).close();
        // A real member that is closed can still send an error ack, which is not a failure of the connection.
        try (ServerSocket nextNode = new ServerSocket(0, 1, LOOPBACK)) {
            Future<Socket> setup = acceptSetupAsSecondMember(nextNode);
            pipeline = openPipeline(PIPELINE_SETUP_STREAMING_RECOVERY, ++lastRecoveryStamp, 700, 0, 1, 2);
            setup.get().close();
        }

        assertThat(pipeline.sendPacket(contents, 512, 800).getReplyList()).containsExactly(ERROR);
        assertThat(requestFailingRecovery(addresses.subList(1, 3))).isEmpty();

        listeners.getFirst().setUnreachable(false);
        assertThat(requestFailingRecovery(addresses.subList(1, 3)))
                .endsWith(":" + addresses.get(1).getPort());
    }

    @ParameterizedTest
    @CsvSource({
        "PIPELINE_SETUP_STREAMING_RECOVERY, true",
        "PIPELINE_SETUP_STREAMING_RECOVERY, false",
        "PIPELINE_SETUP_CREATE, true"
    })
    void awaitsSuspicionBeforeNamingSecondSilentPeer(BlockConstructionStage stage, boolean unreachable)
            throws Exception {
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1, 2).sendPacket(contents, 0, 700);
        for (int node = 1; node < 3; node++) {
            addresses.set(node, (InetSocketAddress)
                    closeLater(new ServerSocket(0, 50, LOOPBACK)).getLocalSocketAddress());
        }
        assertThat(requestFailingRecovery(addresses.subList(1, 3)))
                .endsWith(":" + addresses.get(1).getPort());
        if (stage == PIPELINE_SETUP_CREATE) {
            stores.getFirst().deleteReplica(BLOCK_ID, lastRecoveryStamp);
        }
        FutureTask<String> firstBadLink = new FutureTask<>(() -> requestFailingSetup(stage, addresses.subList(2, 3)));
        Thread.ofPlatform().start(firstBadLink);
        await().until(() -> listeners.getFirst().describeDataPath().getUnreachablePeersCount() == 2);
        await().during(Duration.ofMillis(500)).until(() -> !firstBadLink.isDone());

        listeners.getFirst().setUnreachable(unreachable);

        assertThat(firstBadLink.get())
                .isEqualTo(
                        unreachable
                                ? ""
                                : WireFormat.getAddress(
                                        describeNode(addresses.get(2)).getId()));
    }

    /** With a timeout of an hour, only the probe can end the wait. */
    @ParameterizedTest
    @ValueSource(strings = {"1s", "60m"})
    void namesSilentMemberAndKeepsItsPacketInvisible(String pipelineTimeout) throws Exception {
        replaceFirstNode(stores.getFirst(), Map.of(TransferSettings.PIPELINE_TIMEOUT.name(), pipelineTimeout));
        ServerSocket silentNode = closeLater(new ServerSocket(0, 1, LOOPBACK));
        Future<Socket> setup = acceptSetupAsSecondMember(silentNode);
        WireClient pipeline = openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1);
        closeLater(setup.get());

        assertThat(pipeline.sendPacket(contents, 0, 700).getReplyList()).containsExactly(SUCCESS, ERROR);
        assertThat(stores.getFirst().getVisibleLength(BLOCK_ID, 1)).hasValue(0);
    }

    /** With three members it can be spared, and gives way long before the pipeline timeout. */
    @ParameterizedTest
    @CsvSource({"1s, 2", "60m, 3"})
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void resetsBlockedClientWhileItsDiskHangs(String pipelineTimeout, int memberCount) throws IOException {
        replaceFirstNodeWithHungDisk(Map.of(TransferSettings.PIPELINE_TIMEOUT.name(), pipelineTimeout));
        WireClient pipeline = openPipeline(
                PIPELINE_SETUP_CREATE, 0, 0, IntStream.range(0, memberCount).toArray());
        byte[] packet = pipeline.encodePacket(contents, 0, 65_536);

        assertThatIOException().isThrownBy(() -> {
            while (true) {
                pipeline.sendBytes(packet);
            }
        });
    }

    @Test
    void waitsForBusyMemberThatAnswersProbes() throws IOException {
        CountDownLatch diskRecovery = replaceFirstNodeWithHungDisk(Map.of());
        CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS).execute(diskRecovery::countDown);

        assertThat(openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 1, 0)
                        .sendPacket(contents, 0, 700)
                        .getReplyList())
                .containsExactly(SUCCESS, SUCCESS);
    }

    /** The pipeline of one that HBase's write-ahead log opens to each node, or that of a file with one replica. */
    @Test
    void onlyMemberSendsHeartbeatAcksWhileItsDiskStalls() throws IOException {
        CountDownLatch diskRecovery = replaceFirstNodeWithHungDisk(Map.of());
        WireClient pipeline = openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0);

        assertThat(pipeline.sendPacket(contents, 0, 700).getSeqno()).isEqualTo(Packet.HEARTBEAT_SEQUENCE_NUMBER);
        diskRecovery.countDown();

        await().pollDelay(Duration.ZERO).until(() -> pipeline.readAck().getSeqno() == 0);
    }

    @Test
    void writerBeyondConnectionLimitWaitsForItsTurn() throws Exception {
        DataTransferServer.Listener listener = replaceFirstNode(
                stores.getFirst(),
                Map.of(TransferSettings.MAX_CONNECTIONS.name(), "1", TransferSettings.PIPELINE_TIMEOUT.name(), "1m"));
        WireClient firstWriter = openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1);
        firstWriter.sendPacket(contents, 0, 512);
        firstWriter.sendPacket(contents, 512, 512);
        FutureTask<WireClient> secondWriter =
                new FutureTask<>(() -> openPipeline(BlockConstructionStage.PIPELINE_SETUP_APPEND, 2, 512, 0, 1));
        Thread.ofPlatform().start(secondWriter);
        await().during(Duration.ofMillis(300)).until(() -> !secondWriter.isDone());
        assertThat(listener.describeDataPath().getSaturated()).isTrue();

        firstWriter.close();

        assertThat(secondWriter.get().sendPacket(contents, 512, 700).getReplyList())
                .containsExactly(SUCCESS, SUCCESS);
    }

    /** hdfs-native ignores a refused setup, drops the member that an ack names, and recovers as from a failed stream. */
    @Test
    void recoversAsStreamAfterFailedSetup() throws IOException {
        listeners.get(1).close();
        WireClient client = connect(0);
        client.sendRequest(WireFormat.WRITE_BLOCK, createWrite(PIPELINE_SETUP_CREATE, 0, 0, addresses.subList(1, 3)));
        assertThat(client.sendPacket(contents, 0, 700).getReplyList()).containsExactly(SUCCESS, ERROR);

        OpTransferBlockProto transfer = OpTransferBlockProto.newBuilder()
                .setHeader(createHeader(1, 700).toBuilder().setClientName(new UUID(1, 1).toString()))
                .addTargets(describeNode(addresses.get(1)))
                .build();
        assertThat(connect(2).sendRequest(WireFormat.TRANSFER_BLOCK, transfer).getStatus())
                .isEqualTo(SUCCESS);
        openPipeline(PIPELINE_SETUP_STREAMING_RECOVERY, 2, 0, 0, 2).sendPacket(contents, 0, 700);

        assertThat(readRange(2, 2, 0, 700)).isEqualTo(Arrays.copyOf(contents, 700));
    }

    @Test
    void reportsSlowLinkOnlyForLateLastMember() {
        SocketWatchdog watchdog = new SocketWatchdog();
        Queue<Runnable> probes = new ArrayDeque<>();
        PeerMonitor monitor = new PeerMonitor(watchdog, probes::add);
        for (int checkCount = 0; checkCount < 6; checkCount++) {
            monitor.isSilent(new PeerMonitor.Peer("middle", addresses.get(1)), false);
            monitor.isSilent(new PeerMonitor.Peer("last", addresses.get(2)), true);
            while (!probes.isEmpty()) {
                probes.remove().run();
            }
            watchdog.checkSockets();
            monitor.checkPeers();
        }

        DataPathStatus.Builder status = DataPathStatus.newBuilder();
        monitor.fillStatus(status);
        assertThat(status.getSlowPeersList()).containsExactly("last");
    }

    @Test
    void stopsSamplingDiskCallWhenItsVolumeIsRetired() throws IOException {
        DiskMonitor monitor = new DiskMonitor(
                new ReplicaAccess(stores.getFirst(), tokens, _ -> true),
                new PeerMonitor(new SocketWatchdog(), _ -> {}),
                _ -> {});
        Runnable fillWindow = () -> IntStream.range(0, 30).forEach(_ -> monitor.checkCalls());
        try (DiskWatch watch = monitor.openWatch();
                StallScope callScope = StallScope.open(() -> {})) {
            watch.runStep(() -> {
                await().until(() -> watch.getWaitMillis() > 0);
                fillWindow.run();
                assertThat(monitor.getMedianWaitMillis()).isPositive();

                callScope.reportStall();
                fillWindow.run();

                assertThat(monitor.getMedianWaitMillis()).isZero();
            });
        }
    }

    @Test
    void reportsUnreachablePeerUntilItAnswers() throws IOException {
        listeners.get(1).close();
        connect(0)
                .sendRequest(WireFormat.WRITE_BLOCK, createWrite(PIPELINE_SETUP_CREATE, 0, 0, addresses.subList(1, 2)));
        await().until(() -> listeners.getFirst().describeDataPath().getUnreachablePeersCount() == 1);

        sharedServer.listen(addresses.get(1), new ReplicaAccess(stores.get(1), tokens, _ -> true));

        await().until(() -> listeners.getFirst().describeDataPath().getUnreachablePeersCount() == 0);
    }

    @Test
    void fencedMemberForwardsNothingThatLaterMembersCouldShow() throws IOException {
        WireClient pipeline = openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1, 2);
        pipeline.sendPacket(contents, 0, 700);
        stores.get(1).fenceReplica(BLOCK_ID, 2);

        assertThat(pipeline.sendPacket(contents, 512, 800).getReplyList()).containsExactly(SUCCESS, ERROR);
        pipeline.close();
        await().pollDelay(Duration.ZERO).until(() -> sharedServer.getWriteCount() == 0);

        assertThat(stores.get(2).getVisibleLength(BLOCK_ID, 1)).hasValue(700);
    }

    @Test
    void servesDeletedReplicaToEarlierReader() throws IOException {
        writeBlock();
        stores.getFirst().deleteReplica(BLOCK_ID, 1);

        assertThat(readRange(0, 1, 0, contents.length)).isEqualTo(contents);
    }

    @Test
    void refusesDamagedAndOversizedPackets() throws IOException {
        WireClient pipeline = openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1);
        byte[] packet = pipeline.encodePacket(contents, 0, 700);
        packet[packet.length - 1] ^= 1;
        pipeline.sendBytes(packet);
        assertThat(pipeline.readAck().getReplyList()).contains(ERROR_CHECKSUM);

        pipeline = openPipeline(PIPELINE_SETUP_STREAMING_RECOVERY, 2, 0, 0, 1);
        pipeline.sendBytes(HexFormat.of().parseHex("7fffffff0019"));
        assertThat(pipeline.readAck().getReplyList()).containsExactly(ERROR_INVALID);
    }

    /** A wrong version, an oversized request, an endless length and a request that is not protobuf. */
    @ParameterizedTest
    @ValueSource(strings = {"001b", "001c50ffff7f", "001c51ffffffff", "001c5103ffffff"})
    void closesOnlyConnectionWithMalformedRequest(String hexBytes) throws IOException {
        WireClient pipeline = openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1);
        WireClient malformed = connect(0);
        malformed.sendBytes(HexFormat.of().parseHex(hexBytes));

        assertThat(malformed.isClosedByPeer()).isTrue();
        assertThat(pipeline.sendPacket(contents, 0, 700).getReplyList()).containsOnly(SUCCESS);
    }

    @Test
    void requiresTokenThatCoversRequest() throws IOException {
        List<InetSocketAddress> targets = addresses.subList(1, 2);
        OpWriteBlockProto beyondGrantedStamp = createWrite(PIPELINE_SETUP_STREAMING_RECOVERY, 6, 0, targets);
        assertThat(connect(0)
                        .sendRequest(WireFormat.WRITE_BLOCK, beyondGrantedStamp)
                        .getStatus())
                .isEqualTo(ERROR_ACCESS_TOKEN);

        token = tokens.issueReadToken(BLOCK_ID);
        OpWriteBlockProto withReadToken = createWrite(PIPELINE_SETUP_CREATE, 0, 0, targets);
        assertThat(connect(0).sendRequest(WireFormat.WRITE_BLOCK, withReadToken).getStatus())
                .isEqualTo(ERROR_ACCESS_TOKEN);

        token = new byte[0];
        assertThat(connect(0).sendRequest(WireFormat.READ_BLOCK, createRead(1, 0, 1)))
                .matches(response ->
                        response.getStatus() == ERROR && response.getMessage().contains("token"));
        assertThat(stores).allMatch(store -> store.findReplica(BLOCK_ID) == null);
    }

    @Test
    void refusesReadOfStaleShortOrUnvalidatedReplica() throws IOException {
        writeBlock();

        assertThat(connect(0)
                        .sendRequest(WireFormat.READ_BLOCK, createRead(2, 0, 1))
                        .getStatus())
                .isEqualTo(ERROR);
        assertThat(connect(0)
                        .sendRequest(WireFormat.READ_BLOCK, createRead(1, contents.length, 1))
                        .getStatus())
                .isEqualTo(ERROR);
        readGateOpen = false;
        assertThat(connect(0)
                        .sendRequest(WireFormat.READ_BLOCK, createRead(1, 0, 1))
                        .getStatus())
                .isEqualTo(ERROR);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 512, 600_001, 700_123})
    void computesBlockChecksumsOfPrefix(int length) throws Exception {
        writeBlock();
        ByteBuffer prefix = ByteBuffer.wrap(contents, 0, length);

        assertThat(requestChecksum(BlockChecksumTypeProto.MD5CRC, length))
                .isEqualTo(MessageDigest.getInstance("MD5")
                        .digest(FORMAT.computeChecksums(prefix).array()));
        assertThat(ByteBuffer.wrap(requestChecksum(BlockChecksumTypeProto.COMPOSITE_CRC, length))
                        .getInt())
                .isEqualTo(FORMAT.computeChecksum(prefix));
    }

    @Test
    void refusesChecksumRequestsThatWouldGiveAWrongFileChecksum() throws IOException {
        writeBlock();
        OpBlockChecksumProto.Builder request =
                OpBlockChecksumProto.newBuilder().setHeader(createHeader(1, 0).getBaseHeader());
        assertThat(connect(0)
                        .sendRequest(WireFormat.BLOCK_CHECKSUM, request.build())
                        .getStatus())
                .hasToString("ERROR_INVALID");

        request.setHeader(createHeader(1, 512).getBaseHeader().toBuilder().clearToken());
        assertThat(connect(0)
                        .sendRequest(WireFormat.BLOCK_CHECKSUM, request.build())
                        .getStatus())
                .hasToString("ERROR");
    }

    private Future<Socket> acceptSetupAsSecondMember(ServerSocket listener) {
        addresses.set(1, (InetSocketAddress) listener.getLocalSocketAddress());
        FutureTask<Socket> setup = new FutureTask<>(() -> {
            Socket socket = listener.accept();
            socket.getInputStream().skipNBytes(Short.BYTES + Byte.BYTES);
            var _ = OpWriteBlockProto.parseDelimitedFrom(socket.getInputStream());
            WireFormat.SUCCESS.writeDelimitedTo(socket.getOutputStream());
            return socket;
        });
        Thread.ofPlatform().start(setup);
        return setup;
    }

    /** Returns the address of the member that node 0 reports as failed, which is empty for itself. */
    private String requestFailingRecovery(List<InetSocketAddress> targets) throws IOException {
        return requestFailingSetup(PIPELINE_SETUP_STREAMING_RECOVERY, targets);
    }

    private String requestFailingSetup(BlockConstructionStage stage, List<InetSocketAddress> targets)
            throws IOException {
        long newStamp = ++lastRecoveryStamp;
        BlockOpResponseProto response =
                connect(0).sendRequest(WireFormat.WRITE_BLOCK, createWrite(stage, newStamp, 700, targets));
        assertThat(response.getStatus()).isEqualTo(ERROR);
        return response.getFirstBadLink();
    }

    /** Has node 0 seed node 2. */
    private void transferReplica(int acknowledgedLength) throws IOException {
        assertThat(requestTransfer("DFSClient_1", acknowledgedLength).getStatus())
                .isEqualTo(SUCCESS);
    }

    private BlockOpResponseProto requestTransfer(String clientName, int length) throws IOException {
        OpTransferBlockProto transfer = OpTransferBlockProto.newBuilder()
                .setHeader(createHeader(1, length).toBuilder().setClientName(clientName))
                .addTargets(describeNode(addresses.get(2)))
                .build();
        return connect(0).sendRequest(WireFormat.TRANSFER_BLOCK, transfer);
    }

    private byte[] requestChecksum(BlockChecksumTypeProto type, int length) throws IOException {
        OpBlockChecksumProto request = OpBlockChecksumProto.newBuilder()
                .setHeader(createHeader(1, length).getBaseHeader())
                .setBlockChecksumOptions(BlockChecksumOptionsProto.newBuilder().setBlockChecksumType(type))
                .build();
        return connect(0)
                .sendRequest(WireFormat.BLOCK_CHECKSUM, request)
                .getChecksumResponse()
                .getBlockChecksum()
                .toByteArray();
    }

    /** Writes all of {@code contents} with stamp 1, sending every packet before it reads an ack. */
    private void writeBlock() throws IOException {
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

    private byte[] readRange(int node, long stamp, int offset, int length) throws IOException {
        WireClient client = connect(node);
        assertThat(client.sendRequest(WireFormat.READ_BLOCK, createRead(stamp, offset, length))
                        .getStatus())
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

    private WireClient openPipeline(BlockConstructionStage stage, long newStamp, int acknowledgedLength, int... nodes)
            throws IOException {
        List<InetSocketAddress> targets =
                Arrays.stream(nodes).skip(1).mapToObj(addresses::get).toList();
        WireClient client = connect(nodes[0]);
        assertThat(client.sendRequest(
                        WireFormat.WRITE_BLOCK, createWrite(stage, newStamp, acknowledgedLength, targets)))
                .isEqualTo(WireFormat.SUCCESS);
        return client;
    }

    private OpWriteBlockProto createWrite(
            BlockConstructionStage stage, long newStamp, int acknowledgedLength, List<InetSocketAddress> targets) {
        return OpWriteBlockProto.newBuilder()
                .setHeader(createHeader(1, 1 << 20))
                .addAllTargets(targets.stream()
                        .map(DataTransferServerTest::describeNode)
                        .toList())
                .setStage(stage)
                .setPipelineSize(targets.size() + 1)
                .setMinBytesRcvd(acknowledgedLength)
                .setMaxBytesRcvd(contents.length)
                .setLatestGenerationStamp(newStamp)
                .setRequestedChecksum(WireFormat.encodeChecksumFormat(FORMAT))
                .build();
    }

    private OpReadBlockProto createRead(long stamp, int offset, int length) {
        return OpReadBlockProto.newBuilder()
                .setHeader(createHeader(stamp, 0))
                .setOffset(offset)
                .setLen(length)
                .build();
    }

    private ClientOperationHeaderProto createHeader(long stamp, long length) {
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

    private static DatanodeInfoProto describeNode(InetSocketAddress address) {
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

    /** Returns the latch for which every write of node 0 waits. */
    private CountDownLatch replaceFirstNodeWithHungDisk(Map<String, String> settings) throws IOException {
        CountDownLatch diskRecovery = new CountDownLatch(1);
        ReplicaWriter hungWriter = createProxy(ReplicaWriter.class, (_, method, _) -> {
            if (method.getName().equals("write")) {
                diskRecovery.await();
            }
            return method.getReturnType() == long.class ? 0L : null;
        });
        replaceFirstNode(
                createProxy(
                        ReplicaStore.class,
                        (_, method, _) -> method.getName().equals("getVolumes") ? List.of() : hungWriter),
                settings);
        closeLater(diskRecovery::countDown);
        return diskRecovery;
    }

    /** Serves {@code store} as node 0. */
    private DataTransferServer.Listener replaceFirstNode(ReplicaStore store, Map<String, String> settings)
            throws IOException {
        DataTransferServer.Listener listener = closeLater(new DataTransferServer(CONFIGURATION.with(settings)))
                .listen(new InetSocketAddress(LOOPBACK, 0), new ReplicaAccess(store, tokens, _ -> true));
        addresses.set(0, listener.getAddress());
        return listener;
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    private WireClient connect(int node) throws IOException {
        return closeLater(new WireClient(addresses.get(node)));
    }

    private <T extends AutoCloseable> T closeLater(T resource) {
        resources.add(resource);
        return resource;
    }
}

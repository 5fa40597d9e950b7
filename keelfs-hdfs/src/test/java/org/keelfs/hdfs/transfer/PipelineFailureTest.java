package org.keelfs.hdfs.transfer;

import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto.BlockConstructionStage.PIPELINE_SETUP_CREATE;
import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto.BlockConstructionStage.PIPELINE_SETUP_STREAMING_RECOVERY;
import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status.ERROR;
import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto.BlockConstructionStage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.sim.junit.ExpectedToFail;

/** Which member a pipeline reports as failed, and what a node reports about its peers. */
final class PipelineFailureTest extends DataTransferTestBase {
    private long lastRecoveryStamp = 1;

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
        // Unlike the first listener, this one knows no peer that still answers.
        DataTransferServer.Listener partitioned = replaceFirstNode(stores.getFirst(), Map.of());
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
        await().until(() -> partitioned.describeDataPath().getUnreachablePeersCount() == 2);
        await().during(Duration.ofMillis(500)).until(() -> !firstBadLink.isDone());

        partitioned.setUnreachable(unreachable);

        assertThat(firstBadLink.get())
                .isEqualTo(
                        unreachable
                                ? ""
                                : WireFormat.getAddress(
                                        describeNode(addresses.get(2)).getId()));
    }

    /** At replication 2 the client is left with this member alone, which cannot transfer the block to a replacement. */
    @Test
    @ExpectedToFail(
            value =
                    "A partitioned first member reports its only peer, which fails a write that must keep its replication of 2",
            failure = "Expecting empty but was: .127")
    void partitionedMemberNamesItselfAtItsFirstFailedLink() throws IOException {
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1).sendPacket(contents, 0, 700);
        ServerSocket partitionedPeer = closeLater(new ServerSocket(0, 50, LOOPBACK));

        assertThat(requestFailingRecovery(List.of((InetSocketAddress) partitionedPeer.getLocalSocketAddress())))
                .isEmpty();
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

    @Test
    void reportsSlowLinkOnlyForLateLastMember() {
        SocketWatchdog watchdog = new SocketWatchdog();
        Queue<Runnable> probes = new ArrayDeque<>();
        PeerMonitor monitor = new PeerMonitor(watchdog, DataHandshake.NONE, probes::add, () -> 0);
        for (int checkCount = 0; checkCount < 6; checkCount++) {
            monitor.isSilent(new PeerMonitor.Peer("middle", "127.0.0.1", addresses.get(1)), false);
            monitor.isSilent(new PeerMonitor.Peer("last", "127.0.0.1", addresses.get(2)), true);
            while (!probes.isEmpty()) {
                probes.remove().run();
            }
            watchdog.checkSockets();
            monitor.checkPeers();
        }

        assertThat(monitor.getStatus().getSlowPeersList()).containsExactly("last");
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
    void reportsWrittenBlockUntilItsPipelineFails() throws IOException {
        WireClient pipeline = openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1, 2);
        pipeline.sendPacket(contents, 0, 700);
        assertThat(listeners.getFirst().describeDataPath().getWrittenBlockIdsList())
                .containsExactly(BLOCK_ID);

        listeners.get(2).close();
        assertThat(pipeline.sendHeartbeat().getReplyList()).contains(ERROR);

        assertThat(listeners.getFirst().describeDataPath().getWrittenBlockIdsList())
                .isEmpty();
    }

    /** A hung first member closes no connection, so the later members only get no more packets. */
    @Test
    void reportsNoWrittenBlockWhosePipelineGetsNoPackets() throws IOException {
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1, 2).sendPacket(contents, 0, 700);

        assertThat(listeners.get(1).listWrittenBlockIds(30_000)).containsExactly(BLOCK_ID);
        assertThat(listeners.get(1).listWrittenBlockIds(300_000)).isEmpty();
    }

    /** Java sends a heartbeat packet after half of its socket timeout, here 400 s. */
    @Test
    @ExpectedToFail(
            value =
                    "An idle Java stream with a socket timeout above 330 s can lose its lease when a member is declared lost",
            failure = "could not find the following elements: .11L")
    void reportsWrittenBlockBetweenTheHeartbeatsOfAClientWithALongTimeout() throws IOException {
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1, 2).sendPacket(contents, 0, 700);

        assertThat(listeners.get(1).listWrittenBlockIds(200_000)).containsExactly(BLOCK_ID);
    }

    @Test
    void namesMemberWhoseVolumeFailsWhileStreamIsIdle() throws IOException {
        WireClient pipeline = openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1, 2);
        pipeline.sendPacket(contents, 0, 700);
        Files.delete(volumeDirectories.get(1).resolve("identity"));
        await().until(() -> !stores.get(1).getVolumes().getFirst().state().isServing());

        assertThat(pipeline.sendHeartbeat().getReplyList()).containsExactly(SUCCESS, ERROR);
    }

    /** The Go and Rust clients send the last packet before the earlier ones are acknowledged. */
    @Test
    void keepsBytesInvisibleThatNextMemberLacksAtLastPacket() throws Exception {
        Future<Socket> setup = acceptSetupAsSecondMember(closeLater(new ServerSocket(0, 1, LOOPBACK)));
        WireClient pipeline = openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1);
        closeLater(setup.get());
        pipeline.sendBytes(pipeline.encodePacket(contents, 0, 65_536));

        assertThat(pipeline.sendPacket(contents, 65_536, 65_536).getReplyList()).containsExactly(SUCCESS, ERROR);
        assertThat(stores.getFirst().getVisibleLength(BLOCK_ID, 1)).hasValue(0);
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
}

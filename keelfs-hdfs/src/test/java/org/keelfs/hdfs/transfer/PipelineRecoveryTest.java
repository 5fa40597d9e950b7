package org.keelfs.hdfs.transfer;

import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto.BlockConstructionStage.PIPELINE_CLOSE_RECOVERY;
import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto.BlockConstructionStage.PIPELINE_SETUP_CREATE;
import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto.BlockConstructionStage.PIPELINE_SETUP_STREAMING_RECOVERY;
import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status.ERROR;
import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpTransferBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto.BlockConstructionStage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaReader;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaWriter;

/** Transfers to a replacement, resumed pipelines and fencing. */
final class PipelineRecoveryTest extends DataTransferTestBase {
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
    void reportsTransferUntilItEnds() throws IOException {
        WireClient source = openPipeline(BlockConstructionStage.TRANSFER_RBW, 0, 0, 0);
        assertThat(listeners.getFirst().hasTransfers()).isTrue();

        source.close();

        await().until(() -> !listeners.getFirst().hasTransfers());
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
    void fencedMemberForwardsNothingThatLaterMembersCouldShow() throws IOException {
        WireClient pipeline = openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1, 2);
        pipeline.sendPacket(contents, 0, 700);
        stores.get(1).fenceReplica(BLOCK_ID, 2);

        assertThat(pipeline.sendPacket(contents, 512, 800).getReplyList()).containsExactly(SUCCESS, ERROR);
        pipeline.close();
        await().pollDelay(Duration.ZERO).until(() -> sharedServer.getWriteCount() == 0);

        assertThat(stores.get(2).getVisibleLength(BLOCK_ID, 1)).hasValue(700);
    }

    @ParameterizedTest
    @CsvSource({
        "PIPELINE_SETUP_APPEND, 2",
        "PIPELINE_SETUP_APPEND_RECOVERY, 3",
        "PIPELINE_SETUP_APPEND, 3",
        "PIPELINE_SETUP_STREAMING_RECOVERY, 3",
        "PIPELINE_CLOSE_RECOVERY, 3"
    })
    void refusesNewStampForCorruptReplica(BlockConstructionStage stage, int memberCount) throws IOException {
        writeBlock();
        corruptReplica(0, 300_000);

        assertThat(connect(0)
                        .sendRequest(
                                WireFormat.WRITE_BLOCK,
                                createWrite(stage, 2, contents.length, addresses.subList(1, memberCount)))
                        .getStatus())
                .isEqualTo(ERROR);
        assertThat(stores.getFirst().findReplica(BLOCK_ID))
                .returns(ReplicaState.CORRUPT, Replica::state)
                .returns(1L, Replica::generationStamp);
    }

    @Test
    void keepsReplicasFinalizedIfFirstMemberRefusesAppendWithoutNewStamp() throws IOException {
        writeBlock();
        stores.get(2).deleteReplica(BLOCK_ID, 1);
        CountDownLatch writerClosure = new CountDownLatch(1);
        observeFirstNode(ReplicaWriter.class, Map.of(), (_, methodName, _) -> {
            if (methodName.equals("close")) {
                writerClosure.countDown();
            }
        });

        assertThat(connect(2)
                        .sendRequest(
                                WireFormat.WRITE_BLOCK,
                                createWrite(
                                        BlockConstructionStage.PIPELINE_SETUP_APPEND,
                                        1,
                                        contents.length,
                                        addresses.subList(0, 1)))
                        .getStatus())
                .isEqualTo(ERROR);

        await().until(() -> writerClosure.getCount() == 0);
        assertThat(stores.getFirst().findReplica(BLOCK_ID).state()).isEqualTo(ReplicaState.FINALIZED);
    }

    @Test
    void sendsGoNoBytesBeyondItsRangeThatARecoveryCouldDrop() throws IOException {
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1).sendPacket(contents, 0, 900);
        var request = createRead(1, 0, 600).toBuilder();
        request.getHeaderBuilder().setClientName("go-hdfs-1");

        assertThat(readRange(0, request.build())).isEqualTo(Arrays.copyOf(contents, 600));
    }

    @Test
    void marksCorruptSourceOfTransfer() throws IOException {
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1).sendPacket(contents, 0, 65_536);
        corruptReplica(0, 30_000);

        assertThat(requestTransfer("DFSClient_1", 65_536).getStatus()).isEqualTo(ERROR);
        assertThat(stores.getFirst().findReplica(BLOCK_ID).state()).isEqualTo(ReplicaState.CORRUPT);
    }

    /** The second member's verification ends only after the client has received bytes, which restart its timeout. */
    @Test
    void relaysKeepalivesDuringLongSetup() throws IOException {
        writeBlock();
        CountDownLatch keepaliveArrival = new CountDownLatch(1);
        closeLater(keepaliveArrival::countDown);
        observeFirstNode(ReplicaReader.class, Map.of(), (_, methodName, _) -> {
            if (methodName.equals("verifyRange")) {
                Thread.sleep(1000);
            } else if (methodName.equals("close")) {
                keepaliveArrival.await();
            }
        });
        WireClient client = connect(1);
        client.sendBytes(WireFormat.encodeRequest(
                        WireFormat.WRITE_BLOCK,
                        createWrite(PIPELINE_SETUP_STREAMING_RECOVERY, 2, contents.length, addresses.subList(0, 1)))
                .array());

        await().until(() -> client.getAvailableByteCount() > 0);
        assertThat(stores.getFirst().findReplica(BLOCK_ID).generationStamp()).isEqualTo(1);
        keepaliveArrival.countDown();

        assertThat(client.readResponse().getStatus()).isEqualTo(SUCCESS);
        assertThat(client.sendHeartbeat().getReplyList()).containsExactly(SUCCESS, SUCCESS);
    }

    @Test
    void transfersReplicaOnlyToTargetInToken() throws IOException {
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1).sendPacket(contents, 0, 700);
        token = tokens.issueWriteToken(
                BLOCK_ID,
                5,
                2,
                WireFormat.getAddress(describeNode(addresses.get(1)).getId()));
        assertThat(requestTransfer("DFSClient_1", 700).getMessage()).contains("does not permit a transfer");
        assertThat(stores.get(2).findReplica(BLOCK_ID)).isNull();

        token = tokens.issueWriteToken(
                BLOCK_ID,
                5,
                2,
                WireFormat.getAddress(describeNode(addresses.get(2)).getId()));
        transferReplica(700);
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
}

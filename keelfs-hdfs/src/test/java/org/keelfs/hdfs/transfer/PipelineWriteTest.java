package org.keelfs.hdfs.transfer;

import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto.BlockConstructionStage.PIPELINE_SETUP_CREATE;
import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto.BlockConstructionStage.PIPELINE_SETUP_STREAMING_RECOVERY;
import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status.ERROR;
import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status.ERROR_CHECKSUM;
import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status.ERROR_INVALID;
import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto.BlockConstructionStage;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ChecksumTypeProto;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaWriter;

/** Pipelines without a failure, and their admission. */
final class PipelineWriteTest extends DataTransferTestBase {
    @Test
    void finalizesOnEveryMemberBeforeLastAckAndReadsRanges() throws IOException {
        writeBlock();

        for (int node = 0; node < 3; node++) {
            assertThat(stores.get(node).findReplica(BLOCK_ID).state()).isEqualTo(ReplicaState.FINALIZED);
            assertThat(readRange(node, 1, 0, contents.length)).isEqualTo(contents);
        }
        assertThat(readRange(0, 1, 524_000, 1000)).isEqualTo(Arrays.copyOfRange(contents, 523_776, 525_312));
    }

    /** Spark's streaming checkpoints and Delta Lake's log disable checksums, whatever the configuration says. */
    @Test
    void addsChecksumsToPacketsThatHaveNone() throws IOException {
        OpWriteBlockProto.Builder request =
                createWrite(PIPELINE_SETUP_CREATE, 0, 0, addresses.subList(1, 3)).toBuilder();
        request.getRequestedChecksumBuilder().setType(ChecksumTypeProto.CHECKSUM_NULL);
        WireClient pipeline = connect(0);
        assertThat(pipeline.sendRequest(WireFormat.WRITE_BLOCK, request.build()))
                .isEqualTo(WireFormat.SUCCESS);

        // The second packet repeats a partial chunk, and the third is larger than a pooled buffer.
        int[][] ranges = {{0, 700}, {512, 65_536}, {65_536, contents.length}, {contents.length, contents.length}};
        for (int[] range : ranges) {
            pipeline.sendBytes(pipeline.encodePacketWithoutChecksums(contents, range[0], range[1]));
        }

        for (int[] _ : ranges) {
            assertThat(pipeline.readPacketAck().getReplyList()).containsExactly(SUCCESS, SUCCESS, SUCCESS);
        }
        for (int node = 0; node < 3; node++) {
            assertThat(readRange(node, 1, 0, contents.length)).isEqualTo(contents);
        }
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

    @Test
    void writerBeyondConnectionLimitWaitsForItsTurn() throws Exception {
        DataTransferServer.Listener listener = replaceFirstNode(
                stores.getFirst(),
                Map.of(TransferSettings.MAX_PIPELINES.name(), "1", TransferSettings.PIPELINE_TIMEOUT.name(), "1m"));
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

    @Test
    void servesReadsWhileIdleWritersHoldEveryPipeline() throws IOException {
        DataTransferServer.Listener listener = replaceFirstNode(
                stores.getFirst(),
                Map.of(TransferSettings.MAX_CONNECTIONS.name(), "1", TransferSettings.MAX_PIPELINES.name(), "1"));
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1).sendPacket(contents, 0, 512);
        assertThat(listener.describeDataPath().getSaturated()).isTrue();

        assertThat(readRange(0, 1, 0, 512)).isEqualTo(Arrays.copyOf(contents, 512));
    }

    @Test
    void laterMemberRefusesNewBlockAtItsLimit() throws IOException {
        replaceFirstNode(
                stores.getFirst(),
                Map.of(TransferSettings.MAX_PIPELINES.name(), "1", TransferSettings.PIPELINE_TIMEOUT.name(), "60m"));
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1);

        assertThat(connect(2)
                        .sendRequest(
                                WireFormat.WRITE_BLOCK,
                                createWrite(PIPELINE_SETUP_CREATE, 0, 0, addresses.subList(0, 1)))
                        .getMessage())
                .contains("transfer.max-pipelines is 1");
    }

    @Test
    void firstMemberForwardsOnlySomeHeartbeatsOfIdleStream() throws IOException {
        AtomicInteger writeCount = new AtomicInteger();
        observeFirstNode(
                ReplicaWriter.class,
                Map.of(),
                (_, methodName, _) -> writeCount.addAndGet(methodName.equals("write") ? 1 : 0));
        WireClient pipeline = openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 1, 0);
        pipeline.sendPacket(contents, 0, 512);

        for (boolean expectedForwarded : List.of(true, false, true)) {
            await().atMost(Duration.ofMinutes(1)).until(() -> {
                int earlierCount = writeCount.get();
                assertThat(pipeline.sendHeartbeat().getReplyList()).containsExactly(SUCCESS, SUCCESS);
                return (writeCount.get() > earlierCount) == expectedForwarded;
            });
        }
    }

    @Test
    void stoppingNodeKeepsWriterOnlyWhileItStreams() throws IOException {
        WireClient pipeline = openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1);
        pipeline.sendPacket(contents, 0, 65_536);

        assertThat(listeners.get(1).endSlowPipelines(65_536)).isTrue();
        assertThat(pipeline.sendPacket(contents, 65_536, 70_000).getReplyList()).containsExactly(SUCCESS, SUCCESS);

        assertThat(listeners.get(1).endSlowPipelines(65_536)).isFalse();
        assertThat(pipeline.readAck().getReplyList()).containsExactly(SUCCESS, ERROR);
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

    /** A flush sets no flag, and can end on a full packet. */
    @ParameterizedTest
    @ValueSource(ints = {700, 65_536})
    void syncsEveryPacketBeforeItsAck(int length) throws IOException {
        List<Long> syncedLengths = recordSyncs(new CountDownLatch(0));
        openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 1, 0).sendPacket(contents, 0, length);
        assertThat(syncedLengths).containsExactly((long) length);
    }

    @Test
    void sharesSyncWithPacketThatArrivesDuringWrite() throws IOException {
        CountDownLatch writePermission = new CountDownLatch(1);
        List<Long> syncedLengths = recordSyncs(writePermission);
        WireClient pipeline = openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1);
        pipeline.sendBytes(pipeline.encodePacket(contents, 0, 512));
        await().until(() -> {
            try (var reader = stores.getFirst().openReader(BLOCK_ID, 1)) {
                return reader.getReplica().length() == 512;
            }
        });
        pipeline.sendBytes(pipeline.encodePacket(contents, 512, 1024));
        writePermission.countDown();

        assertThat(pipeline.readAck().getSeqno()).isZero();
        assertThat(syncedLengths).containsExactly(1024L);
    }

    @Test
    void refusesNewBlockBelowMinimumReplicaCount() throws IOException {
        assertThat(connect(0)
                        .sendRequest(WireFormat.WRITE_BLOCK, createWrite(PIPELINE_SETUP_CREATE, 0, 0, List.of()))
                        .getMessage())
                .contains("needs 2 replicas");
        assertThat(stores.getFirst().findReplica(BLOCK_ID)).isNull();
    }

    @Test
    void freesLargePacketBufferWhileStreamIsIdle() throws IOException {
        List<MemorySegment> buffers = new CopyOnWriteArrayList<>();
        observeFirstNode(ReplicaWriter.class, Map.of(), (_, methodName, arguments) -> {
            if (methodName.equals("write")) {
                buffers.add(MemorySegment.ofBuffer((ByteBuffer) arguments[1]));
            }
        });
        WireClient pipeline = openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1);
        pipeline.sendPacket(contents, 0, contents.length);

        await().until(() -> !buffers.getFirst().scope().isAlive());
        assertThat(pipeline.sendHeartbeat().getReplyList()).containsExactly(SUCCESS, SUCCESS);
    }

    @Test
    void largePacketWaitsOnlyForMembersWithEqualDownstreamCount() throws Exception {
        BufferPool pool = new BufferPool();
        FutureTask<Void> waitingLease =
                new FutureTask<>(() -> pool.leaseMemory(1, 2).close(), null);
        try (BufferPool.Lease wholeBudget = pool.leaseMemory(1 << 30, 2)) {
            pool.leaseMemory(1 << 30, 1).close();
            assertThat(wholeBudget.isOverdue(Duration.ZERO)).isFalse();
            Thread.ofPlatform().start(waitingLease);
            await().until(() -> wholeBudget.isOverdue(Duration.ZERO));
            assertThat(waitingLease).isNotDone();
        }
        waitingLease.get();
    }

    /** HBase's log sends a whole flush of up to 12 MiB as one packet. */
    @Test
    void acceptsLargestPacketOfHBase() throws IOException {
        byte[] data = new byte[12 << 20];
        assertThat(openPipeline(PIPELINE_SETUP_CREATE, 0, 0, 0, 1)
                        .sendPacket(data, 0, data.length)
                        .getReplyList())
                .containsExactly(SUCCESS, SUCCESS);
    }

    /** Returns node 0's length at each sync. Its writes return only after {@code writePermission}. */
    private List<Long> recordSyncs(CountDownLatch writePermission) throws IOException {
        List<Long> syncedLengths = new CopyOnWriteArrayList<>();
        observeFirstNode(ReplicaWriter.class, Map.of(), (writer, methodName, _) -> {
            if (methodName.equals("write")) {
                writePermission.await();
            } else if (methodName.equals("sync")) {
                syncedLengths.add(writer.getLength());
            }
        });
        return syncedLengths;
    }
}

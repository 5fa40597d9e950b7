package org.keelfs.hdfs.transfer;

import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status.ERROR;
import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpBlockChecksumProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpReadBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.BlockChecksumOptionsProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.BlockChecksumTypeProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.InvalidProtocolBufferException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaReader;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaStore;
import org.keelfs.storage.replica.ReplicaWriter;

/** Reads and block checksums. */
final class BlockReadTest extends DataTransferTestBase {
    @Test
    void servesDeletedReplicaToEarlierReader() throws IOException {
        writeBlock();
        stores.getFirst().deleteReplica(BLOCK_ID, 1);

        assertThat(readRange(0, 1, 0, contents.length)).isEqualTo(contents);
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

    @Test
    void sendsCrc32cOfCrc32ReplicaToRustClient() throws IOException {
        ChecksumFormat storedFormat = new ChecksumFormat(ChecksumFormat.Algorithm.CRC32, 512);
        ByteBuffer data = ByteBuffer.wrap(contents, 0, 1000);
        try (ReplicaWriter writer = stores.getFirst().createCopy(BLOCK_ID, 1, storedFormat)) {
            writer.write(0, data.duplicate(), storedFormat.computeChecksums(data), storedFormat);
            writer.finalizeReplica();
        }
        OpReadBlockProto.Builder request = createRead(1, 0, 1000).toBuilder();
        request.getHeaderBuilder().setClientName(new UUID(1, 1).toString());
        WireClient client = connect(0);

        assertThat(client.sendRequest(WireFormat.READ_BLOCK, request.build())
                        .getReadOpChecksumInfo()
                        .getChecksum())
                .isEqualTo(WireFormat.encodeChecksumFormat(ChecksumFormat.DEFAULT));
        Packet packet = client.readPacket();
        assertThat(packet.data()).isEqualTo(data);
        assertThat(packet.checksums()).isEqualTo(ChecksumFormat.DEFAULT.computeChecksums(data));
    }

    @ParameterizedTest
    @ValueSource(ints = {65_537, 300_000, 1 << 20})
    void holdsNoLargeChunkWhileItSendsOne(int chunkBytes) throws IOException {
        ChecksumFormat format = new ChecksumFormat(ChecksumFormat.Algorithm.CRC32C, chunkBytes);
        try (ReplicaWriter writer = stores.getFirst().createCopy(BLOCK_ID, 1, format)) {
            writer.write(0, ByteBuffer.wrap(contents), format.computeChecksums(ByteBuffer.wrap(contents)), format);
            writer.finalizeReplica();
        }
        List<MemorySegment> chunks = new CopyOnWriteArrayList<>();
        ReplicaReader storedReader = closeLater(stores.getFirst().openClientReader(BLOCK_ID, 1));
        ReplicaReader reader = createProxy(ReplicaReader.class, (_, method, arguments) -> {
            if (method.getName().equals("readVerified")) {
                chunks.add(MemorySegment.ofBuffer((ByteBuffer) arguments[2]));
            }
            return method.invoke(storedReader, arguments);
        });
        var _ = replaceFirstNode(
                createProxy(
                        ReplicaStore.class,
                        (_, method, _) -> method.getName().equals("getVolumes") ? List.of() : reader),
                Map.of());
        OpReadBlockProto.Builder request = createRead(1, 0, contents.length).toBuilder();
        request.getHeaderBuilder().setClientName(new UUID(1, 1).toString());
        WireClient client = connect(0);
        assertThat(client.sendRequest(WireFormat.READ_BLOCK, request.build()).getStatus())
                .isEqualTo(SUCCESS);

        for (int offset = 0; offset < contents.length; offset += chunkBytes) {
            Packet packet = client.readPacket(format);
            ByteBuffer expected = ByteBuffer.wrap(contents, offset, Math.min(chunkBytes, contents.length - offset));
            assertThat(packet.data()).isEqualTo(expected);
            assertThat(packet.checksums()).isEqualTo(format.computeChecksums(expected));
            assertThat(chunks.get(offset / chunkBytes).scope().isAlive()).isFalse();
        }
    }

    enum Interruption {
        CORRUPT_PACKET,
        STOP
    }

    /** hdfs-native continues on another node after one malformed packet, but fails if the connection just ends. */
    @ParameterizedTest
    @EnumSource
    void endsRustReadWithOneMalformedPacketAndLastPacket(Interruption interruption) throws IOException {
        writeBlock();
        CountDownLatch secondPacket = new CountDownLatch(1);
        ReplicaReader storedReader = closeLater(stores.getFirst().openClientReader(BLOCK_ID, 1));
        ReplicaReader reader = createProxy(ReplicaReader.class, (_, method, arguments) -> {
            if (method.getName().equals("readVerified") && (long) arguments[0] > 0) {
                secondPacket.await();
                if (interruption == Interruption.CORRUPT_PACKET) {
                    throw new ReplicaException(ReplicaException.Reason.CORRUPT, "checksum mismatch");
                }
            }
            return method.invoke(storedReader, arguments);
        });
        DataTransferServer.Listener listener = replaceFirstNode(
                createProxy(
                        ReplicaStore.class,
                        (_, method, _) -> method.getName().equals("getVolumes") ? List.of() : reader),
                Map.of());
        OpReadBlockProto.Builder request = createRead(1, 0, contents.length).toBuilder();
        request.getHeaderBuilder().setClientName(new UUID(1, 1).toString());
        WireClient client = connect(0);
        assertThat(client.sendRequest(WireFormat.READ_BLOCK, request.build()).getStatus())
                .isEqualTo(SUCCESS);
        assertThat(client.readPacket().data()).isEqualTo(ByteBuffer.wrap(contents, 0, 64 << 10));
        assertThat(listener.hasRustReads()).isTrue();

        if (interruption == Interruption.STOP) {
            listener.announceRestart();
        }
        secondPacket.countDown();

        assertThatIOException().isThrownBy(client::readPacket).isInstanceOf(InvalidProtocolBufferException.class);
        assertThat(client.readPacket().header().getDataLen()).isZero();
        assertThat(client.isClosedByPeer()).isTrue();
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
        OpBlockChecksumProto.Builder request = OpBlockChecksumProto.newBuilder()
                .setHeader(createReadHeader(1, 0).getBaseHeader());
        assertThat(connect(0)
                        .sendRequest(WireFormat.BLOCK_CHECKSUM, request.build())
                        .getStatus())
                .hasToString("ERROR_INVALID");

        request.setHeader(createReadHeader(1, 512).getBaseHeader().toBuilder().clearToken());
        assertThat(connect(0)
                        .sendRequest(WireFormat.BLOCK_CHECKSUM, request.build())
                        .getStatus())
                .hasToString("ERROR");
    }

    @Test
    void refusesChecksumOfReplicaWithCorruptChecksumPage() throws IOException {
        writeBlock();
        corruptReplica(0, 4200);

        assertThat(requestChecksum(BlockChecksumTypeProto.COMPOSITE_CRC, contents.length))
                .isEmpty();
        assertThat(stores.getFirst().findReplica(BLOCK_ID).state()).isEqualTo(ReplicaState.CORRUPT);
    }

    @Test
    void refusesReadAndChecksumWithWriteToken() throws IOException {
        writeBlock();
        var header = createHeader(1, 512);

        assertThat(connect(0)
                        .sendRequest(
                                WireFormat.READ_BLOCK,
                                createRead(1, 0, 512).toBuilder()
                                        .setHeader(header)
                                        .build())
                        .getMessage())
                .contains("does not permit reading");
        assertThat(connect(0)
                        .sendRequest(
                                WireFormat.BLOCK_CHECKSUM,
                                OpBlockChecksumProto.newBuilder()
                                        .setHeader(header.getBaseHeader())
                                        .build())
                        .getMessage())
                .contains("does not permit reading");
    }

    @Test
    void acceptsChecksumTokenOnlyForAChecksum() throws IOException {
        writeBlock();
        var header = createReadHeader(1, 512).toBuilder();
        var token = header.getBaseHeaderBuilder().getTokenBuilder();
        var readToken =
                com.google.protobuf.ByteString.copyFrom(token.getIdentifier().toByteArray());
        byte[] checksumToken = ChecksumTokens.addPrefix(_ -> readToken)
                .issueToken(new BlockVersion(1, 1, 512))
                .toByteArray();
        token.setIdentifier(ByteString.copyFrom(checksumToken));

        var checksum = OpBlockChecksumProto.newBuilder().setHeader(header.getBaseHeader());
        assertThat(connect(0)
                        .sendRequest(WireFormat.BLOCK_CHECKSUM, checksum.build())
                        .getStatus())
                .hasToString("SUCCESS");
        var read = createRead(1, 0, 512).toBuilder().setHeader(header);
        assertThat(connect(0).sendRequest(WireFormat.READ_BLOCK, read.build()).getStatus())
                .hasToString("ERROR");
    }

    private byte[] requestChecksum(BlockChecksumTypeProto type, int length) throws IOException {
        OpBlockChecksumProto request = OpBlockChecksumProto.newBuilder()
                .setHeader(createReadHeader(1, length).getBaseHeader())
                .setBlockChecksumOptions(BlockChecksumOptionsProto.newBuilder().setBlockChecksumType(type))
                .build();
        return connect(0)
                .sendRequest(WireFormat.BLOCK_CHECKSUM, request)
                .getChecksumResponse()
                .getBlockChecksum()
                .toByteArray();
    }
}

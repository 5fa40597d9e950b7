package org.keelfs.hdfs.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpBlockChecksumProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpReadBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.BlockChecksumOptionsProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.BlockChecksumTypeProto;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.storage.replica.ReplicaWriter;

/** Node 0 has a replica that is longer than its sealed block, and node 1 one of the block's length. */
final class SealedBlockReadTest extends DataTransferTestBase {
    private static final int SEALED_LENGTH = 300_001;

    @BeforeEach
    void writeReplicas() throws IOException {
        writeReplica(0, contents.length);
        writeReplica(1, SEALED_LENGTH);
        token = tokens.issuePrefixReadToken(BLOCK_ID, SEALED_LENGTH);
    }

    @ParameterizedTest
    @ValueSource(strings = {"DFSClient_1", "go-hdfs-1", "00000000-0000-0001-0000-000000000001"})
    void sendsNoByteBeyondTheSealedLength(String clientName) throws IOException {
        OpReadBlockProto.Builder request = createPrefixRead(SEALED_LENGTH);
        request.getHeaderBuilder().setClientName(clientName);

        assertThat(readRange(0, request.build())).isEqualTo(Arrays.copyOf(contents, SEALED_LENGTH));
    }

    @Test
    void refusesAReadAndAChecksumBeyondTheSealedLength() throws IOException {
        assertThat(connect(0)
                        .sendRequest(
                                WireFormat.READ_BLOCK,
                                createPrefixRead(SEALED_LENGTH + 1).build())
                        .getMessage())
                .contains("permits reading 300001 bytes, not 300002");
        assertThat(requestChecksum(0, BlockChecksumTypeProto.COMPOSITE_CRC, SEALED_LENGTH + 1)
                        .getStatus())
                .isEqualTo(Status.ERROR);
    }

    @ParameterizedTest
    @EnumSource(BlockChecksumTypeProto.class)
    void answersTheChecksumOfTheShorterReplica(BlockChecksumTypeProto type) throws IOException {
        assertThat(requestChecksum(0, type, SEALED_LENGTH))
                .returns(Status.SUCCESS, BlockOpResponseProto::getStatus)
                .isEqualTo(requestChecksum(1, type, SEALED_LENGTH));
    }

    private void writeReplica(int node, int length) throws IOException {
        ByteBuffer data = ByteBuffer.wrap(contents, 0, length);
        try (ReplicaWriter writer = stores.get(node).createCopy(BLOCK_ID, 1, FORMAT)) {
            writer.write(0, data.duplicate(), FORMAT.computeChecksums(data), FORMAT);
            writer.finalizeReplica();
        }
    }

    private OpReadBlockProto.Builder createPrefixRead(int length) {
        return createRead(1, 0, length).toBuilder().setHeader(createHeader(1, length));
    }

    private BlockOpResponseProto requestChecksum(int node, BlockChecksumTypeProto type, int length) throws IOException {
        return connect(node)
                .sendRequest(
                        WireFormat.BLOCK_CHECKSUM,
                        OpBlockChecksumProto.newBuilder()
                                .setHeader(createHeader(1, length).getBaseHeader())
                                .setBlockChecksumOptions(
                                        BlockChecksumOptionsProto.newBuilder().setBlockChecksumType(type))
                                .build());
    }
}

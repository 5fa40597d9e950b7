package org.keelfs.hdfs.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AbandonBlockRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessageWriterTest {
    private static final UnpooledByteBufAllocator ALLOCATOR = new UnpooledByteBufAllocator(false);

    /** The ranges cross the lengths at which a varint grows, and the writer's initial and retained capacities. */
    @ParameterizedTest
    @ValueSource(ints = {0, 80, 16_330, 2_097_100})
    void writesTheSameBytesAsGeneratedClasses(int firstLength) {
        MessageWriter output = new MessageWriter();
        for (int length = firstLength; length < firstLength + 64; length++) {
            String poolId = "p".repeat(length);
            long blockId = -1L >>> length;
            int request = output.beginDelimitedMessage();
            int block = output.beginMessage(AbandonBlockRequestProto.B_FIELD_NUMBER);
            output.writeString(ExtendedBlockProto.POOLID_FIELD_NUMBER, poolId);
            output.writeInteger(ExtendedBlockProto.BLOCKID_FIELD_NUMBER, blockId);
            output.endMessage(block);
            output.writeString(AbandonBlockRequestProto.SRC_FIELD_NUMBER, "/é");
            output.endMessage(request);

            AbandonBlockRequestProto expected = AbandonBlockRequestProto.newBuilder()
                    .setB(ExtendedBlockProto.newBuilder()
                            .setPoolId(poolId)
                            .setBlockId(blockId)
                            .buildPartial())
                    .setSrc("/é")
                    .buildPartial();
            assertThat(ByteBufUtil.equals(output.takeFrame(ALLOCATOR), RpcFrames.encodeFrame(ALLOCATOR, expected)))
                    .as("a pool id of %d bytes", length)
                    .isTrue();
        }
    }
}

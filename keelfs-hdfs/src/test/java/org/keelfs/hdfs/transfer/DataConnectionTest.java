package org.keelfs.hdfs.transfer;

import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto.BlockConstructionStage.PIPELINE_SETUP_CREATE;
import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto.BlockConstructionStage.PIPELINE_SETUP_STREAMING_RECOVERY;
import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status.ERROR;
import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status.ERROR_ACCESS_TOKEN;
import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HexFormat;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Malformed and unauthorized requests. */
final class DataConnectionTest extends DataTransferTestBase {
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

        token = tokens.issueShortReadToken(BLOCK_ID);
        OpWriteBlockProto withReadToken = createWrite(PIPELINE_SETUP_CREATE, 0, 0, targets);
        assertThat(connect(0).sendRequest(WireFormat.WRITE_BLOCK, withReadToken).getStatus())
                .isEqualTo(ERROR_ACCESS_TOKEN);

        token = new byte[0];
        assertThat(connect(0)
                        .sendRequest(
                                WireFormat.READ_BLOCK,
                                createRead(1, 0, 1).toBuilder()
                                        .setHeader(createHeader(1, 0))
                                        .build()))
                .matches(response ->
                        response.getStatus() == ERROR && response.getMessage().contains("token"));
        assertThat(stores).allMatch(store -> store.findReplica(BLOCK_ID) == null);
    }
}

package org.keelfs.hdfs.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetSafeModeResponseProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcStatusProto;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.hdfs.rpc.RpcFrames;
import org.keelfs.sim.junit.ExpectedToFail;

class PaddedResponseTest {
    private static final RpcResponseHeaderProto SUCCESS_HEADER = RpcResponseHeaderProto.newBuilder()
            .setCallId(5)
            .setStatus(RpcStatusProto.SUCCESS)
            .build();
    private static final RpcResponseHeaderProto ERROR_HEADER = SUCCESS_HEADER.toBuilder()
            .setStatus(RpcStatusProto.ERROR)
            .setErrorMsg("timeout")
            .build();

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 6, 7, 8, 10_000})
    void deliversResultAfterAnyNumberOfPings(int pingCount) throws IOException {
        SetSafeModeResponseProto result =
                SetSafeModeResponseProto.newBuilder().setResult(true).build();

        ByteBufInputStream input = encodeResponse(pingCount, SUCCESS_HEADER, result);

        assertThat(readHeader(input)).isEqualTo(SUCCESS_HEADER);
        assertThat(SetSafeModeResponseProto.parseDelimitedFrom(input)).isEqualTo(result);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 5, 6})
    void errorHeaderFillsItsFrame(int pingCount) throws IOException {
        ByteBufInputStream input = encodeResponse(pingCount, ERROR_HEADER);

        assertThat(readHeader(input)).isEqualTo(ERROR_HEADER);
        assertThat(input.available()).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "An admin call that fails after seven pings gets EOFException instead of its error",
            failure = "delivers error after seven pings")
    void deliversErrorAfterSevenPings() {
        assertThat(encodeResponse(7, ERROR_HEADER))
                .as("delivers error after seven pings")
                .isNotNull();
    }

    private static RpcResponseHeaderProto readHeader(ByteBufInputStream input) throws IOException {
        int frameBytes = input.readInt();
        assertThat(input.available()).isEqualTo(frameBytes);
        return RpcResponseHeaderProto.parseDelimitedFrom(input);
    }

    private static @Nullable ByteBufInputStream encodeResponse(int pingCount, MessageLite... messages) {
        PaddedResponse response = new PaddedResponse();
        ByteBuf bytes = Unpooled.buffer();
        for (int index = 0; index < pingCount; index++) {
            bytes.writeBytes(response.encodePadding());
        }
        ByteBuf remainder = response.encodeRemainder(RpcFrames.encodeFrame(ByteBufAllocator.DEFAULT, messages));
        return remainder == null ? null : new ByteBufInputStream(bytes.writeBytes(remainder));
    }
}

package org.keelfs.hdfs.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.keelfs.core.config.Configuration;

class RpcHandshakeTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final RpcHandshake handshake = new RpcHandshake(channel, RpcSettings.getLimits(Configuration.of(Map.of())));
    private final ByteBuf clientBytes = RpcHandshake.encodeHandshake(UnpooledByteBufAllocator.DEFAULT, "ana");
    private final ByteBuf input = Unpooled.buffer();

    @Test
    void returnsTheCallerAfterTheLastByteAndConsumesNoCall() throws IOException {
        while (clientBytes.readableBytes() > 1) {
            assertThat(handshake.decodeInput(input.writeBytes(clientBytes, 1))).isNull();
        }

        assertThat(handshake.decodeInput(input.writeBytes(clientBytes).writeInt(99)))
                .isEqualTo(new CallerIdentity("ana"));
        assertThat(input.readInt()).isEqualTo(99);
    }

    @Test
    void answersOnlyOneOfferOfSasl() throws IOException {
        byte[] offer = RawRpcClient.encodeFrame(RawRpcClient.createHeader(RpcFrames.SASL));
        input.writeBytes(clientBytes, RpcFrames.PREAMBLE_BYTES)
                .writeBytes(offer)
                .writeBytes(offer);

        assertThatThrownBy(() -> handshake.decodeInput(input)).hasMessageContaining("unexpected call id -33");
        assertThat(channel.outboundMessages()).hasSize(1);
    }

    @Test
    void refusesALargeFrameBeforeItIsRead() {
        input.writeBytes(clientBytes, RpcFrames.PREAMBLE_BYTES).writeInt(1 << 20);

        assertThatThrownBy(() -> handshake.decodeInput(input)).hasMessageContaining("got 1048576");
    }
}

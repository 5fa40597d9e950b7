package org.keelfs.bench.load;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.PrivilegedAction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import javax.security.auth.Subject;
import javax.security.sasl.Sasl;
import javax.security.sasl.SaslClient;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcSaslProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcSaslProto.SaslAuth;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcSaslProto.SaslState;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.CodedInputStream;
import org.apache.hadoop.thirdparty.protobuf.ExtensionRegistryLite;
import org.jspecify.annotations.Nullable;
import org.keelfs.bench.dataset.DatasetSpec;
import org.keelfs.hdfs.rpc.RpcFrames;
import org.keelfs.reference.client.ClientSettings;

/** Authenticates an {@link RpcClient}'s connection to a secure cluster, and encrypts what follows the preamble. */
public final class KerberosHandler extends ByteToMessageCodec<ByteBuf> {
    private final Subject subject;
    private final List<byte[]> waitingFrames = new ArrayList<>();
    private @Nullable SaslClient mechanism;
    private boolean preambleSent;
    private boolean authenticated;

    KerberosHandler(Subject subject) {
        this.subject = subject;
    }

    /** Returns null unless {@code settings} are those of a secure cluster. */
    static @Nullable Subject logIn(Map<String, String> settings) {
        if (!settings.containsKey(ClientSettings.KERBEROS_CONFIG_KEY)) {
            return null;
        }
        Configuration configuration = new Configuration();
        settings.forEach(configuration::set);
        try {
            return KerberosLogin.createUser(configuration, DatasetSpec.OWNER)
                    .doAs((PrivilegedAction<Subject>) Subject::current);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    protected void encode(ChannelHandlerContext context, ByteBuf bytes, ByteBuf output) throws IOException {
        if (!preambleSent) {
            preambleSent = true;
            output.writeBytes(bytes).setByte(RpcFrames.PREAMBLE_BYTES - 1, RpcFrames.SASL);
            appendMessage(context, output, RpcSaslProto.newBuilder().setState(SaslState.NEGOTIATE));
        } else if (authenticated) {
            appendMessage(context, output, wrapFrame(ByteBufUtil.getBytes(bytes)));
        } else {
            waitingFrames.add(ByteBufUtil.getBytes(bytes));
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws IOException {
        if (!input.isReadable(Integer.BYTES) || !input.isReadable(Integer.BYTES + input.getInt(input.readerIndex()))) {
            return;
        }
        CodedInputStream frame =
                CodedInputStream.newInstance(input.readSlice(input.readInt()).nioBuffer());
        ExtensionRegistryLite noExtensions = ExtensionRegistryLite.getEmptyRegistry();
        RpcResponseHeaderProto header = frame.readMessage(RpcResponseHeaderProto.parser(), noExtensions);
        if (header.getCallId() != RpcFrames.SASL) {
            throw new IOException(header.getErrorMsg());
        }
        RpcSaslProto message = frame.readMessage(RpcSaslProto.parser(), noExtensions);
        byte[] token = message.getToken().toByteArray();
        switch (message.getState()) {
            case WRAP -> output.add(Unpooled.wrappedBuffer(getMechanism().unwrap(token, 0, token.length)));
            case NEGOTIATE -> {
                SaslAuth offer = message.getAuthsList().getLast();
                mechanism = Sasl.createSaslClient(
                        new String[] {offer.getMechanism()},
                        null,
                        offer.getProtocol(),
                        offer.getServerId(),
                        Map.of(Sasl.QOP, "auth-conf,auth-int", Sasl.SERVER_AUTH, "true"),
                        null);
                sendMessage(context, answerChallenge(SaslState.INITIATE, token).addAuths(offer));
            }
            case CHALLENGE -> sendMessage(context, answerChallenge(SaslState.RESPONSE, token));
            default -> {
                authenticated = true;
                for (byte[] waitingFrame : waitingFrames) {
                    sendMessage(context, wrapFrame(waitingFrame));
                }
                waitingFrames.clear();
            }
        }
    }

    private RpcSaslProto.Builder answerChallenge(SaslState state, byte[] challenge) {
        byte[] token = Subject.callAs(subject, () -> getMechanism().evaluateChallenge(challenge));
        return RpcSaslProto.newBuilder()
                .setState(state)
                .setToken(token == null ? ByteString.EMPTY : ByteString.copyFrom(token));
    }

    private RpcSaslProto.Builder wrapFrame(byte[] frame) throws IOException {
        return RpcSaslProto.newBuilder()
                .setState(SaslState.WRAP)
                .setToken(ByteString.copyFrom(getMechanism().wrap(frame, 0, frame.length)));
    }

    private SaslClient getMechanism() {
        return Objects.requireNonNull(mechanism);
    }

    private static void sendMessage(ChannelHandlerContext context, RpcSaslProto.Builder message) {
        context.writeAndFlush(encodeMessage(context, message), context.voidPromise());
    }

    private static void appendMessage(ChannelHandlerContext context, ByteBuf output, RpcSaslProto.Builder message) {
        ByteBuf frame = encodeMessage(context, message);
        output.writeBytes(frame);
        frame.release();
    }

    private static ByteBuf encodeMessage(ChannelHandlerContext context, RpcSaslProto.Builder message) {
        return RpcFrames.encodeFrame(
                context.alloc(), RpcFrames.createRequestHeader(ByteString.EMPTY, RpcFrames.SASL, -1), message.build());
    }
}

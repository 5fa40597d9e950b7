package org.keelfs.hdfs.rpc;

import static org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto.FATAL_INVALID_RPC_HEADER;
import static org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto.FATAL_UNAUTHORIZED;
import static org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto.FATAL_VERSION_MISMATCH;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import java.io.IOException;
import org.apache.hadoop.ipc.protobuf.IpcConnectionContextProtos.IpcConnectionContextProto;
import org.apache.hadoop.ipc.protobuf.IpcConnectionContextProtos.UserInformationProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcStatusProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcSaslProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.CodedInputStream;
import org.apache.hadoop.thirdparty.protobuf.ExtensionRegistryLite;
import org.jspecify.annotations.Nullable;

/** The start and the abnormal end of a Hadoop RPC connection. */
public final class RpcHandshake {
    private static final int INVALID_CALL_ID = -1;

    private RpcHandshake() {}

    /** Consumes and validates the {@link RpcFrames#PREAMBLE_BYTES} first bytes of a connection. */
    public static void decodePreamble(ByteBuf input) throws FatalRpcException {
        int magic = input.readInt();
        int version = input.readByte();
        int authentication = input.skipBytes(1).readByte();
        if (magic != RpcFrames.MAGIC || version != RpcFrames.VERSION) {
            throw new FatalRpcException(
                    FATAL_VERSION_MISMATCH,
                    "expected Hadoop RPC version %d, got magic 0x%08x and version %d"
                            .formatted(RpcFrames.VERSION, magic, version));
        }
        if (authentication != RpcFrames.SIMPLE_AUTHENTICATION && authentication != RpcFrames.SASL) {
            throw new FatalRpcException(
                    FATAL_UNAUTHORIZED,
                    "authentication protocol %d is not supported; set hadoop.security.authentication=simple"
                            .formatted(authentication));
        }
    }

    /**
     * Handles a frame that precedes the first call, after its header. Returns the user name once the client has stated it,
     * which ends the handshake.
     */
    public static @Nullable String decodeFrame(Channel channel, int callId, CodedInputStream frame) throws IOException {
        if (callId == RpcFrames.CONNECTION_CONTEXT_CALL_ID) {
            return parseUser(
                    frame.readMessage(IpcConnectionContextProto.parser(), ExtensionRegistryLite.getEmptyRegistry()));
        }
        if (callId == RpcFrames.SASL) {
            declineSasl(channel);
        } else if (callId != RpcFrames.PING_CALL_ID) {
            throw new FatalRpcException(
                    FATAL_INVALID_RPC_HEADER, "unexpected call id " + callId + " before the connection context");
        }
        return null;
    }

    /** Returns what a client sends before its first call. The caller owns the buffer. */
    public static ByteBuf encodeHandshake(ByteBufAllocator allocator, String user) {
        ByteBuf context = RpcFrames.encodeFrame(
                allocator,
                RpcFrames.createRequestHeader(ByteString.EMPTY, RpcFrames.CONNECTION_CONTEXT_CALL_ID, -1),
                IpcConnectionContextProto.newBuilder()
                        .setUserInfo(UserInformationProto.newBuilder().setEffectiveUser(user))
                        .build());
        ByteBuf handshake = allocator
                .ioBuffer(RpcFrames.PREAMBLE_BYTES + context.readableBytes())
                .writeInt(RpcFrames.MAGIC)
                .writeByte(RpcFrames.VERSION)
                .writeByte(0)
                .writeByte(RpcFrames.SIMPLE_AUTHENTICATION)
                .writeBytes(context);
        context.release();
        return handshake;
    }

    /** Tells the client why its connection is about to be closed. */
    public static void sendFatalError(Channel channel, FatalRpcException violation) {
        RpcResponseHeaderProto header = RpcResponseHeaderProto.newBuilder()
                .setCallId(INVALID_CALL_ID)
                .setStatus(RpcStatusProto.FATAL)
                .setServerIpcVersionNum(RpcFrames.VERSION)
                .setErrorDetail(violation.getErrorCode())
                .setExceptionClassName(violation.getExceptionClassName())
                .setErrorMsg(violation.getMessage())
                .build();
        channel.writeAndFlush(RpcFrames.encodeFrame(channel.alloc(), header));
    }

    /** A client that holds any token offers SASL. Immediate success tells it to use simple authentication. */
    private static void declineSasl(Channel channel) {
        RpcResponseHeaderProto header = RpcResponseHeaderProto.newBuilder()
                .setCallId(RpcFrames.SASL)
                .setStatus(RpcStatusProto.SUCCESS)
                .build();
        RpcSaslProto success = RpcSaslProto.newBuilder()
                .setState(RpcSaslProto.SaslState.SUCCESS)
                .build();
        channel.writeAndFlush(RpcFrames.encodeFrame(channel.alloc(), header, success));
    }

    private static String parseUser(IpcConnectionContextProto context) throws FatalRpcException {
        String user = context.getUserInfo().getEffectiveUser();
        if (!UserNames.isValid(user) || RequestText.findMalformedField(context) != null) {
            throw new FatalRpcException(FATAL_UNAUTHORIZED, UserNames.RULE);
        }
        return user;
    }
}

package org.keelfs.hdfs.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import org.apache.hadoop.ipc.protobuf.IpcConnectionContextProtos.IpcConnectionContextProto;
import org.apache.hadoop.ipc.protobuf.IpcConnectionContextProtos.UserInformationProto;
import org.apache.hadoop.ipc.protobuf.ProtobufRpcEngine2Protos.RequestHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcKindProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcRequestHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;

/** A blocking Hadoop RPC client that can also send malformed input. */
public final class RawRpcClient implements AutoCloseable {
    /** A response's header, and a stream over the rest of its frame. */
    public record Response(RpcResponseHeaderProto header, InputStream body) {}

    public static final ByteString CLIENT_ID = ByteString.copyFromUtf8("0123456789abcdef");

    private final Socket socket;
    private final DataInputStream input;

    public RawRpcClient(InetSocketAddress address) throws IOException {
        this(new Socket(address.getAddress(), address.getPort()));
    }

    public RawRpcClient(Socket socket) throws IOException {
        this.socket = socket;
        socket.setSoTimeout(60_000);
        socket.setTcpNoDelay(true);
        input = new DataInputStream(socket.getInputStream());
    }

    /** Sends the preamble and the connection context. */
    public RawRpcClient sendHandshake(String user) throws IOException {
        sendPreamble(RpcFrames.VERSION, RpcFrames.SIMPLE_AUTHENTICATION);
        sendContext(user);
        return this;
    }

    void sendPreamble(int version, int authentication) throws IOException {
        sendBytes(new byte[] {'h', 'r', 'p', 'c', (byte) version, 0, (byte) authentication});
    }

    void sendContext(String user) throws IOException {
        sendBytes(encodeFrame(
                createHeader(RpcFrames.CONNECTION_CONTEXT_CALL_ID),
                IpcConnectionContextProto.newBuilder()
                        .setUserInfo(UserInformationProto.newBuilder().setEffectiveUser(user))
                        .build()));
    }

    public void sendBytes(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    public static byte[] encodeCall(int callId, String protocol, String method, MessageLite request) {
        return encodeCall(createHeader(callId), protocol, method, request);
    }

    public static byte[] encodeCall(RpcRequestHeaderProto header, String protocol, String method, MessageLite request) {
        RequestHeaderProto target = RequestHeaderProto.newBuilder()
                .setDeclaringClassProtocolName(protocol)
                .setMethodName(method)
                .setClientProtocolVersion(1)
                .build();
        return encodeFrame(header, target, request);
    }

    public static RpcRequestHeaderProto createHeader(int callId) {
        return RpcRequestHeaderProto.newBuilder()
                .setRpcKind(RpcKindProto.RPC_PROTOCOL_BUFFER)
                .setCallId(callId)
                .setClientId(CLIENT_ID)
                .setRetryCount(2)
                .build();
    }

    static byte[] encodeFrame(MessageLite... messages) {
        ByteBuf frame = RpcFrames.encodeFrame(UnpooledByteBufAllocator.DEFAULT, messages);
        try {
            return ByteBufUtil.getBytes(frame);
        } finally {
            frame.release();
        }
    }

    public Response readResponse() throws IOException {
        InputStream frame = new ByteArrayInputStream(input.readNBytes(input.readInt()));
        return new Response(RpcResponseHeaderProto.parseDelimitedFrom(frame), frame);
    }

    /** Blocks until the server sends a byte or closes the connection. */
    public boolean isClosedByServer() throws IOException {
        try {
            return input.read() < 0;
        } catch (SocketException e) {
            return true;
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}

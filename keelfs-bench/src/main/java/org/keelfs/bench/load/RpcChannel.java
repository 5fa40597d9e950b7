package org.keelfs.bench.load;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.hdfs.protocol.HdfsConstants;
import org.apache.hadoop.ipc.ClientId;
import org.apache.hadoop.ipc.protobuf.IpcConnectionContextProtos.IpcConnectionContextProto;
import org.apache.hadoop.ipc.protobuf.IpcConnectionContextProtos.UserInformationProto;
import org.apache.hadoop.ipc.protobuf.ProtobufRpcEngine2Protos.RequestHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcKindProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcRequestHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.CodedInputStream;
import org.apache.hadoop.thirdparty.protobuf.ExtensionRegistryLite;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.keelfs.bench.dataset.DatasetSpec;
import org.keelfs.bench.fleet.FleetSpec;
import org.keelfs.core.netty.NettyTransport;
import org.keelfs.hdfs.rpc.RpcFrames;

/** An asynchronous Hadoop RPC connection, with no retries. After construction, only its event loop may use it. */
final class RpcChannel extends ByteToMessageDecoder {
    private static final Map<String, RequestHeaderProto> METHOD_HEADERS = new ConcurrentHashMap<>();

    /** Receives the outcome of one call. */
    interface ResponseHandler {
        /** Reads the response message, to which {@code input} is limited. */
        void onResponse(CodedInputStream input) throws IOException;

        /** Called if the call failed, or if {@link #onResponse} threw. */
        void onFailure(Exception failure);
    }

    private final ByteString clientId = ByteString.copyFrom(ClientId.getClientId());
    private final Int2ObjectOpenHashMap<ResponseHandler> handlersByCallId = new Int2ObjectOpenHashMap<>();
    private final Channel channel;
    private int nextCallId;

    RpcChannel(EventLoop eventLoop, int port) {
        channel = new Bootstrap()
                .group(eventLoop)
                .channel(NettyTransport.CHANNEL)
                .option(ChannelOption.TCP_NODELAY, true)
                .handler(this)
                .connect(FleetSpec.HOST, port)
                .syncUninterruptibly()
                .channel();
        channel.write(channel.alloc()
                .buffer()
                .writeInt(RpcFrames.MAGIC)
                .writeByte(RpcFrames.VERSION)
                .writeByte(0)
                .writeByte(RpcFrames.SIMPLE_AUTHENTICATION));
        IpcConnectionContextProto context = IpcConnectionContextProto.newBuilder()
                .setProtocol(HdfsConstants.CLIENT_NAMENODE_PROTOCOL_NAME)
                .setUserInfo(UserInformationProto.newBuilder().setEffectiveUser(DatasetSpec.OWNER))
                .build();
        channel.writeAndFlush(RpcFrames.encodeFrame(
                        channel.alloc(), createHeader(RpcFrames.CONNECTION_CONTEXT_CALL_ID), context))
                .syncUninterruptibly();
    }

    void sendCall(String methodName, MessageLite request, ResponseHandler handler) {
        if (!channel.isActive()) {
            handler.onFailure(new IOException("the connection is closed"));
            return;
        }
        RequestHeaderProto methodHeader = METHOD_HEADERS.computeIfAbsent(
                methodName,
                name -> RequestHeaderProto.newBuilder()
                        .setMethodName(name)
                        .setDeclaringClassProtocolName(HdfsConstants.CLIENT_NAMENODE_PROTOCOL_NAME)
                        .setClientProtocolVersion(1)
                        .build());
        handlersByCallId.put(nextCallId, handler);
        channel.writeAndFlush(
                RpcFrames.encodeFrame(channel.alloc(), createHeader(nextCallId++), methodHeader, request),
                channel.voidPromise());
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws IOException {
        while (input.readableBytes() >= Integer.BYTES
                && input.readableBytes() - Integer.BYTES >= input.getInt(input.readerIndex())) {
            int length = input.readInt();
            ByteBuffer frame = input.nioBuffer(input.readerIndex(), length);
            input.skipBytes(length);
            handleResponse(CodedInputStream.newInstance(frame));
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        List<ResponseHandler> handlers = List.copyOf(handlersByCallId.values());
        handlersByCallId.clear();
        handlers.forEach(handler -> handler.onFailure(new IOException("the server closed the connection")));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    private void handleResponse(CodedInputStream input) throws IOException {
        RpcResponseHeaderProto header =
                input.readMessage(RpcResponseHeaderProto.parser(), ExtensionRegistryLite.getEmptyRegistry());
        ResponseHandler handler = handlersByCallId.remove(header.getCallId());
        if (handler == null) {
            throw new IOException("unexpected response " + header);
        }
        try {
            if (header.getStatus() != RpcResponseHeaderProto.RpcStatusProto.SUCCESS) {
                throw new IOException(header.getExceptionClassName() + ": " + header.getErrorMsg());
            }
            input.pushLimit(input.readRawVarint32());
            handler.onResponse(input);
        } catch (IOException | RuntimeException e) {
            handler.onFailure(e);
        }
    }

    private RpcRequestHeaderProto createHeader(int callId) {
        return RpcRequestHeaderProto.newBuilder()
                .setRpcKind(RpcKindProto.RPC_PROTOCOL_BUFFER)
                .setRpcOp(RpcRequestHeaderProto.OperationProto.RPC_FINAL_PACKET)
                .setCallId(callId)
                .setClientId(clientId)
                .setRetryCount(callId < 0 ? -1 : 0)
                .build();
    }
}

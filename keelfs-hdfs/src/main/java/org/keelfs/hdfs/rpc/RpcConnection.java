package org.keelfs.hdfs.rpc;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto.ERROR_APPLICATION;
import static org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto.ERROR_NO_SUCH_METHOD;
import static org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto.ERROR_NO_SUCH_PROTOCOL;
import static org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto.ERROR_SERIALIZING_RESPONSE;
import static org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto.FATAL_DESERIALIZING_REQUEST;
import static org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto.FATAL_INVALID_RPC_HEADER;
import static org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto.FATAL_UNAUTHORIZED;
import static org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto.FATAL_UNSUPPORTED_SERIALIZATION;
import static org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto.FATAL_VERSION_MISMATCH;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.apache.hadoop.ipc.protobuf.IpcConnectionContextProtos.IpcConnectionContextProto;
import org.apache.hadoop.ipc.protobuf.ProtobufRpcEngine2Protos.RequestHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcKindProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcRequestHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcStatusProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcSaslProto;
import org.apache.hadoop.thirdparty.protobuf.CodedInputStream;
import org.apache.hadoop.thirdparty.protobuf.CodedOutputStream;
import org.apache.hadoop.thirdparty.protobuf.ExtensionRegistryLite;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection: handshake, request decoding, backpressure and response encoding. Apart
 * from {@link #execute}, it runs on the channel's event loop.
 *
 * <p>It accumulates input itself, because {@link ByteToMessageDecoder} keeps reading the socket
 * while its decoder consumes nothing, which would defeat backpressure.
 */
final class RpcConnection extends ChannelInboundHandlerAdapter {
    static final String SERVER_EXCEPTION = "org.apache.hadoop.ipc.RpcServerException";

    private static final Logger LOG = LoggerFactory.getLogger(RpcConnection.class);
    private static final ExtensionRegistryLite NO_EXTENSIONS = ExtensionRegistryLite.getEmptyRegistry();
    private static final int CLIENT_ID_BYTES = 16;
    private static final int MAX_USER_BYTES = 255;
    private static final int INVALID_CALL_ID = -1;

    private static final FastThreadLocal<MessageWriter> WRITERS = new FastThreadLocal<>() {
        @Override
        protected MessageWriter initialValue() {
            return new MessageWriter();
        }
    };

    private static final FastThreadLocal<MethodHeaderCache> METHOD_HEADERS = new FastThreadLocal<>() {
        @Override
        protected MethodHeaderCache initialValue() {
            return new MethodHeaderCache();
        }
    };

    private enum State {
        AWAITING_PREAMBLE,
        AWAITING_CONTEXT,
        OPEN,
        CLOSED
    }

    private final Channel channel;
    private final String clientHost;
    private final Map<String, RpcProtocol> protocols;
    private final RpcLimits limits;
    private final RpcStatistics.Counters counters;
    private final Runnable flushTask = this::flushResponses;

    private State state = State.AWAITING_PREAMBLE;
    private String user = "";
    private ByteBuf input = Unpooled.EMPTY_BUFFER;
    private int pendingCallCount;
    private long pendingRequestBytes;
    private boolean flushScheduled;

    /** Creates the handler of {@code channel}. {@code protocols} is keyed by protocol name. */
    RpcConnection(
            Channel channel,
            String clientHost,
            Map<String, RpcProtocol> protocols,
            RpcLimits limits,
            RpcStatistics.Counters counters) {
        this.counters = counters;
        this.channel = channel;
        this.clientHost = clientHost;
        this.protocols = protocols;
        this.limits = limits;
    }

    String getUser() {
        return user;
    }

    boolean isOpen() {
        return channel.isActive();
    }

    String getClientHost() {
        return clientHost;
    }

    /** Runs {@code task} on the connection's event loop. Thread-safe. */
    void execute(Runnable task) {
        try {
            channel.eventLoop().execute(task);
        } catch (RejectedExecutionException e) {
            LOG.debug("Dropped a response to {}: the event loop has shut down", clientHost, e);
        }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {

        channel.eventLoop()
                .schedule(this::checkHandshake, limits.handshakeTimeout().toNanos(), NANOSECONDS);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        input = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(channel.alloc(), input, (ByteBuf) message);
        decodeInput();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        scheduleFlush();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        state = State.CLOSED;
        releaseInput();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException) {
            LOG.debug("RPC connection from {} failed", clientHost, cause);
        } else {
            LOG.error("Closing the RPC connection from {}", clientHost, cause);
        }
        closeChannel();
    }

    private void checkHandshake() {
        if (state == State.AWAITING_PREAMBLE || state == State.AWAITING_CONTEXT) {
            abort(FATAL_INVALID_RPC_HEADER, "no handshake within " + limits.handshakeTimeout());
        }
    }

    private boolean canAcceptCall() {
        return state != State.CLOSED
                && pendingCallCount < limits.maxCallsPerConnection()
                && pendingRequestBytes < limits.maxFrameBytes()
                && channel.isWritable();
    }

    private void decodeInput() {
        try {
            if (state == State.AWAITING_PREAMBLE && input.isReadable(RpcFrames.PREAMBLE_BYTES)) {
                decodePreamble();
            }
            while (state != State.AWAITING_PREAMBLE && canAcceptCall() && hasCompleteFrame()) {
                decodeFrame();
            }
        } catch (FatalRpcException e) {
            abort(e);
        } catch (IOException e) {
            abort(FATAL_DESERIALIZING_REQUEST, "malformed frame: " + e.getMessage());
        }
        if (state == State.CLOSED || !input.isReadable()) {
            releaseInput();
        } else {
            input.discardSomeReadBytes();
        }
        if (channel.config().isAutoRead() != canAcceptCall()) {
            channel.config().setAutoRead(canAcceptCall());
        }
    }

    private void releaseInput() {
        input.release();
        input = Unpooled.EMPTY_BUFFER;
    }

    private void decodePreamble() throws FatalRpcException {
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
        state = State.AWAITING_CONTEXT;
    }

    private boolean hasCompleteFrame() throws FatalRpcException {
        if (!input.isReadable(Integer.BYTES)) {
            return false;
        }
        int length = input.getInt(input.readerIndex());
        if (length <= 0 || length > limits.maxFrameBytes()) {
            throw new FatalRpcException(
                    FATAL_INVALID_RPC_HEADER,
                    "frame length must be 1 to " + limits.maxFrameBytes() + " bytes, got " + length);
        }
        return input.isReadable(Integer.BYTES + length);
    }

    private void decodeFrame() throws IOException {
        int length = input.readInt();
        CodedInputStream frame = CodedInputStream.newInstance(input.internalNioBuffer(input.readerIndex(), length));
        input.skipBytes(length);
        RpcRequestHeaderProto header = frame.readMessage(RpcRequestHeaderProto.parser(), NO_EXTENSIONS);
        int callId = header.getCallId();
        if (state == State.OPEN && callId >= 0) {
            dispatchCall(header, frame, length);
        } else if (state == State.AWAITING_CONTEXT && callId == RpcFrames.CONNECTION_CONTEXT_CALL_ID) {
            acceptContext(frame.readMessage(IpcConnectionContextProto.parser(), NO_EXTENSIONS));
        } else if (state == State.AWAITING_CONTEXT && callId == RpcFrames.SASL) {
            declineSasl();
        } else if (callId != RpcFrames.PING_CALL_ID) {
            throw new FatalRpcException(
                    FATAL_INVALID_RPC_HEADER, "unexpected call id " + callId + " in state " + state);
        }
    }

    /** A client that holds any token offers SASL. Immediate success tells it to use simple authentication. */
    private void declineSasl() {
        RpcResponseHeaderProto header = RpcResponseHeaderProto.newBuilder()
                .setCallId(RpcFrames.SASL)
                .setStatus(RpcStatusProto.SUCCESS)
                .build();
        RpcSaslProto success = RpcSaslProto.newBuilder()
                .setState(RpcSaslProto.SaslState.SUCCESS)
                .build();
        channel.writeAndFlush(RpcFrames.encodeFrame(channel.alloc(), header, success));
    }

    private void acceptContext(IpcConnectionContextProto context) throws FatalRpcException {
        String statedUser = context.getUserInfo().getEffectiveUser();
        if (statedUser.isEmpty()
                || statedUser.getBytes(StandardCharsets.UTF_8).length > MAX_USER_BYTES
                || statedUser.chars().anyMatch(Character::isISOControl)) {
            throw new FatalRpcException(
                    FATAL_UNAUTHORIZED,
                    "the user name must be 1 to " + MAX_USER_BYTES + " bytes without control characters");
        }
        user = statedUser;
        state = State.OPEN;
    }

    private void dispatchCall(RpcRequestHeaderProto header, CodedInputStream frame, int length) throws IOException {
        validateHeader(header);
        RequestHeaderProto target = readMethodHeader(frame, length);
        RpcCall call = new RpcCall(this, header, length);
        pendingCallCount++;
        pendingRequestBytes += length;
        RpcProtocol protocol = protocols.get(target.getDeclaringClassProtocolName());
        if (protocol == null) {
            call.fail(
                    ERROR_NO_SUCH_PROTOCOL,
                    "org.apache.hadoop.ipc.RpcNoSuchProtocolException",
                    "KeelFS does not support the protocol " + target.getDeclaringClassProtocolName());
            return;
        }
        RpcProtocol.Method<?> method = protocol.findMethod(target.getMethodName());
        if (method == null) {
            call.fail(
                    ERROR_NO_SUCH_METHOD,
                    "org.apache.hadoop.ipc.RpcNoSuchMethodException",
                    "KeelFS does not support the call " + target.getMethodName());
            return;
        }
        try {
            method.invoke(call, frame);
        } catch (IllegalArgumentException e) {
            call.fail(
                    ERROR_APPLICATION,
                    "org.apache.hadoop.HadoopIllegalArgumentException",
                    target.getMethodName() + ": " + e.getMessage());
        }
    }

    /** Reads the next message of {@code frame}, whose {@code frameBytes} bytes precede the reader index of {@code input}. */
    private RequestHeaderProto readMethodHeader(CodedInputStream frame, int frameBytes) throws IOException {
        int headerBytes = frame.readRawVarint32();
        int headerIndex = input.readerIndex() - frameBytes + frame.getTotalBytesRead();
        frame.skipRawBytes(headerBytes);
        return METHOD_HEADERS.get().parseHeader(input.slice(headerIndex, headerBytes));
    }

    private static void validateHeader(RpcRequestHeaderProto header) throws FatalRpcException {
        if (header.getRpcKind() != RpcKindProto.RPC_PROTOCOL_BUFFER) {
            throw new FatalRpcException(
                    FATAL_UNSUPPORTED_SERIALIZATION, "rpcKind must be RPC_PROTOCOL_BUFFER, got " + header.getRpcKind());
        }
        if (header.getClientId().size() != CLIENT_ID_BYTES) {
            throw new FatalRpcException(
                    FATAL_INVALID_RPC_HEADER,
                    "clientId must be " + CLIENT_ID_BYTES + " bytes, got "
                            + header.getClientId().size());
        }
    }

    void writeResponse(RpcCall call, Consumer<MessageWriter> encoder) {
        if (state == State.CLOSED) {
            return;
        }
        MessageWriter output = WRITERS.get();
        output.endMessage(beginHeader(output, call, RpcStatusProto.SUCCESS));
        try {
            int response = output.beginDelimitedMessage();
            encoder.accept(output);
            output.endMessage(response);
        } catch (RuntimeException e) {
            output.clear();
            LOG.error("Could not encode a response to {}", clientHost, e);
            writeError(call, ERROR_SERIALIZING_RESPONSE, SERVER_EXCEPTION, e.toString());
            return;
        }
        writeFrame(call, output);
    }

    void writeError(RpcCall call, RpcErrorCodeProto errorCode, String exceptionClassName, String message) {
        if (state != State.CLOSED) {
            counters.recordError();
            MessageWriter output = WRITERS.get();
            int header = beginHeader(output, call, RpcStatusProto.ERROR);
            output.writeInteger(RpcResponseHeaderProto.ERRORDETAIL_FIELD_NUMBER, errorCode.getNumber());
            output.writeString(RpcResponseHeaderProto.EXCEPTIONCLASSNAME_FIELD_NUMBER, exceptionClassName);
            output.writeString(RpcResponseHeaderProto.ERRORMSG_FIELD_NUMBER, message);
            output.endMessage(header);
            writeFrame(call, output);
        }
    }

    /** Starts the response's header, and returns the argument of {@link MessageWriter#endMessage}. */
    private static int beginHeader(MessageWriter output, RpcCall call, RpcStatusProto status) {
        RpcRequestHeaderProto request = call.getHeader();
        int header = output.beginDelimitedMessage();
        output.writeInteger(RpcResponseHeaderProto.CALLID_FIELD_NUMBER, request.getCallId());
        output.writeInteger(RpcResponseHeaderProto.STATUS_FIELD_NUMBER, status.getNumber());
        output.writeInteger(RpcResponseHeaderProto.SERVERIPCVERSIONNUM_FIELD_NUMBER, RpcFrames.VERSION);
        output.writeBytes(RpcResponseHeaderProto.CLIENTID_FIELD_NUMBER, request.getClientId());
        // The field is a sint32.
        output.writeInteger(
                RpcResponseHeaderProto.RETRYCOUNT_FIELD_NUMBER,
                Integer.toUnsignedLong(CodedOutputStream.encodeZigZag32(request.getRetryCount())));
        return header;
    }

    private void writeFrame(RpcCall call, MessageWriter output) {
        channel.write(output.takeFrame(channel.alloc()), channel.voidPromise());
        counters.recordCall(System.nanoTime() - call.getStartNanos());
        pendingCallCount--;
        pendingRequestBytes -= call.getRequestBytes();
        scheduleFlush();
    }

    /** Queues one flush behind the responses already queued, so that they share a system call. */
    private void scheduleFlush() {
        if (!flushScheduled) {
            flushScheduled = true;
            execute(flushTask);
        }
    }

    private void flushResponses() {
        flushScheduled = false;
        channel.flush();
        decodeInput();
    }

    private void abort(RpcErrorCodeProto errorCode, String message) {
        abort(new FatalRpcException(errorCode, message));
    }

    private void abort(FatalRpcException violation) {
        LOG.warn("Closing the RPC connection from {}: {}", clientHost, violation.getMessage());
        RpcResponseHeaderProto header = RpcResponseHeaderProto.newBuilder()
                .setCallId(INVALID_CALL_ID)
                .setStatus(RpcStatusProto.FATAL)
                .setServerIpcVersionNum(RpcFrames.VERSION)
                .setErrorDetail(violation.getErrorCode())
                .setExceptionClassName(violation.getExceptionClassName())
                .setErrorMsg(violation.getMessage())
                .build();
        channel.writeAndFlush(RpcFrames.encodeFrame(channel.alloc(), header));
        closeChannel();
    }

    private void closeChannel() {
        state = State.CLOSED;
        channel.close();
    }
}

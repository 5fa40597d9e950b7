package org.keelfs.hdfs.rpc;

import static org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto.ERROR_NO_SUCH_METHOD;
import static org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto.ERROR_NO_SUCH_PROTOCOL;
import static org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto.FATAL_DESERIALIZING_REQUEST;
import static org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto.FATAL_INVALID_RPC_HEADER;
import static org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto.FATAL_UNSUPPORTED_SERIALIZATION;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hadoop.ipc.protobuf.ProtobufRpcEngine2Protos.RequestHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcKindProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcRequestHeaderProto;
import org.apache.hadoop.thirdparty.protobuf.CodedInputStream;
import org.apache.hadoop.thirdparty.protobuf.ExtensionRegistryLite;
import org.keelfs.metadata.api.proto.Credential;
import org.keelfs.metadata.api.proto.OpenSession.ClientPort;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection: handshake, request decoding and backpressure. Unless a method says
 * otherwise, it runs on the channel's event loop.
 *
 * <p>It accumulates input itself, because {@link ByteToMessageDecoder} keeps reading the socket
 * while its decoder consumes nothing, which would defeat backpressure.
 */
final class RpcConnection extends ChannelInboundHandlerAdapter implements Executor {
    private static final Logger LOG = LoggerFactory.getLogger(RpcConnection.class);
    private static final ExtensionRegistryLite NO_EXTENSIONS = ExtensionRegistryLite.getEmptyRegistry();
    private static final int CLIENT_ID_BYTES = 16;

    /** The input that is read ahead. A larger frame is read only once its user has memory for all of it. */
    static final int READ_AHEAD_BYTES = 16 << 10;

    /** The estimated size of the objects that stand for a call in flight. */
    private static final int CALL_OVERHEAD_BYTES = 768;

    /** A connection with this many bytes of unsent responses starts no call. */
    private static final int MAX_RESPONSE_BYTES = 256 << 10;

    private static final int BULK_RESPONSE_BYTES = 64 << 10;

    private static final FastThreadLocal<MethodHeaderCache> METHOD_HEADERS = new FastThreadLocal<>() {
        @Override
        protected MethodHeaderCache initialValue() {
            return new MethodHeaderCache();
        }
    };

    private interface Decoder {
        void decode() throws IOException;
    }

    private enum State {
        HANDSHAKE,
        OPEN,
        CLOSED
    }

    private static final AtomicLong LAST_SESSION_ID = new AtomicLong();

    private final long sessionId = LAST_SESSION_ID.incrementAndGet();
    private final Channel channel;
    private final String clientHost;
    private final ClientPort clientPort;
    private final Map<String, RpcProtocol> protocols;
    private final RpcLimits limits;
    private final RpcStatistics.Counters counters;
    private final CallScheduler scheduler;
    private final ResponseWriter responses;
    private final RpcHandshake handshake;
    private final CallWindow window;

    /** Calls in flight that wait to be computed again. They go before new calls. */
    private final Queue<Runnable> resumedCalls = new ArrayDeque<>(0);

    private final List<RpcCall> pendingCalls = new ArrayList<>(2);
    private final Runnable turn = this::runTurn;
    private final Runnable changeTurn = this::runChangeTurn;

    private State state = State.HANDSHAKE;
    private String user = "";
    private Credential credential = Credential.getDefaultInstance();
    private ByteBuf input = Unpooled.EMPTY_BUFFER;
    private CallScheduler.UserAccount account;
    private long requestBytes;
    private long responseBytes;

    /** The size of the next frame with its length field, if it is large and counts in {@code requestBytes}; otherwise 0. */
    private int reservedFrameBytes;

    private long reservationNanos;
    private boolean enqueued;
    private boolean enqueuedForChange;
    private boolean bulk;
    private volatile boolean backpressured;

    /** Creates the handler of {@code channel}. {@code protocols} is keyed by protocol name. */
    RpcConnection(
            Channel channel,
            String clientHost,
            Map<String, RpcProtocol> protocols,
            RpcLimits limits,
            RpcStatistics.Counters counters,
            CallScheduler scheduler) {
        this.counters = counters;
        this.channel = channel;
        this.clientHost = clientHost;
        clientPort = Objects.requireNonNullElse(
                channel.attr(ProfileDeclarations.CLIENT_PORT).get(), ClientPort.SHARED);
        this.protocols = protocols;
        this.limits = limits;
        this.scheduler = scheduler;
        handshake = new RpcHandshake(channel, limits);
        window = new CallWindow(limits, channel.eventLoop(), this::requestTurn);
        responses = new ResponseWriter(channel, this);
        account = scheduler.addConnection(user, this);
    }

    CallScheduler.UserAccount getAccount() {
        return account;
    }

    ResponseWriter getResponses() {
        return responses;
    }

    /** Returns whether the connection or its user lately had too many unsent responses. Thread-safe. */
    boolean isBackpressured() {
        return backpressured;
    }

    String getUser() {
        return user;
    }

    Credential getCredential() {
        return credential;
    }

    long getSessionId() {
        return sessionId;
    }

    boolean isOpen() {
        return channel.isActive();
    }

    String getClientHost() {
        return clientHost;
    }

    ClientPort getClientPort() {
        return clientPort;
    }

    boolean isInEventLoop() {
        return channel.eventLoop().inEventLoop();
    }

    /** Runs {@code task} on the connection's event loop. Thread-safe. */
    @Override
    public void execute(Runnable task) {
        try {
            channel.eventLoop().execute(task);
        } catch (RejectedExecutionException e) {
            LOG.debug("Dropped a response to {}: the event loop has shut down", clientHost, e);
        }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        handshake.startTimeout(this::abort);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        input = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(channel.alloc(), input, (ByteBuf) message);
        if (state == State.HANDSHAKE) {
            decodeInput(this::decodeHandshake);
        }
        updateReading();
        requestTurn();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        state = State.CLOSED;
        releaseInput();
        resumedCalls.clear();
        pendingCalls.forEach(responses::discardPreparedResponse);
        scheduler.removeConnection(this);
        account.responseMemory.addBytes(-responseBytes);
        account.requestMemory.addBytes(-requestBytes);
        scheduler.onMemoryReleased();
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

    /** Runs {@code task} in the connection's turn, once there is memory for its response. */
    void resumeCall(Runnable task) {
        if (state == State.OPEN) {
            resumedCalls.add(task);
            requestTurn();
        }
    }

    /** Queues this connection in the scheduler if it has a call to start. */
    void requestTurn() {
        if (enqueuedForChange || !hasNextCall()) {
            return;
        }
        if (QueuedFrames.containsChange(input, METHOD_HEADERS.get())) {
            enqueuedForChange = true;
            scheduler.enqueueTurn(account.changeFlowKey, changeTurn);
        } else if (!enqueued) {
            enqueued = true;
            scheduler.enqueueTurn(bulk ? account.bulkFlowKey : account, turn);
        }
    }

    private boolean hasNextCall() {
        if (state != State.OPEN || responseBytes >= MAX_RESPONSE_BYTES) {
            return false;
        } else if (!resumedCalls.isEmpty()) {
            return true;
        } else if (reservedFrameBytes > 0) {
            return input.isReadable(reservedFrameBytes);
        } else if (!input.isReadable(Integer.BYTES)
                || window.isFull()
                || requestBytes - (long) pendingCalls.size() * CALL_OVERHEAD_BYTES >= limits.maxFrameBytes()) {
            return false;
        }
        long frameBytes = Integer.BYTES + input.getUnsignedInt(input.readerIndex());
        return frameBytes > Math.min(READ_AHEAD_BYTES, Integer.BYTES + limits.maxFrameBytes())
                || frameBytes <= input.readableBytes();
    }

    boolean hasMemoryForNextCall() {
        return !account.responseMemory.isExhausted()
                && (!resumedCalls.isEmpty() || reservedFrameBytes > 0 || !account.requestMemory.isExhausted());
    }

    private void runTurn() {
        enqueued = false;
        startNextCall();
    }

    private void runChangeTurn() {
        enqueuedForChange = false;
        startNextCall();
    }

    private void startNextCall() {
        if (!hasNextCall() || !isOpen()) {
            return;
        }
        if (!hasMemoryForNextCall()) {
            scheduler.blockConnection(this);
            return;
        }
        updateBackpressure();
        decodeInput(this::decodeNextCall);
        updateReading();
        requestTurn();
    }

    private void decodeNextCall() throws IOException {
        if (!resumedCalls.isEmpty()) {
            resumedCalls.remove().run();
        } else if (hasCompleteFrame()) {
            addRequestBytes(-reservedFrameBytes);
            reservedFrameBytes = 0;
            decodeFrame();
        } else {
            reservedFrameBytes = Integer.BYTES + input.getInt(input.readerIndex());
            reservationNanos = System.nanoTime();
            addRequestBytes(reservedFrameBytes);
        }
    }

    private void decodeHandshake() throws IOException {
        CallerIdentity caller = handshake.decodeInput(input);
        if (caller != null) {
            scheduler.removeConnection(this);
            user = caller.user();
            credential = caller.credential();
            account = scheduler.addConnection(user, this);
            state = State.OPEN;
        }
    }

    /** Runs {@code decoder}, whose failure closes this connection only. */
    private void decodeInput(Decoder decoder) {
        try {
            decoder.decode();
        } catch (FatalRpcException e) {
            abort(e);
        } catch (IOException e) {
            abort(new FatalRpcException(FATAL_DESERIALIZING_REQUEST, "malformed frame: " + e.getMessage()));
        } catch (RuntimeException | OutOfMemoryError e) {
            // Netty reports exhausted direct memory as an error, which must not stop the scheduler.
            channel.pipeline().fireExceptionCaught(e);
        }
    }

    private void updateReading() {
        if (state == State.CLOSED || !input.isReadable()) {
            releaseInput();
        } else {
            input.discardSomeReadBytes();
        }
        boolean reading = state != State.CLOSED && !input.isReadable(Math.max(READ_AHEAD_BYTES, reservedFrameBytes));
        if (channel.config().isAutoRead() != reading) {
            channel.config().setAutoRead(reading);
        }
    }

    private void releaseInput() {
        input.release();
        input = Unpooled.EMPTY_BUFFER;
    }

    private boolean hasCompleteFrame() throws FatalRpcException {
        return input.isReadable(Integer.BYTES)
                && input.isReadable(Integer.BYTES + RpcFrames.peekFrameLength(input, limits.maxFrameBytes()));
    }

    private void decodeFrame() throws IOException {
        int length = input.readInt();
        CodedInputStream frame = CodedInputStream.newInstance(input.internalNioBuffer(input.readerIndex(), length));
        input.skipBytes(length);
        RpcRequestHeaderProto header = frame.readMessage(RpcRequestHeaderProto.parser(), NO_EXTENSIONS);
        int callId = header.getCallId();
        if (callId >= 0) {
            dispatchCall(header, frame, length);
        } else if (callId != RpcFrames.PING_CALL_ID) {
            throw new FatalRpcException(FATAL_INVALID_RPC_HEADER, "unexpected call id " + callId);
        }
    }

    private void dispatchCall(RpcRequestHeaderProto header, CodedInputStream frame, int length) throws IOException {
        validateHeader(header);
        RequestHeaderProto target = METHOD_HEADERS.get().readHeader(frame, input, input.readerIndex() - length);
        RpcCall call = new RpcCall(this, header, length);
        call.pendingIndex = pendingCalls.size();
        pendingCalls.add(call);
        call.windowGeneration = window.addCall();
        addRequestBytes(length + CALL_OVERHEAD_BYTES);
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
        call.setMethodName(target.getMethodName());
        try {
            method.invoke(call, frame, protocol.getGuard());
        } catch (IllegalArgumentException e) {
            call.failArgument(e);
        }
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

    void failPendingCalls() {
        resumedCalls.clear();
        List.copyOf(pendingCalls).forEach(RpcCall::failAsUnknown);
    }

    /** Accounts for a call whose response has been handed to the channel. */
    void onCallAnswered(RpcCall call, boolean failed) {
        counters.recordCall(call.getMethodName(), user, System.nanoTime() - call.getStartNanos(), failed);
        removePendingCall(call);
        addRequestBytes(-call.getRequestBytes() - CALL_OVERHEAD_BYTES);
        requestTurn();
    }

    private void removePendingCall(RpcCall call) {
        if (call.pendingIndex >= 0) {
            RpcCall lastCall = pendingCalls.removeLast();
            if (lastCall != call) {
                pendingCalls.set(call.pendingIndex, lastCall);
                lastCall.pendingIndex = call.pendingIndex;
            }
            call.pendingIndex = -1;
            window.removeCall(call.windowGeneration);
        }
    }

    void addResponseBytes(long deltaBytes) {
        if (state == State.OPEN) {
            responseBytes += deltaBytes;
            account.responseMemory.addBytes(deltaBytes);
            updateBackpressure();
            if (deltaBytes < 0) {
                scheduler.onMemoryReleased();
                requestTurn();
            } else {
                bulk = deltaBytes > BULK_RESPONSE_BYTES;
            }
        }
    }

    private void updateBackpressure() {
        boolean exhausted = responseBytes >= MAX_RESPONSE_BYTES || account.responseMemory.isExhausted();
        if (backpressured != exhausted) {
            backpressured = exhausted;
        }
    }

    private void addRequestBytes(long deltaBytes) {
        requestBytes += deltaBytes;
        account.requestMemory.addBytes(deltaBytes);
        if (deltaBytes < 0) {
            scheduler.onMemoryReleased();
        }
    }

    /** Closes the connection if it has neither taken a response nor completed a large request since {@code nanos}. */
    void closeIfStalledSince(long nanos) {
        if (responses.isStalledSince(nanos)
                || (reservedFrameBytes > input.readableBytes() && reservationNanos - nanos < 0)) {
            LOG.warn(
                    "Closing the RPC connection from {}: it has stalled for {}, and user {} has exhausted its share of {}",
                    clientHost,
                    limits.stallTimeout(),
                    user,
                    RpcSettings.BUFFER_MEMORY.name());
            closeChannel();
        }
    }

    private void abort(FatalRpcException violation) {
        LOG.warn("Closing the RPC connection from {}: {}", clientHost, violation.getMessage());
        RpcHandshake.sendFatalError(channel, violation);
        closeChannel();
    }

    private void closeChannel() {
        state = State.CLOSED;
        channel.close();
    }
}

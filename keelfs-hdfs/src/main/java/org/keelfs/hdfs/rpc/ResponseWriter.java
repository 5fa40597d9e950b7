package org.keelfs.hdfs.rpc;

import static org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto.ERROR_SERIALIZING_RESPONSE;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.function.Consumer;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcRequestHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcStatusProto;
import org.apache.hadoop.thirdparty.protobuf.CodedOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Encodes and sends the responses of one connection, on its event loop. It encodes nothing once the client has left. */
final class ResponseWriter {
    private static final Logger LOG = LoggerFactory.getLogger(ResponseWriter.class);
    static final String SERVER_EXCEPTION = "org.apache.hadoop.ipc.RpcServerException";

    private static final FastThreadLocal<MessageWriter> WRITERS = new FastThreadLocal<>() {
        @Override
        protected MessageWriter initialValue() {
            return new MessageWriter();
        }
    };

    record Response(ByteBuf frame, boolean failed) {}

    private final Channel channel;
    private final RpcConnection connection;

    private final Runnable flushTask = this::flushResponses;
    private boolean flushScheduled;
    private int unsentCount;
    private long progressNanos;

    ResponseWriter(Channel channel, RpcConnection connection) {
        this.channel = channel;
        this.connection = connection;
    }

    void writeResponse(RpcCall call, Consumer<MessageWriter> encoder) {
        discardPreparedResponse(call);
        if (channel.isActive()) {
            sendResponse(call, encodeResponse(call, encoder));
        }
    }

    void writeError(RpcCall call, RpcErrorCodeProto errorCode, String exceptionClassName, String message) {
        discardPreparedResponse(call);
        if (channel.isActive()) {
            sendResponse(call, encodeError(call, errorCode, exceptionClassName, message));
        }
    }

    void prepareResponse(RpcCall call, Consumer<MessageWriter> encoder) {
        if (!channel.eventLoop().inEventLoop()) {
            throw new IllegalStateException("a response must be prepared on its connection's network thread");
        }
        discardPreparedResponse(call);
        if (channel.isActive()) {
            call.preparedResponse = encodeResponse(call, encoder);
        }
    }

    void writePreparedResponse(RpcCall call) {
        Response response = call.preparedResponse;
        if (response != null && channel.isActive()) {
            call.preparedResponse = null;
            sendResponse(call, response);
        }
    }

    void discardPreparedResponse(RpcCall call) {
        Response response = call.preparedResponse;
        if (response != null) {
            call.preparedResponse = null;
            connection.addResponseBytes(-response.frame().readableBytes());
            response.frame().release();
        }
    }

    /** Returns whether a response waits for the client, which has taken none since {@code nanos}. */
    boolean isStalledSince(long nanos) {
        return unsentCount > 0 && progressNanos - nanos < 0;
    }

    private Response encodeResponse(RpcCall call, Consumer<MessageWriter> encoder) {
        MessageWriter output = WRITERS.get();
        output.endMessage(beginHeader(output, call, RpcStatusProto.SUCCESS));
        try {
            int response = output.beginDelimitedMessage();
            encoder.accept(output);
            output.endMessage(response);
        } catch (RuntimeException e) {
            LOG.error("Could not encode a response to {}", call.getClientHost(), e);
            return encodeError(call, ERROR_SERIALIZING_RESPONSE, SERVER_EXCEPTION, e.toString());
        }
        return takeResponse(output, false);
    }

    private Response encodeError(RpcCall call, RpcErrorCodeProto errorCode, String exceptionClassName, String message) {
        MessageWriter output = WRITERS.get();
        int header = beginHeader(output, call, RpcStatusProto.ERROR);
        output.writeInteger(RpcResponseHeaderProto.ERRORDETAIL_FIELD_NUMBER, errorCode.getNumber());
        output.writeString(RpcResponseHeaderProto.EXCEPTIONCLASSNAME_FIELD_NUMBER, exceptionClassName);
        output.writeString(RpcResponseHeaderProto.ERRORMSG_FIELD_NUMBER, message);
        output.endMessage(header);
        return takeResponse(output, true);
    }

    /** Starts the response's header, and returns the argument of {@link MessageWriter#endMessage}. */
    private static int beginHeader(MessageWriter output, RpcCall call, RpcStatusProto status) {
        RpcRequestHeaderProto request = call.getHeader();
        output.clear();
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

    private Response takeResponse(MessageWriter output, boolean failed) {
        ByteBuf frame = output.takeFrame(channel.alloc());
        connection.addResponseBytes(frame.readableBytes());
        return new Response(frame, failed);
    }

    private void sendResponse(RpcCall call, Response response) {
        connection.onCallAnswered(call, response.failed());
        int frameBytes = response.frame().readableBytes();
        if (unsentCount++ == 0) {
            progressNanos = System.nanoTime();
        }

        channel.write(response.frame()).addListener(_ -> {
            if (--unsentCount > 0) {
                progressNanos = System.nanoTime();
            }
            connection.addResponseBytes(-frameBytes);
        });
        // One flush follows the responses that are already queued, so that they share a system call.
        if (!flushScheduled) {
            flushScheduled = true;
            connection.execute(flushTask);
        }
    }

    private void flushResponses() {
        flushScheduled = false;
        channel.flush();
    }
}

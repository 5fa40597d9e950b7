package org.keelfs.hdfs.rpc;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcRequestHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.AttemptNumbers;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.proto.Credential;

/** One call in flight. Thread-safe. Complete it exactly once, with {@code respond} or {@code fail}. */
public final class RpcCall {
    /** Starts the message of a retryable error that is not a refusal. Any other means that the call has changed nothing. */
    public static final String UNKNOWN_OUTCOME = AttemptNumbers.UNKNOWN_OUTCOME_PREFIX;

    public static final String DEPOSED_MESSAGE = UNKNOWN_OUTCOME + "This server is no longer active";

    private final RpcConnection connection;
    private final RpcRequestHeaderProto header;
    private final int requestBytes;
    private final long startNanos = System.nanoTime();
    private volatile boolean failedAsUnknown;
    private String methodName = "unsupported";

    /** The index in its connection's pending calls, or -1. Network thread only. */
    int pendingIndex = -1;

    /** The result of {@link CallWindow#addCall}. Network thread only. */
    int windowGeneration;

    /** Network thread only. */
    ResponseWriter.@Nullable Response preparedResponse;

    RpcCall(RpcConnection connection, RpcRequestHeaderProto header, int requestBytes) {
        this.connection = connection;
        this.header = header;
        this.requestBytes = requestBytes;
    }

    /** Returns the user name that the client stated or proved when it connected. */
    public String getUser() {
        return connection.getUser();
    }

    public Credential getCredential() {
        return connection.getCredential();
    }

    /** Returns the client's IP address as text. */
    public String getClientHost() {
        return connection.getClientHost();
    }

    public ClientProfile identifyCaller() {
        return ProfileDeclarations.identifyCaller(connection.getClientPort(), header);
    }

    /** Returns an id of the call's connection that is positive, and unique in this process. */
    public long getSessionId() {
        return connection.getSessionId();
    }

    /** Returns the request header, with the client id (16 bytes), call id and retry count. */
    public RpcRequestHeaderProto getHeader() {
        return header;
    }

    /**
     * Completes the call. {@code encoder} runs later on the connection's network thread, so that the
     * calling thread pays for neither building nor serializing the response.
     */
    public void respond(Supplier<? extends MessageLite> encoder) {
        respondWithFields(output -> output.writeFields(encoder.get()));
    }

    /** Like {@link #respond}, with an encoder that writes the response's fields itself. */
    public void respondWithFields(Consumer<MessageWriter> encoder) {
        executeUnlessFailed(() -> connection.getResponses().writeResponse(this, encoder));
    }

    /**
     * Encodes a response now, so that its size counts against the client at once, and returns the thread-safe action
     * that completes the call with it. Completing or resuming the call in another way discards that response. Call
     * this on the connection's network thread.
     */
    public Runnable prepareResponse(Consumer<MessageWriter> encoder) {
        connection.getResponses().prepareResponse(this, encoder);
        return this::sendPreparedResponse;
    }

    /** Returns the connection's network thread. It drops tasks once it has shut down. */
    public Executor getNetworkThread() {
        return connection;
    }

    private void sendPreparedResponse() {
        if (connection.isInEventLoop()) {
            connection.getResponses().writePreparedResponse(this);
        } else {
            connection.execute(this::sendPreparedResponse);
        }
    }

    /** Runs {@code task} on the network thread once there is memory for a response, unless the client leaves first. */
    public void resume(Runnable task) {
        executeUnlessFailed(() -> {
            connection.getResponses().discardPreparedResponse(this);
            connection.resumeCall(task);
        });
    }

    /** Returns whether the client or its user has too many unsent responses. */
    public boolean isBackpressured() {
        return connection.isBackpressured();
    }

    public void fail(ClientException error) {
        fail(ExceptionClassNames.getClassName(error.getKind()), String.valueOf(error.getMessage()));
    }

    /** Fails the call. Hadoop clients act on the exact {@code exceptionClassName}. */
    public void fail(String exceptionClassName, String message) {
        fail(RpcErrorCodeProto.ERROR_APPLICATION, exceptionClassName, message);
    }

    void fail(RpcErrorCodeProto errorCode, String exceptionClassName, String message) {
        executeUnlessFailed(() -> connection.getResponses().writeError(this, errorCode, exceptionClassName, message));
    }

    void failArgument(IllegalArgumentException error) {
        fail(new ClientException(ErrorKind.INVALID_ARGUMENT, methodName + ": " + error.getMessage()));
    }

    public String getMethodName() {
        return methodName;
    }

    void setMethodName(String methodName) {
        this.methodName = methodName;
    }

    int getRequestBytes() {
        return requestBytes;
    }

    long getStartNanos() {
        return startNanos;
    }

    /** Returns whether the client no longer awaits this attempt. */
    public boolean isAbandoned() {
        return failedAsUnknown || !connection.isOpen();
    }

    /** Returns whether a client may safely repeat a call of this method under a new call id. */
    public static boolean isQuery(String methodName) {
        return switch (methodName) {
            case "renewLease", "isFileClosed", "checkAccess", "msync" -> true;
            case "getDelegationToken" -> false;
            default -> methodName.startsWith("get") || methodName.startsWith("list");
        };
    }

    /** Returns whether the method asks for the role or the health of one server, which can be a standby. */
    public static boolean isServerStatusQuery(String methodName) {
        return switch (methodName) {
            case "getServiceStatus", "getHAServiceState", "monitorHealth" -> true;
            default -> false;
        };
    }

    /** After a StandbyException the Rust client would repeat a change under a new identity, and so apply it twice. */
    void failAsUnknown() {
        failedAsUnknown = true;
        connection
                .getResponses()
                .writeError(
                        this,
                        RpcErrorCodeProto.ERROR_APPLICATION,
                        isQuery(methodName)
                                ? "org.apache.hadoop.ipc.StandbyException"
                                : "org.apache.hadoop.ipc.RetriableException",
                        DEPOSED_MESSAGE);
    }

    private void executeUnlessFailed(Runnable task) {
        connection.execute(() -> {
            if (!failedAsUnknown) {
                task.run();
            }
        });
    }
}

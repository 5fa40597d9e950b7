package org.keelfs.gateway.client;

import java.io.IOException;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.function.Supplier;
import org.apache.commons.io.function.IORunnable;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.ipc.RetriableException;
import org.apache.hadoop.ipc.StandbyException;
import org.apache.hadoop.net.ConnectTimeoutException;
import org.keelfs.hdfs.rpc.RpcCall;
import org.keelfs.metadata.api.CallOrigin;

/** Decides when the Hadoop client must stop retrying the calls of one HTTP request. Used by that request's thread. */
public final class RequestRetries {
    /** Bound while a thread serves a request. */
    public static final ScopedValue<RequestRetries> CURRENT = ScopedValue.newInstance();

    private static final Duration MAX_SAFE_MODE_WAIT = Duration.ofSeconds(29);
    private static final String SAFE_MODE_REFUSAL = "The metadata server is in safe mode: ";
    private static final String MANUAL_SAFE_MODE_REFUSAL = SAFE_MODE_REFUSAL + "Safe mode is on until an operator";

    /** How long a query is retried for a client that has closed its sending side, which looks like a disconnect. */
    private static final Duration MAX_UNCHECKED_QUERY_WAIT = Duration.ofSeconds(10);

    private final IORunnable connectionCheck;
    private final Supplier<Duration> requestAge;
    private boolean mayHaveEffect;
    private boolean hasEffect;
    private Duration maxRequestAge = ChronoUnit.FOREVER.getDuration();
    private String timeoutMessage = "";
    private Runnable retryListener = () -> {};
    private long targetVersion = CallOrigin.ANY_TARGET_VERSION;

    /** {@code connectionCheck} fails if the client has disconnected. {@code requestAge} includes the wait for a thread. */
    public RequestRetries(IORunnable connectionCheck, Supplier<Duration> requestAge) {
        this.connectionCheck = connectionCheck;
        this.requestAge = requestAge;
    }

    /** Notes that the request has changed something, so that it can no longer be refused as a whole. */
    public void markEffect() {
        mayHaveEffect = true;
        hasEffect = true;
    }

    public boolean mayHaveEffect() {
        return mayHaveEffect;
    }

    /** Makes a retryable error or a network failure that arrives {@code timeout} from now or later end the request with {@code message}. */
    public void setRetryTimeout(Duration timeout, String message) {
        maxRequestAge = requestAge.get().plus(timeout);
        timeoutMessage = message;
    }

    /** Makes {@code listener} run whenever the cluster leaves an attempt of this request unanswered or retryable. */
    public void setRetryListener(Runnable listener) {
        retryListener = listener;
    }

    long getTargetVersion() {
        return targetVersion;
    }

    void setTargetVersion(long targetVersion) {
        this.targetVersion = targetVersion;
    }

    /** Throws the request's error if the attempt that ended with {@code failure} must not be repeated. */
    void checkRetry(String methodName, IOException failure) throws IOException {
        if (!(failure instanceof RemoteException remote)) {
            boolean unsent = failure instanceof ConnectException
                    || failure instanceof ConnectTimeoutException
                    || failure instanceof NoRouteToHostException;
            checkConnection(methodName, !unsent);
            checkTimeout();
            return;
        }
        IOException refusal = remote.unwrapRemoteException(RetriableException.class, StandbyException.class);
        if (refusal == remote) {
            return;
        }
        checkTimeout();
        String message = String.valueOf(remote.getMessage());
        boolean outcomeUnknown = message.startsWith(RpcCall.UNKNOWN_OUTCOME);
        boolean expired = requestAge.get().compareTo(MAX_SAFE_MODE_WAIT) >= 0;
        // A server's refusal fences the earlier attempts, or says that they may still take effect. A router's answer to
        // a ping quotes it, but ends nothing.
        if (!hasEffect
                && message.startsWith(
                        expired ? SAFE_MODE_REFUSAL : MANUAL_SAFE_MODE_REFUSAL,
                        outcomeUnknown ? RpcCall.UNKNOWN_OUTCOME.length() : 0)) {
            mayHaveEffect |= outcomeUnknown;
            throw refusal;
        }
        checkConnection(methodName, outcomeUnknown);
    }

    private void checkTimeout() throws RetriableException {
        if (requestAge.get().compareTo(maxRequestAge) >= 0) {
            throw new RetriableException(timeoutMessage);
        }
    }

    private void checkConnection(String methodName, boolean outcomeUnknown) throws IOException {
        retryListener.run();
        boolean query = RpcCall.isQuery(methodName);
        mayHaveEffect |= outcomeUnknown && !query;
        if (query && requestAge.get().compareTo(MAX_UNCHECKED_QUERY_WAIT) < 0) {
            return;
        }
        checkClient();
    }

    /** Fails if the request's client has disconnected. */
    void checkClient() throws IOException {
        try {
            connectionCheck.run();
        } catch (IOException e) {
            throw mayHaveEffect
                    ? new IOException(RpcCall.UNKNOWN_OUTCOME + "The client has closed its connection", e)
                    : e;
        }
    }
}

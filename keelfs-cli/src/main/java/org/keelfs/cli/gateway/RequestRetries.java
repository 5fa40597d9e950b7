package org.keelfs.cli.gateway;

import java.io.IOException;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.time.Duration;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.ipc.RetriableException;
import org.apache.hadoop.ipc.StandbyException;
import org.apache.hadoop.net.ConnectTimeoutException;
import org.keelfs.hdfs.rpc.RpcCall;

/** Decides when the Hadoop client must stop retrying the calls of one HTTP request. Used by that request's thread. */
final class RequestRetries {
    /** Bound while a thread serves a request. */
    static final ScopedValue<RequestRetries> CURRENT = ScopedValue.newInstance();

    private static final Duration MAX_SAFE_MODE_WAIT = Duration.ofSeconds(29);
    private static final String SAFE_MODE_REFUSAL = "The metadata server is in safe mode: ";
    private static final String MANUAL_SAFE_MODE_REFUSAL = SAFE_MODE_REFUSAL + "Safe mode is on until an operator";

    private final ClientConnection connection;
    private final long startNanos = System.nanoTime();
    private boolean mayHaveEffect;
    private boolean hasEffect;

    RequestRetries(ClientConnection connection) {
        this.connection = connection;
    }

    /** Notes that the request has changed something, so that it can no longer be refused as a whole. */
    void markEffect() {
        mayHaveEffect = true;
        hasEffect = true;
    }

    boolean mayHaveEffect() {
        return mayHaveEffect;
    }

    /** Throws the request's error if the attempt that ended with {@code failure} must not be repeated. */
    void checkRetry(String methodName, IOException failure) throws IOException {
        if (!(failure instanceof RemoteException remote)) {
            boolean unsent = failure instanceof ConnectException
                    || failure instanceof ConnectTimeoutException
                    || failure instanceof NoRouteToHostException;
            mayHaveEffect |= !unsent && !RpcCall.isQuery(methodName);
            checkConnection(methodName);
            return;
        }
        IOException refusal = remote.unwrapRemoteException(RetriableException.class, StandbyException.class);
        if (refusal == remote) {
            return;
        }
        String message = String.valueOf(remote.getMessage());
        mayHaveEffect |= message.startsWith(RpcCall.UNKNOWN_OUTCOME);
        // A refusal fences the earlier attempts, or says that they may still take effect.
        if (!hasEffect && message.contains(hasExpired() ? SAFE_MODE_REFUSAL : MANUAL_SAFE_MODE_REFUSAL)) {
            throw refusal;
        }
        checkConnection(methodName);
    }

    /** A late query does no harm, and its client may have closed only the sending side. */
    private void checkConnection(String methodName) throws IOException {
        if (!RpcCall.isQuery(methodName) || hasExpired()) {
            connection.checkOpen();
        }
    }

    private boolean hasExpired() {
        return System.nanoTime() - startNanos >= MAX_SAFE_MODE_WAIT.toNanos();
    }
}

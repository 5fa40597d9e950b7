package org.keelfs.hdfs.rpc;

import java.time.Duration;

/**
 * Bounds on what clients can make an {@link RpcServer} hold.
 *
 * @param maxFrameBytes a larger request closes its connection; a connection whose unanswered
 *     requests total this many bytes is not read
 * @param maxCallsPerConnection a connection with this many unanswered calls is not read
 * @param waitingCallDelay if such a connection gets no answer for this long, its calls no longer count towards that limit
 * @param maxConnections further connections are closed at once
 * @param handshakeTimeout a connection that has not sent its context by then is closed
 * @param bufferBytes the memory for all unanswered requests and unsent responses
 * @param stallTimeout a connection that stalls for this long is closed if its user is out of memory
 */
public record RpcLimits(
        int maxFrameBytes,
        int maxCallsPerConnection,
        Duration waitingCallDelay,
        int maxConnections,
        Duration handshakeTimeout,
        long bufferBytes,
        Duration stallTimeout) {
    /** Exceeds the header fields that a router appends to a request, which take at most 42 bytes. */
    private static final int ROUTER_FIELD_BYTES = 64;

    /** Returns the limits for the requests that a router has accepted under these. */
    public RpcLimits addRouterFields() {
        return new RpcLimits(
                maxFrameBytes + ROUTER_FIELD_BYTES,
                maxCallsPerConnection,
                waitingCallDelay,
                maxConnections,
                handshakeTimeout,
                bufferBytes,
                stallTimeout);
    }
}

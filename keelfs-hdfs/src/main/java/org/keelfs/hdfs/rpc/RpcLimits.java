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
        Duration stallTimeout) {}

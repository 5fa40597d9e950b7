package org.keelfs.hdfs.transfer;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Connections to other pipeline members whose last write was complete, for the next write to the same member. Each one
 * holds a thread on that member, so it is kept only briefly. Thread-safe.
 */
final class IdleConnections {
    private static final Duration MAX_IDLE_TIME = Duration.ofMillis(600);

    private record IdleSocket(DataSocket socket, long expiryMillis) {}

    private final SocketWatchdog watchdog;

    /** Oldest first. */
    private final Map<InetSocketAddress, Deque<IdleSocket>> socketsByAddress = new HashMap<>();

    IdleConnections(SocketWatchdog watchdog) {
        this.watchdog = watchdog;
    }

    synchronized void addSocket(InetSocketAddress address, DataSocket socket) {
        socketsByAddress
                .computeIfAbsent(address, _ -> new ArrayDeque<>())
                .addLast(new IdleSocket(socket, watchdog.getNowMillis() + MAX_IDLE_TIME.toMillis()));
    }

    /** Removes and returns the newest connection to {@code address}, which the peer may have closed, or null. */
    synchronized @Nullable DataSocket takeSocket(InetSocketAddress address) {
        Deque<IdleSocket> sockets = socketsByAddress.get(address);
        return sockets == null || sockets.isEmpty()
                ? null
                : sockets.removeLast().socket();
    }

    /** Closes the connections that have expired at {@code nowMillis}, on the watchdog's clock. */
    synchronized void closeExpired(long nowMillis) {
        for (Deque<IdleSocket> sockets : socketsByAddress.values()) {
            while (!sockets.isEmpty() && sockets.getFirst().expiryMillis() <= nowMillis) {
                sockets.removeFirst().socket().close();
            }
        }
        socketsByAddress.values().removeIf(Deque::isEmpty);
    }
}

package org.keelfs.hdfs.transfer;

import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Enforces the timeouts of blocking sockets. Its clock advances by one interval per check, so a pause of this
 * process is never mistaken for a peer's silence. Thread-safe.
 */
final class SocketWatchdog {
    static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

    private final Set<DataSocket> sockets = ConcurrentHashMap.newKeySet();
    private volatile long nowMillis;

    DataSocket watchChannel(SocketChannel channel, Duration timeout) {
        DataSocket socket = new DataSocket(channel, this, timeout);
        sockets.add(socket);
        return socket;
    }

    void removeSocket(DataSocket socket) {
        sockets.remove(socket);
    }

    long getNowMillis() {
        return nowMillis;
    }

    /** One thread calls this every {@link #CHECK_INTERVAL}. */
    void checkSockets() {
        long checkMillis = nowMillis + CHECK_INTERVAL.toMillis();
        nowMillis = checkMillis;
        sockets.forEach(socket -> socket.checkTimeout(checkMillis - CHECK_INTERVAL.toMillis()));
    }
}

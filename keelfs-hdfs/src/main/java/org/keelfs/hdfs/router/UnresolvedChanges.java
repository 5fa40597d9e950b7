package org.keelfs.hdfs.router;

import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.ErrorKind;

/**
 * The changes that may have taken effect, and that their Java client is expected to retry. Hadoop 3.3's hedging provider retries
 * under a new call id, which the retry cache would take for a new call. So the same request under a new call id gets a retryable
 * error. Any other provider then sends a retry count, which ends the suspicion. Without one, the call fails. Thread-safe.
 */
final class UnresolvedChanges {
    /** How long a connection has to send a retry count. File systems of one JVM share a client id, but can differ in retries. */
    static final Duration RETRY_TIMEOUT = Duration.ofSeconds(2);

    /** Above the longest delay before a retry of Hadoop's. A client that retries nothing is not refused for longer. */
    private static final Duration ENTRY_LIFETIME = Duration.ofSeconds(30);

    private static final int MAX_REQUEST_COUNT = 1 << 15;
    private static final int MAX_CALLS_PER_REQUEST = 16;

    private static final class Entry {
        final IntLinkedOpenHashSet callIds = new IntLinkedOpenHashSet(1);

        final Int2LongMap firstRefusalNanosByConnectionId = new Int2LongArrayMap();
        long additionNanos;
    }

    private final Long2ObjectLinkedOpenHashMap<Entry> entriesByRequestKey = new Long2ObjectLinkedOpenHashMap<>();

    /** Notes that the client of {@code call} gets a retryable error, or has lost its connection. */
    synchronized void addCall(RoutedCall call, long nowNanos) {
        if (call.requestKey == 0 || call.retryCount != 0 || !call.mayTakeEffect()) {
            return;
        }
        removeExpiredEntry(call.requestKey, nowNanos);
        Entry entry = entriesByRequestKey.computeIfAbsent(call.requestKey, _ -> new Entry());
        entry.additionNanos = nowNanos;
        if (entry.callIds.size() < MAX_CALLS_PER_REQUEST) {
            entry.callIds.add(call.callId);
        }
        if (entriesByRequestKey.size() > MAX_REQUEST_COUNT) {
            entriesByRequestKey.removeFirst();
        }
    }

    /** Takes a call that has just arrived, and returns the kind of error with which it must be refused, or null. */
    synchronized @Nullable ErrorKind checkCall(RoutedCall call) {
        removeExpiredEntry(call.requestKey, call.arrivalNanos);
        Entry entry = entriesByRequestKey.get(call.requestKey);
        if (entry == null || call.session.isRustClient()) {
            return null;
        }
        if (call.retryCount > 0) {
            entriesByRequestKey.remove(call.requestKey);
            return null;
        }
        long firstRefusalNanos =
                entry.firstRefusalNanosByConnectionId.getOrDefault(call.session.connectionId, call.arrivalNanos);
        entry.firstRefusalNanosByConnectionId.put(call.session.connectionId, firstRefusalNanos);
        if (call.arrivalNanos - firstRefusalNanos < RETRY_TIMEOUT.toNanos()) {
            return ErrorKind.RETRIABLE;
        }
        entry.callIds.removeFirstInt();
        if (entry.callIds.isEmpty()) {
            entriesByRequestKey.remove(call.requestKey);
        }
        return ErrorKind.IO;
    }

    private void removeExpiredEntry(long requestKey, long nowNanos) {
        Entry entry = entriesByRequestKey.get(requestKey);
        if (entry != null && nowNanos - entry.additionNanos >= ENTRY_LIFETIME.toNanos()) {
            entriesByRequestKey.remove(requestKey);
        }
    }
}

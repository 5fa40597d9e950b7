package org.keelfs.storage.node;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.keelfs.core.runtime.Clock;
import org.keelfs.storage.order.TokenLag;

/**
 * The time at which a node checks the expiry of block tokens: the earliest of its own wall clock and any that a metadata
 * server has had within a token's lifetime. So a token stays valid whichever clock is wrong or is corrected. Thread-safe.
 */
final class TokenClock implements Clock {
    /** Smaller differences between two offsets of a server come from delayed replies. */
    private static final long MIN_CORRECTION_MILLIS = 60_000;

    /** The lowest of all offsets, which applies until the monotonic time {@code expiryMillis}. */
    private record LowestOffset(long offsetMillis, long expiryMillis) {}

    private static final LowestOffset NO_OFFSET = new LowestOffset(Long.MAX_VALUE / 2, Long.MAX_VALUE);

    private final Clock localClock;

    private final long lifetimeMillis;

    /** Each server's wall time minus the local monotonic time. */
    private final Map<Integer, Long> offsetMillisByServer = new HashMap<>();

    /** The offsets that servers had earlier, and the monotonic time at which the last token of each expires. */
    private final NavigableMap<Long, Long> expiryMillisByOffset = new TreeMap<>();

    /** Clients' requests read this, so that they do not queue for the lock that heartbeats take (I12). */
    private volatile LowestOffset lowestOffset = NO_OFFSET;

    TokenClock(Clock localClock, Duration tokenLifetime) {
        this.localClock = localClock;
        this.lifetimeMillis = tokenLifetime.toMillis();
    }

    synchronized void recordServerTime(int serverIndex, long wallTimeMillis) {
        long monotonicMillis = getMonotonicMillis();
        Long previousOffsetMillis = offsetMillisByServer.put(serverIndex, wallTimeMillis - monotonicMillis);
        if (previousOffsetMillis != null) {
            // Higher offsets expire sooner, so they can never be the lowest.
            expiryMillisByOffset.tailMap(previousOffsetMillis).clear();
            expiryMillisByOffset.put(previousOffsetMillis, monotonicMillis + lifetimeMillis);
        }
        updateLowestOffset(monotonicMillis);
    }

    /** Returns the lag of the lowest earlier offset, unless a server still has that offset. */
    synchronized TokenLag getLag() {
        Map.Entry<Long, Long> lowest = expiryMillisByOffset.firstEntry();
        if (lowest == null
                || offsetMillisByServer.values().stream()
                        .anyMatch(offsetMillis -> offsetMillis < lowest.getKey() + MIN_CORRECTION_MILLIS)) {
            return TokenLag.NONE;
        }
        long localOffsetMillis = getLocalOffsetMillis();
        return new TokenLag(
                Math.ceilDiv(localOffsetMillis - lowest.getKey(), 1000),
                Math.ceilDiv(localOffsetMillis + lowest.getValue(), 1000));
    }

    /** Continues with the lag of this node's previous process, for at most one token lifetime. */
    synchronized void restoreLag(TokenLag lag) {
        if (!lag.equals(TokenLag.NONE)) {
            long localOffsetMillis = getLocalOffsetMillis();
            expiryMillisByOffset.put(
                    localOffsetMillis - lag.seconds() * 1000,
                    Math.min(lag.expirySeconds() * 1000 - localOffsetMillis, getMonotonicMillis() + lifetimeMillis));
            updateLowestOffset(getMonotonicMillis());
        }
    }

    @Override
    public long nowNanos() {
        return localClock.nowNanos();
    }

    @Override
    public long wallTimeMillis() {
        long monotonicMillis = getMonotonicMillis();
        LowestOffset lowest = lowestOffset;
        if (lowest.expiryMillis() < monotonicMillis) {
            lowest = updateLowestOffset(monotonicMillis);
        }
        return Math.min(localClock.wallTimeMillis(), monotonicMillis + lowest.offsetMillis());
    }

    private synchronized LowestOffset updateLowestOffset(long monotonicMillis) {
        while (!expiryMillisByOffset.isEmpty()
                && expiryMillisByOffset.firstEntry().getValue() < monotonicMillis) {
            expiryMillisByOffset.pollFirstEntry();
        }
        Map.Entry<Long, Long> earlier = expiryMillisByOffset.firstEntry();
        long offsetMillis = offsetMillisByServer.values().stream().reduce(NO_OFFSET.offsetMillis(), Math::min);
        LowestOffset lowest = earlier != null && earlier.getKey() < offsetMillis
                ? new LowestOffset(earlier.getKey(), earlier.getValue())
                : new LowestOffset(offsetMillis, Long.MAX_VALUE);
        lowestOffset = lowest;
        return lowest;
    }

    private long getLocalOffsetMillis() {
        return localClock.wallTimeMillis() - getMonotonicMillis();
    }

    private long getMonotonicMillis() {
        return Math.floorDiv(nowNanos(), 1_000_000);
    }
}

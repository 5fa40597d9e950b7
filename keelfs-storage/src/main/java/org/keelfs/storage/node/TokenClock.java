package org.keelfs.storage.node;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.keelfs.core.runtime.Clock;

/**
 * The time at which a node checks the expiry of block tokens: the earliest of its own wall clock and those of the metadata
 * servers. So a token that was just issued is valid whichever clock is wrong. Thread-safe.
 */
final class TokenClock implements Clock {
    private final Clock localClock;

    /** Each server's wall time minus the local monotonic time. */
    private final Map<Integer, Long> offsetMillisByServer = new ConcurrentHashMap<>();

    TokenClock(Clock localClock) {
        this.localClock = localClock;
    }

    void recordServerTime(int serverIndex, long wallTimeMillis) {
        offsetMillisByServer.put(serverIndex, wallTimeMillis - getMonotonicMillis());
    }

    @Override
    public long nowNanos() {
        return localClock.nowNanos();
    }

    @Override
    public long wallTimeMillis() {
        long monotonicMillis = getMonotonicMillis();
        long earliestMillis = localClock.wallTimeMillis();
        for (long offsetMillis : offsetMillisByServer.values()) {
            earliestMillis = Math.min(earliestMillis, monotonicMillis + offsetMillis);
        }
        return earliestMillis;
    }

    private long getMonotonicMillis() {
        return Math.floorDiv(nowNanos(), 1_000_000);
    }
}

package org.keelfs.core.token;

import java.time.Duration;
import org.keelfs.core.runtime.Clock;

/** Dates new tokens. It follows a backward jump of the wall clock only after storage nodes have had time to learn of it. Thread-safe. */
final class IssueClock {
    private static final long JUMP_DELAY_MILLIS = Duration.ofMinutes(10).toMillis();
    private static final long MIN_JUMP_MILLIS = 100;
    private static final long NO_JUMP = Long.MAX_VALUE;

    /** The wall time minus the monotonic time, and the monotonic time at which a lower value replaces it. */
    private record Offset(long millis, long expiryMillis) {}

    private final Clock clock;

    /** Threads race on its replacement without harm: the next call repeats a lost one. */
    private volatile Offset offset;

    IssueClock(Clock clock) {
        this.clock = clock;
        this.offset = new Offset(clock.wallTimeMillis() - getMonotonicMillis(), NO_JUMP);
    }

    long getTimeMillis() {
        long monotonicMillis = getMonotonicMillis();
        long measuredMillis = clock.wallTimeMillis() - monotonicMillis;
        Offset held = offset;
        if (measuredMillis > held.millis() || monotonicMillis >= held.expiryMillis()) {
            offset = new Offset(measuredMillis, NO_JUMP);
            return monotonicMillis + measuredMillis;
        }
        if (measuredMillis < held.millis() - MIN_JUMP_MILLIS && held.expiryMillis() == NO_JUMP) {
            offset = new Offset(held.millis(), monotonicMillis + JUMP_DELAY_MILLIS);
        }
        return monotonicMillis + held.millis();
    }

    private long getMonotonicMillis() {
        return Math.floorDiv(clock.nowNanos(), 1_000_000);
    }
}

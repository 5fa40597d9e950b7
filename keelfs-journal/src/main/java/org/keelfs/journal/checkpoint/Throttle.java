package org.keelfs.journal.checkpoint;

import java.time.Duration;
import org.keelfs.core.runtime.Clock;

/** Spaces transfers so that they average a given rate. */
final class Throttle {
    private final Clock clock;
    private final long bytesPerSecond;
    private long nextStartNanos;

    Throttle(Clock clock, long bytesPerSecond) {
        this.clock = clock;
        this.bytesPerSecond = bytesPerSecond;
        this.nextStartNanos = clock.nowNanos();
    }

    /** Accounts for a transfer of {@code byteCount} bytes, and returns how long it must wait. */
    Duration reserve(int byteCount) {
        long nowNanos = clock.nowNanos();
        long delayNanos = Math.max(0, nextStartNanos - nowNanos);
        nextStartNanos = nowNanos + delayNanos + byteCount * 1_000_000_000L / bytesPerSecond;
        return Duration.ofNanos(delayNanos);
    }
}

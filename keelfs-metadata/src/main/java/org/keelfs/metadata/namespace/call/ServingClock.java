package org.keelfs.metadata.namespace.call;

import java.time.Duration;
import org.keelfs.core.runtime.Clock;

/**
 * The time by which the server ages what it deletes on its own account. A wall clock can be wrong by days, so this is monotonic
 * time, and passes only while this server is active and accepts changes (I2).
 */
public final class ServingClock {
    /** It advances every second. A longer interval is an outage: safe mode, a pause, or a lost journal majority. */
    private static final Duration MAX_INTERVAL = Duration.ofMillis(1500);

    private final Clock clock;
    private final long startWallMillis;
    private final long startNanos;
    private long lastAdvanceNanos;
    private long servingNanos;
    private boolean quorumReached = true;

    public ServingClock(Clock clock) {
        this.clock = clock;
        startWallMillis = clock.wallTimeMillis();
        startNanos = clock.nowNanos();
        lastAdvanceNanos = startNanos;
    }

    /** Called when the server loses or regains its journal majority. */
    public void setQuorumReached(boolean quorumReached) {
        this.quorumReached = quorumReached;
    }

    /** Call it every second outside safe mode. */
    public void advanceTime() {
        long intervalNanos = clock.nowNanos() - lastAdvanceNanos;
        lastAdvanceNanos += intervalNanos;
        if (quorumReached && intervalNanos <= MAX_INTERVAL.toNanos()) {
            servingNanos += intervalNanos;
        }
    }

    /** Returns the serving time since this server became active. */
    public long getServingMillis() {
        return servingNanos / 1_000_000;
    }

    /** Returns the wall time without its forward jumps since this server became active. Thread-safe. */
    public long getEarliestWallMillis() {
        // Both terms of the steady time are rounded down.
        return Math.min(clock.wallTimeMillis(), getSteadyWallMillis() + 1);
    }

    /** Returns the wall time without its backward jumps since this server became active. Thread-safe. */
    public long getLatestWallMillis() {
        return Math.max(clock.wallTimeMillis(), getSteadyWallMillis());
    }

    private long getSteadyWallMillis() {
        return startWallMillis + (clock.nowNanos() - startNanos) / 1_000_000;
    }
}

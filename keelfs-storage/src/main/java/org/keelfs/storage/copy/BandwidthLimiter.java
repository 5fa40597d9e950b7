package org.keelfs.storage.copy;

import java.time.Duration;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.runtime.EventLoop;

/** Spaces out transfers that share one rate, in the order of their requests. Called on its event loop. */
public final class BandwidthLimiter {
    /** Unused time that can be made up later, so that timer and disk delays do not lower the rate. */
    private static final long BURST_NANOS = Duration.ofMillis(50).toNanos();

    private final Clock clock;
    private final EventLoop loop;
    private final double nanosPerByte;
    private long nextFreeNanos;

    public BandwidthLimiter(Clock clock, EventLoop loop, long bytesPerSecond) {
        this.clock = clock;
        this.loop = loop;
        nanosPerByte = 1e9 / (double) bytesPerSecond;
        nextFreeNanos = clock.nowNanos();
    }

    /** Charges {@code byteCount} bytes, and runs {@code transfer} on the loop when their turn has come, possibly at once. */
    public void runWhenAllowed(long byteCount, Runnable transfer) {
        long nowNanos = clock.nowNanos();
        long delayNanos = Math.max(nextFreeNanos - nowNanos, -BURST_NANOS);
        nextFreeNanos = nowNanos + delayNanos + (long) ((double) byteCount * nanosPerByte);
        if (delayNanos <= 0) {
            transfer.run();
        } else {
            loop.schedule(Duration.ofNanos(delayNanos), transfer);
        }
    }
}

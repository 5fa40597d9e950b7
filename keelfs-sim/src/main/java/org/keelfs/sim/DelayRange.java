package org.keelfs.sim;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** A distribution of delays in which most are near the minimum and one in 16 is uniform up to the maximum. */
record DelayRange(long minNanos, long maxNanos) {
    private static final int TAIL_RATIO = 16;

    DelayRange {
        if (minNanos < 1 || maxNanos < minNanos) {
            throw new IllegalArgumentException(
                    "expected 1 <= minNanos <= maxNanos, got " + minNanos + " and " + maxNanos);
        }
    }

    DelayRange(Duration min, Duration max) {
        this(Math.max(1, min.toNanos()), Math.max(1, max.toNanos()));
    }

    long drawNanos(RandomGenerator random) {
        long bits = random.nextLong();
        long spreadNanos = (bits & (TAIL_RATIO - 1)) == 0 ? maxNanos - minNanos : (maxNanos - minNanos) / TAIL_RATIO;
        return minNanos + Math.unsignedMultiplyHigh(bits, spreadNanos + 1);
    }
}

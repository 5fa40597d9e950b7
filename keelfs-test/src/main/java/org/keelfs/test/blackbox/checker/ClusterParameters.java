package org.keelfs.test.blackbox.checker;

import java.time.Duration;

/**
 * The settings of the tested cluster on which P3 and P5 depend.
 *
 * @param rackCount storage node {@code storage-i} is in rack {@code i mod rackCount}
 * @param absenceTimeout the time after which an absent node is declared lost
 * @param repairBytesPerSecond the repair bandwidth of one node
 */
public record ClusterParameters(int rackCount, Duration absenceTimeout, long repairBytesPerSecond) {
    /** The largest difference between the clocks of the clients and a storage node. */
    static final long CLOCK_SKEW_MICROS = 250_000;

    /** The longest time from a decision to the execution of its order: a paused node delays it. */
    static final long ORDER_DELAY_MICROS = 20_000_000;

    int getRack(String node) {
        return Integer.parseInt(node.substring(node.lastIndexOf('-') + 1)) % rackCount;
    }

    long getAbsenceTimeoutMicros() {
        return absenceTimeout.toNanos() / 1000;
    }
}

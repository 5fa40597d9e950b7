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

    private static final Duration REACTION_TIME = Duration.ofSeconds(10);
    private static final double BANDWIDTH_MARGIN = 1.25;

    /** Returns the time that P5 states for copying {@code missingBytes} among {@code runningNodeCount} nodes. */
    public Duration computeRepairTime(long missingBytes, int runningNodeCount) {
        double copySeconds = BANDWIDTH_MARGIN * missingBytes / repairBytesPerSecond / runningNodeCount;
        return absenceTimeout.plus(REACTION_TIME).plusMillis((long) (1000 * copySeconds));
    }

    /** Returns the parameters that apply to a node that an operator has declared lost. */
    ClusterParameters withoutAbsenceTimeout() {
        return new ClusterParameters(rackCount, Duration.ZERO, repairBytesPerSecond);
    }

    int getRack(String node) {
        return Integer.parseInt(node.substring(node.lastIndexOf('-') + 1)) % rackCount;
    }

    long getAbsenceTimeoutMicros() {
        return absenceTimeout.toNanos() / 1000;
    }
}

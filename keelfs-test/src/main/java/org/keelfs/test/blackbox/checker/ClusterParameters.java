package org.keelfs.test.blackbox.checker;

import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;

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

    /** The least that a missing replica counts for in P5's formula. */
    public static final long MIN_REPLICA_BYTES = 256 * 1024;

    private static final Duration REACTION_TIME = Duration.ofSeconds(10);
    private static final double BANDWIDTH_MARGIN = 1.25;

    /**
     * Returns the time that P5 states for copying {@code missingBytes}. With no more racks than a block's {@code target},
     * only the nodes of one rack take part.
     */
    public Duration computeRepairTime(long missingBytes, int target, List<String> runningNodes) {
        long nodeCount = rackCount > target
                ? runningNodes.size()
                : runningNodes.stream()
                        .collect(Collectors.groupingBy(this::getRack, Collectors.counting()))
                        .values()
                        .stream()
                        .min(Long::compare)
                        .orElse(1L);
        double copySeconds = BANDWIDTH_MARGIN * missingBytes / repairBytesPerSecond / nodeCount;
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

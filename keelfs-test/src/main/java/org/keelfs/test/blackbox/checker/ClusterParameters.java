package org.keelfs.test.blackbox.checker;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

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
    private static final double MIN_COPY_SECONDS = 0.04;

    /** The highest replication of the workload. */
    private static final int MAX_REPLICATION = 4;

    /** Returns the time that P5 states for copying replicas of {@code missingLengths} among {@code runningNodes}. */
    public Duration computeRepairTime(LongStream missingLengths, List<String> runningNodes) {
        double copySeconds = missingLengths
                .mapToDouble(length -> Math.max(MIN_COPY_SECONDS, (double) length / repairBytesPerSecond))
                .sum();
        // With few racks, the rack rule can send every copy to the smallest rack.
        long participantCount = rackCount > MAX_REPLICATION
                ? runningNodes.size()
                : Collections.min(runningNodes.stream()
                        .collect(Collectors.groupingBy(this::getRack, Collectors.counting()))
                        .values());
        return absenceTimeout.plus(REACTION_TIME).plusMillis((long)
                (1000 * BANDWIDTH_MARGIN * copySeconds / participantCount));
    }

    int getRack(String node) {
        return Integer.parseInt(node.substring(node.lastIndexOf('-') + 1)) % rackCount;
    }

    long getAbsenceTimeoutMicros() {
        return absenceTimeout.toNanos() / 1000;
    }
}

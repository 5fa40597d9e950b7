package org.keelfs.test.blackbox.history;

import java.util.List;

/**
 * An injected fault. Times are microseconds since the epoch.
 *
 * @param nodes the affected nodes; for a partition, those that are cut off from the clients
 * @param startMicros a time at or before the injection (for safe mode: after it was acknowledged)
 * @param endMicros a time at or after the undoing (for safe mode: before that was requested)
 */
public record Fault(Kind kind, List<String> nodes, long startMicros, long endMicros) {
    /** The time after a fault in which its nodes start and report. */
    private static final long RECOVERY_MICROS = 10_000_000;

    /** The kinds of fault. */
    public enum Kind {
        KILL,
        PAUSE,
        /** Also drops writes that were not synced. */
        POWER_LOSS,
        PARTITION,
        SLOW_DISK,
        /** The node returns with an empty disk, or with an earlier copy of its disk. */
        REPLACE,
        /** Bytes of replica files are changed while the node runs. */
        CORRUPTION,
        /** The file system that holds the node's data has no free space. */
        FULL_DISK,
        /** From before {@code admin maintenance start} until after its end. The node may be stopped meanwhile. */
        MAINTENANCE,
        /** From before {@code admin decommission start} until after its cancellation. */
        DRAINING,
        /** Within {@link #DRAINING}: from after {@code admin nodes} showed this state. The node may be stopped. */
        DECOMMISSIONED,
        /** Within a {@link #KILL}: from before {@code admin declare-lost} until the node is started again. */
        DECLARED_LOST,
        /** One step of a rolling restart: from before the node stops until the cluster is healthy. */
        ROLLING_RESTART,
        PLANNED_FAILOVER,
        MANUAL_SAFE_MODE
    }

    public boolean overlaps(long fromMicros, long untilMicros) {
        return startMicros <= untilMicros && fromMicros <= endMicros;
    }

    /** Returns whether the fault or the recovery from it overlaps the interval. Planned actions must disturb nothing. */
    public boolean mayDisturb(long fromMicros, long untilMicros) {
        boolean isPlanned = switch (kind) {
            case MAINTENANCE,
                    DRAINING,
                    DECOMMISSIONED,
                    DECLARED_LOST,
                    ROLLING_RESTART,
                    PLANNED_FAILOVER,
                    MANUAL_SAFE_MODE -> true;
            case KILL, PAUSE, POWER_LOSS, PARTITION, SLOW_DISK, REPLACE, CORRUPTION, FULL_DISK -> false;
        };
        return !isPlanned && overlaps(fromMicros - RECOVERY_MICROS, untilMicros);
    }

    public boolean affectsStorage() {
        return nodes.stream().anyMatch(Fault::isStorageNode);
    }

    public boolean affectsOnlyStorage() {
        return !nodes.isEmpty() && nodes.stream().allMatch(Fault::isStorageNode);
    }

    public static boolean isStorageNode(String node) {
        return node.startsWith("storage-");
    }
}

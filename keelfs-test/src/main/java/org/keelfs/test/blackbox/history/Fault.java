package org.keelfs.test.blackbox.history;

import java.util.List;

/**
 * An injected fault. Times are microseconds since the epoch.
 *
 * @param nodes the affected nodes; for a partition, those on its smaller side, and each storage node that it cuts off from a
 *     metadata server. A fault of a metadata machine also names its router.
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
        /** The nodes' packets are delayed or partly lost. */
        DELAY,
        SLOW_DISK,
        /** Writes to the node's disk block until the fault ends. */
        HUNG_DISK,
        /** The node returns with an empty disk or an earlier copy of its disk, or its volumes are removed while it runs. */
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
        MANUAL_SAFE_MODE,
        /** From before {@code admin balancer start} until after the balancer has ended. */
        BALANCING,
        /** Another user saturates the metadata server. */
        OVERLOAD,
        /** Within a {@link #KILL}: from after every metadata server has exited until before one is started. */
        NO_SERVER,
        /** Within a {@link #KILL} of storage nodes: a server is active in start-up safe mode, and no further report can come. */
        STALLED_REPORTS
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
                    MANUAL_SAFE_MODE,
                    BALANCING,
                    OVERLOAD,
                    NO_SERVER,
                    STALLED_REPORTS -> true;
            case KILL, PAUSE, POWER_LOSS, PARTITION, DELAY, SLOW_DISK, HUNG_DISK, REPLACE, CORRUPTION, FULL_DISK ->
                false;
        };
        return !isPlanned && overlapsWithRecovery(fromMicros, untilMicros);
    }

    public boolean overlapsWithRecovery(long fromMicros, long untilMicros) {
        return overlaps(fromMicros - RECOVERY_MICROS, untilMicros);
    }

    /** Returns whether the fault can delay a block report or a repair. */
    public boolean affectsReplication() {
        return switch (kind) {
            case BALANCING, OVERLOAD, NO_SERVER, STALLED_REPORTS -> false;
            default -> nodes.isEmpty() || !nodes.stream().allMatch(Fault::isRouter);
        };
    }

    public boolean restartsNodes() {
        return kind == Kind.KILL || kind == Kind.POWER_LOSS || kind == Kind.REPLACE;
    }

    public boolean affectsRouter() {
        return nodes.stream().anyMatch(Fault::isRouter);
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

    private static boolean isRouter(String node) {
        return node.startsWith("router-");
    }
}

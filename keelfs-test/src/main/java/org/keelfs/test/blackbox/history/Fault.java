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
    /** The kinds of fault. */
    public enum Kind {
        KILL,
        PAUSE,
        /** Also drops writes that were not synced. */
        POWER_LOSS,
        PARTITION,
        SLOW_DISK,
        /** The node returns with an empty disk. */
        REPLACE,
        PLANNED_FAILOVER,
        MANUAL_SAFE_MODE
    }

    public boolean overlaps(long fromMicros, long untilMicros) {
        return startMicros <= untilMicros && fromMicros <= endMicros;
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

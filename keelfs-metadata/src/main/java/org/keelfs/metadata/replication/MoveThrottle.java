package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.Duration;

/** Limits the balancer's bytes per second on each node, in one direction. Called on the apply thread. */
final class MoveThrottle {
    private static final long BURST_NANOS = Duration.ofSeconds(1).toNanos();

    private final ClusterView cluster;

    /** By node index, the time at which the node's started moves would end at the allowed rate. */
    private final Int2LongMap idleNanosByNode = new Int2LongOpenHashMap();

    MoveThrottle(ClusterView cluster) {
        this.cluster = cluster;
    }

    /** Returns the bytes that the node may start now. A node with any allowance may start one block of any length. */
    long getAllowedBytes(int nodeIndex, long bytesPerSecond) {
        return (long) ((double) (BURST_NANOS - getBacklogNanos(nodeIndex)) / 1e9 * (double) bytesPerSecond);
    }

    void recordMove(int nodeIndex, long length, long bytesPerSecond) {
        long durationNanos = (long) (1e9 * (double) RepairManager.getChargedBytes(length) / (double) bytesPerSecond);
        idleNanosByNode.put(nodeIndex, cluster.nowNanos() + getBacklogNanos(nodeIndex) + durationNanos);
    }

    private long getBacklogNanos(int nodeIndex) {
        return idleNanosByNode.containsKey(nodeIndex)
                ? Math.max(0, idleNanosByNode.get(nodeIndex) - cluster.nowNanos())
                : 0;
    }
}

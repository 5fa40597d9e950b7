package org.keelfs.metadata.placement;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The nodes that clients have dropped from their pipelines. Only a client can test its own path to a node, so this evidence
 * expires, later each time that it recurs. Called on the apply thread.
 */
final class ClientFailures {
    private static final int MIN_FAILURE_COUNT = 3;
    private static final long WINDOW_NANOS = Duration.ofSeconds(30).toNanos();
    private static final long MIN_HOLD_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long MAX_HOLD_NANOS = Duration.ofMinutes(5).toNanos();

    /** A client asks for another block as soon as it has abandoned one. */
    private static final long ABANDON_WINDOW_NANOS = Duration.ofSeconds(1).toNanos();

    private static final class NodeHistory {
        int failureCount;
        long firstFailureNanos;
        long holdNanos;
        long holdEndNanos;
    }

    private final Map<Integer, NodeHistory> historiesByNode = new HashMap<>();
    private final Map<Integer, Long> abandonNanosByNode = new HashMap<>();

    void recordAbandonedMember(int nodeIndex, long nowNanos) {
        abandonNanosByNode.put(nodeIndex, nowNanos);
    }

    /** A client excludes a node for minutes, so an exclusion counts only right after a block on that node was abandoned. */
    void recordExclusion(int nodeIndex, long nowNanos) {
        Long abandonNanos = abandonNanosByNode.remove(nodeIndex);
        if (abandonNanos != null && nowNanos - abandonNanos <= ABANDON_WINDOW_NANOS) {
            recordFailure(nodeIndex, nowNanos);
        }
    }

    void recordFailure(int nodeIndex, long nowNanos) {
        NodeHistory history = historiesByNode.computeIfAbsent(nodeIndex, _ -> new NodeHistory());
        if (nowNanos < history.holdEndNanos) {
            return;
        }
        if (history.failureCount == 0 || nowNanos - history.firstFailureNanos > WINDOW_NANOS) {
            history.failureCount = 0;
            history.firstFailureNanos = nowNanos;
        }
        if (++history.failureCount == MIN_FAILURE_COUNT) {
            boolean recurring = nowNanos - history.holdEndNanos < MAX_HOLD_NANOS;
            history.holdNanos = Math.clamp(recurring ? 2 * history.holdNanos : 0, MIN_HOLD_NANOS, MAX_HOLD_NANOS);
            history.holdEndNanos = nowNanos + history.holdNanos;
            history.failureCount = 0;
        }
    }

    /** Drops the evidence about a node whose failures have a known cause. */
    void clearNode(int nodeIndex) {
        historiesByNode.remove(nodeIndex);
    }

    boolean isSuspected(int nodeIndex, long nowNanos) {
        NodeHistory history = historiesByNode.get(nodeIndex);
        return history != null && nowNanos < history.holdEndNanos;
    }
}

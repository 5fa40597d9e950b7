package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds an append while a running holder of its block has yet to report (P3). The append would make that replica stale, and the client
 * or repair would replace it. Called on the apply thread.
 */
final class LateReportHolds {
    /** Together with a wait of {@link AppendHolds}, it is below the 30 s for which a call may wait. */
    private static final long MAX_HOLD_NANOS = Duration.ofSeconds(9).toNanos();

    private record Hold(long startNanos, List<Runnable> callbacks) {}

    private final ClusterView cluster;
    private final RepairEvidence evidence;
    private final NodeCounter nodeCounter;
    private final BlockAssessment assessment;
    private final Long2ObjectMap<Hold> holdsByBlockId = new Long2ObjectLinkedOpenHashMap<>();

    LateReportHolds(ClusterView cluster, RepairEvidence evidence, NodeCounter nodeCounter) {
        this.cluster = cluster;
        this.evidence = evidence;
        this.nodeCounter = nodeCounter;
        assessment = new BlockAssessment(cluster, evidence);
    }

    /** Returns whether an append to the closed block must wait. If so, a later task runs {@code callback} unless the epoch ends. */
    boolean tryHoldAppend(long blockId, Runnable callback) {
        if (!isReportDue(blockId)) {
            return false;
        }
        Hold hold = holdsByBlockId.computeIfAbsent(blockId, _ -> new Hold(cluster.nowNanos(), new ArrayList<>()));
        return !isExpired(hold) && hold.callbacks().add(callback);
    }

    /** Runs the callbacks of the holds that have ended. */
    void releaseAppends() {
        for (long blockId : holdsByBlockId.keySet().toLongArray()) {
            releaseAppends(blockId);
        }
    }

    void releaseAppends(long blockId) {
        Hold hold = holdsByBlockId.get(blockId);
        if (hold != null && (isExpired(hold) || cluster.safeMode().isOn() || !isReportDue(blockId))) {
            // The calls find the expired hold, and so start no other.
            List<Runnable> callbacks = List.copyOf(hold.callbacks());
            hold.callbacks().clear();
            callbacks.forEach(Runnable::run);
            if (hold.callbacks().isEmpty()) {
                holdsByBlockId.remove(blockId);
            }
        }
    }

    private boolean isExpired(Hold hold) {
        return cluster.nowNanos() - hold.startNanos() >= MAX_HOLD_NANOS;
    }

    private boolean isReportDue(long blockId) {
        IntList awaitedNodes = IntList.of(evidence.getAwaitedNodes(blockId));
        if (!assessment.assessBlock(blockId) || assessment.getShortfall() <= 0) {
            return false;
        }
        NodeCounts counts = nodeCounter.countNodes();
        return awaitedNodes.intStream().anyMatch(cluster.liveness()::isResponsive)
                || assessment
                        .findUnreportedNodes(counts, Integer.MAX_VALUE)
                        .intStream()
                        .anyMatch(nodeIndex -> isReporting(counts, nodeIndex));
    }

    private boolean isReporting(NodeCounts counts, int nodeIndex) {
        return cluster.liveness().isResponsive(nodeIndex)
                && (!counts.answeredNodes().get(nodeIndex)
                        || cluster.roster()
                                .hasVolume(
                                        cluster.roster().getNode(nodeIndex),
                                        volume -> !cluster.accounting().isVolumeAccounted(volume.index())
                                                && cluster.liveness().hasWorkingVolume(volume)));
    }
}

package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets the repair of a frequently appended block finish (P5). An append cancels its block's copies, and not every client adds a
 * pipeline member. So once that has happened, the next append waits for the next copy. If that takes too long, it starts a new block. Called on the apply thread.
 */
final class AppendHolds {
    /** Below the 30 s for which a call may wait. */
    private static final long MAX_HOLD_NANOS = Duration.ofSeconds(20).toNanos();

    /** A block's appends wait for at most {@link #MAX_HOLD_NANOS} in a period of this length, even if its copies never succeed. */
    private static final long PERIOD_NANOS = Duration.ofSeconds(60).toNanos();

    private static final class InterruptedRepair {
        final List<Runnable> callbacks = new ArrayList<>();

        /** The time of the interruption, or of the first hold if there has been one. */
        long startNanos;

        boolean hasHeld;

        InterruptedRepair(long startNanos) {
            this.startNanos = startNanos;
        }
    }

    private final ClusterView cluster;
    private final RepairEvidence evidence;
    private final CopyScheduler copies;
    private final Long2ObjectMap<InterruptedRepair> repairsByBlockId = new Long2ObjectLinkedOpenHashMap<>();

    AppendHolds(ClusterView cluster, RepairEvidence evidence, CopyScheduler copies) {
        this.cluster = cluster;
        this.evidence = evidence;
        this.copies = copies;
    }

    /** Returns whether an append to the closed block must wait. If so, a later task runs {@code callback} unless the epoch ends. */
    boolean tryHoldAppend(long blockId, Runnable callback) {
        InterruptedRepair repair = repairsByBlockId.get(blockId);
        if (repair == null || !isRepairRunning(blockId)) {
            return false;
        }
        if (!repair.hasHeld) {
            repair.hasHeld = true;
            repair.startNanos = cluster.nowNanos();
        }
        return mayHold(repair) && repair.callbacks.add(callback);
    }

    /** Returns false if an append has waited in vain for the block's repair, which is still running. */
    boolean mayReopenBlock(long blockId) {
        InterruptedRepair repair = repairsByBlockId.get(blockId);
        return repair == null || !repair.hasHeld || mayHold(repair) || !isRepairRunning(blockId);
    }

    /** Called while the block is still closed. */
    void recordReopening(long blockId) {
        if (isRepairRunning(blockId)) {
            repairsByBlockId.putIfAbsent(blockId, new InterruptedRepair(cluster.nowNanos()));
        }
    }

    /** Runs the callbacks of the holds that have ended. */
    void releaseAppends() {
        List<Runnable> callbacks = new ArrayList<>();
        repairsByBlockId.forEach((blockId, repair) -> {
            // The target of a finished copy can join the pipeline only after its incremental report.
            if (!repair.callbacks.isEmpty()
                    && (!mayHold(repair)
                            || (!isRepairRunning(blockId) && evidence.getAwaitedNodes(blockId).length == 0))) {
                callbacks.addAll(repair.callbacks);
                repair.callbacks.clear();
            }
        });
        repairsByBlockId
                .values()
                .removeIf(
                        repair -> repair.callbacks.isEmpty() && cluster.nowNanos() - repair.startNanos >= PERIOD_NANOS);
        callbacks.forEach(Runnable::run);
    }

    private boolean mayHold(InterruptedRepair repair) {
        return cluster.nowNanos() - repair.startNanos < MAX_HOLD_NANOS
                && !cluster.safeMode().isOn();
    }

    private boolean isRepairRunning(long blockId) {
        if (!copies.hasRunningCopy(blockId)) {
            return false;
        }
        BlockAssessment assessment = new BlockAssessment(cluster, evidence);
        return assessment.assessBlock(blockId) && assessment.getShortfall() > 0;
    }
}

package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.keelfs.core.BlockId;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.metadata.block.DistinctIntList;
import org.keelfs.metadata.order.OrderSender;

/**
 * The replicas that a delete order may still remove, or has removed without a report so far. An order that timed out
 * can still run, so only the node's answer ends an entry. The queries are thread-safe; the rest runs on the apply thread.
 */
final class PendingDeletions {
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    private final ClusterView cluster;
    private final NavigableMap<Integer, List<Deletion>> deletionsBySlot = new ConcurrentSkipListMap<>();

    PendingDeletions(ClusterView cluster) {
        this.cluster = cluster;
    }

    /** Adds an entry, which stays at least until its {@link Deletion#handleOutcome} is called. */
    Deletion addDeletion(long blockId, int nodeIndex, OrderSender orders) {
        Deletion deletion = new Deletion(blockId, nodeIndex, orders);
        deletionsBySlot
                .computeIfAbsent(BlockId.getSlot(blockId), _ -> new CopyOnWriteArrayList<>())
                .add(deletion);
        return deletion;
    }

    /** Ends all entries with their epoch. The next epoch's {@link ReportBarrier} covers their orders. */
    void clear() {
        deletionsBySlot.clear();
    }

    int getBlockCount() {
        return deletionsBySlot.size();
    }

    /** Returns the nodes whose replica is pending deletion. Call it before reading the block's replicas. */
    IntList getNodes(long blockId) {
        List<Deletion> deletions = deletionsBySlot.isEmpty() ? null : deletionsBySlot.get(BlockId.getSlot(blockId));
        return deletions == null
                ? IntList.of()
                : DistinctIntList.copyOf(IntArrayList.toList(deletions.stream()
                        .filter(deletion -> deletion.blockId == blockId)
                        .mapToInt(deletion -> deletion.nodeIndex)));
    }

    /** Returns a bit for each of the 64 slots from {@code firstSlot} on, which is set if the slot has an entry. */
    long getSlotBits(int firstSlot) {
        long slotBits = 0;
        if (!deletionsBySlot.isEmpty()) {
            for (int slot :
                    deletionsBySlot.subMap(firstSlot, firstSlot + Long.SIZE).keySet()) {
                slotBits |= 1L << (slot - firstSlot);
            }
        }
        return slotBits;
    }

    /** One delete order for one replica. */
    final class Deletion {
        private final long blockId;
        private final int nodeIndex;
        private final OrderSender orders;
        private boolean orderEnded;

        private Deletion(long blockId, int nodeIndex, OrderSender orders) {
            this.blockId = blockId;
            this.nodeIndex = nodeIndex;
            this.orders = orders;
        }

        /** Takes the outcome of the delete order. */
        void handleOutcome(Outcome outcome) {
            orderEnded = outcome != Outcome.OUTCOME_UNKNOWN;
            scheduleCheck();
        }

        private void scheduleCheck() {
            cluster.applyLoop().schedule(CHECK_INTERVAL, this::checkReplica);
        }

        private void checkReplica() {
            if (!deletionsBySlot
                    .getOrDefault(BlockId.getSlot(blockId), List.of())
                    .contains(this)) {
                return;
            }
            if (!cluster.blocks().exists(blockId)
                    || (orderEnded
                            && !IntList.of(cluster.locations().getCurrentNodes(blockId))
                                    .contains(nodeIndex))) {
                removeEntry();
            } else if (cluster.liveness().isResponsive(nodeIndex)
                    && !isVolumeAbsent()
                    && !cluster.safeMode().isOn()) {
                orders.sendConfirmOrder(
                        nodeIndex,
                        cluster.getVersion(blockId),
                        false,
                        result -> handleConfirmation(result.getOutcome()));
            } else {
                scheduleCheck();
            }
        }

        private boolean isVolumeAbsent() {
            return cluster.locations().getReplicas(blockId).stream()
                    .anyMatch(classified -> classified.nodeIndex() == nodeIndex
                            && !cluster.isVolumeStreaming(classified.replica().volumeIndex()));
        }

        /** A node refuses every earlier order once it has admitted a confirmation, which fails while a deletion runs. */
        private void handleConfirmation(Outcome outcome) {
            if (outcome == Outcome.OUTCOME_DONE) {
                removeEntry();
                return;
            }
            orderEnded |= outcome == Outcome.OUTCOME_NOT_FOUND
                    || outcome == Outcome.OUTCOME_MISMATCH
                    || outcome == Outcome.OUTCOME_VOLUME_UNAVAILABLE;
            scheduleCheck();
        }

        private void removeEntry() {
            List<Deletion> deletions = deletionsBySlot.get(BlockId.getSlot(blockId));
            if (deletions != null && deletions.remove(this) && deletions.isEmpty()) {
                deletionsBySlot.remove(BlockId.getSlot(blockId));
            }
        }
    }
}

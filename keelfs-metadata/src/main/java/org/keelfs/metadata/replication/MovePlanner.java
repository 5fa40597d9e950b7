package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.BlockId;
import org.keelfs.metadata.block.Verdict;
import org.keelfs.metadata.membership.RosterNode;

/**
 * Chooses one round of the balancer's moves, on a worker. Its results are hints, which the apply thread checks again.
 *
 * <p>A replica moves to a volume of another node that is emptier by more than the threshold, and is not the fuller one
 * afterwards. So each move lowers the sum of used bytes squared over capacity, and a run ends. No move lowers a block's
 * number of racks.
 */
final class MovePlanner {
    private static final Comparator<VolumeUsage> EMPTIEST_FIRST = Comparator.comparingDouble(VolumeUsage::getShare);

    /**
     * What a round may do.
     *
     * @param threshold the tolerated difference between two shares, from 0 to 1
     * @param acrossMeanOnly whether sources must be above the mean and targets below it, so that no byte moves twice
     * @param sendableBytes by node index; a node takes part while its entry is positive. The planner subtracts from it.
     * @param receivableBytes the same for targets
     */
    record Limits(
            double threshold,
            boolean acrossMeanOnly,
            int maxMoveCount,
            Int2LongOpenHashMap sendableBytes,
            Int2LongOpenHashMap receivableBytes) {}

    /** The chosen moves, and the number of slots that were searched for them. */
    record Plan(List<ReplicaMove> moves, int visitedSlotCount) {}

    private final ClusterView cluster;
    private final Limits limits;
    private final Int2ObjectMap<VolumeUsage> sourcesByVolume = new Int2ObjectOpenHashMap<>();

    /** Each list is emptiest first, and none is empty. */
    private final Int2ObjectMap<List<VolumeUsage>> targetsByRack = new Int2ObjectOpenHashMap<>();

    private final IntArrayList volumeIndexes = new IntArrayList();
    private final double meanShare;
    private double lowestTargetShare;

    MovePlanner(ClusterView cluster, Limits limits, List<ReplicaMove> activeMoves) {
        this.cluster = cluster;
        this.limits = limits;
        List<VolumeUsage> usages = VolumeUsage.listVolumes(cluster);
        meanShare = VolumeUsage.computeMeanShare(usages);
        // A heartbeat may already include an active move. Counting it twice is harmless unless a volume changes
        // direction.
        Int2LongOpenHashMap pendingBytesByVolume = new Int2LongOpenHashMap();
        for (ReplicaMove move : activeMoves) {
            pendingBytesByVolume.addTo(move.source().index(), -move.version().getLength());
            pendingBytesByVolume.addTo(move.target().index(), move.version().getLength());
        }
        for (VolumeUsage usage : usages) {
            long pendingBytes = pendingBytesByVolume.get(usage.volume.index());
            usage.usedBytes += pendingBytes;
            usage.availableBytes -= Math.max(0, pendingBytes);
            if (pendingBytes <= 0) {
                sourcesByVolume.put(usage.volume.index(), usage);
            }
            if (pendingBytes >= 0) {
                targetsByRack
                        .computeIfAbsent(usage.node.rackIndex(), _ -> new ArrayList<>())
                        .add(usage);
            }
        }
        Arrays.stream(targetsByRack.keySet().toIntArray()).forEach(this::updateTargets);
    }

    /** Searches up to {@code maxSlotCount} slots in cyclic order from {@code firstSlot}, or all if no volumes differ enough. */
    Plan planMoves(int firstSlot, int maxSlotCount) {
        int slotCount = cluster.blocks().getSlotCount();
        List<ReplicaMove> moves = new ArrayList<>();
        if (sourcesByVolume.values().stream().noneMatch(this::isSource)) {
            return new Plan(moves, slotCount);
        }
        int visitedCount = 0;
        while (visitedCount < Math.min(slotCount, maxSlotCount)
                && moves.size() < limits.maxMoveCount()
                && !targetsByRack.isEmpty()) {
            long blockId = cluster.blocks().getBlockIdAt((firstSlot + visitedCount++) % slotCount);
            ReplicaMove move = cluster.isClosed(blockId) ? planMove(blockId) : null;
            if (move != null) {
                moves.add(move);
            }
        }
        return new Plan(moves, visitedCount);
    }

    private @Nullable ReplicaMove planMove(long blockId) {
        cluster.locations().collectCurrentVolumes(blockId, volumeIndexes);
        long length = cluster.blocks().getLength(blockId);
        int slot = BlockId.getSlot(blockId);
        if (length == 0
                || (cluster.locations().findIrregularSlot(slot, slot + 1) >= 0 && hasImmovableReplica(blockId))
                || countStayingReplicas(_ -> true) != cluster.blocks().getReplication(blockId)) {
            return null;
        }
        VolumeUsage bestSource = null;
        VolumeUsage bestTarget = null;
        for (int position = 0; position < volumeIndexes.size(); position++) {
            VolumeUsage source = sourcesByVolume.get(volumeIndexes.getInt(position));
            if (source != null
                    && isSource(source)
                    && (bestSource == null || source.getShare() > bestSource.getShare())) {
                VolumeUsage target = findTarget(source, length);
                if (target != null) {
                    bestSource = source;
                    bestTarget = target;
                }
            }
        }
        if (bestSource == null || bestTarget == null) {
            return null;
        }
        recordMove(bestSource, bestTarget, length);
        return new ReplicaMove(cluster.getVersion(blockId), bestSource.volume, bestTarget.volume);
    }

    /** A replica that is not current can make the copy fail, or decide its volume. One that a newer backup needs is not deleted. */
    private boolean hasImmovableReplica(long blockId) {
        return !cluster.locations().findNodesWithNewerReplica(blockId).isEmpty()
                || cluster.locations().getReplicas(blockId).stream()
                        .anyMatch(classified ->
                                classified.replica().blockId() == blockId && classified.verdict() != Verdict.CURRENT);
    }

    private @Nullable VolumeUsage findTarget(VolumeUsage source, long length) {
        VolumeUsage best = null;
        int sourceRackReplicaCount = countStayingReplicas(node -> node.rackIndex() == source.node.rackIndex());
        double shareLimit = source.getShare() - limits.threshold();
        for (List<VolumeUsage> targets : targetsByRack.values()) {
            int rackIndex = targets.getFirst().node.rackIndex();
            if (rackIndex != source.node.rackIndex()
                    && countStayingReplicas(node -> node.rackIndex() == rackIndex) >= sourceRackReplicaCount) {
                continue;
            }
            for (int index = 0; index < targets.size() && targets.get(index).getShare() < shareLimit; index++) {
                VolumeUsage target = targets.get(index);
                if (target.availableBytes >= length
                        && target.getShareAfterAdding(length) <= source.getShareAfterAdding(-length)
                        && !hasHolder(node -> node.index() == target.node.index())) {
                    best = target;
                    shareLimit = target.getShare();
                }
            }
        }
        return best;
    }

    private void recordMove(VolumeUsage source, VolumeUsage target, long length) {
        source.usedBytes -= length;
        target.usedBytes += length;
        target.availableBytes -= length;
        limits.sendableBytes().addTo(source.node.index(), -RepairManager.getChargedBytes(length));
        limits.receivableBytes().addTo(target.node.index(), -RepairManager.getChargedBytes(length));
        sourcesByVolume.remove(target.volume.index());
        List<VolumeUsage> sourceRackTargets = targetsByRack.get(source.node.rackIndex());
        if (sourceRackTargets != null && sourceRackTargets.remove(source)) {
            updateTargets(source.node.rackIndex());
        }
        updateTargets(target.node.rackIndex());
    }

    private void updateTargets(int rackIndex) {
        targetsByRack.computeIfPresent(rackIndex, (_, targets) -> {
            targets.removeIf(target -> limits.receivableBytes().get(target.node.index()) <= 0
                    || (limits.acrossMeanOnly() && target.getShare() >= meanShare));
            targets.sort(EMPTIEST_FIRST);
            return targets.isEmpty() ? null : targets;
        });
        lowestTargetShare = targetsByRack.values().stream()
                .mapToDouble(targets -> targets.getFirst().getShare())
                .min()
                .orElse(Double.POSITIVE_INFINITY);
    }

    private boolean isSource(VolumeUsage usage) {
        return usage.getShare() - lowestTargetShare > limits.threshold()
                && (!limits.acrossMeanOnly() || usage.getShare() > meanShare)
                && limits.sendableBytes().get(usage.node.index()) > 0;
    }

    private int countStayingReplicas(Predicate<RosterNode> condition) {
        int count = 0;
        for (int position = 0; position < volumeIndexes.size(); position++) {
            RosterNode holder = getHolder(position);
            count += condition.test(holder) && !BlockAssessment.isLeaving(holder) ? 1 : 0;
        }
        return count;
    }

    private boolean hasHolder(Predicate<RosterNode> condition) {
        for (int position = 0; position < volumeIndexes.size(); position++) {
            if (condition.test(getHolder(position))) {
                return true;
            }
        }
        return false;
    }

    private RosterNode getHolder(int position) {
        return cluster.roster().getNode(cluster.roster().getNodeIndexOfVolume(volumeIndexes.getInt(position)));
    }
}

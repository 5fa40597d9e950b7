package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.BlockId;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.block.Verdict;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.membership.RosterVolume;
import org.keelfs.metadata.proto.ServiceState;

/**
 * The repair gate: how one closed block stands against its target. An instance is reused from block to block by one
 * thread, without allocating. Off the apply thread its answers are only hints.
 */
final class BlockAssessment {
    private final ClusterView cluster;
    private final RepairEvidence evidence;
    private final BitSet presumedAbsentVolumes;
    private final IntArrayList volumeIndexes = new IntArrayList();
    private final IntArrayList rackIndexes = new IntArrayList();
    private final IntArrayList countedNodes = new IntArrayList();
    private final IntArrayList leavingNodes = new IntArrayList();
    private final IntArrayList presentNodes = new IntArrayList();
    private final KnownHolders holders;
    private IntList newerNodes = IntList.of();
    private long blockId;
    private int target;
    private int absentCount;
    private boolean hasReplicaOnLostVolume;
    private boolean hasUnseenRemoval;

    BlockAssessment(ClusterView cluster, RepairEvidence evidence) {
        this(cluster, evidence, new BitSet(0));
    }

    /** Creates an assessment that also takes {@code presumedAbsentVolumes} for absent. */
    BlockAssessment(ClusterView cluster, RepairEvidence evidence, BitSet presumedAbsentVolumes) {
        this.presumedAbsentVolumes = presumedAbsentVolumes;
        this.cluster = cluster;
        this.evidence = evidence;
        holders = new KnownHolders(cluster, evidence.getUnreportedReplicas());
    }

    /** Assesses a block, and returns false if it is open or does not exist. */
    boolean assessBlock(long assessedBlockId) {
        if (!cluster.isClosed(assessedBlockId)) {
            return false;
        }
        blockId = assessedBlockId;
        target = cluster.blocks().getReplication(blockId);
        absentCount = 0;
        presentNodes.clear();
        hasReplicaOnLostVolume = false;
        rackIndexes.clear();
        countedNodes.clear();
        leavingNodes.clear();
        IntList deletingNodes = evidence.getPendingDeletions().getNodes(blockId);
        cluster.locations().collectCurrentVolumes(blockId, volumeIndexes);
        for (int position = 0; position < volumeIndexes.size(); position++) {
            RosterVolume volume = cluster.roster().getVolume(volumeIndexes.getInt(position));
            RosterNode node = cluster.roster().getNode(volume.nodeIndex());
            boolean present = isPresent(volume, presumedAbsentVolumes) && !deletingNodes.contains(node.index());
            if (present) {
                addDistinct(presentNodes, node.index());
            }
            hasReplicaOnLostVolume |= volume.isLost();
            if (isLeaving(node)) {
                addDistinct(leavingNodes, node.index());
            } else if (addDistinct(countedNodes, node.index())) {
                addDistinct(rackIndexes, node.rackIndex());
                absentCount += present ? 0 : 1;
            }
        }
        newerNodes = cluster.locations().findNodesWithNewerReplica(blockId);
        if (!newerNodes.isEmpty()) {
            target = Math.max(target, (int)
                    newerNodes.intStream().filter(countedNodes::contains).count());
        }
        return true;
    }

    /** A lost volume is not present either: its replicas stay in the map until a worker has removed them. */
    static boolean isPresent(RosterVolume volume, BitSet presumedAbsentVolumes) {
        return volume.presence() == RosterVolume.Presence.PRESENT && !presumedAbsentVolumes.get(volume.index());
    }

    static boolean isLeaving(RosterNode node) {
        return node.serviceState() == ServiceState.DRAINING || node.serviceState() == ServiceState.DECOMMISSIONED;
    }

    long getBlockId() {
        return blockId;
    }

    /** Returns the nodes whose replica a newer backup may need. No trim deletes one, so the target is at least their number. */
    IntList getNewerNodes() {
        return newerNodes;
    }

    int getTarget() {
        return target;
    }

    /** Returns the nodes whose current replica counts toward the target, whether they are reachable or not. */
    IntList getCountedNodes() {
        return countedNodes;
    }

    /** Returns the racks of {@link #getCountedNodes}. */
    IntList getCountedRacks() {
        return rackIndexes;
    }

    /** Returns the draining nodes with a current replica, which is a source for copies but does not count. */
    IntList getLeavingNodes() {
        return leavingNodes;
    }

    int getReplicaCount() {
        return countedNodes.size() + leavingNodes.size();
    }

    /** Returns whether the block has its target if the replicas of nodes that are still draining count. */
    boolean hasTargetWithDrainingNodes() {
        return leavingNodes
                        .intStream()
                        .filter(nodeIndex ->
                                cluster.roster().getNode(nodeIndex).serviceState() == ServiceState.DRAINING)
                        .count()
                >= getShortfall();
    }

    /** Returns whether a present volume has a current replica, counted or not. */
    boolean hasPresentReplica() {
        return !presentNodes.isEmpty();
    }

    /** Returns the nodes with a current replica on a present volume, counted or not. */
    IntList getPresentNodes() {
        return presentNodes;
    }

    /** Returns whether a replica is on a volume whose loss is journaled, and whose return is not. */
    boolean hasReplicaOnLostVolume() {
        return hasReplicaOnLostVolume;
    }

    /** Returns how many counted replicas are on absent volumes, or pending deletion. */
    int getAbsentCount() {
        return absentCount;
    }

    /** Returns how many counted replicas an order of an earlier epoch may delete without this server's knowledge. */
    int countUnansweredNodes(NodeCounts counts) {
        int unansweredCount = 0;
        for (int position = 0; position < countedNodes.size(); position++) {
            unansweredCount += counts.answeredNodes().get(countedNodes.getInt(position)) ? 0 : 1;
        }
        return unansweredCount;
    }

    /** Returns the target minus the counted replicas, which is negative if there are too many. */
    int getShortfall() {
        return target - countedNodes.size();
    }

    /** Returns whether the block's bound is the number of its current replicas, and includes all of them. */
    boolean hasExactBound() {
        return cluster.blocks().getReplicaBound(blockId) == getReplicaCount() && !hasUncountedReplica();
    }

    /** Returns whether a replica is on a volume that is returning from a loss or a failure. */
    boolean hasUncountedReplica() {
        BitSet uncountedVolumes = cluster.accounting().getUncountedVolumes().getVolumes();
        return !uncountedVolumes.isEmpty() && hasReplicaOn(uncountedVolumes);
    }

    /** Returns whether one of {@code volumes} holds a current or corrupt replica. */
    boolean hasReplicaOn(BitSet volumes) {
        for (int position = 0; position < volumeIndexes.size(); position++) {
            if (volumes.get(volumeIndexes.getInt(position))) {
                return true;
            }
        }
        return findOutdatedReplicas().stream()
                .anyMatch(classified -> volumes.get(classified.replica().volumeIndex()));
    }

    /** Returns how many replicas the block can have on possible holders, beside those that are reported or on {@code expectedNodes}. */
    int countUnreportedReplicas(NodeCounts counts, IntList expectedNodes) {
        holders.reset(blockId, counts.answeredNodes());
        for (int position = 0; position < volumeIndexes.size(); position++) {
            holders.addReplica(volumeIndexes.getInt(position), false);
        }
        for (ClassifiedReplica classified : findOutdatedReplicas()) {
            if (classified.verdict() == Verdict.CORRUPT && cluster.locations().isBounded(classified.replica())) {
                holders.addReplica(classified.replica().volumeIndex(), true);
            }
        }
        for (int position = 0; position < expectedNodes.size(); position++) {
            holders.addExpectedNode(expectedNodes.getInt(position));
        }
        int allowedCount = evidence.getUnreportedReplicas().countReplicas(blockId, holders);
        // A node that has returned from a loss can be unconfirmed without being a possible holder.
        int nodeCount =
                counts.possibleHolderCount() + holders.getUnconfirmedCount() + holders.getUnconfirmedCorruptCount();
        hasUnseenRemoval = allowedCount > nodeCount;
        return Math.min(allowedCount, nodeCount);
    }

    /** Returns whether the last {@link #countUnreportedReplicas} was limited by the number of nodes, and not by the bound. */
    boolean hasUnseenRemoval() {
        return hasUnseenRemoval;
    }

    /** Returns the lowest bound that is certain, or {@link BlockTable#UNKNOWN_BOUND} while every possible holder may have a replica. */
    int computeBound(NodeCounts counts, IntList expectedNodes) {
        int unreportedCount = countUnreportedReplicas(counts, expectedNodes);
        return unreportedCount > 0
                        && unreportedCount >= counts.possibleHolderCount()
                        && cluster.blocks().getReplicaBound(blockId) == BlockTable.UNKNOWN_BOUND
                ? BlockTable.UNKNOWN_BOUND
                : holders.getBoundedNodes().size() + holders.getUncountedCount() + unreportedCount;
    }

    /** Returns the copies that the gate allows, before running copies and awaited incremental reports are subtracted. */
    int getDeficit(NodeCounts counts) {
        int shortfall = getShortfall();
        if (shortfall <= 0 || counts.possibleHolderCount() == 0) {
            return Math.max(0, shortfall);
        }
        int unreportedCount = countUnreportedReplicas(counts, IntList.of());
        return Math.max(0, shortfall - Math.max(0, unreportedCount - holders.getUnconfirmedCount()));
    }

    /** Returns whether the block has its target on fewer racks than it could, and no unreported replica can change that. */
    boolean needsAnotherRack(NodeCounts counts) {
        return getShortfall() == 0
                && newerNodes.isEmpty()
                && rackIndexes.size() < target
                && countWritableRacks(counts) < counts.writableRacks().size()
                && counts.possibleHolderCount() == 0
                && counts.allNodesAnswered()
                && !counts.rackReturning();
    }

    private int countWritableRacks(NodeCounts counts) {
        int rackCount = 0;
        for (int position = 0; position < rackIndexes.size(); position++) {
            rackCount += counts.writableRacks().contains(rackIndexes.getInt(position)) ? 1 : 0;
        }
        return rackCount;
    }

    /** Returns the stale and corrupt replicas on nodes that have no current one. */
    List<ClassifiedReplica> findOutdatedReplicas() {
        int slot = BlockId.getSlot(blockId);
        if (cluster.locations().findIrregularSlot(slot, slot + 1) < 0) {
            return List.of();
        }
        List<ClassifiedReplica> replicas = cluster.locations().getReplicas(blockId);
        replicas.removeIf(
                classified -> (classified.verdict() != Verdict.STALE && classified.verdict() != Verdict.CORRUPT)
                        || countedNodes.contains(classified.nodeIndex())
                        || leavingNodes.contains(classified.nodeIndex()));
        return replicas;
    }

    /** Returns the leaving nodes whose replica can still be reinstated, or is newer than the metadata. */
    IntStream streamRecoverableHolders() {
        return cluster.locations().getReplicas(blockId).stream()
                .filter(classified ->
                        classified.verdict() == Verdict.UNKNOWN || classified.verdict() == Verdict.CORRUPT)
                .mapToInt(ClassifiedReplica::nodeIndex)
                .filter(nodeIndex -> isLeaving(cluster.roster().getNode(nodeIndex)));
    }

    /** Returns null if there is nothing to copy or delete. */
    @Nullable
    RepairPriority findPriority(NodeCounts counts) {
        if (getShortfall() > 0) {
            return getDeficit(counts) > 0 && getReplicaCount() > 0
                    ? RepairPriority.ofReplicaCount(getReplicaCount())
                    : null;
        }
        return getShortfall() < 0
                        || needsAnotherRack(counts)
                        || !findOutdatedReplicas().isEmpty()
                ? RepairPriority.CLEANUP
                : null;
    }

    private static boolean addDistinct(IntArrayList values, int value) {
        return !values.contains(value) && values.add(value);
    }
}

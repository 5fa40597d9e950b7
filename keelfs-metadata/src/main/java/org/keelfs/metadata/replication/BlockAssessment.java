package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.BlockId;
import org.keelfs.core.report.proto.ReplicaStatus;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.block.DistinctIntList;
import org.keelfs.metadata.block.HolderDecoder;
import org.keelfs.metadata.block.HolderDigest;
import org.keelfs.metadata.block.Replica;
import org.keelfs.metadata.block.Verdict;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.membership.RosterVolume;
import org.keelfs.metadata.proto.ServiceState;

/**
 * The repair gate: how one closed block stands against its target. An instance is reused from block to block by one
 * thread, without allocating. Off the apply thread its answers are only hints.
 */
final class BlockAssessment {
    /** The work for a block with more replicas is limited separately, because each of its events costs as much as many blocks. */
    static final int MAX_USUAL_REPLICA_COUNT = 16;

    private final ClusterView cluster;
    private final RepairEvidence evidence;
    private final BitSet presumedAbsentVolumes;
    private final IntArrayList volumeIndexes = new IntArrayList();
    private final DistinctIntList rackIndexes = new DistinctIntList();
    private final DistinctIntList countedNodes = new DistinctIntList();
    private final DistinctIntList leavingNodes = new DistinctIntList();
    private final DistinctIntList presentNodes = new DistinctIntList();
    private final DistinctIntList holderNodes = new DistinctIntList();
    private final DistinctIntList likelyNodes = new DistinctIntList();
    private final DistinctIntList unreportedNodes = new DistinctIntList();
    private final HolderDecoder decoder = new HolderDecoder();
    private IntList newerNodes = IntList.of();
    private long blockId;
    private int target;
    private int absentCount;
    private boolean hasReplicaOnLostVolume;
    private boolean hasKeptUndecodedDigest;

    BlockAssessment(ClusterView cluster, RepairEvidence evidence) {
        this(cluster, evidence, new BitSet(0));
    }

    /** Creates an assessment that also takes {@code presumedAbsentVolumes} for absent. A lost one among them is returning. */
    BlockAssessment(ClusterView cluster, RepairEvidence evidence, BitSet presumedAbsentVolumes) {
        this.presumedAbsentVolumes = presumedAbsentVolumes;
        this.cluster = cluster;
        this.evidence = evidence;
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
            int volumeIndex = volumeIndexes.getInt(position);
            RosterNode node = cluster.roster().getNode(cluster.roster().getNodeIndexOfVolume(volumeIndex));
            boolean present = !presumedAbsentVolumes.get(volumeIndex) && !deletingNodes.contains(node.index());
            if (!cluster.roster().isVolumePresent(volumeIndex)) {
                RosterVolume volume = cluster.roster().getVolume(volumeIndex);
                present &= cluster.accounting().isPresent(volume);
                hasReplicaOnLostVolume |= volume.isLost();
            }
            if (present) {
                presentNodes.add(node.index());
            }
            if (isLeaving(node)) {
                leavingNodes.add(node.index());
            } else if (countedNodes.add(node.index())) {
                rackIndexes.add(node.rackIndex());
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

    /** The replicas of a volume that has just been declared lost stay in the map until a worker has removed them. */
    static boolean isPresent(ClusterView cluster, RosterVolume volume, BitSet presumedAbsentVolumes) {
        return cluster.accounting().isPresent(volume) && !presumedAbsentVolumes.get(volume.index());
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
        int drainingCount = 0;
        for (int position = 0; position < leavingNodes.size(); position++) {
            RosterNode node = cluster.roster().getNode(leavingNodes.getInt(position));
            drainingCount += node.serviceState() == ServiceState.DRAINING ? 1 : 0;
        }
        return drainingCount >= getShortfall();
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

    /** Returns whether the block's digest names exactly the nodes that have reported a current replica. */
    boolean hasExactDigest() {
        holderNodes.clear();
        holderNodes.addAllAbsent(countedNodes);
        holderNodes.addAllAbsent(leavingNodes);
        return HolderDigest.computeDigest(holderNodes) == cluster.blocks().getHolderDigest(blockId)
                && !hasUnflaggedShorterReplica();
    }

    /** Returns whether the previous release can have dropped a returning replica from the block's bound. Only for feature version 4. */
    boolean mayExceedReplicaBound() {
        return cluster.blocks().getReplicaBound(blockId) != BlockTable.ALL_NODES_BOUND && hasUncountedReplica();
    }

    /**
     * Returns the digest of the nodes that have reported a replica, of {@code expectedNodes} and {@code addedNodes}, and of the possible
     * holders that the journaled digest names.
     *
     * @param expectedNodes pipeline members and copy targets whose report is due
     * @param denyingNodes nodes that have just said that they have no replica
     * @param addedNodes copy targets that the journaled digest lacks
     */
    int computeDigest(NodeCounts counts, IntList expectedNodes, IntList denyingNodes, IntList addedNodes) {
        hasKeptUndecodedDigest = false;
        if (hasUnflaggedShorterReplica()) {
            return HolderDigest.UNKNOWN;
        }
        collectReportedHolders();
        holderNodes.addAllAbsent(expectedNodes);
        PossibleHolders possibleHolders = counts.possibleHolders();
        if (!possibleHolders.isEmpty()) {
            IntList namedNodes = decodeDigest(possibleHolders, denyingNodes);
            if (namedNodes == null || isUnionTooLarge(counts, namedNodes)) {
                // Later reports can make the digest decodable, so it must not lack a node.
                hasKeptUndecodedDigest = addedNodes.isEmpty() && (holderNodes.isEmpty() || !hasUncountedReplica());
                return hasKeptUndecodedDigest ? cluster.blocks().getHolderDigest(blockId) : HolderDigest.UNKNOWN;
            }
            for (int position = 0; position < namedNodes.size(); position++) {
                int nodeIndex = namedNodes.getInt(position);
                if (mayHoldUnreportedReplica(counts, nodeIndex) && !denyingNodes.contains(nodeIndex)) {
                    holderNodes.add(nodeIndex);
                }
            }
        }
        holderNodes.addAllAbsent(addedNodes);
        return HolderDigest.computeDigest(holderNodes);
    }

    /** Returns whether the last {@link #computeDigest} has returned the journaled digest, because it could not decode it. */
    boolean hasKeptUndecodedDigest() {
        return hasKeptUndecodedDigest;
    }

    /**
     * Returns up to {@code maxCount} possible holders whose unreported replica would count toward the target. The list is valid until
     * the next call.
     */
    IntList findUnreportedNodes(NodeCounts counts, int maxCount) {
        unreportedNodes.clear();
        PossibleHolders possibleHolders = counts.possibleHolders();
        if (possibleHolders.isEmpty()) {
            return unreportedNodes;
        }
        collectReportedHolders();
        IntList namedNodes =
                !cluster.hasHolderDigests() && evidence.getBounds().areAllHoldersKnown(blockId, getReplicaCount())
                        ? holderNodes
                        : decodeDigest(possibleHolders, IntList.of());
        for (int position = 0; namedNodes != null && position < namedNodes.size(); position++) {
            addUnreportedNode(counts, namedNodes.getInt(position), maxCount);
        }
        BitSet unnamedNodes = namedNodes == null ? possibleHolders.nodes() : possibleHolders.restoredNodes();
        for (int nodeIndex = unnamedNodes.nextSetBit(0);
                nodeIndex >= 0 && unreportedNodes.size() < maxCount;
                nodeIndex = unnamedNodes.nextSetBit(nodeIndex + 1)) {
            addUnreportedNode(counts, nodeIndex, maxCount);
        }
        return unreportedNodes;
    }

    /** Returns the copies that the gate allows, before running copies and awaited incremental reports are subtracted. */
    int getDeficit(NodeCounts counts) {
        int shortfall = getShortfall();
        return shortfall <= 0
                ? 0
                : shortfall - findUnreportedNodes(counts, shortfall).size();
    }

    /** Returns whether the block has its target on fewer racks than it could, and no unreported replica can change that. */
    boolean needsAnotherRack(NodeCounts counts) {
        return getShortfall() == 0
                && newerNodes.isEmpty()
                && rackIndexes.size() < target
                && countWritableRacks(counts) < counts.writableRacks().size()
                && counts.possibleHolders().isEmpty()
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

    /** Returns whether a replica is on a volume whose replicas the journal may not allow for yet. */
    private boolean hasUncountedReplica() {
        BitSet uncountedVolumes = cluster.accounting().getUncountedVolumes().getVolumes();
        if (uncountedVolumes.isEmpty()) {
            return false;
        }
        for (int position = 0; position < volumeIndexes.size(); position++) {
            if (uncountedVolumes.get(volumeIndexes.getInt(position))) {
                return true;
            }
        }
        return findOutdatedReplicas().stream()
                .anyMatch(
                        classified -> uncountedVolumes.get(classified.replica().volumeIndex()));
    }

    /** An append of feature version 4 can have left such a replica. A seal would make it current, and keep the digest. */
    private boolean hasUnflaggedShorterReplica() {
        List<ClassifiedReplica> replicas = findOutdatedReplicas();
        return !replicas.isEmpty()
                && !cluster.blocks().hasShorterReplicasFlag(blockId)
                && replicas.stream()
                        .map(ClassifiedReplica::replica)
                        .anyMatch(replica -> replica.isFinalized()
                                && replica.stamp() == cluster.blocks().getStamp(blockId));
    }

    /** Sets {@code holderNodes}. A corrupt replica can be reinstated, and a seal can make an open one current. */
    private void collectReportedHolders() {
        holderNodes.clear();
        holderNodes.addAllAbsent(countedNodes);
        holderNodes.addAllAbsent(leavingNodes);
        for (ClassifiedReplica classified : findOutdatedReplicas()) {
            Replica replica = classified.replica();
            if (cluster.locations().isBounded(replica)
                    || (replica.status() == ReplicaStatus.REPLICA_STATUS_UNFINALIZED
                            && replica.stamp() >= cluster.blocks().getStamp(blockId))) {
                holderNodes.add(classified.nodeIndex());
            }
        }
    }

    /** Returns the nodes that the journaled digest may name, or null if {@code holderNodes} and {@code formerHolders} do not tell. */
    private @Nullable IntList decodeDigest(PossibleHolders possibleHolders, IntList formerHolders) {
        likelyNodes.clear();
        likelyNodes.addAllAbsent(holderNodes);
        likelyNodes.addAllAbsent(formerHolders);
        // A block without a reported replica has no source either.
        return likelyNodes.isEmpty()
                ? null
                : decoder.decodeDigest(
                        cluster.blocks().getHolderDigest(blockId),
                        likelyNodes,
                        possibleHolders.candidates(),
                        hasUncountedReplica(),
                        cluster.roster().getNodeCount());
    }

    /** Returns whether {@code namedNodes} unites several sets, and a digest of its unreported nodes might not be decodable either. */
    private boolean isUnionTooLarge(NodeCounts counts, IntList namedNodes) {
        return decoder.isAmbiguous()
                && namedNodes
                                .intStream()
                                .filter(nodeIndex ->
                                        !holderNodes.contains(nodeIndex) && mayHoldUnreportedReplica(counts, nodeIndex))
                                .count()
                        > HolderDecoder.SOLVED_COUNT;
    }

    private void addUnreportedNode(NodeCounts counts, int nodeIndex, int maxCount) {
        if (unreportedNodes.size() < maxCount
                && mayHoldUnreportedReplica(counts, nodeIndex)
                && !countedNodes.contains(nodeIndex)
                && !isLeaving(cluster.roster().getNode(nodeIndex))) {
            unreportedNodes.add(nodeIndex);
        }
    }

    /** A node lists one replica of a block. An outdated one may have been reinstated or replaced until the node has answered. */
    private boolean mayHoldUnreportedReplica(NodeCounts counts, int nodeIndex) {
        if (!counts.possibleHolders().nodes().get(nodeIndex)) {
            return false;
        }
        return !counts.answeredNodes().get(nodeIndex)
                || findOutdatedReplicas().stream().noneMatch(classified -> classified.nodeIndex() == nodeIndex);
    }
}

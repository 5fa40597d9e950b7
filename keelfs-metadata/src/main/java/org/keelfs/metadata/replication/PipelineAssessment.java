package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.block.StampCounter;
import org.keelfs.metadata.block.Verdict;
import org.keelfs.metadata.membership.NodeHeartbeat;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.membership.RosterVolume;

/**
 * How many members of an open block's pipeline can serve it. Off the apply thread it is only a hint.
 *
 * @param absentCount the members whose replica is, or may be, on an absent volume
 * @param possiblyEmptied whether no member has a replica, and none can confirm that the block was never written or pending deletion
 */
record PipelineAssessment(
        long blockId, IntList members, int target, int availableCount, int absentCount, boolean possiblyEmptied) {
    private enum MemberState {
        AVAILABLE,
        ABSENT,
        LOST
    }

    /** Accepts any block. One that is not open has no members. */
    static PipelineAssessment assessBlock(
            ClusterView cluster, RepairEvidence evidence, BitSet presumedAbsentVolumes, long blockId) {
        IntList members = IntList.of(cluster.blocks().getMembers(blockId));
        IntList deletingNodes = evidence.getPendingDeletions().getNodes(blockId);
        List<ClassifiedReplica> replicas = cluster.locations().getReplicas(blockId);
        boolean hasLostReplica = evidence.hasLostReplicaWhileOpen(blockId);
        boolean hasBytes = cluster.blocks().getLength(blockId) > 0;
        // A block from before a restore can have been written and deleted since, with no length in the metadata.
        boolean isRestored = StampCounter.getIncarnation(cluster.blocks().getStamp(blockId))
                < cluster.blocks().getStampCounter().getIncarnation();
        boolean mayAwaitNewStamp = !hasLostReplica && !isRestored;
        int availableCount = 0;
        int absentCount = 0;
        for (int position = 0; position < members.size(); position++) {
            RosterNode node = cluster.roster().getNode(members.getInt(position));
            // A loss before this server's start left no evidence, but a writer has had time to reach every member.
            boolean mayHaveLostReplica = evidence.wasOpenedBeforeStart(blockId)
                    && (!replicas.isEmpty()
                            || cluster.roster()
                                    .hasVolume(
                                            node,
                                            volume -> !cluster.accounting().isPresent(volume)));
            // A writer can record a length before the members' reports of their new replicas arrive.
            boolean isReportOverdue = hasBytes
                    && (evidence.wasOpenedBeforeStart(blockId)
                            || !cluster.accounting()
                                    .isStreamUnbrokenSince(
                                            node.index(), cluster.blocks().getStamp(blockId)));
            MemberState state = replicas.stream()
                    .filter(classified -> classified.nodeIndex() == node.index())
                    .map(classified -> classifyReplica(cluster, presumedAbsentVolumes, classified, mayAwaitNewStamp))
                    .min(Comparator.naturalOrder())
                    .orElseGet(() -> classifyUnreported(
                            cluster,
                            presumedAbsentVolumes,
                            node,
                            hasLostReplica || isReportOverdue || isRestored || mayHaveLostReplica));
            if (state == MemberState.AVAILABLE && deletingNodes.contains(node.index())) {
                state = MemberState.ABSENT;
            }
            availableCount += state == MemberState.AVAILABLE ? 1 : 0;
            absentCount += state == MemberState.ABSENT ? 1 : 0;
        }
        // A reader needs the answer of a lost member as much as that of an absent one.
        boolean hasSilentMember = absentCount > 0
                || members.intStream()
                        .anyMatch(nodeIndex -> cluster.roster().isLost(nodeIndex)
                                && !cluster.roster()
                                        .hasVolume(
                                                cluster.roster().getNode(nodeIndex), cluster.accounting()::isPresent));
        if (hasSilentMember
                && !replicas.isEmpty()
                && !canTellLength(
                        cluster,
                        blockId,
                        replicas.stream()
                                .filter(classified -> members.contains(classified.nodeIndex())
                                        && classifyReplica(cluster, presumedAbsentVolumes, classified, mayAwaitNewStamp)
                                                == MemberState.AVAILABLE)
                                .toList())) {
            // Such a block is not lost: a lease recovery makes it readable.
            absentCount += availableCount;
            availableCount = 0;
        }
        boolean possiblyEmptied = replicas.isEmpty()
                && evidence.wasOpenedBeforeStart(blockId)
                && members.intStream()
                        .noneMatch(node -> mayHaveServedSince(
                                cluster, node, cluster.blocks().getStamp(blockId)));
        return new PipelineAssessment(
                blockId,
                members,
                cluster.blocks().getReplication(blockId),
                availableCount,
                absentCount,
                possiblyEmptied);
    }

    boolean isDegraded() {
        return !members.isEmpty() && (possiblyEmptied || availableCount < Math.max(members.size(), target));
    }

    /** Returns whether the {@code available} replicas can give a reader the block's length without the other members. */
    private static boolean canTellLength(ClusterView cluster, long blockId, List<ClassifiedReplica> available) {
        // An append without a new stamp issues one that it never commits.
        long appendStamp = cluster.blocks().getLastIssuedStamp(blockId);
        return available.stream()
                // A member that is finalized under a later stamp answers like a restarted one.
                .filter(classified -> !classified.replica().isFinalized()
                        || classified.replica().stamp() <= cluster.blocks().getStamp(blockId))
                .anyMatch(classified -> classified.replica().isFinalized()
                        ? !cluster.mayAppendWithoutNewStamp(blockId)
                                || classified.replica().length()
                                        != cluster.blocks().getLength(blockId)
                                || mayHaveServedSince(cluster, classified.nodeIndex(), appendStamp)
                        : mayHaveRunSince(cluster, classified.nodeIndex(), appendStamp));
    }

    private static boolean mayHaveServedSince(ClusterView cluster, int nodeIndex, long stamp) {
        NodeHeartbeat heartbeat = cluster.liveness().findHeartbeat(nodeIndex);
        return mayHaveRunSince(cluster, nodeIndex, stamp)
                && (heartbeat == null || !heartbeat.message().getContinuityInterrupted());
    }

    private static boolean mayHaveRunSince(ClusterView cluster, int nodeIndex, long stamp) {
        NodeHeartbeat heartbeat = cluster.liveness().findHeartbeat(nodeIndex);
        return heartbeat == null
                || (heartbeat.message().hasStartStamp() && heartbeat.message().getStartStamp() < stamp);
    }

    /** With {@code mayAwaitNewStamp}, a stale replica is one whose report of the new generation stamp is on its way. */
    private static MemberState classifyReplica(
            ClusterView cluster, BitSet presumedAbsentVolumes, ClassifiedReplica classified, boolean mayAwaitNewStamp) {
        RosterVolume volume = cluster.roster().getVolume(classified.replica().volumeIndex());
        boolean isUsable = cluster.locations().isReadable(classified)
                || (classified.verdict() == Verdict.STALE && mayAwaitNewStamp);
        return isUsable ? classifyVolume(cluster, presumedAbsentVolumes, volume) : MemberState.LOST;
    }

    /** Unless {@code expectsReplica} is set, the writer may not have reached the member yet. */
    private static MemberState classifyUnreported(
            ClusterView cluster, BitSet presumedAbsentVolumes, RosterNode node, boolean expectsReplica) {
        return cluster.roster()
                .streamVolumes(node)
                .map(volume -> classifyVolume(cluster, presumedAbsentVolumes, volume))
                .filter(state -> state != MemberState.AVAILABLE || !expectsReplica)
                .min(Comparator.naturalOrder())
                .orElse(MemberState.LOST);
    }

    private static MemberState classifyVolume(ClusterView cluster, BitSet presumedAbsentVolumes, RosterVolume volume) {
        if (BlockAssessment.isPresent(cluster, volume, presumedAbsentVolumes)) {
            return MemberState.AVAILABLE;
        }
        return volume.isLost() && !presumedAbsentVolumes.get(volume.index()) ? MemberState.LOST : MemberState.ABSENT;
    }
}

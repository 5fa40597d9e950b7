package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.membership.RosterVolume;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.proto.ServiceState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Journals a draining node as decommissioned once no block depends on it, and as draining again if data would become
 * unreadable without it. Called on the apply thread.
 */
final class DrainMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(DrainMonitor.class);

    /** A draining node at the start of a scan. If one of its volumes returns during the scan, the scan misses replicas. */
    private record Candidate(RosterNode node, List<RosterVolume> volumes) {}

    private final ClusterView cluster;
    private final RepairEvidence evidence;
    private final EditLog editLog;

    /**
     * The draining nodes whose replicas were all known when the running scan began, and that have been in no pipeline
     * change since. A scan is no snapshot, so it says nothing about the others.
     */
    private final Int2ObjectMap<Candidate> candidatesByIndex = new Int2ObjectLinkedOpenHashMap<>();

    /** The nodes that have joined a pipeline, or closed its block, while decommissioned. */
    private final BitSet reusedNodes = new BitSet();

    DrainMonitor(ClusterView cluster, RepairEvidence evidence, EditLog editLog) {
        this.cluster = cluster;
        this.evidence = evidence;
        this.editLog = editLog;
    }

    boolean hasDrainingNode() {
        return cluster.roster().getNodes().stream().anyMatch(this::isDrainingAndAccounted);
    }

    /** Called while a record is applied that gives a block these members. A writer may have chosen them long before. */
    void recordPipeline(int[] memberNodeIndexes) {
        for (int nodeIndex : memberNodeIndexes) {
            candidatesByIndex.remove(nodeIndex);
            if (cluster.roster().getNode(nodeIndex).serviceState() == ServiceState.DECOMMISSIONED) {
                reusedNodes.set(nodeIndex);
            }
        }
    }

    void drainReusedNodes() {
        if (!reusedNodes.isEmpty()) {
            restartDraining(reusedNodes::get);
            reusedNodes.clear();
        }
    }

    void beginScan() {
        candidatesByIndex.clear();
        for (RosterNode node : cluster.roster().getNodes()) {
            if (isDrainingAndAccounted(node) && !evidence.isAwaited(node.index())) {
                candidatesByIndex.put(node.index(), createCandidate(node.index()));
            }
        }
    }

    void finishScan(ReplicationScan scan) {
        if (cluster.safeMode().isOn()) {
            return;
        }
        restartDraining(scan::isIndispensable);
        if (!candidatesByIndex.isEmpty() && hasUnreportedBlock(scan)) {
            candidatesByIndex.clear();
        }
        List<RosterNode> drainedNodes = candidatesByIndex.values().stream()
                .filter(candidate ->
                        candidate.equals(createCandidate(candidate.node().index())))
                .map(Candidate::node)
                .filter(node -> !mayBeNeeded(scan, node))
                .toList();
        drainedNodes.forEach(node -> LOG.info("Storage node {} is decommissioned and can be stopped", node.name()));
        setServiceState(drainedNodes, ServiceState.DECOMMISSIONED);
    }

    private Candidate createCandidate(int nodeIndex) {
        RosterNode node = cluster.roster().getNode(nodeIndex);
        return new Candidate(node, cluster.roster().streamVolumes(node).toList());
    }

    private void restartDraining(IntPredicate isIndispensable) {
        List<RosterNode> nodes = cluster.roster().getNodes().stream()
                .filter(node ->
                        node.serviceState() == ServiceState.DECOMMISSIONED && isIndispensable.test(node.index()))
                .toList();
        nodes.forEach(
                node -> LOG.warn("Storage node {} is draining again, because a block depends on it", node.name()));
        setServiceState(nodes, ServiceState.DRAINING);
    }

    private void setServiceState(List<RosterNode> nodes, ServiceState state) {
        if (!nodes.isEmpty()) {
            editLog.append(EditRecord.newBuilder().setRoster(cluster.roster().createServiceStateEdit(nodes, state, 0)));
        }
    }

    private boolean isDrainingAndAccounted(RosterNode node) {
        return node.serviceState() == ServiceState.DRAINING
                && cluster.accounting().isNodeAccounted(node.index());
    }

    /** A node does not report a file that it cannot open or find, so any node may hold an unreadable block's missing replica. */
    private boolean hasUnreportedBlock(ReplicationScan scan) {
        List<Long> blockIds = scan.getUnreportedBlockIds();
        BlockAssessment assessment = new BlockAssessment(cluster, evidence);
        return blockIds.size() == ReplicationScan.MAX_UNREPORTED_BLOCK_COUNT
                || blockIds.stream()
                        .anyMatch(blockId -> cluster.blocks().exists(blockId) && !isHeldElsewhere(assessment, blockId));
    }

    /** A block that has just been closed is unreadable until its members' incremental reports arrive. */
    private boolean isHeldElsewhere(BlockAssessment assessment, long blockId) {
        int awaitedCount = evidence.getAwaitedNodes(blockId).length;
        return assessment.assessBlock(blockId)
                && (assessment.getCountedNodes().size() > assessment.getAbsentCount()
                        || awaitedCount >= assessment.getShortfall());
    }

    /** The scan does not see the replicas of a lost volume, which can be the only ones of an unreadable block. */
    private boolean mayBeNeeded(ReplicationScan scan, RosterNode node) {
        return scan.findDependentBlock(node.index()) != BlockTable.NO_BLOCK
                || (scan.getExpectedUnreadableBlockCount() > 0
                        && cluster.roster().hasVolume(node, RosterVolume::isLost));
    }
}

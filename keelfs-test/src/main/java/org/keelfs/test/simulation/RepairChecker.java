package org.keelfs.test.simulation;

import static org.keelfs.test.simulation.Violations.check;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.block.HolderDigest;
import org.keelfs.metadata.block.Verdict;
import org.keelfs.metadata.membership.Roster;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.membership.RosterVolume;
import org.keelfs.metadata.proto.CopyTargets;
import org.keelfs.metadata.proto.ServiceState;
import org.keelfs.metadata.server.ActiveServices;
import org.keelfs.metadata.server.MetadataState;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaState;

/**
 * Compares repair with the disks in both directions. No block that has its target is copied (P3), and each committed holder digest names
 * every holder (P3) and no node that was never asked to store the block (P5).
 *
 * <p>An injected fault can put a replica on a disk without any message to a server. Such a replica exists for these checks from the
 * first digest that adds its node. So does the second file of a block, which its node lists only after a restart.
 */
final class RepairChecker {
    private record Key(SimulatedNode node, long blockId) {}

    private record Decision(SimulatedNode server, Key target) {}

    /** A copy that has neither failed nor stored its replica. A later writer of the block can have ended it without a record. */
    private record RunningCopy(ActiveServices epoch, SimulatedNode node, int writerCount) {}

    /** What a block had when the server decided on a copy. */
    private record Supply(List<SimulatedNode> holders, List<RunningCopy> runningCopies, int replication) {}

    private final SimulatedCluster cluster;
    private final ReferenceState reference;
    private final DiskChecker disks;

    /** The nodes that a committed record has made a pipeline member or a copy target. */
    private final Set<Key> writtenKeys = new HashSet<>();

    private final Set<Key> injectedKeys = new HashSet<>();
    private final Set<Key> unlistedKeys = new HashSet<>();
    private final Map<Long, Set<SimulatedNode>> lastNamedNodesByBlockId = new HashMap<>();
    private final Set<Long> blockIdsWithoutDigest = new HashSet<>();
    private final Set<Long> blockIdsOpenAtUpgrade = new HashSet<>();

    /** A deposed server can decide on outdated state, so a decision fails the run only once its order is delivered. */
    private final Map<Decision, Supply> suppliesByDecision = new HashMap<>();

    private final ListMultimap<Long, RunningCopy> runningCopiesByBlockId = ArrayListMultimap.create();

    /** The process that has received the order of each running copy, which ends with that process. */
    private final Map<Key, SimulatedCluster.StorageProcess> processesByTarget = new HashMap<>();

    private final Map<Integer, Set<SimulatedNode>> nodeSetsByDigest = new HashMap<>();
    private int enumeratedNodeCount = -1;

    RepairChecker(SimulatedCluster cluster, ReferenceState reference, DiskChecker disks) {
        this.cluster = cluster;
        this.reference = reference;
        this.disks = disks;
    }

    /** Records that a fault is giving the node a replica that it had deleted: from its trash, or on an old disk. */
    void noteInjectedReplica(SimulatedNode node, long blockId) {
        injectedKeys.add(new Key(node, blockId));
    }

    void noteMember(int nodeIndex, long blockId) {
        writtenKeys.add(new Key(getMachine(reference.state.roster().getNode(nodeIndex)), blockId));
    }

    /** Runs in the task in which the active {@code server} decides on {@code targets}. */
    void observeDecision(SimulatedNode server, ActiveServices epoch, MetadataState state, CopyTargets targets) {
        for (CopyTargets.Target target : targets.getFailedList()) {
            SimulatedNode failedNode = getMachine(state.roster().getNode(target.getNodeIndex()));
            runningCopiesByBlockId.get(target.getBlockId()).removeIf(copy -> copy.node() == failedNode);
        }
        for (CopyTargets.Target target : targets.getOrderedList()) {
            long blockId = target.getBlockId();
            SimulatedNode targetNode = getMachine(state.roster().getNode(target.getNodeIndex()));
            List<SimulatedNode> holders = cluster.storageMachines.stream()
                    .filter(node -> isCounted(state, node, blockId))
                    .toList();
            runningCopiesByBlockId.get(blockId).removeIf(copy -> hasProcessEnded(new Key(copy.node(), blockId)));
            processesByTarget.remove(new Key(targetNode, blockId));
            List<RunningCopy> runningCopies = runningCopiesByBlockId.get(blockId).stream()
                    .filter(copy -> copy.epoch().equals(epoch)
                            && !holders.contains(copy.node())
                            && isInService(state.roster(), copy.node()))
                    .toList();
            suppliesByDecision.put(
                    new Decision(server, new Key(targetNode, blockId)),
                    new Supply(holders, runningCopies, state.blocks().getReplication(blockId)));
            runningCopiesByBlockId.put(
                    blockId,
                    new RunningCopy(
                            epoch,
                            targetNode,
                            reference.getFacts(blockId).contentVersions.size()));
        }
    }

    void observeOrder(SimulatedNode server, SimulatedNode node, Order order) {
        long blockId = order.getCopy().getReplica().getBlockId();
        Supply supply = suppliesByDecision.remove(new Decision(server, new Key(node, blockId)));
        SimulatedCluster.StorageProcess process = cluster.findStorageProcess(node);
        if (supply != null && process != null) {
            processesByTarget.put(new Key(node, blockId), process);
        }
        boolean isBalancerMove = !order.getCopy().getTargetVolumeId().isEmpty();
        if (supply == null || isBalancerMove) {
            return;
        }
        List<SimulatedNode> targets = supply.runningCopies().stream()
                .filter(copy -> copy.writerCount()
                        == reference.getFacts(blockId).contentVersions.size())
                .map(RunningCopy::node)
                .distinct()
                .toList();
        long rackCount =
                supply.holders().stream().map(cluster::getRack).distinct().count();
        check(
                supply.holders().size() + targets.size() < supply.replication()
                        || (targets.isEmpty()
                                && rackCount < Math.min(supply.replication(), SimulatedCluster.RACK_COUNT)),
                "P3: %s ordered a copy of block %d to %s, although it had its target on %s and running copies to %s",
                server,
                blockId,
                node,
                supply.holders(),
                targets);
    }

    /** Runs after each committed record, and each change of a disk. */
    void checkDigest(BlockFacts facts) {
        long blockId = facts.blockId;
        if (reference.state.blocks().isOpen(blockId)) {
            for (int nodeIndex : reference.state.blocks().getMembers(blockId)) {
                noteMember(nodeIndex, blockId);
            }
        }
        cluster.storageMachines.forEach(node -> noteUnlistedFile(node, blockId));
        runningCopiesByBlockId
                .get(blockId)
                .removeIf(copy -> reference.state.blocks().isOpen(blockId)
                        || disks.findCurrentHolders(facts).contains(copy.node())
                        || !isInService(reference.state.roster(), copy.node()));
        if (hasDigests() && reference.state.blocks().isOpen(blockId) && blockIdsWithoutDigest.contains(blockId)) {
            blockIdsOpenAtUpgrade.add(blockId);
        }
        if (!hasDigests()) {
            blockIdsWithoutDigest.add(blockId);
        }
        if (reference.state.blocks().isOpen(blockId) || !hasDigests()) {
            return;
        }
        Set<SimulatedNode> namedNodes = findNamedNodes(blockId);
        if (namedNodes == null) {
            // Only a seal of a block that may have been appended to makes replicas current of which no record tells.
            check(
                    blockIdsWithoutDigest.contains(blockId)
                            || blockIdsOpenAtUpgrade.contains(blockId)
                            || facts.contentVersions.size() > 1,
                    "P5: block %d has no holder digest, so it waits for any node",
                    blockId);
            return;
        }
        blockIdsWithoutDigest.remove(blockId);
        Sets.difference(namedNodes, lastNamedNodesByBlockId.getOrDefault(blockId, namedNodes))
                .forEach(node -> {
                    injectedKeys.remove(new Key(node, blockId));
                    unlistedKeys.remove(new Key(node, blockId));
                });
        lastNamedNodesByBlockId.put(blockId, namedNodes);
        for (SimulatedNode node : namedNodes) {
            check(
                    writtenKeys.contains(new Key(node, blockId)) || disks.hasEverHeld(node, blockId),
                    "P5: the digest of block %d names %s, which cannot hold it",
                    blockId,
                    node);
        }
        for (SimulatedNode holder : disks.findCurrentHolders(facts)) {
            check(
                    namedNodes.contains(holder)
                            || isHidden(holder, blockId)
                            || !hasCountedReplica(
                                    reference.state.roster(),
                                    holder,
                                    blockId,
                                    replica -> !mayHoldAnyBlock(holder, replica)),
                    "P3: %s is on %s, but its digest names %s",
                    reference.getVersion(blockId),
                    holder,
                    namedNodes);
        }
    }

    /** Describes each block whose digest does not name exactly its holders. */
    List<String> findDeviations() {
        List<String> deviations = new ArrayList<>();
        for (BlockFacts facts : reference.getLiveBlocks()) {
            Set<SimulatedNode> namedNodes = findNamedNodes(facts.blockId);
            if (hasDigests() && !Set.copyOf(disks.findCurrentHolders(facts)).equals(namedNodes)) {
                deviations.add(reference.getVersion(facts.blockId) + " has a digest that names " + namedNodes);
            }
        }
        return deviations;
    }

    private boolean hasProcessEnded(Key target) {
        SimulatedCluster.StorageProcess process = processesByTarget.get(target);
        return process != null && !process.equals(cluster.findStorageProcess(target.node()));
    }

    /** Returns whether a replica would count on any volume of the node. */
    private static boolean isInService(Roster roster, SimulatedNode node) {
        RosterNode rosterNode = roster.findNode(node.getName());
        return rosterNode != null
                && rosterNode.serviceState() != ServiceState.DRAINING
                && rosterNode.serviceState() != ServiceState.DECOMMISSIONED
                && !roster.hasVolume(rosterNode, volume -> volume.isLost() || volume.failed());
    }

    /** Returns whether the log names the replica's volume as a possible holder of every block, as it does during a slow return. */
    private boolean mayHoldAnyBlock(SimulatedNode node, DiskReplica replica) {
        Roster roster = reference.state.roster();
        RosterNode rosterNode = roster.findNode(node.getName());
        RosterVolume volume =
                rosterNode == null ? null : roster.findVolume(rosterNode, cluster.getVolumeId(node, replica.file()));
        return volume != null && volume.restored();
    }

    private boolean isHidden(SimulatedNode node, long blockId) {
        noteUnlistedFile(node, blockId);
        return injectedKeys.contains(new Key(node, blockId)) || unlistedKeys.contains(new Key(node, blockId));
    }

    /** The listed file has turned corrupt, or its volume has left service, before the node could move the other file to the trash. */
    private void noteUnlistedFile(SimulatedNode node, long blockId) {
        SimulatedCluster.StorageProcess process =
                disks.getReplicas(node, blockId).size() > 1 ? cluster.findStorageProcess(node) : null;
        if (process == null || !process.store().getDuplicatedBlockIds().contains(blockId)) {
            return;
        }
        Replica listed = process.store().findReplica(blockId);
        if (listed == null || listed.state() == ReplicaState.CORRUPT) {
            unlistedKeys.add(new Key(node, blockId));
        }
    }

    /** Returns whether the node's disk has an intact, finalized replica that counts toward the target in the server's {@code state}. */
    private boolean isCounted(MetadataState state, SimulatedNode node, long blockId) {
        RosterNode rosterNode = state.roster().findNode(node.getName());
        if (rosterNode == null
                || rosterNode.serviceState() == ServiceState.DRAINING
                || rosterNode.serviceState() == ServiceState.DECOMMISSIONED
                || isHidden(node, blockId)) {
            return false;
        }
        BlockFacts facts = reference.getFacts(blockId);
        // The node's last report is true for the server, also if the file has passed a second verification since.
        boolean isReportedCorrupt = facts.nodesWithReadError.contains(node)
                && state.locations().getReplicas(blockId).stream()
                        .anyMatch(classified -> classified.nodeIndex() == rosterNode.index()
                                && classified.verdict() == Verdict.CORRUPT);
        BlockVersion version = new BlockVersion(
                blockId, state.blocks().getStamp(blockId), state.blocks().getLength(blockId));
        return !isReportedCorrupt
                && hasCountedReplica(
                        state.roster(),
                        node,
                        blockId,
                        replica -> replica.finalizedVersion() != null
                                && replica.hasVersion(version, state.blocks().isSealed(blockId))
                                && replica.getIntactLength(facts.getContent()) >= version.length());
    }

    /** Returns whether a replica that meets {@code condition} is on a volume that is neither lost nor failed. */
    private boolean hasCountedReplica(
            Roster roster, SimulatedNode node, long blockId, Predicate<DiskReplica> condition) {
        RosterNode rosterNode = roster.findNode(node.getName());
        return rosterNode != null
                && disks.getReplicas(node, blockId).stream().filter(condition).anyMatch(replica -> {
                    RosterVolume volume = roster.findVolume(rosterNode, cluster.getVolumeId(node, replica.file()));
                    return volume != null && !volume.isLost() && !volume.failed();
                });
    }

    /** Looks the digest up among those of all sets of nodes, without the server's decoder. */
    private @Nullable Set<SimulatedNode> findNamedNodes(long blockId) {
        List<RosterNode> nodes = reference.state.roster().getNodes();
        if (enumeratedNodeCount != nodes.size()) {
            enumeratedNodeCount = nodes.size();
            for (Set<RosterNode> subset : Sets.powerSet(new LinkedHashSet<>(nodes))) {
                nodeSetsByDigest.put(
                        HolderDigest.computeDigest(
                                IntArrayList.toList(subset.stream().mapToInt(RosterNode::index))),
                        new LinkedHashSet<>(
                                subset.stream().map(this::getMachine).toList()));
            }
        }
        return nodeSetsByDigest.get(reference.state.blocks().getHolderDigest(blockId));
    }

    private boolean hasDigests() {
        return reference.state.features().getVersion().isAtLeast(FeatureVersion.HOLDER_DIGESTS);
    }

    private SimulatedNode getMachine(RosterNode node) {
        return cluster.simulation.getNode(node.name());
    }
}

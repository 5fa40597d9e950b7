package org.keelfs.test.simulation;

import static java.util.Objects.requireNonNull;
import static org.keelfs.test.simulation.Violations.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.lease.proto.Lease;
import org.keelfs.metadata.membership.Roster;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.membership.RosterVolume;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.proto.FinishRecoveryEdit;
import org.keelfs.metadata.namespace.proto.TruncateEdit;
import org.keelfs.metadata.namespace.proto.UpdatePipelineEdit;
import org.keelfs.metadata.proto.CopyTargets;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.proto.ServiceState;
import org.keelfs.sim.SimulatedNode;

/**
 * Follows the true contents of every storage disk, step by step, and checks that saved bytes leave a disk only on an
 * order that leaves enough replicas behind (I5, I9, I10), and that copies have a true cause and source (I7, I8).
 */
final class DiskChecker {
    private record Key(SimulatedNode node, long blockId) {}

    /** One node's relation to one block. */
    private static final class Holding {
        List<DiskReplica> replicas = List.of();
        final Set<BlockVersion> finalizedVersions = new HashSet<>();

        /** For every generation stamp that a replica's header has had on this node, the most bytes under it. */
        final SortedMap<Long, Integer> longestLengthsByStamp = new TreeMap<>();

        /** The bytes that the node has synced, and so must keep. */
        byte[] syncedData = {};

        /** The stamp in the last delete order, or 0 if there was none. */
        long deletedStamp;

        boolean copyOrdered;

        /** Whether a truncation was journaled without this node, whose result the server therefore never had. */
        boolean leftOutOfTruncation;
    }

    private final SimulatedCluster cluster;
    private final ReferenceState reference;
    private final RepairChecker repairs;
    private final Map<Key, Holding> holdings = new LinkedHashMap<>();
    private final Set<Key> changedKeys = new LinkedHashSet<>();
    private final Set<Key> syncedKeys = new HashSet<>();
    private final int[] powerLossCounts;

    DiskChecker(SimulatedCluster cluster, ReferenceState reference) {

        this.cluster = cluster;
        this.reference = reference;
        repairs = new RepairChecker(cluster, reference, this);
        powerLossCounts = new int[cluster.storageMachines.size()];
        for (SimulatedNode node : cluster.storageMachines) {
            node.getDisk().setChangeListener(path -> {
                long blockId = DiskReplica.parseBlockId(path);
                if (blockId != 0) {
                    changedKeys.add(new Key(node, blockId));
                }
            });
        }
    }

    RepairChecker getRepairChecker() {
        return repairs;
    }

    /** Records that {@code node} is acknowledging a sync of its replica in this step. */
    void noteSync(SimulatedNode node, long blockId) {
        changedKeys.add(new Key(node, blockId));
        syncedKeys.add(new Key(node, blockId));
    }

    /** Records that an injected fault has destroyed the node's replica, or may have. */
    void noteDamage(SimulatedNode node, BlockFacts facts) {
        facts.damaged = true;
        facts.unreliableNodes.add(node.getName());
        facts.neededRepair = true;
        getHolding(new Key(node, facts.blockId)).syncedData = new byte[0];
        changedKeys.add(new Key(node, facts.blockId));
    }

    /** Records that an injected fault is taking the node's replica out of its trash. */
    void noteTrashRestore(SimulatedNode node, long blockId) {
        repairs.noteInjectedReplica(node, blockId);
    }

    /** Records that an injected fault has given the node an old disk, with replicas that it has deleted since. */
    void noteOldDisk(SimulatedNode node) {
        holdings.keySet().stream()
                .filter(key -> key.node() == node)
                .forEach(key -> repairs.noteInjectedReplica(node, key.blockId()));
        rescanDisk(node);
    }

    /** Reads all of a disk again after this step, because it changed without the node's doing. */
    void rescanDisk(SimulatedNode node) {
        holdings.keySet().stream().filter(key -> key.node() == node).forEach(changedKeys::add);
    }

    List<DiskReplica> getReplicas(SimulatedNode node, long blockId) {
        Holding holding = holdings.get(new Key(node, blockId));
        return holding == null ? List.of() : holding.replicas;
    }

    /** Describes each block that lacks its exact number of current replicas, and each replica that is not current. */
    List<String> findDeviations() {
        List<String> deviations = new ArrayList<>();
        for (BlockFacts facts : reference.getLiveBlocks()) {
            int replication = reference.state.blocks().getReplication(facts.blockId);
            List<SimulatedNode> holders = findCurrentHolders(facts);
            if (holders.size() != replication) {
                deviations.add(
                        reference.getVersion(facts.blockId) + " with replication " + replication + " is on " + holders);
            }
        }
        deviations.addAll(repairs.findDeviations());
        holdings.forEach((key, holding) -> {
            boolean current = reference.state.blocks().exists(key.blockId())
                    && findCurrentHolders(reference.getFacts(key.blockId())).contains(key.node());
            if (!current || holding.replicas.size() > 1) {
                holding.replicas.forEach(replica -> deviations.add(key.node() + " keeps " + replica.file()));
            }
        });
        return deviations;
    }

    /** Returns the nodes whose disks hold the first {@code length} bytes of a block, under any stamp. */
    List<SimulatedNode> findHolders(BlockFacts facts, long length) {
        return findNodes(facts, replica -> replica.getIntactLength(facts.getContent()) >= length);
    }

    /** Returns the nodes whose disks hold a closed block, finalized and intact. */
    List<SimulatedNode> findCurrentHolders(BlockFacts facts) {
        BlockVersion version = reference.getVersion(facts.blockId);
        return findNodes(
                facts,
                replica -> replica.hasVersion(version, facts.sealed)
                        && replica.getIntactLength(facts.getContent()) >= version.length());
    }

    boolean hasEverHeld(SimulatedNode node, long blockId) {
        Holding holding = holdings.get(new Key(node, blockId));
        return holding != null && !holding.longestLengthsByStamp.isEmpty();
    }

    boolean hasEverFinalized(SimulatedNode node, long blockId) {
        Holding holding = holdings.get(new Key(node, blockId));
        return holding != null && !holding.finalizedVersions.isEmpty();
    }

    void checkWasFinalized(String nodeName, BlockVersion version, String use) {
        Holding holding = getHolding(new Key(cluster.simulation.getNode(nodeName), version.blockId()));
        boolean heldPrefix = reference.getFacts(version.blockId()).sealed
                && holding.longestLengthsByStamp.tailMap(version.generation()).values().stream()
                        .anyMatch(length -> length >= version.length());
        check(
                heldPrefix || holding.finalizedVersions.contains(version),
                "I7: %s was %s for %s, but has only held %s",
                nodeName,
                use,
                version,
                holding.finalizedVersions);
    }

    void observeOrder(SimulatedNode node, Order order) {
        for (ReplicaVersion replica : order.getDelete().getReplicasList()) {
            getHolding(new Key(node, replica.getBlockId())).deletedStamp = replica.getGenerationStamp();
        }
        if (order.hasCopy()) {
            ReplicaVersion replica = order.getCopy().getReplica();
            BlockVersion version =
                    new BlockVersion(replica.getBlockId(), replica.getGenerationStamp(), replica.getLength());
            getHolding(new Key(node, version.blockId())).copyOrdered = true;
            checkWasFinalized(order.getCopy().getSourceName(), version, "the copy source");
            BlockFacts facts = reference.getFacts(version.blockId());
            check(
                    facts.neededRepair
                            || (!order.getCopy().getTargetVolumeId().isEmpty()
                                    && reference.state.balancer().getPolicy().getBytesPerSecond() > 0),
                    "I8: a copy of %s to %s was ordered, but the block never lacked a replica",
                    version,
                    node);
        }
    }

    /** Runs before a committed record is applied, which can release the inode of a file that only a snapshot retains. */
    void observeRecovery(FinishRecoveryEdit recovery) {
        for (int nodeIndex : recovery.getMembersList()) {
            repairs.noteMember(
                    nodeIndex, reference.state.namespace().getFileBlocks().getLastBlock(recovery.getInode()));
        }
    }

    /** Runs after each committed record. */
    void observeRecord(EditRecord record) {
        if (record.getNamespace().hasBeginRecovery()) {
            int inode = record.getNamespace().getBeginRecovery().getInode();
            reference.getFacts(reference.state.namespace().getFileBlocks().getLastBlock(inode)).neededRepair = true;
        }
        for (CopyTargets.Target target : record.getRoster().getCopyTargets().getOrderedList()) {
            repairs.noteMember(target.getNodeIndex(), target.getBlockId());
        }
        TruncateEdit truncation = record.getNamespace().getTruncate();
        if (truncation.getReservedBlockId() != 0) {
            // A copy whose result never reached the server does not count: the server saw the block written short.
            BlockFacts facts = reference.getFacts(truncation.getReservedBlockId());
            for (RosterNode node : reference.state.roster().getNodes()) {
                Holding holding = getHolding(new Key(cluster.simulation.getNode(node.name()), facts.blockId));
                holding.leftOutOfTruncation = !truncation.getMembersList().contains(node.index());
                if (holding.leftOutOfTruncation) {
                    // Its copy may have failed between the rename and the directory's sync.
                    holding.syncedData = new byte[0];
                }
            }
        }
        if (record.getNamespace().hasClose()) {
            checkMinimumReplicas(record.getNamespace().getClose().getInode());
        } else if (record.getNamespace().hasFinishRecovery()) {
            checkMinimumReplicas(record.getNamespace().getFinishRecovery().getInode());
        } else if (record.getNamespace().hasUpdatePipeline()) {
            checkCommittedStamp(record.getNamespace().getUpdatePipeline());
        }
        reference.getLiveBlocks().forEach(this::updateRepairNeed);
    }

    void checkStep() {
        for (int index = 0; index < powerLossCounts.length; index++) {
            SimulatedNode node = cluster.storageMachines.get(index);
            if (powerLossCounts[index] != node.getPowerLossCount()) {
                powerLossCounts[index] = node.getPowerLossCount();
                notePowerLoss(node);
            }
        }
        if (!changedKeys.isEmpty()) {
            changedKeys.forEach(key -> getHolding(key).replicas =
                    DiskReplica.readReplicas(key.node().getDisk(), key.blockId()));
            changedKeys.forEach(this::checkChange);
            changedKeys.clear();
            syncedKeys.clear();
        }
    }

    private void notePowerLoss(SimulatedNode node) {
        rescanDisk(node);
        changedKeys.stream()
                .filter(key -> key.node() == node)
                .forEach(
                        key -> reference.getFacts(key.blockId()).unreliableNodes.add(node.getName()));
    }

    private void checkChange(Key key) {
        BlockFacts facts = reference.getFacts(key.blockId());
        Holding holding = getHolding(key);
        int intactLength = 0;
        for (DiskReplica replica : holding.replicas) {
            intactLength = Math.max(intactLength, replica.getIntactLength(facts.getContent()));
        }
        if (reference.state.blocks().exists(key.blockId())) {
            int mismatchIndex = Arrays.mismatch(holding.syncedData, facts.getContent());
            long owedLength = Math.min(facts.savedLength, mismatchIndex < 0 ? BlockFacts.BLOCK_SIZE : mismatchIndex);
            if (intactLength < owedLength) {
                checkRemoval(key, holding, facts, owedLength);
                holding.syncedData = new byte[0];
            }
            updateRepairNeed(facts);
        }
        for (DiskReplica replica : holding.replicas) {
            holding.longestLengthsByStamp.merge(replica.generationStamp(), replica.data().length, Math::max);
            if (replica.finalizedVersion() != null) {
                holding.finalizedVersions.add(replica.finalizedVersion());
            }
        }
        // A crash or a disk timeout can leave a finalized header that is not durable, and was never reported.
        if (holding.replicas.size() == 1
                && key.node().isRunning()
                && (syncedKeys.contains(key) || isFinalizationComplete(holding.replicas.getFirst()))) {
            holding.syncedData = holding.replicas.getFirst().data();
        } else if (holding.replicas.isEmpty()) {
            holding.syncedData = new byte[0];
        } else if (key.node().isRunning()
                && facts.savedLength <= intactLength
                && intactLength < holding.syncedData.length) {
            // Pipeline recovery discards synced bytes that were never acknowledged to the client.
            holding.syncedData = Arrays.copyOf(holding.syncedData, intactLength);
        }
    }

    private static boolean isFinalizationComplete(DiskReplica replica) {
        return replica.finalizedVersion() != null && replica.file().toString().endsWith(".finalized");
    }

    private void checkRemoval(Key key, Holding holding, BlockFacts facts, long length) {
        check(
                holding.deletedStamp != 0 || holding.copyOrdered,
                "I5, I10: %s lost some of %d synced bytes without an order",
                key,
                length);
        int expectedCount =
                holding.deletedStamp != 0 ? Math.max(1, facts.lowestReplication - (facts.damaged ? 1 : 0)) : 1;
        List<SimulatedNode> survivors = findHolders(facts, length);
        check(
                survivors.size() >= expectedCount,
                "I9: %s was removed, which left its %d bytes only on %s, not on %d nodes",
                key,
                length,
                survivors,
                expectedCount);
    }

    private void checkMinimumReplicas(int inode) {
        long blockId = reference.state.namespace().getFileBlocks().getLastBlock(inode);
        if (blockId != 0 && !reference.getFacts(blockId).damaged) {
            BlockFacts facts = reference.getFacts(blockId);
            int expectedCount = facts.lowestReplication >= 3 ? 2 : 1;
            Set<SimulatedNode> holders = new LinkedHashSet<>(findCurrentHolders(facts));
            cluster.storageMachines.stream()
                    .filter(node -> reference.getVersion(blockId).equals(facts.versionsWithReadError.get(node)))
                    .forEach(holders::add);
            check(holders.size() >= expectedCount, "I5: block %d was closed on %s only", blockId, holders);
        }
    }

    /**
     * A committed stamp makes every replica without it stale, so the minimum count of members must have had it (I5). A block
     * without a recorded length is exempt, because its recovery also accepts an older stamp.
     */
    private void checkCommittedStamp(UpdatePipelineEdit edit) {
        NamespaceState namespace = reference.state.namespace();
        Lease lease = requireNonNull(namespace.getLeases().findLease(edit.getInode()));
        if (lease.getSavedBlockLength() == 0) {
            return;
        }
        long blockId = namespace.getFileBlocks().findOpenBlock(edit.getInode());
        List<String> members = reference.getMembers(blockId);
        List<String> resumedMembers = members.stream()
                .filter(name -> getHolding(new Key(cluster.simulation.getNode(name), blockId))
                        .longestLengthsByStamp
                        .containsKey(edit.getGeneration()))
                .toList();
        check(
                resumedMembers.size() >= lease.getMinReplicaCount(),
                "I5: stamp %d of block %d was committed for %s, but only %s had it",
                edit.getGeneration(),
                blockId,
                members,
                resumedMembers);
    }

    /** A replica counts until it is ordered deleted or the log declares its node lost, however long the node has been silent (I8). */
    private void updateRepairNeed(BlockFacts facts) {
        repairs.checkDigest(facts);
        if (!reference.state.blocks().isOpen(facts.blockId)) {
            facts.neededRepair |= isShortOfTarget(
                    facts,
                    findCurrentHolders(facts).stream()
                            .filter(holder -> isCounted(holder, facts))
                            .toList());
        }
    }

    private boolean isOnVolume(SimulatedNode holder, BlockFacts facts, Predicate<RosterVolume> condition) {
        Roster roster = reference.state.roster();
        RosterNode node = roster.findNode(holder.getName());
        return node != null
                && getReplicas(holder, facts.blockId).stream()
                        .map(replica -> roster.findVolume(node, cluster.getVolumeId(holder, replica.file())))
                        .anyMatch(volume -> volume != null && condition.test(volume));
    }

    private boolean isCounted(SimulatedNode holder, BlockFacts facts) {
        Roster roster = reference.state.roster();
        RosterNode node = roster.findNode(holder.getName());
        Holding holding = getHolding(new Key(holder, facts.blockId));
        return node != null
                && !roster.isLost(node.index())
                && (node.serviceState() == ServiceState.IN_SERVICE || node.serviceState() == ServiceState.MAINTENANCE)
                && (!holding.leftOutOfTruncation || holding.copyOrdered)
                && holding.deletedStamp != reference.state.blocks().getStamp(facts.blockId)
                && !isOnVolume(holder, facts, RosterVolume::isLost);
    }

    private boolean isShortOfTarget(BlockFacts facts, List<SimulatedNode> holders) {
        int replication = reference.state.blocks().getReplication(facts.blockId);
        return holders.size() < replication
                || holders.stream().map(cluster::getRack).distinct().count()
                        < Math.min(replication, SimulatedCluster.RACK_COUNT);
    }

    private List<SimulatedNode> findNodes(BlockFacts facts, Predicate<DiskReplica> condition) {
        return cluster.storageMachines.stream()
                .filter(node -> getReplicas(node, facts.blockId).stream().anyMatch(condition))
                .toList();
    }

    private Holding getHolding(Key key) {
        return holdings.computeIfAbsent(key, _ -> new Holding());
    }
}

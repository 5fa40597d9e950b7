package org.keelfs.test.simulation;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.lease.proto.Lease;
import org.keelfs.metadata.namespace.FileBlocks;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.storage.replica.ReplicaReader;
import org.keelfs.storage.replica.TrashedReplica;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The faults that destroy replicas. To stay within what P1 promises, a block loses at most one replica this way, and only
 * if its replication has always been 3 or more and another replica exists.
 */
final class StorageDamage {
    private static final Logger LOG = LoggerFactory.getLogger(StorageDamage.class);

    private final SimulatedCluster cluster;
    private final ReferenceState reference;
    private final DiskChecker disks;
    private final OrderFenceChecker orderFences;
    private final Workload workload;
    private final RandomGenerator random;
    private final Map<SimulatedNode, SimulatedDisk.Snapshot> oldDisks = new HashMap<>();

    StorageDamage(
            SimulatedCluster cluster,
            ReferenceState reference,
            DiskChecker disks,
            OrderFenceChecker orderFences,
            Workload workload) {
        this.orderFences = orderFences;
        this.cluster = cluster;
        this.reference = reference;
        this.disks = disks;
        this.workload = workload;
        random = cluster.simulation.createRandom();
    }

    /** Returns every trashed replica that the node lacks, which is more than a restore ever orders. Returns whether the node runs. */
    boolean restoreTrash(SimulatedNode node) {
        SimulatedCluster.StorageProcess process = cluster.findStorageProcess(node);
        if (process == null) {
            return false;
        }
        process.runtime().getWorkerPool("cleanup", 4).execute(() -> {
            try {
                for (TrashedReplica trashed : process.store().listTrash().reversed()) {
                    if (process.store().findReplica(trashed.replica().blockId()) == null) {
                        disks.noteTrashRestore(node, trashed.replica().blockId());
                        process.store().restoreReplica(trashed);
                    }
                }
            } catch (IOException e) {
                LOG.debug("Cannot restore the trash of {}: {}", node, e.toString());
            }
        });
        return true;
    }

    boolean mayDamageNode(SimulatedNode node) {
        return findBlocksOn(node).stream().allMatch(facts -> mayDamageReplica(node, facts));
    }

    /** Takes the copies that later faults restore, of every storage node that has none yet. */
    boolean mayRestoreOldDisk(SimulatedNode node) {
        boolean hasOldDisk = oldDisks.containsKey(node);
        cluster.storageMachines.forEach(machine ->
                oldDisks.computeIfAbsent(machine, _ -> machine.getDisk().createSnapshot()));
        return hasOldDisk && mayDamageNode(node);
    }

    /** Returns the saved length of all open blocks in whose pipelines the node is. */
    long countSavedBytes(SimulatedNode node) {
        return reference.getLiveBlocks().stream()
                .filter(facts -> reference.state.blocks().isOpen(facts.blockId)
                        && reference.getMembers(facts.blockId).contains(node.getName()))
                .mapToLong(facts -> facts.savedLength)
                .sum();
    }

    void copyDisk(SimulatedNode node) {
        oldDisks.put(node, node.getDisk().createSnapshot());
    }

    void restoreOldDisk(SimulatedNode node) {
        powerOffAndDamage(node);
        node.getDisk().restore(requireNonNull(oldDisks.remove(node)));
        disks.noteOldDisk(node);
    }

    void replaceDisk(SimulatedNode node) {
        powerOffAndDamage(node);
        oldDisks.remove(node);
        node.getDisk().clearFaults();
        node.getDisk().erase();
        cluster.formatVolumes(node);
        disks.rescanDisk(node);
    }

    void failVolume(SimulatedNode node) {
        findBlocksOn(node).forEach(facts -> disks.noteDamage(node, facts));
        orderFences.resetNode(node);
        node.getDisk().failOperations(SimulatedCluster.VOLUMES.getFirst());
    }

    /** Makes the node read one of its replicas while that file is unreadable. No bytes change, so any replica may be chosen. */
    boolean failOneVerification(SimulatedNode node, boolean ofOpenBlock) {
        SimulatedCluster.StorageProcess process = cluster.findStorageProcess(node);
        List<BlockFacts> blocks = findBlocksOn(node).stream()
                .filter(facts -> reference.state.blocks().isOpen(facts.blockId) == ofOpenBlock)
                .toList();
        if (process == null || blocks.isEmpty()) {
            return false;
        }
        BlockFacts facts = blocks.get(random.nextInt(blocks.size()));
        process.runtime().getWorkerPool("injected-read", 1).execute(() -> {
            try (ReplicaReader reader = process.store().openReader(facts.blockId, 0)) {
                facts.neededRepair = true;
                facts.nodesWithReadError.add(node);
                for (DiskReplica replica : disks.getReplicas(node, facts.blockId)) {
                    if (replica.finalizedVersion() != null) {
                        facts.versionsWithReadError.put(node, replica.finalizedVersion());
                    }
                }
                node.getDisk().setFirstUnreadablePosition(DiskReplica.DATA_POSITION);
                reader.verifyRange(0, Long.MAX_VALUE);
            } catch (IOException e) {
                LOG.info("The injected read failed: {}", e.toString());
            } finally {
                node.getDisk().setFirstUnreadablePosition(Long.MAX_VALUE);
            }
        });
        return true;
    }

    /** Corrupts a replica of a random block, preferring open ones. */
    boolean corruptReplica(SimulatedNode node) {
        List<BlockFacts> blocks = new ArrayList<>(findBlocksOn(node));
        Collections.shuffle(blocks, random);
        if (random.nextBoolean()) {
            blocks.sort(Comparator.comparing(facts -> !reference.state.blocks().isOpen(facts.blockId)));
        }
        for (BlockFacts facts : blocks) {
            for (DiskReplica replica : disks.getReplicas(node, facts.blockId)) {
                if (replica.data().length > 0 && mayDamageReplica(node, facts)) {
                    disks.noteDamage(node, facts);
                    facts.corruptedNode = node;
                    node.getDisk()
                            .corrupt(
                                    replica.file(), DiskReplica.DATA_POSITION + random.nextLong(replica.data().length));
                    return true;
                }
            }
        }
        return false;
    }

    /**
     * Returns whether an open block's disks are those of a history in which closing it would lose saved bytes: the injected
     * corrupt replica is the longest, and the only other one could be on an old disk.
     */
    boolean isLengthUndecidable(long blockId) {
        BlockFacts facts = reference.getFacts(blockId);
        SimulatedNode corruptedNode = facts.corruptedNode;
        List<DiskReplica> otherReplicas = reference.getMembers(blockId).stream()
                .map(cluster.simulation::getNode)
                .filter(member -> member != corruptedNode)
                .flatMap(member -> disks.getReplicas(member, blockId).stream())
                .toList();
        if (corruptedNode == null
                || otherReplicas.size() > 1
                || otherReplicas.stream().anyMatch(StorageDamage::isMarkedCorrupt)) {
            return false;
        }
        int intactLength =
                otherReplicas.isEmpty() ? 0 : otherReplicas.getFirst().getIntactLength(facts.getContent());
        return disks.getReplicas(corruptedNode, blockId).stream()
                .anyMatch(replica -> isMarkedCorrupt(replica) && replica.data().length > intactLength);
    }

    private static boolean isMarkedCorrupt(DiskReplica replica) {
        return replica.file().toString().endsWith(".corrupt");
    }

    /** Returns the members of a random open block in random order, or none if no block is open. */
    List<SimulatedNode> drawPipeline() {
        List<BlockFacts> openBlocks = reference.getLiveBlocks().stream()
                .filter(facts -> reference.state.blocks().isOpen(facts.blockId))
                .toList();
        List<SimulatedNode> members = new ArrayList<>();
        if (!openBlocks.isEmpty()) {
            reference
                    .getMembers(openBlocks.get(random.nextInt(openBlocks.size())).blockId)
                    .forEach(name -> members.add(cluster.simulation.getNode(name)));
        }
        Collections.shuffle(members, random);
        return members;
    }

    /** Returns the members of an append without a new stamp that has saved no byte yet, or none. */
    List<SimulatedNode> findUnusedAppendPipeline() {
        FileBlocks blocks = reference.state.namespace().getFileBlocks();
        for (Lease lease : reference.state.namespace().getLeases().getLeases()) {
            long blockId = blocks.findOpenBlock(lease.getInode());
            if (blockId != 0
                    && lease.getSavedBlockLength() > 0
                    && ClientProfile.identifyWriter(lease.getClientName()).mayAppendWithoutNewStamp()
                    && reference.getFacts(blockId).savedLength == lease.getSavedBlockLength()) {
                return reference.getMembers(blockId).stream()
                        .map(cluster.simulation::getNode)
                        .toList();
            }
        }
        return List.of();
    }

    private void powerOffAndDamage(SimulatedNode node) {
        findBlocksOn(node).forEach(facts -> disks.noteDamage(node, facts));
        node.losePower();
        orderFences.resetNode(node);
    }

    private boolean mayDamageReplica(SimulatedNode node, BlockFacts facts) {
        if (facts.damaged || facts.lowestReplication < 3 || workload.isChangingReplication()) {
            return false;
        }
        BlockTable blocks = reference.state.blocks();
        Stream<SimulatedNode> holders = blocks.isOpen(facts.blockId)
                ? reference.getMembers(facts.blockId).stream().map(cluster.simulation::getNode)
                : disks.findCurrentHolders(facts).stream();
        return holders.anyMatch(holder -> holder != node);
    }

    private List<BlockFacts> findBlocksOn(SimulatedNode node) {
        return reference.getLiveBlocks().stream()
                .filter(facts -> !disks.getReplicas(node, facts.blockId).isEmpty())
                .toList();
    }
}

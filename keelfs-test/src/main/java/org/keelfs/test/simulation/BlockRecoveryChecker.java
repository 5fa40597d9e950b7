package org.keelfs.test.simulation;

import static org.keelfs.test.simulation.Violations.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.order.proto.Order;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.test.simulation.SimulatedCluster.StorageProcess;

/**
 * Checks that a recovery which finds only restarted members has asked every member that is not lost, and at least two (P1).
 * The fault model allows an old disk on each restarted member. A seed damages only one replica of a block, so a recovery that
 * breaks this rule would seldom or never lose bytes.
 */
final class BlockRecoveryChecker {
    /** The fence orders that have been delivered for one block. */
    private static final class Fences {
        final Set<String> nodeNames = new HashSet<>();
        final Set<StorageProcess> processes = new HashSet<>();
        boolean foundFinalizedReplica;
    }

    private final SimulatedCluster cluster;
    private final ReferenceState reference;
    private final DiskChecker disks;
    private final Map<Long, Fences> fencesByBlockId = new HashMap<>();

    BlockRecoveryChecker(SimulatedCluster cluster, ReferenceState reference, DiskChecker disks) {
        this.cluster = cluster;
        this.reference = reference;
        this.disks = disks;
    }

    void observeOrder(SimulatedNode node, Order order) {
        StorageProcess process = cluster.findStorageProcess(node);
        if (order.hasFence() && process != null) {
            long blockId = order.getFence().getBlockId();
            Fences fences = fencesByBlockId.computeIfAbsent(blockId, _ -> new Fences());
            fences.nodeNames.add(node.getName());
            fences.processes.add(process);
            fences.foundFinalizedReplica |= disks.hasEverFinalized(node, blockId);
        }
    }

    /** Runs before a committed record is applied. */
    void checkRecord(EditRecord record) {
        if (!record.getNamespace().hasFinishRecovery()) {
            return;
        }
        int inode = record.getNamespace().getFinishRecovery().getInode();
        long blockId = reference.state.namespace().getFileBlocks().findOpenBlock(inode);
        if (blockId == BlockTable.NO_BLOCK) {
            return;
        }
        BlockFacts facts = reference.getFacts(blockId);
        long length = record.getNamespace().getFinishRecovery().getLastLength();
        check(
                length >= facts.visibleLength
                        || facts.isOutsideFaultModel()
                        || !cluster.configuration.get(ClusterSettings.SYNC_ON_FLUSH),
                "P4: block %d was closed at %d bytes after a reader had got %d",
                blockId,
                length,
                facts.visibleLength);
        Fences fences = fencesByBlockId.getOrDefault(blockId, new Fences());
        if (facts.savedLength == 0
                || facts.isOutsideFaultModel()
                || fences.foundFinalizedReplica
                || fences.processes.stream().anyMatch(facts.writingProcesses::contains)) {
            return;
        }
        List<String> members = reference.getMembers(blockId);
        List<String> skippedMembers = members.stream()
                .filter(name -> !fences.nodeNames.contains(name))
                .toList();
        check(
                facts.unreliableNodes.containsAll(skippedMembers)
                        && members.size() - skippedMembers.size() >= Math.min(2, members.size()),
                "P1: block %d was closed without %s, although each other member of %s had restarted",
                blockId,
                skippedMembers,
                members);
    }
}

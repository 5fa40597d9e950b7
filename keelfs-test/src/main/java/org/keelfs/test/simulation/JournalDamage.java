package org.keelfs.test.simulation;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.disk.DamagedFileException;
import org.keelfs.journal.log.DamagedRange;
import org.keelfs.journal.node.JournalNode;
import org.keelfs.journal.node.JournalNodeStatus;
import org.keelfs.sim.SimulatedNode;

/**
 * Keeps the empty, old and corrupt disks of the journal within the fault model: they affect a minority of the nodes at a
 * time, and no seed combines them with an old disk on a metadata server, which holds a watermark.
 */
final class JournalDamage {
    private record CorruptChunk(Path file, ByteBuffer contents) {}

    private final SimulatedCluster cluster;

    /** The journal nodes that have lost some or all of their disks, and have not caught up since. */
    private final Set<SimulatedNode> damagedMachines = new LinkedHashSet<>();

    private final Set<SimulatedNode> machinesWithCorruptState = new HashSet<>();
    private final Map<SimulatedNode, CorruptChunk> corruptChunks = new HashMap<>();
    private boolean hasDamagedJournalNode;
    private boolean hasRestoredServerDisk;

    JournalDamage(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Returns whether the journal node's disk may be damaged now, and if so counts it as damaged. */
    boolean tryDamageNode(SimulatedNode machine) {
        boolean allowed = !hasRestoredServerDisk
                && damagedMachines.size()
                        < Math.min(
                                        cluster.configuration
                                                .get(ClusterSettings.JOURNAL_NODES)
                                                .size(),
                                        cluster.hasSpareMachines() ? MemberWorkload.MIN_VOTER_COUNT : Integer.MAX_VALUE)
                                / 2
                && damagedMachines.add(machine);
        hasDamagedJournalNode |= allowed;
        return allowed;
    }

    /** Returns whether a metadata server may return with an old disk, and if so rules out damage to the journal. */
    boolean tryRestoreServerDisk() {
        hasRestoredServerDisk = !hasDamagedJournalNode;
        return hasRestoredServerDisk;
    }

    /** Call it after {@code file} is corrupted. */
    void noteCorruptFile(SimulatedNode machine, Path file) {
        if (String.valueOf(file.getFileName()).startsWith("state.")) {
            machinesWithCorruptState.add(machine);
        } else if (file.toString().endsWith(".chunk")) {
            ByteBuffer view = machine.getDisk().inspectFile(file);
            corruptChunks.put(
                    machine,
                    new CorruptChunk(
                            file,
                            ByteBuffer.allocate(view.remaining()).put(view).flip()));
        }
    }

    /** Returns whether the node may refuse to start with {@code cause}: one state file was corrupted, the other torn. */
    boolean hasLostStateFiles(SimulatedNode machine, Throwable cause) {
        return machinesWithCorruptState.contains(machine)
                && cause instanceof DamagedFileException
                && String.valueOf(cause.getMessage()).contains("/state.");
    }

    void removeRecoveredNodes() {
        damagedMachines.removeIf(machine -> hasNodeRecovered(machine) && !hasCorruptChunk(machine));
        machinesWithCorruptState.retainAll(damagedMachines);
    }

    boolean hasNodeRecovered(SimulatedNode machine) {
        JournalNode node = cluster.findJournalNode(machine);
        if (node == null) {
            return false;
        }
        JournalNodeStatus status = node.getStatus();
        return status.admitted()
                && status.voting()
                && status.damagedRanges().stream().allMatch(range -> isObsolete(machine, status, range));
    }

    /** A node's status does not show a corrupt chunk that it has not read yet. */
    private boolean hasCorruptChunk(SimulatedNode machine) {
        CorruptChunk chunk = corruptChunks.get(machine);
        return chunk != null
                && !machine.getDisk().findFiles(chunk.file()).isEmpty()
                && machine.getDisk().inspectFile(chunk.file()).equals(chunk.contents());
    }

    /** A range may stay damaged until the node's next trim if its checkpoint covers it and every peer has trimmed it. */
    private boolean isObsolete(SimulatedNode machine, JournalNodeStatus status, DamagedRange range) {
        long lastTransactionId = range.end().getTransactionId();
        return lastTransactionId <= status.checkpointTransactionId()
                && cluster.journalMachines.stream()
                        .filter(peer -> peer != machine && !cluster.disabledMachines.contains(peer))
                        .map(cluster::findJournalNode)
                        .allMatch(peer -> peer != null && peer.getStatus().firstTransactionId() > lastTransactionId);
    }
}

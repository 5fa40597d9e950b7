package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.keelfs.core.report.proto.ServerReportMessage;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.storage.replica.ReplicaWriter;

class ReadGateTest {
    private final ScriptedCluster cluster = new ScriptedCluster(1, 3, Map.of());
    private final SimulatedNode node = cluster.getStorageNode(0);

    @Test
    void servesReplicaThatOnlyOldMetadataRejected() throws IOException {
        Map<SimulatedNode, SimulatedDisk.Snapshot> oldDisks = copyMetadataDisks();
        long blockId = cluster.writeFile("/file", 1, 0);
        cluster.runSeconds(15);
        Map<SimulatedNode, SimulatedDisk.Snapshot> currentDisks = copyMetadataDisks();

        node.crash();
        restartOnDisks(oldDisks);
        assertThat(becomesReadable(blockId)).isFalse();

        restartOnDisks(currentDisks);
        assertThat(becomesReadable(blockId)).isTrue();
    }

    @Test
    void servesReplicaThatWasFinalizedWhileItsRejectionWasInTransit() throws IOException {
        // An empty volume needs no verdict.
        cluster.writeFile("/first", 1, 0);
        cluster.writeFile("/second", 1, 0);
        ScriptedCluster.OpenFile file = cluster.createFile("/file", 3);
        long blockId = file.block().blockId();
        List<Long> rejectedBlockIds = new ArrayList<>();
        cluster.simulation.getNetwork().setSendObserver((_, _, message) -> {
            if (message instanceof ServerReportMessage report) {
                rejectedBlockIds.addAll(report.getFullReportVerdict().getRejectedBlockIdsList());
            }
        });
        node.crash();
        cluster.simulation.getNetwork().isolate(node);
        cluster.nodes.startNode(node);
        cluster.runSeconds(1);

        try (ReplicaWriter writer = cluster.writeReplica(node, file.block(), ScriptedCluster.BLOCK_LENGTH)) {
            // The block closes on the other members, so this node's full report lists a stale, open replica.
            cluster.finishFile(
                    file, List.of(cluster.getStorageNode(1), cluster.getStorageNode(2)), ScriptedCluster.BLOCK_LENGTH);
            cluster.simulation.getNetwork().heal();
            cluster.simulation.runUntil(() -> rejectedBlockIds.contains(blockId));
            writer.finalizeReplica();
        }

        cluster.runSeconds(1);

        assertThat(becomesReadable(blockId))
                .as("the finalized replica is readable")
                .isTrue();
    }

    /** A node gets new replicas before the verdicts on its volumes, which wait for a scan of the block table. */
    @Test
    void servesOnlyNewReplicasBeforeTheVerdict() throws IOException {
        // An empty volume needs no verdict.
        long oldBlockId = cluster.writeFile("/first", 1, 0);
        cluster.writeFile("/second", 1, 0);
        node.crash();
        cluster.awaitActiveServer().stallWorkerPool("report-scan", Duration.ofSeconds(20));
        cluster.nodes.startNode(node);
        cluster.runSeconds(3);

        long newBlockId = cluster.writeFile("/file", 1, 0);

        assertThat(becomesReadable(oldBlockId)).isFalse();
        assertThat(becomesReadable(newBlockId)).isTrue();
    }

    /** Retries for as long as the data path does. */
    private boolean becomesReadable(long blockId) {
        SimulatedCluster.StorageProcess process = cluster.nodes.findStorageProcess(node);
        return cluster.simulation.tryRunUntil(
                () -> process.node().getReadGate().test(process.store().findReplica(blockId)), Duration.ofSeconds(2));
    }

    private Map<SimulatedNode, SimulatedDisk.Snapshot> copyMetadataDisks() {
        Map<SimulatedNode, SimulatedDisk.Snapshot> disks = new LinkedHashMap<>();
        Stream.concat(cluster.nodes.journalMachines.stream(), cluster.nodes.serverMachines.stream())
                .forEach(machine -> disks.put(machine, machine.getDisk().createSnapshot()));
        return disks;
    }

    private void restartOnDisks(Map<SimulatedNode, SimulatedDisk.Snapshot> disks) {
        disks.forEach((machine, disk) -> {
            machine.crash();
            machine.getDisk().restore(disk);
        });
        cluster.nodes.startStoppedNodes();
        cluster.awaitActiveServer();
        cluster.runSeconds(5);
    }
}

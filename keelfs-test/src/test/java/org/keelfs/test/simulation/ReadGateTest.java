package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.SimulatedNode;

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

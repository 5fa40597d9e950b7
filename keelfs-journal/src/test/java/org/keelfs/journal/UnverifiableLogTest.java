package org.keelfs.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.journal.disk.MirroredFile;
import org.keelfs.journal.proto.StoredNodeState;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.SimulatedNode;

/** A log in which no frame verifies is damage, and is kept (invariant I10). */
class UnverifiableLogTest {
    /** The state file has another directory's salt, and knows of no commit. A power loss interrupts the first start. */
    @ParameterizedTest
    @ValueSource(ints = {0, 14, 16, 18, 20, 22, 24, 26, 28, 1000})
    void keepsEverySegmentAndVotesOnlyAfterCatchingUp(int operationCount) throws IOException {
        SimulatedJournal cluster = SimulatedJournal.startDefault(1);
        SimulatedNode node = cluster.journalMachines.getFirst();
        SimulatedDisk disk = node.getDisk();
        cluster.writeRecords(40);
        cluster.awaitConvergence();
        cluster.simulation.getNodes().forEach(SimulatedNode::crash);
        var stateFile = new MirroredFile<>(disk, SimulatedJournal.DIRECTORY, "state", StoredNodeState.parser());
        stateFile.initialize(stateFile.load().orElseThrow().toBuilder()
                .setFrameSalt(1)
                .clearCommitted()
                .clearMarks()
                .build());
        List<byte[]> segments = readFiles(disk, cluster.findFiles(0, ".log"));
        disk.syncAll();

        node.losePowerAfterDiskOperations(operationCount);
        cluster.startJournalNode(0);

        assertThat(cluster.getNodeStatus(0).voting()).isFalse();
        node.crash();
        cluster.startStoppedNodes();
        cluster.awaitConvergence();
        assertThat(readFiles(disk, cluster.findFiles(0, ".damaged")))
                .hasSizeGreaterThan(1)
                .containsExactlyElementsOf(segments);
    }

    @Test
    void tornFirstWriteOfANewJournalNeedsNoOperator() {
        for (int seed = 0; seed < 100; seed++) {
            SimulatedJournal cluster = new SimulatedJournal(seed, 3, 2);
            cluster.startStoppedNodes();
            for (SimulatedNode node : cluster.journalMachines) {
                node.getDisk().setChangeListener(path -> {
                    if (path.toString().endsWith(".log")) {
                        node.getDisk().setChangeListener(_ -> {});
                        node.losePowerAfterDiskOperations(1);
                    }
                });
            }
            cluster.simulation.runUntil(() -> cluster.journalMachines.stream()
                            .filter(SimulatedNode::isRunning)
                            .count()
                    < 2);

            cluster.startStoppedNodes();
            cluster.runPastTimeouts();
            cluster.startStoppedNodes();

            assertThat(cluster.writeRecords(1)).isPositive();
            assertThat(cluster.findFiles(0, ".damaged")).isEmpty();
        }
    }

    private static List<byte[]> readFiles(SimulatedDisk disk, List<Path> files) throws IOException {
        List<byte[]> contents = new ArrayList<>();
        for (Path file : files) {
            contents.add(disk.readAllBytes(file));
        }
        return contents;
    }
}

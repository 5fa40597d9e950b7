package org.keelfs.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.journal.checkpoint.Checkpoint;
import org.keelfs.journal.checkpoint.CheckpointClient;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.Simulation;

class CheckpointStorageTest {
    private final SimulatedJournal cluster = SimulatedJournal.startDefault(4);
    private final Simulation simulation = cluster.simulation;
    private final CheckpointClient client =
            new CheckpointClient(simulation.getNode("client").start(), cluster.configuration);
    private final List<String> readKeys = new ArrayList<>();

    @Test
    void uploadsOnlyNewChunksAndKeepsTwoCheckpoints() {
        writeCheckpoint(1, "a", "b", "a");
        writeCheckpoint(2, "a", "c");
        cluster.runPastTimeouts();
        readKeys.clear();

        writeCheckpoint(3, "a", "d");
        cluster.runPastTimeouts();

        assertThat(readKeys).containsOnly("d");
        assertThat(simulation.awaitResult(client.list()))
                .extracting(Checkpoint::transactionId)
                .containsExactly(3L, 2L);
        assertThat(cluster.findFiles(0, ".chunk"))
                .extracting(file -> file.getFileName().toString())
                .containsExactly("a.chunk", "c.chunk", "d.chunk");
    }

    @Test
    void trimsLogOnlyUpToOlderOfTwoCheckpoints() {
        long olderId = cluster.writeRecords(50);
        writeCheckpoint(olderId, "a");
        cluster.runPastTimeouts();
        assertThat(cluster.getNodeStatus(0).firstTransactionId()).isEqualTo(1);

        writeCheckpoint(cluster.writeRecords(50), "b");
        cluster.runPastTimeouts();

        assertThat(cluster.getNodeStatus(0).firstTransactionId()).isBetween(2L, olderId + 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retainsCheckpointAndLogUntilTheReaderReleasesThemOrIsSilent(boolean readerPauses) {
        long retainedId = cluster.writeRecords(1);
        writeCheckpoint(retainedId, "a");
        cluster.runPastTimeouts();
        client.retainCheckpoint(simulation.awaitResult(client.list()).getFirst());
        simulation.runFor(Duration.ofSeconds(70));
        writeCheckpoint(cluster.writeRecords(50), "b");
        writeCheckpoint(cluster.writeRecords(50), "c");
        cluster.runPastTimeouts();
        assertThat(fetchText("a")).isEqualTo("a");
        assertThat(cluster.getNodeStatus(0).firstTransactionId()).isEqualTo(1);

        if (readerPauses) {
            simulation.getNode("client").pause();
        } else {
            client.releaseCheckpoint();
        }
        simulation.runFor(Duration.ofSeconds(70));

        assertThat(cluster.getNodeStatus(0).firstTransactionId()).isGreaterThan(retainedId + 1);
    }

    @Test
    void standbyBehindTrimmedLogReloads() {
        trimLogWhileStandbyIsPaused();

        cluster.awaitConvergence();

        assertThat(cluster.getServer(1).getReloadCount()).isEqualTo(1);
    }

    @Test
    void fetchesLogWhileCheckpointLoadsAndAppliesItAfterwards() {
        long lastId = cluster.writeRecords(20);
        ModelServer server = restartStandby(Duration.ofSeconds(2));
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(server.getCommittedRecordId()).isZero();

        cluster.journalMachines.forEach(SimulatedNode::crash);
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(server.getCommittedRecordId()).isEqualTo(lastId);
    }

    @Test
    void postponesReloadForTrimmedLogUntilCheckpointIsLoaded() {
        ModelServer server = restartStandby(Duration.ofMinutes(1));
        simulation.runFor(Duration.ofSeconds(1));
        trimLogWhileStandbyIsPaused();
        cluster.runPastTimeouts();
        assertThat(server.getReloadCount()).isZero();

        server.setLoadDuration(Duration.ZERO);
        simulation.runFor(Duration.ofMinutes(1));
        cluster.awaitConvergence();

        assertThat(server.getReloadCount()).isEqualTo(1);
    }

    @Test
    void fetchesIntactCopyAndRepairsDamagedOnes() throws IOException {
        writeCheckpoint(1, "a");
        cluster.runPastTimeouts();
        Path chunkFile = cluster.findFiles(0, ".chunk").getFirst();
        cluster.journalMachines.get(0).getDisk().corrupt(chunkFile, 14);
        cluster.journalMachines.get(1).getDisk().corrupt(chunkFile, 14);

        assertThat(fetchText("a")).isEqualTo("a");
        cluster.runPastTimeouts();
        cluster.journalMachines.get(2).crash();

        assertThat(fetchText("a")).isEqualTo("a");
    }

    @Test
    void repairsItsOwnCheckpointWhileANewerOneCannotBeCopied() throws IOException {
        writeCheckpoint(1, "a");
        cluster.runPastTimeouts();
        cluster.journalMachines.get(0).crash();
        writeCheckpoint(2, "b");
        cluster.journalMachines
                .get(1)
                .getDisk()
                .corrupt(cluster.findFiles(1, "b.chunk").getFirst(), 14);
        cluster.journalMachines
                .get(2)
                .getDisk()
                .corrupt(cluster.findFiles(2, "b.chunk").getFirst(), 14);
        // Each inspection then finds the listing of the previous tick.
        cluster.journalMachines.subList(1, 3).forEach(machine -> machine.setSendDelay(Duration.ofMillis(50)));
        cluster.startJournalNode(0);
        cluster.runPastTimeouts();

        cluster.journalMachines
                .get(0)
                .getDisk()
                .corrupt(cluster.findFiles(0, "a.chunk").getFirst(), 14);
        simulation.runFor(Duration.ofSeconds(10));
        cluster.journalMachines.subList(1, 3).forEach(machine -> machine.crash());

        assertThat(fetchText("a")).isEqualTo("a");
    }

    @Test
    void reportsChunkThatNoNodeHas() {
        assertThatThrownBy(() -> fetchText("absent"))
                .rootCause()
                .isInstanceOf(IOException.class)
                .hasMessageContaining("'absent'");
    }

    @Test
    void pausedNodeDoesNotDelayWriteAndCopiesCheckpointLater() {
        cluster.journalMachines.get(0).pause();
        long startNanos = simulation.nowNanos();

        writeCheckpoint(1, "a", "b");
        assertThat(Duration.ofNanos(simulation.nowNanos() - startNanos)).isLessThan(Duration.ofSeconds(1));
        cluster.journalMachines.get(0).losePower();
        cluster.startJournalNode(0);
        cluster.runPastTimeouts();

        assertThat(cluster.getNodeStatus(0).checkpointTransactionId()).isEqualTo(1);
    }

    @Test
    void writtenCheckpointSurvivesPowerLoss() {
        writeCheckpoint(1, "a");

        cluster.journalMachines.forEach(SimulatedNode::losePower);
        cluster.startStoppedJournalNodes();

        assertThat(simulation.awaitResult(client.list())).hasSize(1);
        assertThat(fetchText("a")).isEqualTo("a");
    }

    @Test
    void failsWithoutMajority() {
        cluster.journalMachines.get(0).crash();
        cluster.journalMachines.get(1).crash();

        assertThatThrownBy(() -> writeCheckpoint(1, "a")).rootCause().hasMessageContaining("no majority");
    }

    @Test
    void rejectsKeyThatIsNotFileName() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> writeCheckpoint(1, "../state"))
                .withMessageContaining("../state");
        assertThatThrownBy(() -> fetchText("../state")).rootCause().hasMessageContaining("must match");
    }

    @Test
    void deletesChunksOfAbortedUploadAtTheNextUploadAndAtRestart() {
        writeCheckpoint(1, "a");
        abortUpload("b");
        abortUpload("c");
        assertThat(cluster.findFiles(0, ".chunk"))
                .map(file -> file.getFileName().toString())
                .containsExactlyInAnyOrder("a.chunk", "c1.chunk", "c2.chunk", "c3.chunk");

        cluster.journalMachines.get(0).crash();
        cluster.startJournalNode(0);

        assertThat(cluster.findFiles(0, ".chunk")).singleElement().asString().endsWith("a.chunk");
    }

    private void abortUpload(String keyPrefix) {
        Checkpoint checkpoint =
                new Checkpoint(2, ByteString.EMPTY, List.of(keyPrefix + 1, keyPrefix + 2, keyPrefix + 3, "unreadable"));
        var upload = client.write(checkpoint, 0, key -> {
            if (!key.startsWith(keyPrefix)) {
                throw new IOException("cannot read chunk " + key);
            }
            return ByteString.copyFromUtf8(key);
        });
        cluster.runPastTimeouts();
        assertThat(upload).isCompletedExceptionally();
    }

    private void trimLogWhileStandbyIsPaused() {
        cluster.serverMachines.get(1).pause();
        for (int index = 0; index < 2; index++) {
            cluster.writeRecords(50);
            simulation.awaitResult(cluster.getServer(0).writeCheckpoint());
        }
        cluster.runPastTimeouts();
        cluster.serverMachines.get(1).resume();
    }

    private ModelServer restartStandby(Duration loadDuration) {
        cluster.serverMachines.get(1).crash();
        cluster.startServer(1);
        cluster.getServer(1).setLoadDuration(loadDuration);
        return cluster.getServer(1);
    }

    private void writeCheckpoint(long transactionId, String... keys) {
        simulation.awaitResult(client.write(new Checkpoint(transactionId, ByteString.EMPTY, List.of(keys)), 0, key -> {
            readKeys.add(key);
            return ByteString.copyFromUtf8(key);
        }));
    }

    private String fetchText(String key) {
        return simulation.awaitResult(client.fetchChunk(key)).toStringUtf8();
    }
}

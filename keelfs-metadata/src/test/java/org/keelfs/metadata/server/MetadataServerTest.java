package org.keelfs.metadata.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelfs.metadata.server.SimulatedServers.DIRECTORY;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.GetFileInfo;
import org.keelfs.metadata.api.ClientRequest.Mkdirs;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.checkpoint.CheckpointScheduler;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.Simulation;

class MetadataServerTest {
    private static final Path CACHE = DIRECTORY.resolve("checkpoint-cache");

    private SimulatedServers cluster;
    private Simulation simulation;
    private int directoryCount;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new SimulatedServers();
        simulation = cluster.simulation;
    }

    @Test
    void standbyRefusesCallsWhileAnotherServerIsActive() {
        assertRefusedAsStandby(cluster.submit(1, new GetFileInfo("/", false, false)));
    }

    @Test
    void successorHoldsARetryThroughTheElectionAndReturnsItsFirstResult() {
        cluster.createDirectory(0, "/a");
        assertThat(simulation.awaitResult(cluster.submit(0, new Delete("/a", true), 1000, 0)))
                .isTrue();
        cluster.serverMachines.get(0).crash();

        assertThat(simulation.awaitResult(cluster.submit(1, new Delete("/a", true), 1000, 1)))
                .isTrue();
        assertThat(cluster.exists(1, "/a")).isFalse();
    }

    @Test
    void resumedActiveAnswersNothingAndDiscardsItsUncommittedChange() {
        simulation.getNetwork().isolate(cluster.serverMachines.get(0));
        cluster.serverMachines.get(0).pause();
        cluster.awaitActive(1);
        cluster.createDirectory(1, "/new");
        CompletableFuture<?> read = cluster.submit(0, new GetFileInfo("/new", false, false));
        CompletableFuture<?> write = cluster.submit(0, new Mkdirs("/uncommitted", 0755, true));
        cluster.serverMachines.get(0).resume();
        simulation.runFor(Duration.ofSeconds(1));
        simulation.getNetwork().heal();
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(read).isNotCompleted();
        assertThat(write).isNotCompleted();
        assertThat(cluster.disconnectCounts[0]).isPositive();
        cluster.serverMachines.get(1).crash();
        cluster.awaitActive(0);
        assertThat(cluster.exists(0, "/new")).isTrue();
        assertThat(cluster.exists(0, "/uncommitted")).isFalse();
    }

    @Test
    void readWaitsOnlyForTheUncommittedChangesThatItSaw() {
        cluster.createDirectory(0, "/input");
        cluster.createDirectory(0, "/output");
        cluster.journalMachines.forEach(
                machine -> machine.setWorkerDelay(Duration.ofSeconds(1), Duration.ofSeconds(1)));
        CompletableFuture<?> write = cluster.submit(0, new Mkdirs("/output/new", 0755, true));
        simulation.runFor(Duration.ofMillis(100));

        CompletableFuture<?> dependentRead = cluster.submit(0, new GetFileInfo("/output/new", false, false));
        assertThat(cluster.exists(0, "/input")).isTrue();
        simulation.runFor(Duration.ofMillis(100));

        assertThat(write).isNotDone();
        assertThat(dependentRead).isNotDone();
        simulation.awaitResult(dependentRead);
        assertThat(write).isCompleted();
    }

    @Test
    void refusesReadsThatQueueBehindARoundWithoutAMajority() {
        cluster.createDirectory(0, "/a");
        simulation.getNetwork().isolate(cluster.serverMachines.get(0));
        CompletableFuture<?> firstRead = cluster.submit(0, new GetFileInfo("/a", false, false));
        simulation.runFor(Duration.ofMillis(10));

        assertRefusedAsStandby(cluster.submit(0, new GetFileInfo("/a", false, false)));
        assertThat(firstRead).isNotDone();
        assertThat(cluster.disconnectCounts[0]).isPositive();
    }

    @Test
    void restartsFromItsCacheAfterTheLogWasTrimmed() {
        createDirectoriesOverCheckpoints(4);
        assertThat(cluster.serverMachines.get(0).getDisk().findFiles(CACHE)).isNotEmpty();
        restartOnlyFirstServer(() -> {});
    }

    @Test
    void restartsWithAnEmptyDisk() {
        createDirectoriesOverCheckpoints(4);
        restartOnlyFirstServer(() -> cluster.serverMachines.get(0).getDisk().erase());
    }

    @Test
    void replacesDamagedCachedChunksWithTheJournalsCopies() {
        createDirectoriesOverCheckpoints(4);
        SimulatedDisk disk = cluster.serverMachines.get(0).getDisk();
        restartOnlyFirstServer(() -> corruptFiles(disk, disk.findFiles(CACHE)));
    }

    @Test
    void fallsBackToTheOlderCheckpointWhenEveryCopyOfTheNewestIsDamaged() {
        Path journalChunks = DIRECTORY.resolve("checkpoints");
        createDirectoriesOverCheckpoints(3);
        List<Path> olderFiles = cluster.journalMachines.get(0).getDisk().findFiles(journalChunks);
        createDirectoriesOverCheckpoints(1);
        restartOnlyFirstServer(() -> {
            cluster.serverMachines.get(0).getDisk().erase();
            for (SimulatedNode machine : cluster.journalMachines) {
                corruptFiles(
                        machine.getDisk(),
                        machine.getDisk().findFiles(journalChunks).stream()
                                .filter(file -> !olderFiles.contains(file))
                                .filter(file -> file.toString().endsWith(".chunk"))
                                .toList());
            }
        });
    }

    @Test
    void activeWritesCheckpointsWhenItIsAlone() {
        cluster.serverMachines.get(1).crash();
        createDirectoriesOverCheckpoints(2);
        assertThat(cluster.servers[0].getInstance().getCheckpointScheduler().getNewestTransactionId())
                .isGreaterThan(200);
        restartOnlyFirstServer(() -> {});
    }

    @Test
    void activeLeavesCheckpointsToASlowStandbyUntilItsTimeout() {
        cluster.serverMachines.get(1).setWorkerDelay(Duration.ofHours(1), Duration.ofHours(1));
        CheckpointScheduler scheduler = cluster.servers[0].getInstance().getCheckpointScheduler();

        createDirectoriesOverCheckpoints(4);
        assertThat(scheduler.getNewestTransactionId()).isZero();

        simulation.runFor(Duration.ofMinutes(3));
        assertThat(scheduler.getNewestTransactionId()).isGreaterThan(400);
    }

    @Test
    void prunesTheCacheWhileACheckpointIsDueAtEveryPoll() {
        cluster.serverMachines.get(1).crash();
        for (int second = 0; second < 40; second++) {
            for (int count = 0; count < 60; count++) {
                cluster.createDirectory(0, "/temporary");
                simulation.awaitResult(cluster.submit(0, new Delete("/temporary", true)));
            }
            simulation.runFor(Duration.ofSeconds(1));
        }
        SimulatedDisk disk = cluster.serverMachines.get(0).getDisk();
        int busyChunkCount = disk.findFiles(CACHE).size();
        simulation.runFor(Duration.ofSeconds(10));

        int checkpointChunkCount = disk.findFiles(CACHE).size();
        assertThat(busyChunkCount).isBetween(1, 2 * checkpointChunkCount);
        restartOnlyFirstServer(() -> {});
    }

    @Test
    void refusesAForeignDataDirectoryAndChangesNothing() throws IOException {
        SimulatedDisk disk = simulation.getNode("other").getDisk();
        DataDirectory.lockDirectory(disk, DIRECTORY, "first").close();
        disk.createDirectories(Path.of("/home/photos"));
        long changeCount = disk.getChangeCount();

        assertThatThrownBy(() -> DataDirectory.lockDirectory(disk, DIRECTORY, "second"))
                .hasMessageContainingAll("/data", "cluster first", "cluster second");
        assertThatThrownBy(() -> DataDirectory.lockDirectory(disk, Path.of("/home"), "first"))
                .hasMessageContainingAll("/home", "photos");
        assertThat(disk.getChangeCount()).isEqualTo(changeCount);
    }

    private void createDirectoriesOverCheckpoints(int checkpointCount) {
        for (int round = 0; round < checkpointCount; round++) {
            for (int count = 0; count < 120; count++) {
                cluster.createDirectory(0, "/runs/" + directoryCount++);
            }
            simulation.runFor(Duration.ofSeconds(10));
        }
    }

    private void restartOnlyFirstServer(Runnable damage) {
        cluster.createDirectory(0, "/runs/" + directoryCount++);
        cluster.serverMachines.forEach(SimulatedNode::losePower);
        damage.run();
        cluster.startServer(0);
        cluster.awaitActive(0);
        for (int index = 0; index <= directoryCount; index++) {
            assertThat(cluster.exists(0, "/runs/" + index)).isEqualTo(index < directoryCount);
        }
    }

    private static void corruptFiles(SimulatedDisk disk, List<Path> files) {
        assertThat(files).isNotEmpty().allSatisfy(file -> disk.corrupt(file, disk.getSize(file) / 2));
    }

    private void assertRefusedAsStandby(CompletableFuture<?> call) {
        simulation.runUntil(call::isDone);
        assertThat(call.exceptionNow())
                .isInstanceOfSatisfying(
                        ClientException.class,
                        error -> assertThat(error.getKind()).isEqualTo(ErrorKind.STANDBY));
    }
}

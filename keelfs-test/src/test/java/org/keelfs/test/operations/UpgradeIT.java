package org.keelfs.test.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.keelfs.test.operations.CommandResult.runSuccessfully;

import com.google.protobuf.Empty;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.IORunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.cli.cluster.ClusterDirectory;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.cluster.NodeProcess;
import org.keelfs.cli.cluster.PortRange;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.cli.demo.CheckedLoad;
import org.keelfs.cli.support.ExitCode;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.upgrade.UpgradeOperations;
import org.keelfs.metadata.upgrade.proto.UpgradeStatus;
import org.keelfs.test.blackbox.checker.ClusterParameters;
import org.keelfs.test.blackbox.checker.Findings;
import org.keelfs.test.blackbox.checker.HistoryChecker;
import org.keelfs.test.blackbox.checker.StorageEvent;
import org.keelfs.test.blackbox.history.Fault;
import org.keelfs.test.blackbox.history.HistoryClock;
import org.keelfs.test.blackbox.history.JsonLines;
import org.keelfs.test.blackbox.history.Operation;
import org.keelfs.test.blackbox.workload.Workload;
import org.keelfs.test.journal.StoredContents;
import org.keelfs.test.journal.UploadedObjects;

/** Upgrades a cluster of the previous release's binaries under load and faults, rolls it back, and finalizes it. */
@Timeout(1200)
class UpgradeIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private static final int OPERATIONS_BETWEEN_STEPS = 5;
    private static final List<String> JOURNAL_NODES = List.of("journal-0", "journal-1", "journal-2");
    private static final List<String> STORAGE_NODES = List.of("storage-0", "storage-1", "storage-2", "storage-3");
    private static final ClusterParameters PARAMETERS = new ClusterParameters(2, Duration.ofMinutes(10), 100_000_000);

    private enum Release {
        PREVIOUS,
        CURRENT
    }

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final List<Fault> faults = new ArrayList<>();
    private PreviousRelease previousRelease;

    private LocalCluster cluster;
    private CheckedLoad load;

    @Test
    void upgradesRollsBackAndFinalizesWithoutFailingAnOperation() throws Exception {
        previousRelease = PreviousRelease.prepare();
        Path historyFile = directory.resolve("history.jsonl");
        try (PortRange ports = PortRange.reserve(PreviousRelease.PORT_COUNT)) {
            previousRelease.runCommand(
                    getClusterDirectory(),
                    "cluster",
                    "start",
                    "--base-port=" + ports.getFirstPort(),
                    "--storage-nodes=4",
                    "--racks=2",
                    "--set=client.block-size=1MiB",
                    "--set=safemode.grace-period=0s",
                    "--set=storage.log-replica-changes=true",
                    "--set=checkpoint.interval-records=500");
            cluster = LocalCluster.open(
                    getClusterDirectory()); // A gateway can restart at any step, so this one runs the current release
            // throughout.
            cluster.addS3Gateway(0);
            try (Workload workload = new Workload(cluster.createClientConfiguration(), "/changing", historyFile, 1);
                    CheckedLoad checkedLoad = new CheckedLoad(cluster)) {
                load = checkedLoad;
                load.start();
                workload.startClients(Duration.ofMillis(50));
                upgradeWithFaults();
                rollBackAndUpgradeAgain();
                finalizeAndRestart();
                load.stop();
                load.verifyAllFiles();
                assertThat(load.getViolations()).isEmpty();
                workload.finishRun();
            }
            checkHistory(historyFile);
            assertPreviousReleaseIsRefused();
        }
    }

    @AfterEach
    void stopCluster() throws IOException {
        if (ClusterDirectory.exists(getClusterDirectory())) {
            try (LocalCluster started = cluster == null ? LocalCluster.open(getClusterDirectory()) : cluster) {
                started.stop();
            }
        }
    }

    private void upgradeWithFaults() throws IOException {
        CommandResult earlyFinalization =
                CommandResult.run(cluster, "admin", "upgrade", "finalize", "--yes", "--reason", "test");
        assertThat(earlyFinalization.exitCode()).isEqualTo(ExitCode.FAILURE);
        assertThat(earlyFinalization.errors())
                .contains("supports only feature version " + FeatureVersion.OLDEST_RUNNING);
        useContents("/previous", StoredContents::write);
        for (String name : JOURNAL_NODES) {
            restartNode(name, Release.CURRENT);
        }
        restartNode("storage-0", Release.CURRENT);
        restartNode(getStandbyName(), Release.CURRENT);
        // Each release takes over from a crash of the other, and replays the other's records.
        crashActiveServer(Release.PREVIOUS);
        assertFinalizeIsRefused(getStandbyName(), "storage-1", "storage-2", "storage-3");
        crashActiveServer(Release.CURRENT);
        failOver();
        restartNode(getStandbyName(), Release.CURRENT);
        for (String name : STORAGE_NODES.subList(1, STORAGE_NODES.size())) {
            restartNode(name, Release.CURRENT);
        }
        assertThat(runSuccessfully(cluster, "admin", "upgrade", "status").output())
                .contains(FeatureVersion.OLDEST_RUNNING + "; not finalized", "router at 127.0.0.1");
    }

    /** The previous release opens each kind of directory that the current one has written, and becomes active. */
    private void rollBackAndUpgradeAgain() throws IOException {
        useContents("/checkpointed", StoredContents::write);
        runSuccessfully(cluster, "admin", "checkpoint");
        String serverName = getStandbyName();
        List<String> names = List.of("journal-1", serverName, "storage-1");
        for (String name : names.reversed()) {
            restartNode(name, Release.PREVIOUS);
        }
        assertFinalizeIsRefused(names.toArray(String[]::new));
        useContents("/logged", StoredContents::write);
        failOver();
        verifyContents();
        runSuccessfully(cluster, "admin", "checkpoint");
        failOver();
        for (String name : names) {
            restartNode(name, Release.CURRENT);
        }
    }

    private void finalizeAndRestart() throws IOException {
        assertFinalizeIsRefused();
        for (String name : cluster.getNodeNames(NodeKind.ROUTER)) {
            runStep(Fault.Kind.ROLLING_RESTART, List.of(name), () -> cluster.restartGracefully(name));
        }
        runSuccessfully(cluster, "admin", "upgrade", "finalize", "--yes", "--reason", "test");
        load.waitForOperations(OPERATIONS_BETWEEN_STEPS, TIMEOUT);
        runSuccessfully(cluster, "admin", "checkpoint");
        runStep(
                Fault.Kind.KILL,
                List.of("metadata-0", "metadata-1"),
                () -> cluster.restart("metadata-0", "metadata-1"));
        assertThat(getUpgradeStatus().getFeatureVersion()).isEqualTo(FeatureVersion.NEWEST);
        verifyContents();
        // A server that cannot load a checkpoint replays the log instead, which no client would notice.
        for (String name : cluster.getNodeNames(NodeKind.METADATA_SERVER)) {
            assertThat(readLog(name)).contains("Loading the checkpoint").doesNotContain("Cannot load", "Halting");
        }
    }

    private void assertPreviousReleaseIsRefused() throws IOException {
        String serverName = getStandbyName();
        startNode(serverName, Release.PREVIOUS);
        startNode("storage-0", Release.PREVIOUS);
        startNode("router-0", Release.PREVIOUS);
        await().atMost(TIMEOUT).until(() -> readLog("router-0").contains("upgrade the router"));
        await().atMost(TIMEOUT).until(() -> readLog(serverName).contains("format version 5, expected 1"));
        await().atMost(TIMEOUT)
                .until(() -> readLog("storage-0")
                        .contains("supports only feature version " + FeatureVersion.OLDEST_RUNNING));
    }

    private void assertFinalizeIsRefused(String... pendingNames) throws IOException {
        CommandResult result = CommandResult.run(cluster, "admin", "upgrade", "finalize", "--yes", "--reason", "test");
        assertThat(result.exitCode()).isEqualTo(ExitCode.FAILURE);
        assertThat(result.errors())
                .contains(Stream.concat(Stream.of(pendingNames), Stream.of("router at 127.0.0.1"))
                        .toList()
                        .toString());
        assertThat(getUpgradeStatus().getFeatureVersion()).isEqualTo(FeatureVersion.OLDEST_RUNNING);
    }

    private void restartNode(String name, Release release) throws IOException {
        runStep(Fault.Kind.ROLLING_RESTART, List.of(name), () -> startNode(name, release));
    }

    private void failOver() throws IOException {
        runStep(
                Fault.Kind.PLANNED_FAILOVER,
                List.of(cluster.getActiveServerName()),
                () -> runSuccessfully(cluster, "admin", "failover", "--reason", "upgrade"));
    }

    private void crashActiveServer(Release release) throws IOException {
        String name = cluster.getActiveServerName();
        runStep(Fault.Kind.KILL, List.of(name), () -> {
            cluster.kill(name);
            load.waitForOperations(OPERATIONS_BETWEEN_STEPS, TIMEOUT);
            startNode(name, release);
        });
    }

    private void startNode(String name, Release release) throws IOException {
        String routerName = name.replace("metadata-", "router-");
        boolean hasRouter = NodeKind.ofName(name) == NodeKind.METADATA_SERVER;
        if (release == Release.CURRENT) {
            runSuccessfully(cluster, "cluster", "restart", name);
            if (hasRouter && cluster.getNode(routerName).getState() == NodeProcess.State.STOPPED) {
                cluster.restart(routerName);
            }
            return;
        }
        previousRelease.runCommand(getClusterDirectory(), "cluster", "restart", name);
    }

    private void runStep(Fault.Kind kind, List<String> names, IORunnable action) throws IOException {
        long startMicros = HistoryClock.readMicros();
        action.run();
        runSuccessfully(cluster, "admin", "wait-healthy", "--timeout", "2m");
        faults.add(new Fault(kind, names, startMicros, HistoryClock.readMicros()));
        load.waitForOperations(OPERATIONS_BETWEEN_STEPS, TIMEOUT);
        assertThat(load.getViolations())
                .as("after step %d, %s of %s", faults.size(), kind, names)
                .isEmpty();
        UploadedObjects objects = new UploadedObjects("step-" + faults.size());
        objects.write(cluster);
        try (var fileSystem = cluster.createFileSystem()) {
            objects.verify(fileSystem);
        }
    }

    /** Covers the attributes that the workload does not use. */
    private void verifyContents() throws IOException {
        for (String root : List.of("/previous", "/checkpointed", "/logged")) {
            useContents(root, StoredContents::verify);
        }
    }

    private void useContents(String root, IOConsumer<StoredContents> action) throws IOException {
        try (var fileSystem = cluster.createFileSystem()) {
            action.accept(new StoredContents(fileSystem, new org.apache.hadoop.fs.Path(root)));
        }
    }

    private void checkHistory(Path historyFile) throws IOException {
        List<StorageEvent> events = new ArrayList<>();
        for (String name : STORAGE_NODES) {
            events.addAll(StorageEvent.readLog(name, cluster.getNode(name).getLogFile()));
        }
        Findings findings =
                HistoryChecker.checkRun(JsonLines.readAll(historyFile, Operation.class), faults, events, PARAMETERS);
        assertThat(findings.getViolations()).as(findings::formatReport).isEmpty();
        assertThat(findings.getCount("calls that must not fail")).isPositive();
    }

    private UpgradeStatus getUpgradeStatus() throws IOException {
        return cluster.getAdminClient().call(UpgradeOperations.STATUS, Empty.getDefaultInstance(), "");
    }

    private String getStandbyName() throws IOException {
        return cluster.getActiveServerName().equals("metadata-0") ? "metadata-1" : "metadata-0";
    }

    private String readLog(String name) throws IOException {
        return Files.readString(cluster.getNode(name).getLogFile());
    }

    private Path getClusterDirectory() {
        return directory.resolve("cluster");
    }
}

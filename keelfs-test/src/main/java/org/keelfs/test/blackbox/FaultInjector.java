package org.keelfs.test.blackbox;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.keelfs.cli.Keelfs;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.cluster.NodeProcess;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.cli.config.NodeSettings;
import org.keelfs.core.net.Port;
import org.keelfs.metadata.admin.proto.ServerStatus;
import org.keelfs.metadata.admin.proto.StorageNodeStatus;
import org.keelfs.test.blackbox.checker.ClusterParameters;
import org.keelfs.test.blackbox.history.Fault;
import org.keelfs.test.blackbox.history.Fault.Kind;
import org.keelfs.test.blackbox.history.HistoryClock;
import org.keelfs.test.blackbox.history.JsonLines;

/** Injects the faults that need no separate machines into a local cluster, and logs them. */
final class FaultInjector {
    private static final int MAX_FAULT_MILLIS = 1500;
    private static final int MAX_GAP_MILLIS = 1500;
    private static final int POLL_MILLIS = 50;

    /** Outlasts the time for which the checkers attribute a delay to a fault that has ended. */
    private static final Duration QUIET_TIME = Duration.ofSeconds(11);

    /** Outlasts the reports of the running nodes, and the grace period. */
    private static final Duration HOLD_TIME = Duration.ofSeconds(7);

    /** Outlasts the time for which a router holds changes after the last report. */
    private static final Duration STALL_TIME = Duration.ofSeconds(6);

    /** Fewer replicas can all belong to files that the clients delete before the deadline. */
    private static final int MIN_REPAIRED_REPLICA_COUNT = 100;

    /** A repair deadline is checked only if the outage outlasts it. */
    private static final Duration DEADLINE_MARGIN = Duration.ofSeconds(1);

    private interface Step {
        void run() throws IOException, InterruptedException;
    }

    private final LocalCluster cluster;
    private final JsonLines<Fault> faultLog;
    private final Random random;
    private final boolean mayDestroyReplicas;
    private final boolean checksRefusalTimes;
    private final List<Future<Fault>> pendingOutages = new ArrayList<>();

    FaultInjector(
            LocalCluster cluster,
            JsonLines<Fault> faultLog,
            long seed,
            boolean mayDestroyReplicas,
            boolean checksRefusalTimes) {
        this.checksRefusalTimes = checksRefusalTimes;
        this.mayDestroyReplicas = mayDestroyReplicas;
        this.cluster = cluster;
        this.faultLog = faultLog;
        this.random = new Random(seed);
    }

    /**
     * Injects each short fault once, in random order, and then keeps a storage node down past the
     * repair deadline. A round destroys at most one disk of each node kind, which the promises tolerate.
     */
    void runRound(ClusterParameters parameters) throws IOException, InterruptedException {
        List<Step> steps = new ArrayList<>(List.of(
                () -> killNodes(this::waitBriefly, cluster.getActiveServerName()),
                () -> pauseNodes(() -> Thread.sleep(2500), cluster.getActiveServerName()),
                () -> killNodes(() -> logPeriod(Kind.NO_SERVER), drawNodes(NodeKind.METADATA_SERVER, 2)),
                () -> pauseNodes(
                        () -> killNodes(this::waitBriefly, cluster.getActiveServerName()),
                        drawNodes(NodeKind.ROUTER, 1)),
                this::restartServersWithoutMostReports,
                () -> killNodes(
                        () -> killNodes(this::waitBriefly, cluster.getActiveServerName()),
                        drawNodes(NodeKind.JOURNAL_NODE, 1)),
                () -> killNodes(this::waitBriefly, drawNodes(NodeKind.JOURNAL_NODE, 2)),
                () -> pauseNodes(this::waitBriefly, drawNodes(NodeKind.JOURNAL_NODE, 1 + random.nextInt(2))),
                () -> killNodes(this::waitBriefly, drawNodes(NodeKind.STORAGE_NODE, 1 + random.nextInt(3))),
                () -> pauseNodes(
                        () -> killNodes(this::waitBriefly, cluster.getActiveServerName()),
                        drawNodes(NodeKind.STORAGE_NODE, 1)),
                () -> killNodes(
                        this::waitBriefly,
                        cluster.getNodes().stream().map(NodeProcess::getName).toArray(String[]::new)),
                () -> replaceDisk(drawNodes(NodeKind.METADATA_SERVER, 1)[0]),
                this::damageJournalDisk,
                this::holdSafeMode,
                this::checkpointAndFailOver));
        if (mayDestroyReplicas) {
            steps.add(() -> replaceDisk(drawNodes(NodeKind.STORAGE_NODE, 1)[0]));
        }
        steps.add(() -> killNodes(this::waitBriefly, drawNodes(NodeKind.ROUTER, 1)));
        Collections.shuffle(steps, random);
        steps.add(this::holdChangesForGracePeriod);
        if (checksRefusalTimes) {
            steps.add(this::holdSafeModeWithoutFaults);
        }
        for (Step step : steps) {
            Thread.sleep(random.nextInt(MAX_GAP_MILLIS));
            step.run();
            waitForRecovery();
        }
        List<String> storageNodes = List.of(drawNodes(
                NodeKind.STORAGE_NODE,
                cluster.getNodeNames(NodeKind.STORAGE_NODE).size()));
        // A node whose disk was just replaced and repaired holds nothing, so its outage checks no deadline.
        if (killPastDeadline(parameters, storageNodes, storageNodes.getFirst()) < MIN_REPAIRED_REPLICA_COUNT) {
            long _ = killPastDeadline(parameters, storageNodes, storageNodes.get(1));
        }
    }

    /** Keeps {@code victim} down past the repair deadline, and returns about how many replicas were missing meanwhile. */
    private long killPastDeadline(ClusterParameters parameters, List<String> storageNodes, String victim)
            throws IOException, InterruptedException {
        ServerStatus status = cluster.getAdminClient().getActiveStatus();
        // A node has at most one replica of each block.
        Duration repairTime = parameters.computeRepairTime(
                status.getBlockCount() * ClusterParameters.MIN_REPLICA_BYTES,
                parameters.rackCount(),
                storageNodes.stream().filter(node -> !node.equals(victim)).toList());
        killNodes(() -> Thread.sleep(repairTime.plus(DEADLINE_MARGIN)), victim);
        waitForRecovery();
        return status.getUnderReplicatedBlocks()
                + status.getRepair().getHeldBlocks()
                + status.getNodesList().stream()
                        .filter(node -> node.getName().equals(victim))
                        .mapToLong(StorageNodeStatus::getReplicaCount)
                        .sum();
    }

    /** Leaves many files with both reported and unreported blocks. */
    private void restartServersWithoutMostReports() throws IOException, InterruptedException {
        killNodes(
                () -> {
                    killNodes(() -> {}, drawNodes(NodeKind.METADATA_SERVER, 2));
                    logPendingOutages();
                    var _ = cluster.getActiveServerName();
                    Thread.sleep(MAX_FAULT_MILLIS);
                    if (checksRefusalTimes) {
                        Thread.sleep(STALL_TIME);
                        logPeriod(Kind.STALLED_REPORTS);
                    }
                },
                drawNodes(
                        NodeKind.STORAGE_NODE,
                        cluster.getNodeNames(NodeKind.STORAGE_NODE).size() - 1));
    }

    /** With one node unreported, the routers hold changes for the whole grace period, while the server answers reads. */
    private void holdChangesForGracePeriod() throws IOException, InterruptedException {
        killNodes(
                () -> {
                    killNodes(() -> {}, drawNodes(NodeKind.METADATA_SERVER, 2));
                    logPendingOutages();
                    var _ = cluster.getActiveServerName();
                    // Safe mode does not end while the stopped node has the only replica of some blocks.
                    Thread.sleep(HOLD_TIME);
                },
                drawNodes(NodeKind.STORAGE_NODE, 1));
    }

    private void holdSafeModeWithoutFaults() throws IOException, InterruptedException {
        Thread.sleep(QUIET_TIME);
        runAdminCommand("safemode", "enter", "--reason", "fault test");
        logPeriod(Kind.MANUAL_SAFE_MODE);
        runAdminCommand("safemode", "leave", "--reason", "fault test", "--yes");
    }

    private void logPeriod(Kind kind) throws IOException, InterruptedException {
        logFault(kind, List.of(), () -> Thread.sleep(2 * MAX_FAULT_MILLIS));
    }

    private void killNodes(Step whileDown, String... nodes) throws IOException, InterruptedException {
        logOutage(Kind.KILL, List.of(nodes), () -> {
            cluster.kill(nodes);
            whileDown.run();
            cluster.restart(nodes);
        });
    }

    private void pauseNodes(Step whilePaused, String... nodes) throws IOException, InterruptedException {
        logFault(Kind.PAUSE, List.of(nodes), () -> {
            cluster.pause(nodes);
            whilePaused.run();
            cluster.resume(nodes);
        });
    }

    private void replaceDisk(String node) throws IOException, InterruptedException {
        logOutage(Kind.REPLACE, List.of(node), () -> {
            cluster.replaceDisk(node);
            cluster.restart(node);
        });
    }

    /** Brings a journal node back with an empty disk, or with an earlier copy of its disk. */
    private void damageJournalDisk() throws IOException, InterruptedException {
        String node = drawNodes(NodeKind.JOURNAL_NODE, 1)[0];
        if (random.nextBoolean()) {
            replaceDisk(node);
            return;
        }
        Path data = cluster.getNode(node).getDataDirectory();
        Path copy = data.resolveSibling("old-data");
        killNodes(() -> PathUtils.copyDirectory(data, copy), node);
        Thread.sleep(2 * MAX_FAULT_MILLIS);
        logOutage(Kind.REPLACE, List.of(node), () -> {
            cluster.kill(node);
            PathUtils.deleteDirectory(data);
            Files.move(copy, data);
            cluster.restart(node);
        });
    }

    private void holdSafeMode() throws IOException, InterruptedException {
        runAdminCommand("safemode", "enter", "--reason", "fault test");
        logFault(
                Kind.MANUAL_SAFE_MODE,
                List.of(),
                () -> killNodes(() -> Thread.sleep(MAX_FAULT_MILLIS), cluster.getActiveServerName()));
        runAdminCommand("safemode", "leave", "--reason", "fault test", "--yes");
    }

    private void checkpointAndFailOver() throws IOException, InterruptedException {
        logFault(Kind.PLANNED_FAILOVER, List.of(), () -> {
            runAdminCommand("checkpoint");
            runAdminCommand("failover");
        });
    }

    private void runAdminCommand(String... arguments) throws IOException {
        String[] command = Stream.of(
                        List.of("admin"),
                        List.of(arguments),
                        List.of("--dir", cluster.getDirectory().toString()))
                .flatMap(List::stream)
                .toArray(String[]::new);
        StringWriter output = new StringWriter();
        int exitCode = Keelfs.run(new PrintWriter(output), new PrintWriter(output), command);
        if (exitCode != 0) {
            throw new IOException(List.of(command) + " exited with code " + exitCode + ": " + output);
        }
    }

    private void logFault(Kind kind, List<String> nodes, Step fault) throws IOException, InterruptedException {
        long startMicros = HistoryClock.readMicros();
        fault.run();
        faultLog.append(new Fault(kind, nodes, startMicros, HistoryClock.readMicros()));
    }

    /** Runs {@code fault}, which ends by launching {@code nodes}. They are down until they listen, which no later fault waits for. */
    private void logOutage(Kind kind, List<String> nodes, Step fault) throws IOException, InterruptedException {
        long startMicros = HistoryClock.readMicros();
        fault.run();
        FutureTask<Fault> outage = new FutureTask<>(() -> {
            for (String node : nodes) {
                waitUntilListening(cluster.getNode(node));
            }
            return new Fault(kind, nodes, startMicros, HistoryClock.readMicros());
        });
        pendingOutages.add(outage);
        Thread.ofPlatform().daemon().start(outage);
    }

    private void waitUntilListening(NodeProcess node) throws IOException, InterruptedException {
        // A metadata server's main port is its router's.
        InetSocketAddress address = node.getKind() == NodeKind.S3_GATEWAY
                ? new InetSocketAddress(
                        InetAddress.getLoopbackAddress(),
                        cluster.getS3Gateway().readEndpoint().getPort())
                : NodeSettings.getAddress(cluster.getConfiguration(), node.getName())
                        .resolve(node.getKind() == NodeKind.METADATA_SERVER ? Port.HTTP : Port.MAIN);
        while (node.getState() != NodeProcess.State.STOPPED) {
            try (Socket socket = new Socket()) {
                socket.connect(address);
                return;
            } catch (ConnectException _) {
                Thread.sleep(POLL_MILLIS);
            }
        }
    }

    private void waitForRecovery() throws IOException, InterruptedException {
        cluster.waitUntilWritable();
        requireAllRunning();
        logPendingOutages();
    }

    /** Returns when every launched process listens. */
    private void logPendingOutages() throws IOException, InterruptedException {
        try {
            for (Future<Fault> outage : pendingOutages) {
                faultLog.append(outage.get());
            }
        } catch (ExecutionException error) {
            throw new IOException("cannot connect to a restarted node", error);
        }
        pendingOutages.clear();
    }

    private void requireAllRunning() throws IOException {
        for (NodeProcess node : cluster.getNodes()) {
            if (node.getState() != NodeProcess.State.RUNNING) {
                throw new IOException(node.getName() + " exited by itself; see " + node.getLogFile());
            }
        }
    }

    private void waitBriefly() throws InterruptedException {
        Thread.sleep(random.nextInt(MAX_FAULT_MILLIS));
    }

    private String[] drawNodes(NodeKind kind, int count) {
        List<String> nodes = new ArrayList<>(cluster.getNodeNames(kind));
        Collections.shuffle(nodes, random);
        return nodes.subList(0, count).toArray(String[]::new);
    }
}

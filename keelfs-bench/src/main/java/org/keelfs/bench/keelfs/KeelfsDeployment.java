package org.keelfs.bench.keelfs;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Empty;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelfs.bench.dataset.DatasetSpec;
import org.keelfs.bench.deployment.BenchOptions;
import org.keelfs.bench.deployment.Deployment;
import org.keelfs.bench.deployment.Fault;
import org.keelfs.bench.deployment.Progress;
import org.keelfs.bench.fleet.FleetSpec;
import org.keelfs.bench.fleet.StorageFleet;
import org.keelfs.bench.process.Machine;
import org.keelfs.bench.relay.ServerRelays;
import org.keelfs.bench.synthetic.KeelfsStorageHost;
import org.keelfs.bench.synthetic.SyntheticStorageHost;
import org.keelfs.cli.client.AdminException;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.cluster.NodeProcess;
import org.keelfs.cli.cluster.PortRange;
import org.keelfs.cli.config.ClientConfiguration;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.cli.config.NodeSettings;
import org.keelfs.cli.demo.TrainCommand;
import org.keelfs.cli.node.AotCache;
import org.keelfs.cli.support.Polling;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.proto.FailoverRequest;
import org.keelfs.metadata.admin.proto.ServerStatus;
import org.keelfs.metadata.admin.proto.ServerStatus.Role;
import org.keelfs.metadata.admin.proto.StorageNodeStatus.State;
import org.keelfs.metadata.checkpoint.CheckpointSettings;
import org.keelfs.metadata.server.StartTimeline.Milestone;
import org.keelfs.storage.node.StorageNodeSettings;

/** KeelFS on the dataset: a local cluster of metadata servers and journal nodes, and synthetic storage nodes. */
public final class KeelfsDeployment implements Deployment {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final int MIN_WARMED_UP_BLOCK_COUNT = 1_000_000;
    private static final String WARM_UP_KEY = NodeSettings.WARM_UP_ROUNDS.name();
    private static final String INTERVAL_KEY = CheckpointSettings.INTERVAL_RECORDS.name();

    /**
     * Heartbeats have the priority of {@code conf/jvm/storage-node.options}. Copies and the JIT compiler yield to the servers,
     * with which real nodes would share no processor. A host's first snapshots contain no changes, so with pruned branches all
     * its nodes would return to profiled code at the next report storm (journal/0200).
     */
    private static final List<String> HOST_OPTIONS = List.of(
            "-XX:ThreadPriorityPolicy=1",
            "-XX:JavaPriority10_To_OSPriority=-10",
            "-XX:JavaPriority1_To_OSPriority=10",
            "-XX:CompilerThreadPriority=10",
            "-XX:PerMethodTrapLimit=0",
            "-XX:PerBytecodeTrapLimit=0");

    private final DatasetSpec dataset;
    private final long checkpointIntervalRecords;
    private final boolean warmsUp;
    private final LocalCluster cluster;
    private final PortRange ports;
    private final StorageFleet<KeelfsStorageHost> fleet;
    private @Nullable ServerRelays relays;

    /**
     * Builds the dataset if necessary and starts the journal nodes. The metadata servers and the storage nodes stay
     * stopped. If this throws, the processes end with the JVM.
     */
    public KeelfsDeployment(BenchOptions options, Path runDirectory, Map<String, String> settings) throws IOException {
        dataset = options.getDatasetSpec();
        Path datasetDirectory = prepareDataset(options);
        // Only bin/keelfs-bench sets the property. Tests run from class directories, which the JVM cannot cache.
        if (Boolean.getBoolean("keelfs.bench.train") && !Files.exists(AotCache.getFile())) {
            Progress.print("creating the metadata server's ahead-of-time cache");
            TrainCommand.createCache();
        }
        Map<String, String> allSettings = new HashMap<>(settings);
        // On one machine, the scrubbers of all nodes would only burn the processors that the servers need.
        allSettings.put(StorageNodeSettings.SCRUB_BANDWIDTH.name(), "1KB");
        // A local cluster skips the warm-up. A dataset of a test's size has no figures to gain from it.
        if (dataset.blockCount() >= MIN_WARMED_UP_BLOCK_COUNT) {
            allSettings.put(
                    WARM_UP_KEY,
                    Configuration.of(Map.of()).get(NodeSettings.WARM_UP_ROUNDS).toString());
        }
        allSettings.putAll(options.getSettings());
        // The large range comes first, because the cluster's could split the only gap that fits it.
        ports = PortRange.reserve(dataset.nodeCount() * FleetSpec.PORTS_PER_NODE);
        cluster = LocalCluster.create(
                runDirectory.resolve("cluster"),
                ClusterSpec.DEFAULT.withStorageNodes(0, 1).withSettings(allSettings));
        checkpointIntervalRecords = cluster.getConfiguration().get(CheckpointSettings.INTERVAL_RECORDS);
        warmsUp = cluster.getConfiguration().get(NodeSettings.WARM_UP_ROUNDS) > 0;
        KeelfsDataset.install(datasetDirectory, cluster);
        FleetSpec spec = new FleetSpec(
                dataset,
                datasetDirectory.toString(),
                ports.getFirstPort(),
                Map.copyOf(cluster.getConfiguration().getEntries()));
        fleet = new StorageFleet<>(
                KeelfsStorageHost.class, SyntheticStorageHost.class.getName(), spec, HOST_OPTIONS, runDirectory);
    }

    /** Builds the dataset unless an earlier run has, and returns its directory. */
    public static Path prepareDataset(BenchOptions options) throws IOException {
        return options.prepareDataset(directory -> KeelfsDataset.write(directory, options.getDatasetSpec()));
    }

    /** Starts all storage nodes and both metadata servers, and returns when both have every report. */
    public void startAll() throws IOException {
        startAll(0);
    }

    /** The same, with {@code metadata-ACTIVE_INDEX} as the active server. Clients try {@code metadata-0} first. */
    public void startAll(int activeIndex) throws IOException {
        Progress.print("starting the cluster in " + cluster.getDirectory());
        fleet.startNodes(_ -> true);
        cluster.restart(getServerName(activeIndex));
        waitForServer(activeIndex, "be active", status -> status.getRole() == Role.ACTIVE);
        restoreStandby();
        int firstPort = fleet.getSpec().firstPort();
        Polling.waitUntil(
                TIMEOUT,
                POLL_INTERVAL,
                "every node's address to be journaled",
                () -> getActiveStatus(true).getNodesList().stream().allMatch(node -> node.getPort() >= firstPort));
    }

    /** Stops checkpoints until {@link #restartCold}, so that the backlog can grow. Call it before {@link #startAll}. */
    public void suspendCheckpoints() throws IOException {
        cluster.updateSettings(Map.of(INTERVAL_KEY, "1000000000"));
    }

    /** Routes the metadata servers' traffic through relays, which {@link Fault#CUT_OFF} needs. Call it before {@link #startAll}. */
    public void startRelays(Path logDirectory) throws IOException {
        relays = new ServerRelays(cluster, logDirectory);
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    @Override
    public StorageFleet<KeelfsStorageHost> getFleet() {
        return fleet;
    }

    @Override
    public Map<String, String> getClientSettings() {
        return ClientConfiguration.createProperties(cluster.getConfiguration());
    }

    /** Returns the client RPC port of the active server. */
    public int getActivePort() throws IOException {
        return cluster.getConfiguration()
                .get(ClusterSettings.METADATA_SERVERS)
                .get(getActiveIndex())
                .port();
    }

    @Override
    public long getEpoch() throws IOException {
        return getActiveStatus(false).getEpoch();
    }

    /** The warm-up adds what arrives while a checkpoint is written. Small datasets get a smaller backlog. */
    @Override
    public long getMissingBacklogRecordCount() throws IOException {
        ServerStatus status = getActiveStatus(false);
        long backlogRecordCount = status.getAppliedTransactionId() - status.getCheckpointTransactionId();
        return Math.max(0, Math.min(checkpointIntervalRecords, dataset.blockCount() / 10) - backlogRecordCount);
    }

    /** Writes a checkpoint, and returns when it is stored. */
    public void writeCheckpoint() throws IOException {
        cluster.getAdminClient().call(AdminOperation.CHECKPOINT, Empty.getDefaultInstance(), "");
    }

    @Override
    public Map<String, Double> restartCold() throws IOException {
        cluster.updateSettings(Map.of(INTERVAL_KEY, Long.toString(checkpointIntervalRecords)));
        Machine.dropPageCache(cluster.getDirectory());
        long killNanos = System.nanoTime();
        cluster.kill(getServerName(0), getServerName(1));
        Map<String, Double> secondsByMilestone = new LinkedHashMap<>();
        secondsByMilestone.put(
                "killed", Duration.ofNanos(killNanos - System.nanoTime()).toMillis() / 1e3);
        cluster.restart(getServerName(0));
        waitForServer(0, "be writable", status -> status.getRole() == Role.ACTIVE && isReady(status));
        getActiveStatus(false)
                .getTimelineList()
                .forEach(phase -> secondsByMilestone.put(phase.getName(), phase.getElapsedMillis() / 1e3));
        return secondsByMilestone;
    }

    @Override
    public void failOver(Fault fault) throws IOException {
        int activeIndex = getActiveIndex();
        switch (fault) {
            case KILL -> cluster.kill(getServerName(activeIndex));
            case PAUSE -> cluster.pause(getServerName(activeIndex));
            case CUT_OFF -> requireNonNull(relays).getRelay(activeIndex).suspendForwarding();
            case PLANNED ->
                cluster.getAdminClient()
                        .call(
                                AdminOperation.FAILOVER,
                                FailoverRequest.newBuilder()
                                        .setSuccessor(getServerName(1 - activeIndex))
                                        .build(),
                                "benchmark");
        }
        waitForServer(1 - activeIndex, "be active", status -> status.getRole() == Role.ACTIVE);
    }

    @Override
    public void restoreStandby() throws IOException {
        int activeIndex = getActiveIndex();
        String standbyName = getServerName(1 - activeIndex);
        switch (cluster.getNode(standbyName).getState()) {
            case STOPPED -> cluster.restart(standbyName);
            case PAUSED -> cluster.resume(standbyName);
            case RUNNING -> {
                if (relays != null) {
                    relays.getRelay(1 - activeIndex).resumeForwarding();
                }
            }
        }
        waitForServer(activeIndex, "be ready", KeelfsDeployment::isReady);
        long transactionId = getActiveStatus(false).getAppliedTransactionId();
        waitForServer(
                1 - activeIndex,
                "be a ready standby",
                status -> status.getRole() == Role.STANDBY
                        && isReady(status)
                        && (!warmsUp || Milestone.WARMED_UP.isReachedIn(status))
                        && status.getAppliedTransactionId() >= transactionId);
    }

    @Override
    public long getResidentBytes() throws IOException {
        return Machine.getPeakResidentBytes(
                cluster.getNode(cluster.getActiveServerName()).findPid().orElseThrow());
    }

    @Override
    public int countLostNodes() throws IOException {
        return (int) getActiveStatus(true).getNodesList().stream()
                .filter(node -> node.getState() == State.SILENT || node.getState() == State.LOST)
                .count();
    }

    /** Waits until the status of {@code metadata-INDEX} meets a condition. {@code goal} completes "waiting for it to". */
    public void waitForServer(int serverIndex, String goal, Predicate<ServerStatus> condition) throws IOException {
        NodeProcess server = cluster.getNode(getServerName(serverIndex));
        Polling.waitUntil(TIMEOUT, POLL_INTERVAL, server.getName() + " to " + goal, () -> {
            if (server.getState() == NodeProcess.State.STOPPED) {
                throw new IOException(server.getName() + " exited; see " + server.getLogFile());
            }
            try {
                return condition.test(cluster.getAdminClient().getServerStatus(serverIndex, false));
            } catch (AdminException _) {
                return false;
            }
        });
    }

    @Override
    public void close() throws IOException {
        try (ServerRelays _ = relays;
                ports;
                cluster) {
            fleet.close();
        }
    }

    private static boolean isReady(ServerStatus status) {
        return !status.getSafeMode() && status.getAwaitedNodesCount() == 0;
    }

    private ServerStatus getActiveStatus(boolean includeNodes) throws IOException {
        return cluster.getAdminClient().getServerStatus(getActiveIndex(), includeNodes);
    }

    private int getActiveIndex() throws IOException {
        return cluster.getActiveServerName().equals(getServerName(0)) ? 0 : 1;
    }

    private static String getServerName(int serverIndex) {
        return NodeKind.METADATA_SERVER.getNodeName(serverIndex);
    }
}

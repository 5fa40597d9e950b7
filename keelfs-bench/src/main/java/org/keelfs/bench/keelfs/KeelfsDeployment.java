package org.keelfs.bench.keelfs;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Empty;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.keelfs.bench.dataset.DatasetSpec;
import org.keelfs.bench.deployment.BenchOptions;
import org.keelfs.bench.deployment.Deployment;
import org.keelfs.bench.deployment.Fault;
import org.keelfs.bench.deployment.LoadOptions;
import org.keelfs.bench.deployment.Progress;
import org.keelfs.bench.fleet.FleetSpec;
import org.keelfs.bench.fleet.StorageFleet;
import org.keelfs.bench.load.KerberosLogin;
import org.keelfs.bench.process.CorePartition;
import org.keelfs.bench.process.Machine;
import org.keelfs.bench.process.Signals;
import org.keelfs.bench.process.StuckThread;
import org.keelfs.bench.process.ThreadCpuUsage;
import org.keelfs.bench.profile.ServerMilestones;
import org.keelfs.bench.profile.Trace;
import org.keelfs.bench.relay.Relay;
import org.keelfs.bench.relay.ServerRelays;
import org.keelfs.bench.synthetic.KeelfsStorageHost;
import org.keelfs.bench.synthetic.SyntheticStorageHost;
import org.keelfs.cli.client.AdminException;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.cluster.LocalKdc;
import org.keelfs.cli.cluster.NodeProcess;
import org.keelfs.cli.cluster.PortRange;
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
import org.keelfs.reference.client.ClientSettings;
import org.keelfs.storage.node.StorageNodeSettings;

/** KeelFS on the dataset: a local cluster of metadata servers and journal nodes, and synthetic storage nodes. */
public final class KeelfsDeployment implements Deployment {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration NETWORK_DELAY = Duration.ofMillis(400);
    private static final Duration ORDER_DELIVERY_TIME = Duration.ofSeconds(2);
    private static final String WARM_UP_KEY = NodeSettings.WARM_UP_ROUNDS.name();
    private static final String INTERVAL_KEY = CheckpointSettings.INTERVAL_RECORDS.name();

    /**
     * Heartbeats have the priority of {@code conf/jvm/storage-node.options}. Copies and the JIT compiler yield to the servers,
     * with which real nodes would share no processor. A host's first snapshots contain no changes, so with pruned branches all
     * its nodes would return to profiled code at the next report storm (journal/0200).
     */
    public static final List<String> HOST_OPTIONS = List.of(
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
    private final CorePartition cores;
    private final List<ClientRouter> clientRouters = new ArrayList<>();
    private Map<String, String> loginSettings = Map.of();
    private @Nullable ServerRelays relays;
    private @Nullable StuckThread stuckThread;
    private long restartsUntilCheckpoints;
    private long lastFaultMicros;
    private ThreadCpuUsage usageBeforeRestart = ThreadCpuUsage.NONE;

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
        if (options.isMeasurementScale()) {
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
        if (cluster.getKdc().exists()) {
            cluster.getKdc().addPrincipals(DatasetSpec.OWNER, DatasetSpec.OWNER);
        }
        checkpointIntervalRecords = cluster.getConfiguration().get(CheckpointSettings.INTERVAL_RECORDS);
        warmsUp = cluster.getConfiguration().get(NodeSettings.WARM_UP_ROUNDS) > 0;
        cluster.setJvmOptions(NodeKind.METADATA_SERVER, options.copyJdk(cluster.getDirectory()));
        cores = options.partitionCores();
        for (String name : getRouterNames()) {
            startNode(name);
        }
        if (cluster.getKdc().exists()) {
            cluster.restart(LocalKdc.NODE_NAME);
        }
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
        startNode(getServerName(activeIndex));
        waitForServer(activeIndex, "be active", status -> status.getRole() == Role.ACTIVE);
        restoreStandby();
        if (getActiveIndex() != activeIndex) {
            Progress.print("an election has exchanged the roles, so a planned failover follows");
            OperatorActions.runCommand(cluster, "admin", "failover", "--to=" + getServerName(activeIndex));
            restoreStandby();
        }
        int firstPort = fleet.getSpec().firstPort();
        Polling.waitUntil(
                TIMEOUT,
                POLL_INTERVAL,
                "every node's address to be journaled",
                () -> getActiveStatus(true).getNodesList().stream().allMatch(node -> node.getPort() >= firstPort));
    }

    /** Stops automatic checkpoints until the last of {@code restartCount} cold restarts. Call it before {@link #startAll}. */
    public void suspendCheckpoints(long restartCount) throws IOException {
        restartsUntilCheckpoints = restartCount;
        if (restartCount > 0) {
            cluster.updateSettings(Map.of(INTERVAL_KEY, "1000000000"));
        }
    }

    /** Routes the metadata servers' traffic through relays, which network faults need. Call it before {@link #startAll}. */
    public void startRelays(Path logDirectory) throws IOException {
        cluster.kill(getRouterNames().toArray(String[]::new));
        relays = new ServerRelays(cluster, this::getMachineNodeNames, logDirectory);
        for (String name : getRouterNames()) {
            startNode(name);
        }
    }

    /** Starts or restarts a metadata server or a router, on the processors of the metadata machines. */
    public void startNode(String name) throws IOException {
        cores.startOnServerCores(() -> cluster.restart(name));
    }

    /** Returns the routers, in the order of the metadata servers whose machines they share. */
    public List<String> getRouterNames() {
        return cluster.getNodes().stream()
                .map(NodeProcess::getName)
                .filter(name -> name.startsWith("router-"))
                .toList();
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    @Override
    public StorageFleet<KeelfsStorageHost> getFleet() {
        return fleet;
    }

    @Override
    public Map<String, String> getClientSettings() throws IOException {
        Map<String, String> settings =
                ClientSettings.readSiteFiles(cluster.getDirectory().resolve("client-conf"));
        settings.putAll(getLoginSettings());
        return settings;
    }

    /** Starts a router on the load's processors, and returns the client settings that use it. */
    public Map<String, String> startClientRouter() throws IOException {
        clientRouters.add(new ClientRouter(cluster, clientRouters.size()));
        Map<String, String> settings = new HashMap<>(clientRouters.getLast().getClientSettings());
        settings.putAll(getLoginSettings());
        return settings;
    }

    /** Stops or resumes the KDC of a secure cluster, which clients that have connected must not need. */
    public void setKdcPaused(boolean paused) throws IOException {
        if (cluster.getKdc().exists()) {
            if (paused) {
                cluster.pause(LocalKdc.NODE_NAME);
            } else {
                cluster.resume(LocalKdc.NODE_NAME);
            }
        }
    }

    private Map<String, String> getLoginSettings() throws IOException {
        if (loginSettings.isEmpty() && cluster.getKdc().exists()) {
            loginSettings = KerberosLogin.createTicketCache(cluster.getKdc(), DatasetSpec.OWNER);
        }
        return loginSettings;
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
        resumeCheckpointsIfLast();
        Duration restartDelay = OperatorActions.readRestartDelay();
        Machine.dropPageCache(cluster.getDirectory());
        long killNanos = System.nanoTime();
        lastFaultMicros = Trace.getNowMicros();
        cluster.kill(getServerName(0), getServerName(1));
        long exitNanos = System.nanoTime();
        Machine.evictFiles(AotCache.getFile(), cluster.getDirectory().resolve("jdk"));
        LoadOptions.sleep(restartDelay.minusNanos(System.nanoTime() - exitNanos));
        Map<String, Double> secondsByMilestone = new LinkedHashMap<>();
        secondsByMilestone.put(
                "killed", Duration.ofNanos(killNanos - System.nanoTime()).toMillis() / 1e3);
        secondsByMilestone.put(
                "exited", Duration.ofNanos(exitNanos - System.nanoTime()).toMillis() / 1e3);
        usageBeforeRestart = ThreadCpuUsage.NONE;
        startNode(getServerName(0));
        return awaitRestart(secondsByMilestone);
    }

    /** Gives {@code metadata-0} the spare process of the systemd unit. Call it before {@link #startAll}. */
    public void enableSpareProcess() {
        cluster.setNodeSettings(getServerName(0), Map.of(NodeSettings.SPARE_PROCESS.name(), "true"));
    }

    /** Waits until the spare process of {@code metadata-0} has finished its warm-up. */
    public void waitForSpareProcess() throws IOException {
        NodeProcess server = cluster.getNode(getServerName(0));
        Polling.waitUntil(
                TIMEOUT,
                POLL_INTERVAL,
                "the warm-up of the spare process",
                () -> Files.readString(server.getLogFile())
                        .contains("The spare process " + server.findSparePid().orElse(0) + " is warmed up"));
    }

    /**
     * Like {@link #restartCold}, but the spare process of {@code metadata-0} takes over, and the page cache stays, as it does
     * when a process crashes. The milestones count from the exit of the killed process.
     */
    public Map<String, Double> restartWithSpare() throws IOException {
        resumeCheckpointsIfLast();
        long sparePid = cluster.getNode(getServerName(0)).findSparePid().orElseThrow();
        usageBeforeRestart =
                ThreadCpuUsage.readProcess(ProcessHandle.of(sparePid).orElseThrow());
        lastFaultMicros = Trace.getNowMicros();
        OperatorActions.getProcess(cluster, getServerName(0)).destroyForcibly();
        cluster.kill(getServerName(1));
        return awaitRestart(new LinkedHashMap<>());
    }

    /** Returns the core-seconds of each of the server's thread groups, from the start of the last restart until now. */
    public Map<String, Double> getRestartCoreSeconds() throws IOException {
        return ThreadCpuUsage.readProcess(OperatorActions.getProcess(cluster, getServerName(0)))
                .getSecondsByGroupSince(usageBeforeRestart);
    }

    /** Returns the Unix time at which the last restart or other fault began, or 0. */
    public long getLastFaultMicros() {
        return lastFaultMicros;
    }

    /** Returns the phases that the storage nodes have finished since the previous call, and the active server's timeline. */
    public Trace takeTrace() throws IOException {
        List<Trace> traces = new ArrayList<>();
        cluster.getAdminClient()
                .findActiveStatus()
                .ifPresent(status -> traces.add(Trace.ofEvents(ServerMilestones.createEvents(status))));
        for (int host = 0; host < StorageFleet.getHostCount(dataset.nodeCount()); host++) {
            traces.add(fleet.getHost(host).takeTrace());
        }
        return Trace.merge(traces);
    }

    private void resumeCheckpointsIfLast() throws IOException {
        if (--restartsUntilCheckpoints == 0) {
            cluster.updateSettings(Map.of(INTERVAL_KEY, Long.toString(checkpointIntervalRecords)));
        }
    }

    /** Waits until {@code metadata-0} is writable, and adds its timeline to {@code secondsByMilestone}. */
    private Map<String, Double> awaitRestart(Map<String, Double> secondsByMilestone) throws IOException {
        waitForServer(0, "be writable", status -> status.getRole() == Role.ACTIVE && isReady(status));
        getActiveStatus(false)
                .getTimelineList()
                .forEach(phase -> secondsByMilestone.put(phase.getName(), phase.getElapsedMillis() / 1e3));
        return secondsByMilestone;
    }

    @Override
    public void failOver(Fault fault) throws IOException {
        int activeIndex = getActiveIndex();
        injectFault(fault);
        waitForServer(1 - activeIndex, "be active", status -> status.getRole() == Role.ACTIVE);
    }

    @Override
    public void injectFault(Fault fault) throws IOException {
        int activeIndex = getActiveIndex();
        lastFaultMicros = Trace.getNowMicros();
        switch (fault) {
            case KILL -> cluster.kill(getServerName(activeIndex));
            case PAUSE -> cluster.pause(getServerName(activeIndex));
            case STUCK_THREAD ->
                stuckThread = new StuckThread(OperatorActions.getProcess(cluster, getServerName(activeIndex)), "apply");
            case DEAD_MACHINE -> {
                for (String name : getMachineNodeNames(activeIndex)) {
                    Signals.stopProcess(OperatorActions.getProcess(cluster, name));
                }
            }
            case ROUTER_KILL -> cluster.kill(getRouterNames().getFirst());
            case ROLLING_RESTART -> restartNodesInTurn(activeIndex);
            case MEMBER_CHANGES -> changeMembers();
            case CUT_OFF -> getRelay(activeIndex).suspendForwarding(EnumSet.allOf(Relay.Peer.class));
            case CLIENT_CUT -> getRelay(activeIndex).suspendForwarding(EnumSet.of(Relay.Peer.CLIENT));
            case STORAGE_CUT -> getRelay(activeIndex).suspendForwarding(EnumSet.of(Relay.Peer.STORAGE_NODE));
            case DELAY -> getRelay(activeIndex).delayForwarding(NETWORK_DELAY);
            case PLANNED ->
                cluster.getAdminClient()
                        .call(
                                AdminOperation.FAILOVER,
                                FailoverRequest.newBuilder()
                                        .setSuccessor(getServerName(1 - activeIndex))
                                        .build(),
                                "benchmark");
            default -> throw new IllegalArgumentException(fault + " is not a fault of one metadata machine");
        }
    }

    @Override
    public void restoreStandby() throws IOException {
        if (stuckThread != null) {
            stuckThread.close();
        }
        if (relays != null) {
            getRelay(0).resumeForwarding();
            getRelay(1).resumeForwarding();
        }
        for (int serverIndex = 0; serverIndex < 2; serverIndex++) {
            for (String name : getMachineNodeNames(serverIndex).reversed()) {
                switch (cluster.getNode(name).getState()) {
                    case STOPPED -> startNode(name);
                    case PAUSED -> cluster.resume(name);
                    case RUNNING -> {}
                }
            }
        }
        waitForActiveAndStandby();
        waitForServer(getActiveIndex(), "be ready", KeelfsDeployment::isReady);
        long transactionId = getActiveStatus(false).getAppliedTransactionId();
        // The condition names no role, because an election on a busy machine can exchange the roles during the wait.
        for (int serverIndex = 0; serverIndex < 2; serverIndex++) {
            waitForServer(
                    serverIndex,
                    "be active or a ready standby",
                    status -> isReady(status)
                            && (status.getRole() == Role.ACTIVE || isWarmStandby(status))
                            && status.getAppliedTransactionId() >= transactionId);
        }
        waitForActiveAndStandby();
    }

    private boolean isWarmStandby(ServerStatus status) {
        return status.getRole() == Role.STANDBY && (!warmsUp || Milestone.WARMED_UP.isReachedIn(status));
    }

    /** A deposed server that has just resumed may still answer as the active one. */
    private void waitForActiveAndStandby() throws IOException {
        Polling.waitUntil(TIMEOUT, POLL_INTERVAL, "one active server and one standby", () -> {
            try {
                return EnumSet.of(
                                cluster.getAdminClient()
                                        .getServerStatus(0, false)
                                        .getRole(),
                                cluster.getAdminClient()
                                        .getServerStatus(1, false)
                                        .getRole())
                        .equals(EnumSet.of(Role.ACTIVE, Role.STANDBY));
            } catch (AdminException _) {
                // The service manager restarts a server that exits after its fault.
                for (String name : cluster.getNodeNames(NodeKind.METADATA_SERVER)) {
                    if (cluster.getNode(name).getState() == NodeProcess.State.STOPPED) {
                        Progress.print(name + " has exited, and is started again");
                        startNode(name);
                    }
                }
                return false;
            }
        });
    }

    @Override
    public void waitForReplicationScan() throws IOException {
        waitForServer(
                getActiveIndex(),
                "finish a replication scan",
                status -> !status.getSafeMode() && !status.getRepair().getCensusOutdated());
        LoadOptions.sleep(ORDER_DELIVERY_TIME);
    }

    @Override
    public List<ProcessHandle> isolateActive() throws IOException {
        int activeIndex = getActiveIndex();
        cores.moveToLoadCores(OperatorActions.getProcess(cluster, getServerName(1 - activeIndex))
                .pid());
        List<ProcessHandle> processes =
                new ArrayList<>(List.of(OperatorActions.getProcess(cluster, getServerName(activeIndex))));
        for (String name : getRouterNames()) {
            processes.add(OperatorActions.getProcess(cluster, name));
        }
        return processes;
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
        try (cores;
                ServerRelays _ = relays;
                Closeable _ = () -> IOUtils.close(clientRouters.toArray(Closeable[]::new));
                ports;
                cluster) {
            fleet.close();
        }
    }

    /** Follows the runbook for a rolling upgrade, up to the storage nodes. */
    private void restartNodesInTurn(int activeIndex) throws IOException {
        for (String name : cluster.getNodeNames(NodeKind.JOURNAL_NODE)) {
            OperatorActions.terminateNode(cluster, name);
            cluster.restart(name);
            OperatorActions.waitUntilHealthy(cluster);
        }
        for (int serverIndex : List.of(1 - activeIndex, activeIndex)) {
            if (serverIndex == activeIndex) {
                failOver(Fault.PLANNED);
            }
            for (String name : getMachineNodeNames(serverIndex)) {
                OperatorActions.terminateNode(cluster, name);
                startNode(name);
                OperatorActions.waitUntilHealthy(cluster);
            }
        }
    }

    private void changeMembers() throws IOException {
        List<String> leavingNames = cluster.getNodeNames(NodeKind.JOURNAL_NODE).subList(0, 2);
        for (int count = 0; count < leavingNames.size(); count++) {
            cluster.addNode(NodeKind.JOURNAL_NODE);
        }
        for (String name : leavingNames) {
            OperatorActions.runCommand(cluster, "admin", "journal", "remove", name);
            cluster.kill(name);
        }
        cores.startOnServerCores(() -> cluster.addNode(NodeKind.METADATA_SERVER));
        OperatorActions.waitUntilHealthy(cluster);
        String serverName = cluster.getNodeNames(NodeKind.METADATA_SERVER).getLast();
        String routerName = cluster.getNodeNames(NodeKind.ROUTER).getLast();
        OperatorActions.runCommand(cluster, "admin", "server", "remove", serverName);
        cluster.kill(serverName, routerName);
    }

    /** Returns the router, if there is one, and then the server of one metadata machine. */
    private List<String> getMachineNodeNames(int serverIndex) {
        return Stream.concat(
                        getRouterNames().stream().skip(serverIndex).limit(1), Stream.of(getServerName(serverIndex)))
                .toList();
    }

    private Relay getRelay(int serverIndex) {
        return requireNonNull(relays).getRelay(serverIndex);
    }

    private static boolean isReady(ServerStatus status) {
        return !status.getSafeMode() && status.getAwaitedNodesCount() == 0;
    }

    private ServerStatus getActiveStatus(boolean includeNodes) throws IOException {
        return cluster.getAdminClient().getServerStatus(getActiveIndex(), includeNodes);
    }

    public int getActiveIndex() throws IOException {
        return cluster.getActiveServerName().equals(getServerName(0)) ? 0 : 1;
    }

    private static String getServerName(int serverIndex) {
        return NodeKind.METADATA_SERVER.getNodeName(serverIndex);
    }
}

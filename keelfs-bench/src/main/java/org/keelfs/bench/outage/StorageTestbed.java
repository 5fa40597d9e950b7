package org.keelfs.bench.outage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.keelfs.bench.deployment.Fault;
import org.keelfs.bench.deployment.LoadOptions;
import org.keelfs.bench.deployment.Progress;
import org.keelfs.bench.deployment.Results;
import org.keelfs.bench.deployment.RunOptions;
import org.keelfs.bench.keelfs.OperatorActions;
import org.keelfs.bench.process.Signals;
import org.keelfs.bench.stream.DataCluster;
import org.keelfs.cli.cluster.ClusterSpec;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.cli.config.NodeSettings;
import org.keelfs.reference.client.ClientSettings;

/** Nine storage node processes in three racks, which write to disk, for faults of storage nodes. */
final class StorageTestbed implements Testbed {
    static final String INGEST_SHARE_KEY = "ingestShare";

    private static final int NODE_COUNT = 9;
    private static final int RACK_COUNT = 3;
    private static final Duration SLOW_STOP_TIME = Duration.ofMillis(450);
    private static final Duration SLOW_RUN_TIME = Duration.ofMillis(50);
    private static final Duration INGEST_RECOVERY_TIME = Duration.ofSeconds(10);

    private final @Nullable LocalCluster keelfs;
    private final DataCluster cluster;
    private final Map<String, String> clientSettings;
    private final List<ProcessHandle> stoppedProcesses = new ArrayList<>();
    private final AtomicBoolean slowing = new AtomicBoolean();
    private CompletableFuture<?> slowdown = CompletableFuture.completedFuture(true);
    private Observation ingestObservation = Observation.NONE;

    StorageTestbed(RunOptions options, LoadOptions loadOptions, Fault fault, Path directory) throws IOException {
        Path clusterDirectory = directory.resolve("cluster");
        Progress.print("starting the cluster in " + clusterDirectory);
        Map<String, String> settings;
        if (options.getSystem() == RunOptions.SystemKind.HDFS) {
            keelfs = null;
            cluster = DataCluster.startHdfs(clusterDirectory, NODE_COUNT, options.getSettings());
            settings = Map.of("fs.defaultFS", cluster.clientConfiguration().get("fs.defaultFS"));
        } else {
            // A dead machine has no kernel through which the active server could kill its process.
            boolean machineDies = fault == Fault.STORAGE_DEAD || fault == Fault.RACK_DEAD || fault == Fault.DOMAIN_DEAD;
            keelfs = LocalCluster.start(
                    clusterDirectory,
                    ClusterSpec.DEFAULT
                            .withStorageNodes(NODE_COUNT, RACK_COUNT)
                            .withSettings(machineDies ? Map.of(NodeSettings.KILL_IF_HUNG.name(), "false") : Map.of())
                            .withSettings(options.getSettings()));
            cluster = new DataCluster(keelfs.createClientConfiguration(), List.of(), keelfs::close);
            settings = ClientSettings.readSiteFiles(clusterDirectory.resolve("client-conf"));
        }
        clientSettings = loadOptions.overrideClientSettings(settings);
    }

    @Override
    public Map<String, String> getClientSettings() {
        return clientSettings;
    }

    @Override
    public @Nullable LocalCluster findKeelfsCluster() {
        return keelfs;
    }

    @Override
    public String getUserName() {
        return System.getProperty("user.name");
    }

    @Override
    public String getWritableDirectory() {
        return "/";
    }

    @Override
    public ProbeSpec getProbeSpec() {
        return ProbeSpec.REAL_STORAGE;
    }

    @Override
    public boolean prepareFault(Fault fault) {
        ingestObservation = Observation.NONE;
        return true;
    }

    @Override
    public void injectFault(Fault fault, Map<String, Object> details) throws IOException {
        switch (fault) {
            case STORAGE_RESTART -> {
                LocalCluster local = requireNonNull(keelfs);
                for (String name : local.getNodeNames(NodeKind.STORAGE_NODE)) {
                    OperatorActions.terminateNode(local, name);
                    local.restart(name);
                    OperatorActions.waitUntilHealthy(local);
                }
            }
            case STORAGE_PAUSE, STORAGE_DEAD -> stopProcess(getNodeProcess(0));
            case RACK_DEAD -> stopRack();
            case DOMAIN_DEAD -> {
                LocalCluster local = requireNonNull(keelfs);
                int index = NodeKind.METADATA_SERVER.parseIndex(local.getActiveServerName(), Integer.MAX_VALUE);
                for (NodeKind kind : List.of(NodeKind.METADATA_SERVER, NodeKind.ROUTER, NodeKind.JOURNAL_NODE)) {
                    stopProcess(OperatorActions.getProcess(local, kind.getNodeName(index)));
                }
                stopRack();
            }
            case SITE_POWER_LOSS -> SitePowerLoss.measureRecovery(requireNonNull(keelfs), details);
            case STORAGE_SLOW -> measureSlowNode(details);
            default -> throw new IllegalArgumentException(fault + " is not a fault of storage nodes");
        }
    }

    @Override
    public Observation observeLoad(Map<String, Object> details) {
        return ingestObservation;
    }

    @Override
    public void restoreCluster(Fault fault, Map<String, Object> details) throws IOException {
        resumeProcesses();
        if (keelfs != null) {
            keelfs.startAll();
            OperatorActions.waitUntilHealthy(keelfs);
        }
    }

    /** A storage fault calls for orders, and the probes' files are the only ones to verify. */
    @Override
    public void verifyRun() {}

    @Override
    public void close() throws IOException {
        resumeProcesses();
        cluster.close();
    }

    private void measureSlowNode(Map<String, Object> details) throws IOException {
        ProcessHandle process = getNodeProcess(0);
        IngestLoad ingest = new IngestLoad(cluster.clientConfiguration());
        try (ingest) {
            ingest.measureFilesPerSecond();
            double healthyRate = ingest.measureFilesPerSecond();
            slowing.set(true);
            slowdown = CompletableFuture.runAsync(
                    () -> {
                        while (slowing.get()) {
                            Signals.stopProcess(process);
                            LoadOptions.sleep(SLOW_STOP_TIME);
                            Signals.continueProcess(process);
                            LoadOptions.sleep(SLOW_RUN_TIME);
                        }
                    },
                    Thread::startVirtualThread);
            LoadOptions.sleep(INGEST_RECOVERY_TIME);
            details.put("healthyFilesPerSecond", healthyRate);
            details.put(INGEST_SHARE_KEY, Results.round(ingest.measureFilesPerSecond() / healthyRate));
        }
        ingestObservation = ingest.getFailures();
    }

    private void stopRack() throws IOException {
        for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex += RACK_COUNT) {
            stopProcess(getNodeProcess(nodeIndex));
        }
    }

    private void stopProcess(ProcessHandle process) {
        stoppedProcesses.add(process);
        Signals.stopProcess(process);
    }

    private void resumeProcesses() {
        slowing.set(false);
        slowdown.join();
        stoppedProcesses.forEach(Signals::continueProcess);
        stoppedProcesses.clear();
    }

    private ProcessHandle getNodeProcess(int nodeIndex) throws IOException {
        return keelfs == null
                ? cluster.storageProcesses().get(nodeIndex)
                : OperatorActions.getProcess(keelfs, NodeKind.STORAGE_NODE.getNodeName(nodeIndex));
    }
}

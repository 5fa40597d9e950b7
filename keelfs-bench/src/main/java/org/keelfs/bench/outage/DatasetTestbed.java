package org.keelfs.bench.outage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import org.keelfs.bench.command.Deployments;
import org.keelfs.bench.command.EditBacklog;
import org.keelfs.bench.dataset.DatasetSpec;
import org.keelfs.bench.dataset.DirectoryTree;
import org.keelfs.bench.deployment.BenchOptions;
import org.keelfs.bench.deployment.Deployment;
import org.keelfs.bench.deployment.Fault;
import org.keelfs.bench.deployment.LoadOptions;
import org.keelfs.bench.deployment.Results;
import org.keelfs.bench.fleet.OrderCounts;
import org.keelfs.bench.keelfs.KeelfsDeployment;
import org.keelfs.bench.load.Load;
import org.keelfs.bench.load.LoadSpec;
import org.keelfs.bench.load.LoadSummary;
import org.keelfs.bench.load.Mix;
import org.keelfs.bench.process.CpuUsage;
import org.keelfs.bench.profile.FaultProfile;
import org.keelfs.bench.profile.Trace;
import org.keelfs.bench.profile.UsageSampler;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.support.Polling;
import org.keelfs.cli.support.WaitTimeoutException;
import org.keelfs.core.config.ConfigurationException;

/** The dataset on synthetic storage nodes under the peak load, for faults of the metadata service. */
final class DatasetTestbed implements Testbed {
    /** At 40,000 operations a second, these give 1,200 large opens a second, and a burst of 3,200. */
    private static final double LARGE_OPEN_SHARE = 0.03;

    private static final double BURST_SHARE = 0.08;
    private static final int MAX_LARGE_OPEN_CLIENT_COUNT = 200;

    /** A client machine's router has one thread, which cannot carry the whole load. */
    private static final int CLIENT_ROUTER_COUNT = 4;

    private final BenchOptions options;
    private final LoadOptions loadOptions;
    private final Path runDirectory;
    private final Duration timeout;
    private final Results results;
    private final Deployment deployment;
    private final boolean restartsCold;
    private final List<Map<String, String>> machineSettings = new ArrayList<>();
    private @Nullable Load load;
    private @Nullable Load largeOpens;
    private CpuUsage cpuUsage = new CpuUsage();
    private OrderCounts earlierOrders = OrderCounts.ZERO;

    private long epoch;
    private @Nullable UsageSampler sampler;
    private long injectionMicros;

    DatasetTestbed(
            BenchOptions options,
            LoadOptions loadOptions,
            List<Fault> faults,
            boolean usesClientRouter,
            Path runDirectory,
            Duration timeout,
            Results results)
            throws IOException {
        this.options = options;
        this.loadOptions = loadOptions;
        this.runDirectory = runDirectory;
        this.timeout = timeout;
        this.results = results;
        restartsCold = faults.stream().anyMatch(Fault::isRestart);
        deployment = Deployments.startForFaults(options, runDirectory, faults);
        if (usesClientRouter && deployment instanceof KeelfsDeployment keelfs) {
            for (int index = 0; index < CLIENT_ROUTER_COUNT; index++) {
                machineSettings.add(keelfs.startClientRouter());
            }
        } else {
            machineSettings.add(deployment.getClientSettings());
        }
    }

    @Override
    public Map<String, String> getClientSettings() {
        return loadOptions.overrideClientSettings(machineSettings.getFirst());
    }

    @Override
    public @Nullable LocalCluster findKeelfsCluster() {
        return deployment instanceof KeelfsDeployment keelfs ? keelfs.getCluster() : null;
    }

    @Override
    public String getUserName() {
        return DatasetSpec.OWNER;
    }

    @Override
    public String getWritableDirectory() {
        return new DirectoryTree(options.getDatasetSpec()).getPath(DirectoryTree.ROOT + 1);
    }

    /** On HDFS, a close that overtakes its block reports sleeps for 400 ms, which a shorter period would accumulate. */
    @Override
    public ProbeSpec getProbeSpec() {
        return ProbeSpec.SYNTHETIC_STORAGE.withOverrides(
                null, deployment instanceof KeelfsDeployment ? null : Duration.ofMillis(300));
    }

    @Override
    public boolean prepareFault(Fault fault) throws IOException {
        if (fault == Fault.ROUTER_KILL
                && deployment instanceof KeelfsDeployment keelfs
                && keelfs.getRouterNames().isEmpty()) {
            return false;
        }
        Load runningLoad = getLoad();
        if (fault == Fault.RESTART_LARGE_OPENS || fault == Fault.OPEN_BURST) {
            startLargeOpens(fault);
        }
        if (fault == Fault.SPARE_RESTART) {
            ((KeelfsDeployment) deployment).waitForSpareProcess();
        }
        if (fault.isRestart()) {
            waitForFullBacklog();
        } else if (deployment instanceof KeelfsDeployment keelfs
                && keelfs.getActiveIndex() != 0
                && affectsRouter(fault)) {
            // New clients connect to the first address, so a fault of the second machine would miss them.
            keelfs.failOver(Fault.PLANNED);
            keelfs.restoreStandby();
        }
        runningLoad.waitForBacklog(timeout.multipliedBy(4));
        epoch = deployment.getEpoch();
        return true;
    }

    @Override
    public void injectFault(Fault fault, Map<String, Object> details) throws IOException {
        for (Load each : getLoads()) {
            LoadOptions.takeSummary(each, "before " + fault, results);
            each.takeTrace();
        }
        setKdcPaused(true);
        deployment.getFleet().takeHeartbeatLatencies();
        cpuUsage = new CpuUsage();
        sampler = new UsageSampler(ProcessHandle.current()::descendants);
        injectionMicros = Trace.getNowMicros();
        switch (fault) {
            case CONTROL -> {}
            case COLD_RESTART, RESTART_LARGE_OPENS -> details.put("timeline", deployment.restartCold());
            case SPARE_RESTART -> details.put("timeline", ((KeelfsDeployment) deployment).restartWithSpare());
            case OPEN_BURST ->
                requireNonNull(largeOpens)
                        .addBurst((int) Math.ceil(BURST_SHARE * loadOptions.getOperationsPerSecond()));
            default -> deployment.injectFault(fault);
        }
        if (fault.isRestart() && deployment instanceof KeelfsDeployment keelfs) {
            details.put("serverCoreSeconds", keelfs.getRestartCoreSeconds());
        }
    }

    @Override
    public Observation observeLoad(Map<String, Object> details) throws IOException {
        details.put("cores", cpuUsage.getCoresByKind());
        Histogram heartbeatLatencies = deployment.getFleet().takeHeartbeatLatencies();
        details.put("heartbeatP99Millis", heartbeatLatencies.getValueAtPercentile(99) / 1e3);
        List<Trace> traces = new ArrayList<>(List.of(Trace.ofLatencies("heartbeats", heartbeatLatencies)));
        Observation total = Observation.NONE;
        for (Load each : getLoads()) {
            try {
                each.waitForBacklog(timeout);
            } catch (WaitTimeoutException e) {
                Histogram ages = each.getUnfinishedAges();
                double seconds = Results.round(ages.getMaxValue() / 1e6);
                total = total.add(
                        new Observation(0, seconds, seconds, 0, Math.max(1, ages.getTotalCount()), 0, e.toString()));
            }
            LoadSummary summary = each.takeSummary();
            total = total.add(Observation.ofLoad(summary));
            traces.addAll(List.of(summary.createTrace(), each.takeTrace()));
        }
        details.put("load", total);
        details.put(OutageMatrix.PROFILE_KEY, createProfile(traces));
        return total;
    }

    @Override
    public void restoreCluster(Fault fault, Map<String, Object> details) throws IOException {
        setKdcPaused(false);
        if (largeOpens != null) {
            largeOpens.close();
            largeOpens = null;
        }
        // Discards the operations that an outage with no end has left waiting.
        getLoad().setRate(loadOptions.getMix(), loadOptions.getOperationsPerSecond());
        deployment.restoreStandby();
        deployment.waitForReplicationScan();
        getLoad().waitForBacklog(timeout.multipliedBy(4));
        details.put(
                "restoreWriteSeconds",
                LoadOptions.takeSummary(getLoad(), "after " + fault, results).getWriteOutageSeconds());
        details.put("residentBytes", deployment.getResidentBytes());
        long electionCount = deployment.getEpoch() - epoch;
        details.put("electionCount", electionCount);
        results.addViolations(
                Math.max(0, electionCount - fault.getMaxElectionCount()), "unplanned elections in the row " + fault);
        results.addViolations(deployment.countLostNodes(), "live storage nodes are taken for silent or lost");
        OrderCounts orders = deployment.getFleet().getOrderCounts();
        details.put("copyOrderCount", orders.copyCount() - earlierOrders.copyCount());
        earlierOrders = orders;
    }

    @Override
    public void verifyRun() throws IOException {
        if (load != null) {
            results.addNeedlessOrders(LoadOptions.verifyRun(load, deployment, results));
        }
    }

    @Override
    public void close() throws IOException {
        try (deployment;
                UsageSampler _ = sampler) {
            getLoads().forEach(Load::close);
        }
    }

    /** Stops the sampler, and analyzes its trace together with the deployment's and {@code traces}. */
    private FaultProfile createProfile(List<Trace> traces) throws IOException {
        try (UsageSampler stoppedSampler = requireNonNull(sampler)) {
            traces.add(stoppedSampler.takeTrace());
        }
        long faultMicros = injectionMicros;
        if (deployment instanceof KeelfsDeployment keelfs) {
            traces.add(keelfs.takeTrace());
            faultMicros = Math.max(faultMicros, keelfs.getLastFaultMicros());
        }
        return FaultProfile.analyzeTrace(Trace.merge(traces), faultMicros, Trace.getNowMicros());
    }

    private void setKdcPaused(boolean paused) throws IOException {
        if (deployment instanceof KeelfsDeployment keelfs) {
            keelfs.setKdcPaused(paused);
        }
    }

    private static boolean affectsRouter(Fault fault) {
        return fault == Fault.DEAD_MACHINE
                || fault == Fault.ROUTER_KILL
                || fault.getSetup() == Fault.Setup.RELAYED_DATASET;
    }

    /** Returns the peak load, which the first call starts and warms up. */
    private Load getLoad() throws IOException {
        if (load == null) {
            if (restartsCold) {
                new EditBacklog(deployment, loadOptions).fill(EditBacklog.MAX_LAYER_COUNT - 1, runDirectory, results);
            }
            long firstEpoch = deployment.getEpoch();
            load = Load.startHadoopClients(createSpec("hadoop"), runDirectory);
            loadOptions.warmUp(load, results);
            results.addViolations(deployment.getEpoch() - firstEpoch, "an election without a fault");
        }
        return load;
    }

    private LoadSpec createSpec(String name) throws IOException {
        return loadOptions
                .createSpec(name, deployment, true)
                .withMachineSettings(machineSettings.stream()
                        .map(loadOptions::overrideClientSettings)
                        .map(loadOptions.getClientProfile()::selectSettings)
                        .toList());
    }

    private List<Load> getLoads() {
        return Stream.of(load, largeOpens).filter(Objects::nonNull).toList();
    }

    private void startLargeOpens(Fault fault) throws IOException {
        if (options.getDatasetSpec().getLargeFileCount() == 0) {
            throw new ConfigurationException("the dataset is too small for the fault " + fault + "; raise --blocks");
        }
        LoadSpec spec = createSpec("large-opens");
        largeOpens = Load.startLightClients(spec.withMaxClientCount(MAX_LARGE_OPEN_CLIENT_COUNT), runDirectory);
        for (double share : new double[] {0.1, 0.3, 1}) {
            largeOpens.setRate(Mix.LARGE_OPENS, share * LARGE_OPEN_SHARE * loadOptions.getOperationsPerSecond());
            LoadOptions.sleep(Duration.ofSeconds(1));
        }
        if (fault == Fault.OPEN_BURST) {
            largeOpens.setRate(Mix.LARGE_OPENS, 0);
        }
    }

    /** Waits until a checkpoint is due. The start of the probes adds what arrives while one is written. */
    private void waitForFullBacklog() throws IOException {
        if (deployment instanceof KeelfsDeployment keelfs) {
            keelfs.writeCheckpoint();
        }
        Polling.waitUntil(
                Duration.ofMinutes(10),
                Duration.ofMillis(200),
                "the edit backlog to fill",
                () -> deployment.getMissingBacklogRecordCount() == 0);
    }
}

package org.keelfs.bench.command;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.apache.hadoop.fs.FileSystem;
import org.keelfs.bench.dataset.Dataset;
import org.keelfs.bench.dataset.DatasetSpec;
import org.keelfs.bench.deployment.BenchCommand;
import org.keelfs.bench.deployment.Deployment;
import org.keelfs.bench.deployment.LoadOptions;
import org.keelfs.bench.deployment.Progress;
import org.keelfs.bench.deployment.Results;
import org.keelfs.bench.deployment.RunOptions.SystemKind;
import org.keelfs.bench.fleet.FleetSpec;
import org.keelfs.bench.keelfs.KeelfsDeployment;
import org.keelfs.bench.load.Load;
import org.keelfs.bench.load.LoadSummary;
import org.keelfs.bench.load.Mix;
import org.keelfs.bench.process.CpuUsage;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.cli.support.Polling;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.config.ConfigurationException;
import org.keelfs.core.order.OrderSettings;
import org.keelfs.journal.client.JournalStatus;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import org.keelfs.metadata.admin.proto.NodeSelection;
import org.keelfs.metadata.admin.proto.ServerStatus;
import org.keelfs.metadata.checkpoint.CheckpointSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "throughput",
        description = "Measures the latency at --rate, the highest rate with p99 <= 10 ms, saturation and overload.")
public final class ThroughputCommand extends BenchCommand {
    private static final double MAX_P99_MILLIS = 10;
    private static final int PEAK_OPERATIONS_PER_SECOND = 40_000;
    private static final double MIN_COMPLETED_SHARE = 0.97;
    private static final double STEP_FACTOR = 1.5;
    private static final int MAX_STEP_COUNT = 14;

    private static final long MIN_REPAIR_BYTES_PER_SECOND = 100_000;
    private static final Duration MIN_STEP_TIME = Duration.ofSeconds(10);

    private static final Duration CHECKPOINT_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** The search ends when the highest rate that passed is within this factor of the lowest that failed. */
    private static final double RESOLUTION = 1.11;

    /**
     * One measured interval. Its percentiles include the calls that were unfinished at its end, with their age.
     *
     * @param serverMicrosPerCall the processor time of the active server and the routers
     * @param stolenCores what a hypervisor took away, which lengthens the tail
     */
    record Step(
            long offeredCallsPerSecond,
            long callsPerSecond,
            double p99Millis,
            double p999Millis,
            long unfinishedCallCount,
            double serverMicrosPerCall,
            double stolenCores) {
        boolean meetsLatencyLimit() {
            return p99Millis <= MAX_P99_MILLIS && keepsUp();
        }

        boolean keepsUp() {
            return callsPerSecond >= MIN_COMPLETED_SHARE * offeredCallsPerSecond;
        }
    }

    @Option(names = "--no-search", description = "Measures only at --rate.")
    private boolean skipsSearch;

    @Option(
            names = "--also-at",
            paramLabel = "N",
            split = ",",
            description = "Further rates to measure after --rate, in calls per second.")
    private List<Integer> furtherRates = List.of();

    @Option(
            names = "--ingest-at",
            paramLabel = "N",
            split = ",",
            description = "Rates at which to measure the ingest mix after the other rates, in calls per second.")
    private List<Integer> ingestRates = List.of();

    @Option(
            names = "--disturb",
            description =
                    "Also measures KeelFS at 40,000 operations per second during checkpoints, the loss of a journal node, the deletion of the largest directory, and the repair of a node's replicas. The repair has the default bandwidth, scaled by --block-size over 128 MiB.")
    private boolean disturbs;

    private List<ProcessHandle> serverProcesses = List.of();

    @Override
    protected void runBenchmark(Path runDirectory, Results results) throws IOException {
        if (options.isMeasurementScale() && loadOptions.getInterval().compareTo(MIN_STEP_TIME) < 0) {
            throw new ConfigurationException(
                    "--interval must be at least " + MIN_STEP_TIME.toSeconds() + " from a million blocks on, got "
                            + loadOptions.getInterval().toSeconds());
        }
        if (disturbs && options.getSystem() == SystemKind.KEELFS) {
            // One machine cannot carry every node's copies. Smaller blocks at a proportional bandwidth give the server
            // as many orders.
            long defaultBytesPerSecond = Configuration.of(Map.of()).get(OrderSettings.REPAIR_BANDWIDTH);
            long bytesPerSecond =
                    defaultBytesPerSecond * options.getDatasetSpec().blockSize() / DatasetSpec.DEFAULT_BLOCK_SIZE;
            options.getSettings()
                    .putIfAbsent(
                            OrderSettings.REPAIR_BANDWIDTH.name(),
                            Math.max(MIN_REPAIR_BYTES_PER_SECOND, bytesPerSecond) + "B");
        }
        try (Deployment deployment = Deployments.start(options, runDirectory);
                Load load =
                        Load.startLightClients(loadOptions.createSpec("light", deployment, !disturbs), runDirectory)) {
            long epoch = deployment.getEpoch();
            serverProcesses = deployment.isolateActive();
            loadOptions.warmUp(load, results);
            double callsPerSecond =
                    loadOptions.getOperationsPerSecond() * loadOptions.getMix().getCallsPerOperation();
            Step steady = measureStep(load, callsPerSecond, results);

            results.put("steady", steady);
            List<Step> furtherSteps = new ArrayList<>();
            for (int rate : furtherRates) {
                furtherSteps.add(measureStep(load, rate, results));
            }
            results.put("furtherSteps", furtherSteps);
            Step best = skipsSearch ? steady : searchMaximum(load, steady, results);
            results.put("callsPerSecond", best.callsPerSecond());
            results.put("p99Millis", best.p99Millis());
            results.put("residentBytes", deployment.getResidentBytes());
            if (!skipsSearch) {
                Step saturated = searchSaturation(load, best, results);
                results.put("saturated", saturated);
                results.put("overload", measureStep(load, 2.0 * saturated.callsPerSecond(), results));
                results.put("overloadResidentBytes", deployment.getResidentBytes());
            }
            List<Step> ingestSteps = new ArrayList<>();
            for (int rate : ingestRates) {
                startStep(load, Mix.INGEST, rate);
                ingestSteps.add(
                        measureInterval(load, rate, () -> LoadOptions.sleep(loadOptions.getInterval()), results));
            }
            results.put("ingestSteps", ingestSteps);
            if (disturbs && deployment instanceof KeelfsDeployment keelfs) {
                measureDisturbances(keelfs, load, results);
            } else {
                results.addNeedlessOrders(LoadOptions.verifyRun(load, deployment, results));
            }
            results.addViolations(deployment.getEpoch() - epoch, "an election without a fault");
            results.addViolations(deployment.countLostNodes(), "live storage nodes are taken for silent or lost");
        }
    }

    private void measureDisturbances(KeelfsDeployment keelfs, Load load, Results results) throws IOException {
        double callsPerSecond =
                PEAK_OPERATIONS_PER_SECOND * loadOptions.getMix().getCallsPerOperation();
        results.put("atPeak", measureStep(load, callsPerSecond, results));
        waitUntilCheckpointIsDue(keelfs);
        results.put(
                "duringStandbyCheckpoint",
                measureInterval(load, callsPerSecond, () -> waitForCheckpoint(keelfs), results));
        results.put("duringCheckpoint", measureDuring(load, callsPerSecond, keelfs::writeCheckpoint, results));
        String journalNode = NodeKind.JOURNAL_NODE.getNodeName(0);
        results.put(
                "duringJournalNodeLoss",
                measureAfter(load, callsPerSecond, () -> keelfs.getCluster().kill(journalNode), results));
        keelfs.getCluster().restart(journalNode);
        Polling.waitUntil(
                CHECKPOINT_TIMEOUT,
                POLL_INTERVAL,
                journalNode + " to vote",
                () -> getStandbyStatus(keelfs).getJournalNodesList().stream()
                        .allMatch(node -> node.getState().equals(JournalStatus.NodeState.VOTING.name())));

        // The remaining disturbances call for orders, so needless ones can only be counted up to here.
        results.addNeedlessOrders(LoadOptions.verifyRun(load, keelfs, results));
        Dataset dataset = new Dataset(options.getDatasetSpec());
        var largeDirectory =
                new org.apache.hadoop.fs.Path(dataset.getDirectories().getPath(dataset.getLargeDirectory()));
        try (FileSystem fileSystem = keelfs.getCluster().createFileSystem()) {
            results.addViolations(fileSystem.exists(largeDirectory) ? 0 : 1, largeDirectory + " is missing");
            results.put(
                    "duringLargeDelete",
                    measureAfter(load, callsPerSecond, () -> fileSystem.delete(largeDirectory, true), results));
        }

        results.put(
                "repairBytesPerSecondPerNode",
                keelfs.getCluster().getConfiguration().get(OrderSettings.REPAIR_BANDWIDTH));
        results.put(
                "duringRepair",
                measureAfter(
                        load,
                        callsPerSecond,
                        () -> changeNode(keelfs, NodeActionRequest.Action.START_DECOMMISSION),
                        results));
        results.put("repairCopyOrderCount", keelfs.getFleet().getOrderCounts().copyCount());
        changeNode(keelfs, NodeActionRequest.Action.CANCEL_DECOMMISSION);
        LoadOptions.verifyRun(load, keelfs, results);
        results.addViolations(
                keelfs.getCluster().getAdminClient().getActiveStatus().getUnreportedBlocks(),
                "blocks have no replica after the disturbances");
    }

    /** A decommission is repaired like a loss, but leaves the blocks with one replica readable. */
    private static void changeNode(KeelfsDeployment keelfs, NodeActionRequest.Action action) throws IOException {
        NodeActionRequest request = NodeActionRequest.newBuilder()
                .setAction(action)
                .setNodes(NodeSelection.newBuilder().addNodeNames(FleetSpec.getNodeName(0)))
                .build();
        keelfs.getCluster().getAdminClient().call(RepairOperations.NODE_ACTION, request, "benchmark");
    }

    private static void waitUntilCheckpointIsDue(KeelfsDeployment keelfs) throws IOException {
        long intervalRecords = keelfs.getCluster().getConfiguration().get(CheckpointSettings.INTERVAL_RECORDS);
        Polling.waitUntil(CHECKPOINT_TIMEOUT, POLL_INTERVAL, "a checkpoint to be due", () -> {
            ServerStatus status = getStandbyStatus(keelfs);
            return status.getAppliedTransactionId() - status.getCheckpointTransactionId() >= intervalRecords;
        });
    }

    private static void waitForCheckpoint(KeelfsDeployment keelfs) throws IOException {
        long previousId = getStandbyStatus(keelfs).getCheckpointTransactionId();
        Polling.waitUntil(
                CHECKPOINT_TIMEOUT,
                POLL_INTERVAL,
                "the standby's checkpoint",
                () -> getStandbyStatus(keelfs).getCheckpointTransactionId() > previousId);
    }

    private static ServerStatus getStandbyStatus(KeelfsDeployment keelfs) throws IOException {
        return keelfs.getCluster().getAdminClient().getServerStatus(1, false);
    }

    /** Measures from the start of {@code action} until one interval after its end. */
    private Step measureAfter(Load load, double callsPerSecond, Action action, Results results) throws IOException {
        return measureDuring(
                load,
                callsPerSecond,
                () -> {
                    action.run();
                    LoadOptions.sleep(loadOptions.getInterval());
                },
                results);
    }

    /** Returns the fastest step that met the latency limit or, if none did, the slowest step. */
    private Step searchMaximum(Load load, Step first, Results results) throws IOException {
        List<Step> steps = new ArrayList<>();
        Step passed = null;
        Step failed = null;
        Step step = first;
        while (true) {
            steps.add(step);
            if (step.meetsLatencyLimit()) {
                // The failures before the first pass may only show cold code, so the search returns to their rates.
                failed = passed == null ? null : failed;
                passed = step;
            } else {
                failed = step;
            }
            double nextRate;
            if (passed == null || failed == null) {
                nextRate = step.offeredCallsPerSecond() * (failed == null ? STEP_FACTOR : 1 / STEP_FACTOR);
            } else if (failed.offeredCallsPerSecond() > RESOLUTION * passed.offeredCallsPerSecond()) {
                nextRate = Math.sqrt((double) passed.offeredCallsPerSecond() * failed.offeredCallsPerSecond());
            } else {
                break;
            }
            if (steps.size() == MAX_STEP_COUNT) {
                break;
            }
            step = measureStep(load, nextRate, results);
        }
        results.put(
                "steps",
                steps.stream()
                        .map(each -> List.of(each.offeredCallsPerSecond(), each.callsPerSecond(), each.p99Millis()))
                        .toList());
        return passed == null ? step : passed;
    }

    /** Returns the first step, at growing rates, that completes clearly fewer calls than were offered. */
    private Step searchSaturation(Load load, Step first, Results results) throws IOException {
        Step step = first;
        for (int count = 0; count < MAX_STEP_COUNT && step.keepsUp(); count++) {
            step = measureStep(load, STEP_FACTOR * step.offeredCallsPerSecond(), results);
        }
        return step;
    }

    private Step measureStep(Load load, double callsPerSecond, Results results) throws IOException {
        return measureAfter(load, callsPerSecond, () -> {}, results);
    }

    private interface Action {
        void run() throws IOException;
    }

    private Step measureDuring(Load load, double callsPerSecond, Action action, Results results) throws IOException {
        startStep(load, loadOptions.getMix(), callsPerSecond);
        return measureInterval(load, callsPerSecond, action, results);
    }

    /** Drains the previous step, and lets the new rate settle for a second. */
    private static void startStep(Load load, Mix mix, double callsPerSecond) throws IOException {
        load.pause();
        load.setRate(mix, callsPerSecond / mix.getCallsPerOperation());
        LoadOptions.sleep(Duration.ofSeconds(1));
    }

    /** Measures the running load while {@code action} runs. */
    private Step measureInterval(Load load, double callsPerSecond, Action action, Results results) throws IOException {
        LoadSummary settling = load.takeSummary();
        results.addViolations(settling.getViolationCount(), String.join("; ", settling.problems()));
        long startNanos = System.nanoTime();
        CpuUsage cpuUsage = new CpuUsage();
        action.run();
        Duration serverTime = cpuUsage.getUsedTime(serverProcesses);
        double stolenCores = cpuUsage.getStolenCores();
        Progress.print("busy cores: " + cpuUsage.getCoresByKind() + ", stolen: " + stolenCores);
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        LoadSummary summary = LoadOptions.takeSummary(load, Math.round(callsPerSecond) + " calls/s offered", results);
        long completedCount = summary.callLatencies().getTotalCount();
        Histogram unfinishedAges = load.getUnfinishedAges();
        summary.callLatencies().setAutoResize(true);
        summary.callLatencies().add(unfinishedAges);
        return new Step(
                Math.round(callsPerSecond),
                Math.round(completedCount / seconds),
                summary.getLatencyMillis(99),
                summary.getLatencyMillis(99.9),
                unfinishedAges.getTotalCount(),
                Results.round(serverTime.toNanos() / 1e3 / Math.max(1, completedCount)),
                stolenCores);
    }
}

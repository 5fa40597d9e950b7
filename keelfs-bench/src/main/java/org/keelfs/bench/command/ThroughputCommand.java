package org.keelfs.bench.command;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.fs.FileSystem;
import org.keelfs.bench.dataset.Dataset;
import org.keelfs.bench.deployment.BenchCommand;
import org.keelfs.bench.deployment.Deployment;
import org.keelfs.bench.deployment.LoadOptions;
import org.keelfs.bench.deployment.Progress;
import org.keelfs.bench.deployment.Results;
import org.keelfs.bench.keelfs.KeelfsDeployment;
import org.keelfs.bench.load.Load;
import org.keelfs.bench.load.LoadSummary;
import org.keelfs.bench.process.CpuUsage;
import org.keelfs.cli.config.NodeKind;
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
    private static final int MAX_STEP_COUNT = 8;

    /** The search ends when the highest rate that passed is within this factor of the lowest that failed. */
    private static final double RESOLUTION = 1.11;

    /** One measured interval. */
    record Step(long offeredCallsPerSecond, long callsPerSecond, double p99Millis, double p999Millis) {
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
            names = "--disturb",
            description =
                    "Also measures KeelFS at 40,000 operations per second during a checkpoint, the loss of a journal node, and the deletion of the largest directory.")
    private boolean disturbs;

    @Override
    protected void runBenchmark(Path runDirectory, Results results) throws IOException {
        try (Deployment deployment = Deployments.start(options, runDirectory, false);
                Load load = Load.startLightClients(loadOptions.createSpec("light", deployment, true), runDirectory)) {
            long epoch = deployment.getEpoch();
            loadOptions.warmUp(load, results);
            double callsPerSecond =
                    loadOptions.getOperationsPerSecond() * loadOptions.getMix().getCallsPerOperation();
            Step steady = measureStep(load, callsPerSecond, results);
            results.put("steady", steady);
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
            results.addViolations(deployment.getEpoch() - epoch, "an election without a fault");
            results.addNeedlessOrders(LoadOptions.verifyRun(load, deployment, results));
            if (disturbs && deployment instanceof KeelfsDeployment keelfs) {
                measureDisturbances(keelfs, load, results);
            }
        }
    }

    private void measureDisturbances(KeelfsDeployment keelfs, Load load, Results results) throws IOException {
        double callsPerSecond =
                PEAK_OPERATIONS_PER_SECOND * loadOptions.getMix().getCallsPerOperation();
        results.put("atPeak", measureStep(load, callsPerSecond, results));
        results.put("duringCheckpoint", measureDuring(load, callsPerSecond, keelfs::writeCheckpoint, results));
        Dataset dataset = new Dataset(options.getDatasetSpec());
        var largeDirectory =
                new org.apache.hadoop.fs.Path(dataset.getDirectories().getPath(dataset.getLargeDirectory()));
        try (FileSystem fileSystem = keelfs.getCluster().createFileSystem()) {
            Action deletion = () -> {
                results.addViolations(fileSystem.delete(largeDirectory, true) ? 0 : 1, largeDirectory + " is missing");
                LoadOptions.sleep(loadOptions.getInterval());
            };
            Action journalLoss = () -> {
                keelfs.getCluster().kill(NodeKind.JOURNAL_NODE.getNodeName(0));
                LoadOptions.sleep(loadOptions.getInterval());
            };
            results.put("duringJournalNodeLoss", measureDuring(load, callsPerSecond, journalLoss, results));
            results.put("duringLargeDelete", measureDuring(load, callsPerSecond, deletion, results));
        }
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
        return measureDuring(load, callsPerSecond, () -> LoadOptions.sleep(loadOptions.getInterval()), results);
    }

    private interface Action {
        void run() throws IOException;
    }

    /** Drains the previous step, lets the new rate settle for a second, and measures while {@code action} runs. */
    private Step measureDuring(Load load, double callsPerSecond, Action action, Results results) throws IOException {
        load.pause();
        load.setRate(loadOptions.getMix(), callsPerSecond / loadOptions.getMix().getCallsPerOperation());
        LoadOptions.sleep(Duration.ofSeconds(1));
        LoadSummary settling = load.takeSummary();
        results.addViolations(settling.getViolationCount(), String.join("; ", settling.problems()));
        long startNanos = System.nanoTime();
        CpuUsage cpuUsage = new CpuUsage();
        action.run();
        Progress.print("busy cores: " + cpuUsage.getCoresByKind());
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        LoadSummary summary = LoadOptions.takeSummary(load, Math.round(callsPerSecond) + " calls/s offered", results);
        return new Step(
                Math.round(callsPerSecond),
                Math.round(summary.callLatencies().getTotalCount() / seconds),
                summary.getLatencyMillis(99),
                summary.getLatencyMillis(99.9));
    }
}

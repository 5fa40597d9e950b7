package org.keelfs.bench.command;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.keelfs.bench.deployment.BenchCommand;
import org.keelfs.bench.deployment.Deployment;
import org.keelfs.bench.deployment.LoadOptions;
import org.keelfs.bench.deployment.Results;
import org.keelfs.bench.load.Load;
import org.keelfs.bench.load.LoadSummary;
import org.keelfs.bench.process.CpuUsage;

/** Measures outages with unmodified Hadoop clients: a control interval, then the faults, then the verification. */
abstract class FaultCommand extends BenchCommand {
    /** Covers operations that the drain of the backlog delays. */
    private static final Duration SETTLING_TIME = Duration.ofSeconds(2);

    /** Injects the faults while {@code load} runs, and records the outages. */
    abstract void injectFaults(Deployment deployment, Load load, Results results) throws IOException;

    final void measureOutages(Deployment deployment, Path runDirectory, Results results) throws IOException {
        try (Load load = Load.startHadoopClients(loadOptions.createSpec("hadoop", deployment, true), runDirectory)) {
            long epoch = deployment.getEpoch();
            loadOptions.warmUp(load, results);
            load.waitForBacklog();
            LoadOptions.takeSummary(load, "end of warm-up", results);
            CpuUsage cpuUsage = new CpuUsage();
            LoadOptions.sleep(loadOptions.getInterval());
            results.put("controlCores", cpuUsage.getCoresByKind());
            LoadSummary control = LoadOptions.takeSummary(load, "control", results);
            results.addViolations(deployment.getEpoch() - epoch, "an election without a fault");
            results.put(
                    "operationsPerSecond",
                    control.callLatencies().getTotalCount()
                            / loadOptions.getInterval().toSeconds());
            results.put("controlWriteOutageSeconds", control.getWriteOutageSeconds());
            results.put("controlReadOutageSeconds", control.getReadOutageSeconds());
            results.put("p99Millis", control.getLatencyMillis(99));
            injectFaults(deployment, load, results);
            results.addViolations(deployment.countLostNodes(), "live storage nodes are taken for silent or lost");
            results.put("residentBytes", deployment.getResidentBytes());
            results.addNeedlessOrders(LoadOptions.verifyRun(load, deployment, results));
        }
    }

    /** Waits until every operation that a fault delayed has ended, and returns them. */
    static LoadSummary awaitRecovery(Load load, String faultName, Results results) throws IOException {
        load.waitForBacklog();
        LoadOptions.sleep(SETTLING_TIME);
        load.waitForBacklog();
        return LoadOptions.takeSummary(load, faultName, results);
    }
}

package org.keelfs.bench.command;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.HdrHistogram.Histogram;
import org.keelfs.bench.deployment.Deployment;
import org.keelfs.bench.deployment.LoadOptions;
import org.keelfs.bench.deployment.Progress;
import org.keelfs.bench.deployment.Results;
import org.keelfs.bench.keelfs.KeelfsDeployment;
import org.keelfs.bench.load.Load;
import org.keelfs.bench.load.LoadSummary;
import org.keelfs.bench.load.Mix;
import org.keelfs.bench.process.CpuUsage;
import org.keelfs.cli.support.Polling;
import picocli.CommandLine.Command;

@Command(name = "restart", description = "Kills both metadata servers under load, starts one, and measures the outage.")
public final class RestartCommand extends OutageCommand {
    /** The most layers of changes that a KeelFS checkpoint can carry, all of which a restart has to apply. */
    private static final int CHECKPOINT_LAYER_COUNT = 8;

    private static final Duration BURST_DURATION = Duration.ofMillis(300);

    @Override
    protected void runBenchmark(Path runDirectory, Results results) throws IOException {
        try (Deployment deployment = Deployments.start(options, runDirectory, true)) {
            fillBacklog(deployment, runDirectory, results);
            measureOutages(deployment, runDirectory, results);
        }
    }

    @Override
    void injectFaults(Deployment deployment, Load load, Results results) throws IOException {
        long epoch = deployment.getEpoch();
        deployment.getFleet().takeHeartbeatLatencies();
        CpuUsage cpuUsage = new CpuUsage();
        Map<String, Double> timeline = deployment.restartCold();
        results.put("restartCores", cpuUsage.getCoresByKind());
        Histogram heartbeats = deployment.getFleet().takeHeartbeatLatencies();
        LoadSummary outage = awaitRecovery(load, "restart", results);
        results.addViolations(Math.max(0, deployment.getEpoch() - epoch - 1), "an unplanned election");
        results.put("writeOutageSeconds", outage.getWriteOutageSeconds());
        results.put("hadoopClientWriteOutageSeconds", load.getHadoopWriteOutageSeconds());
        results.put("readOutageSeconds", outage.getReadOutageSeconds());
        results.put("coverageSeconds", Objects.requireNonNull(timeline.get(Deployment.COVERAGE_MILESTONE)));
        results.put("timeline", timeline);
        results.put("heartbeatP99Millis", heartbeats.getValueAtPercentile(99) / 1e3);
        results.put("heartbeatMaxMillis", heartbeats.getMaxValue() / 1e3);
    }

    /** Ages the checkpoint and fills the log with the {@code ingest} mix. What the measured load appends comes on top. */
    private void fillBacklog(Deployment deployment, Path runDirectory, Results results) throws IOException {
        long recordCount = deployment.getMissingBacklogRecordCount();
        if (recordCount == 0) {
            return;
        }
        Progress.print("building a backlog of " + recordCount + " edit records");
        try (Load load = Load.startLightClients(loadOptions.createSpec("backlog", deployment, true), runDirectory)) {
            load.setRate(Mix.INGEST, loadOptions.getOperationsPerSecond() / 10.0);
            LoadOptions.sleep(Duration.ofSeconds(2));
            if (deployment instanceof KeelfsDeployment keelfs) {
                for (int layer = 0; layer < CHECKPOINT_LAYER_COUNT; layer++) {
                    appendRecords(load, deployment);
                    keelfs.writeCheckpoint();
                }
            }
            appendRecords(load, deployment);
            LoadOptions.takeSummary(load, "backlog", results);
        }
    }

    /**
     * Runs the load until a checkpoint is due. It runs in bursts, because an overloaded server answers a status call only
     * after many more records.
     */
    private void appendRecords(Load load, Deployment deployment) throws IOException {
        Polling.waitUntil(Duration.ofMinutes(10), Duration.ofMillis(1), "the edit backlog to fill", () -> {
            load.setRate(Mix.INGEST, 2 * loadOptions.getOperationsPerSecond());
            LoadOptions.sleep(BURST_DURATION);
            load.pause();
            return deployment.getMissingBacklogRecordCount() == 0;
        });
    }
}

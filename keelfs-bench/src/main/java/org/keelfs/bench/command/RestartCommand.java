package org.keelfs.bench.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.HdrHistogram.Histogram;
import org.keelfs.bench.deployment.Deployment;
import org.keelfs.bench.deployment.Fault;
import org.keelfs.bench.deployment.Results;
import org.keelfs.bench.load.Load;
import org.keelfs.bench.load.LoadSummary;
import org.keelfs.bench.process.CpuUsage;
import picocli.CommandLine.Command;

@Command(name = "restart", description = "Kills both metadata servers under load, starts one, and measures the outage.")
public final class RestartCommand extends FaultCommand {

    @Override
    protected void runBenchmark(Path runDirectory, Results results) throws IOException {
        try (Deployment deployment = Deployments.startForFaults(options, runDirectory, List.of(Fault.COLD_RESTART))) {
            new EditBacklog(deployment, loadOptions).fill(EditBacklog.MAX_LAYER_COUNT, runDirectory, results);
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
}

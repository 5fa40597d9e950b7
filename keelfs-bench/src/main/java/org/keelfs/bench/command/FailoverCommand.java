package org.keelfs.bench.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.keelfs.bench.deployment.Deployment;
import org.keelfs.bench.deployment.Fault;
import org.keelfs.bench.deployment.LoadOptions;
import org.keelfs.bench.deployment.Results;
import org.keelfs.bench.load.Load;
import org.keelfs.bench.load.LoadSummary;
import org.keelfs.core.config.ConfigurationException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "failover", description = "Makes the active metadata server fail under load, and measures the outage.")
public final class FailoverCommand extends FaultCommand {
    @Option(
            names = "--fault",
            split = ",",
            defaultValue = "kill",
            description =
                    "Any of kill, pause, cut-off and planned. With cut-off, all traffic of the metadata servers passes through relays. Default: ${DEFAULT-VALUE}.")
    private List<Fault> faults;

    @Option(
            names = "--count",
            paramLabel = "N",
            defaultValue = "3",
            description = "Failovers for each fault. Default: ${DEFAULT-VALUE}.")
    private int failoverCount;

    @Override
    protected void runBenchmark(Path runDirectory, Results results) throws IOException {
        if (!EnumSet.of(Fault.KILL, Fault.PAUSE, Fault.CUT_OFF, Fault.PLANNED).containsAll(faults)) {
            throw new ConfigurationException("--fault must be among kill, pause, cut-off and planned, got " + faults);
        }
        try (Deployment deployment = Deployments.startForFaults(options, runDirectory, faults)) {
            measureOutages(deployment, runDirectory, results);
        }
    }

    @Override
    void injectFaults(Deployment deployment, Load load, Results results) throws IOException {
        Map<String, List<Double>> writeOutagesByFault = new LinkedHashMap<>();
        double writeOutageSeconds = 0;
        double hadoopWriteOutageSeconds = 0;
        double readOutageSeconds = 0;
        double restoreOutageSeconds = 0;
        for (Fault fault : faults) {
            String faultName = fault.toString();
            for (int index = 0; index < failoverCount; index++) {
                long epoch = deployment.getEpoch();
                deployment.failOver(fault);
                LoadSummary outage = awaitRecovery(load, faultName, results);
                writeOutagesByFault
                        .computeIfAbsent(faultName, _ -> new ArrayList<>())
                        .add(Results.round(outage.getWriteOutageSeconds()));
                writeOutageSeconds = Math.max(writeOutageSeconds, outage.getWriteOutageSeconds());
                readOutageSeconds = Math.max(readOutageSeconds, outage.getReadOutageSeconds());
                hadoopWriteOutageSeconds = Math.max(hadoopWriteOutageSeconds, load.getHadoopWriteOutageSeconds());
                deployment.restoreStandby();
                load.waitForBacklog();
                results.addViolations(Math.max(0, deployment.getEpoch() - epoch - 1), "an unplanned election");
                LoadSummary restore = LoadOptions.takeSummary(load, "standby restored", results);
                restoreOutageSeconds = Math.max(restoreOutageSeconds, restore.getWriteOutageSeconds());
            }
        }
        results.put("writeOutageSeconds", writeOutageSeconds);
        results.put("hadoopClientWriteOutageSeconds", hadoopWriteOutageSeconds);
        results.put("readOutageSeconds", readOutageSeconds);
        results.put("writeOutagesByFault", writeOutagesByFault);
        results.put("standbyStartWriteOutageSeconds", restoreOutageSeconds);
    }
}

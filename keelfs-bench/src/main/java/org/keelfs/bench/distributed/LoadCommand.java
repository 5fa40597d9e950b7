package org.keelfs.bench.distributed;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.keelfs.bench.deployment.LoadOptions;
import org.keelfs.bench.deployment.Results;
import org.keelfs.bench.load.Load;
import org.keelfs.bench.load.LoadSpec;
import org.keelfs.bench.load.LoadSummary;
import org.keelfs.reference.client.ClientSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "load",
        description =
                "Runs the checked load against a cluster on separate machines, and then verifies every acknowledged change.")
public final class LoadCommand extends DistributedCommand {
    /** What ended in one interval. */
    record Sample(
            long callCount,
            long openCount,
            double p50Millis,
            double p99Millis,
            double writeSeconds,
            double hadoopWriteSeconds,
            double readSeconds,
            long failureCount,
            long wrongAnswerCount) {}

    @Mixin
    private LoadOptions loadOptions;

    @Option(
            names = "--cluster-conf",
            paramLabel = "DIR",
            split = ",",
            required = true,
            description =
                    "The directory of the cluster's core-site.xml and hdfs-site.xml. Several, one for each local router, share the clients.")
    private List<Path> configurationDirectories;

    @Option(
            names = "--absent-nodes",
            description =
                    "For faults of storage nodes: opens no file of replication 1, waits for unreported blocks, and accepts the locations of repair copies.")
    private boolean expectsAbsentNodes;

    @Override
    void runPart(Path runDirectory, Results results) throws IOException {
        List<Map<String, String>> machineSettings = new ArrayList<>();
        for (Path directory : configurationDirectories) {
            machineSettings.add(ClientSettings.readSiteFiles(directory));
        }
        // Concurrent and successive loads on one cluster need distinct paths.
        String name = UUID.randomUUID().toString().substring(0, 8);
        LoadSpec spec = loadOptions
                .createSpec(name, createFleetSpec(Map.of(), null), machineSettings, !expectsAbsentNodes)
                .withAbsentNodes(expectsAbsentNodes);
        try (Load load = Load.startHadoopClients(spec, runDirectory)) {
            loadOptions.warmUp(load, results);
            printSamples(loadOptions.getInterval(), () -> takeSample(load, results));
            LongSet liveBlockIds = load.verifyChanges();
            LoadOptions.takeSummary(load, "verification", results);
            results.put("verifiedFileCount", liveBlockIds.size());
            writeBlockIds(liveBlockIds.longStream());
        }
    }

    private Sample takeSample(Load load, Results results) {
        LoadSummary summary = load.takeSummary();
        appendTraces(List.of(summary.createTrace(), load.takeTrace()));
        results.addViolations(summary.getViolationCount(), String.join("; ", summary.problems()));
        return new Sample(
                summary.callLatencies().getTotalCount(),
                summary.readLatencies().getTotalCount(),
                summary.getLatencyMillis(50),
                summary.getLatencyMillis(99),
                Results.round(summary.getWriteOutageSeconds()),
                Results.round(load.getHadoopWriteOutageSeconds()),
                Results.round(summary.getReadOutageSeconds()),
                summary.failureCount(),
                summary.wrongAnswerCount());
    }
}

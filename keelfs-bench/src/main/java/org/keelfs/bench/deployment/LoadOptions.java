package org.keelfs.bench.deployment;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.keelfs.bench.fleet.FleetSpec;
import org.keelfs.bench.fleet.OrderCounts;
import org.keelfs.bench.load.Load;
import org.keelfs.bench.load.LoadSpec;
import org.keelfs.bench.load.LoadSummary;
import org.keelfs.bench.load.Mix;
import org.keelfs.core.config.ConfigurationException;
import picocli.CommandLine.Option;

/** The options of the client load, and the steps that every benchmark takes with it. Use it as a {@code @Mixin}. */
public final class LoadOptions {
    @Option(
            names = "--mix",
            defaultValue = "production",
            description = "production or ingest. Default: ${DEFAULT-VALUE}.")
    private Mix mix;

    @Option(names = "--clients", paramLabel = "N", defaultValue = "3000", description = "Default: ${DEFAULT-VALUE}.")
    private int clientCount;

    @Option(
            names = "--rate",
            paramLabel = "N",
            defaultValue = "40000",
            description = "Operations per second, of all clients together. Default: ${DEFAULT-VALUE}.")
    private int operationsPerSecond;

    @Option(
            names = "--client-conf",
            defaultValue = "generated",
            description = "generated (by KeelFS) or default (Hadoop's HA defaults). Default: ${DEFAULT-VALUE}.")
    private ClientProfile clientProfile;

    @Option(
            names = "--hadoop-clients",
            paramLabel = "N",
            defaultValue = "300",
            description =
                    "How many of the clients are unmodified Hadoop clients, which need a core for every 1,800 operations per second. Default: ${DEFAULT-VALUE}.")
    private int hadoopClientCount;

    @Option(
            names = "--warm-up",
            paramLabel = "SECONDS",
            defaultValue = "30",
            description = "Default: ${DEFAULT-VALUE}.")
    private int warmUpSeconds;

    @Option(
            names = "--interval",
            paramLabel = "SECONDS",
            defaultValue = "10",
            description = "The length of each measured interval. Default: ${DEFAULT-VALUE}.")
    private int intervalSeconds;

    @Option(
            names = "--client-set",
            paramLabel = "KEY=VALUE",
            description = "Overrides an entry of the generated Hadoop client configuration.")
    private Map<String, String> clientOverrides = new LinkedHashMap<>();

    /** Returns {@code generatedSettings} with the entries of {@code --client-set}. */
    public Map<String, String> overrideClientSettings(Map<String, String> generatedSettings) {
        Map<String, String> settings = new HashMap<>(generatedSettings);
        settings.putAll(clientOverrides);
        return settings;
    }

    public ClientProfile getClientProfile() {
        return clientProfile;
    }

    public Mix getMix() {
        return mix;
    }

    public int getOperationsPerSecond() {
        return operationsPerSecond;
    }

    public Duration getInterval() {
        return Duration.ofSeconds(intervalSeconds);
    }

    /** Describes a load on {@code deployment}. Turn {@code checksLocations} off if repair may move replicas. */
    public LoadSpec createSpec(String name, Deployment deployment, boolean checksLocations) throws IOException {
        return createSpec(
                name, deployment.getFleet().getSpec(), List.of(deployment.getClientSettings()), checksLocations);
    }

    /** The same for a cluster that this process does not manage. */
    public LoadSpec createSpec(
            String name, FleetSpec fleet, List<Map<String, String>> machineSettings, boolean checksLocations) {
        if (clientCount < 1 || operationsPerSecond < 1 || intervalSeconds < 1) {
            throw new ConfigurationException("--clients, --rate and --interval must be positive, got " + clientCount
                    + ", " + operationsPerSecond + " and " + intervalSeconds);
        }
        return new LoadSpec(
                name,
                fleet,
                machineSettings.stream()
                        .map(settings -> clientProfile.selectSettings(overrideClientSettings(settings)))
                        .toList(),
                clientCount,
                Math.clamp(hadoopClientCount, 1, clientCount),
                checksLocations,
                false);
    }

    /** Raises the rate in steps, so that cold JVMs build no backlog, and leaves the load running at the full rate. */
    public void warmUp(Load load, Results results) throws IOException {
        results.put("mix", mix);
        results.put("clients", clientCount);
        results.put("clientConf", clientProfile);
        Progress.print("warming up");
        for (double share : new double[] {0.05, 0.2, 0.5, 1, 1}) {
            load.setRate(mix, share * operationsPerSecond);
            sleep(Duration.ofSeconds(warmUpSeconds).dividedBy(5));
        }
        takeSummary(load, "warm-up", results);
    }

    /** Returns what the load has completed since the previous summary, and counts its violations. */
    public static LoadSummary takeSummary(Load load, String phaseName, Results results) {
        LoadSummary summary = load.takeSummary();
        Progress.print(phaseName + ": " + summary);
        results.addViolations(summary.getViolationCount(), String.join("; ", summary.problems()));
        return summary;
    }

    /** Ends the load, checks its acknowledged changes, and returns the orders that it did not call for. */
    public static long verifyRun(Load load, Deployment deployment, Results results) throws IOException {
        LongSet liveBlockIds = load.verifyChanges();
        takeSummary(load, "verified " + liveBlockIds.size() + " written files", results);
        deployment.waitForReplicationScan();
        OrderCounts orders = deployment.getFleet().getOrderCounts();
        results.put("copyOrderCount", orders.copyCount());
        results.put("deleteOrderCount", orders.deleteCount());
        return orders.countNeedlessOrders(liveBlockIds);
    }

    /** Lets the load run. */
    public static void sleep(Duration duration) {
        long endNanos = System.nanoTime() + duration.toNanos();
        while (endNanos - System.nanoTime() > 0) {
            LockSupport.parkNanos(endNanos - System.nanoTime());
        }
    }
}

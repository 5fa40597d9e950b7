package org.keelfs.bench.distributed;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import org.keelfs.bench.deployment.Results;
import org.keelfs.bench.fleet.FleetSpec;
import org.keelfs.bench.fleet.OrderCounts;
import org.keelfs.bench.keelfs.KeelfsDeployment;
import org.keelfs.bench.process.ChildGroup;
import org.keelfs.bench.profile.Trace;
import org.keelfs.bench.synthetic.KeelfsStorageHost;
import org.keelfs.bench.synthetic.SyntheticStorageHost;
import org.keelfs.cli.config.ClusterOptions;
import org.keelfs.core.config.ConfigurationException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "fleet",
        description = "Runs one machine's share of the synthetic storage nodes, for a cluster on separate machines.")
public final class FleetCommand extends DistributedCommand {
    /** The order counts are totals since the start. */
    record Sample(
            long heartbeatCount,
            double heartbeatP99Millis,
            double heartbeatMaxMillis,
            long heartbeatsAboveTarget,
            long copyOrderCount,
            long deleteOrderCount,
            long datasetDeleteOrderCount) {}

    private static final long HEARTBEAT_TARGET_MICROS = 20_000;

    /** The heap holds every replica that clients write, which grows to gigabytes in an hour of peak load. */
    private static final List<String> MEMORY_OPTIONS = List.of("-Xms256m", "-Xmx6g", "-XX:+UseZGC", "-Xss256k");

    @Mixin
    private ClusterOptions cluster;

    @Option(
            names = "--host",
            paramLabel = "HOST",
            required = true,
            description = "This machine's entry in --fleet-hosts.")
    private String hostName;

    @Option(
            names = "--interval",
            paramLabel = "SECONDS",
            defaultValue = "10",
            description = "The length of each measured interval. Default: ${DEFAULT-VALUE}.")
    private int intervalSeconds;

    @Option(
            names = "--state-dir",
            paramLabel = "DIR",
            description = "Syncs the nodes' changes to this directory, so that they outlive a kill or a power loss.")
    private @Nullable Path stateDirectory;

    @Override
    void runPart(Path runDirectory, Results results) throws IOException {
        if (intervalSeconds < 1) {
            throw new ConfigurationException("--interval must be positive, got " + intervalSeconds);
        }
        FleetSpec spec = createFleetSpec(
                cluster.loadConfiguration().getEntries(),
                stateDirectory == null
                        ? null
                        : Files.createDirectories(stateDirectory).toString());
        List<List<Integer>> nodesByHost = selectNodes(spec);
        try (ChildGroup<KeelfsStorageHost> hosts = new ChildGroup<>(
                KeelfsStorageHost.class,
                SyntheticStorageHost.class.getName(),
                nodesByHost.size(),
                Stream.concat(MEMORY_OPTIONS.stream(), KeelfsDeployment.HOST_OPTIONS.stream())
                        .toList(),
                runDirectory.resolve("storage-host"))) {
            hosts.runAll((host, index) -> {
                host.initialize(spec, nodesByHost.get(index));
                host.startNodes(nodesByHost.get(index));
            });
            printSamples(Duration.ofSeconds(intervalSeconds), () -> takeSample(hosts));
            OrderCounts orders = getOrderCounts(hosts);
            results.addNeedlessOrders(orders.countNeedlessOrders(LongSet.of()));
            writeBlockIds(Arrays.stream(orders.deletedWrittenBlockIds()));
        }
    }

    /** Returns the node indexes of each storage host on this machine. */
    private List<List<Integer>> selectNodes(FleetSpec spec) {
        int nodeCount = spec.dataset().nodeCount();
        int hostCount = spec.getHostCount();
        List<List<Integer>> nodesByHost = IntStream.range(0, hostCount)
                .filter(host -> spec.getHostName(host).equals(hostName))
                .mapToObj(host -> IntStream.iterate(host, node -> node < nodeCount, node -> node + hostCount)
                        .boxed()
                        .toList())
                .toList();
        if (nodesByHost.isEmpty()) {
            throw new ConfigurationException("--host must be among the first " + hostCount + " of --fleet-hosts "
                    + spec.hostNames() + ", got " + hostName);
        }
        return nodesByHost;
    }

    private Sample takeSample(ChildGroup<KeelfsStorageHost> hosts) {
        Histogram latencies = new Histogram(3);
        hosts.callAll((host, _) -> host.takeHeartbeatLatencies()).forEach(latencies::add);
        appendTraces(List.of(
                Trace.ofLatencies("heartbeats", latencies), Trace.merge(hosts.callAll((host, _) -> host.takeTrace()))));
        OrderCounts orders = getOrderCounts(hosts);
        return new Sample(
                latencies.getTotalCount(),
                latencies.getValueAtPercentile(99) / 1e3,
                latencies.getMaxValue() / 1e3,
                latencies.getTotalCount() - latencies.getCountBetweenValues(0, HEARTBEAT_TARGET_MICROS),
                orders.copyCount(),
                orders.deleteCount(),
                orders.datasetDeleteCount());
    }

    private static OrderCounts getOrderCounts(ChildGroup<KeelfsStorageHost> hosts) {
        return hosts.callAll((host, _) -> host.getOrderCounts()).stream().reduce(OrderCounts.ZERO, OrderCounts::add);
    }
}

package org.keelfs.bench.fleet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.keelfs.bench.process.ChildGroup;

/**
 * The driver's handle on all storage nodes. Node {@code i} runs in host {@code i % hostCount}.
 *
 * @param <H> the interface of the hosts
 */
public final class StorageFleet<H extends StorageHost> implements AutoCloseable {
    /** Keeps a host below the usual limit of open files: a node has about 15 sockets. */
    private static final int MAX_NODES_PER_HOST = 225;

    private static final int MAX_HOST_HEAP_MEGABYTES = 3 << 10;

    /** The hosts of a large fleet divide this limit among them, which leaves memory for the metadata servers. */
    private static final int MAX_TOTAL_HEAP_MEGABYTES = 24 << 10;

    /** An action on the nodes that one host runs. */
    public interface HostAction<H> {
        void run(H host, List<Integer> nodeIndexes) throws IOException;
    }

    private final FleetSpec spec;
    private final ChildGroup<H> hosts;

    /** Starts the hosts, with every node stopped. */
    public StorageFleet(Class<H> type, String className, FleetSpec spec, List<String> jvmOptions, Path logDirectory)
            throws IOException {
        this.spec = spec;
        int hostCount = getHostCount(spec.dataset().nodeCount());
        int heapMegabytes = Math.min(MAX_HOST_HEAP_MEGABYTES, MAX_TOTAL_HEAP_MEGABYTES / hostCount);
        List<String> allOptions =
                new ArrayList<>(List.of("-Xms256m", "-Xmx" + heapMegabytes + "m", "-XX:+UseZGC", "-Xss256k"));
        allOptions.addAll(jvmOptions);
        hosts = new ChildGroup<>(type, className, hostCount, allOptions, logDirectory.resolve("storage-host"));
        runOnHosts(_ -> true, (host, nodeIndexes) -> host.initialize(spec, nodeIndexes));
    }

    public static int getHostCount(int nodeCount) {
        return Math.ceilDiv(nodeCount, MAX_NODES_PER_HOST);
    }

    public FleetSpec getSpec() {
        return spec;
    }

    /** Returns the host of a node, for calls that only one system's hosts offer. */
    public H getHost(int nodeIndex) {
        return hosts.getRemote(nodeIndex % hosts.getCount());
    }

    public void startNodes(IntPredicate selector) {
        runOnHosts(selector, StorageHost::startNodes);
    }

    public void stopNodes(IntPredicate selector) {
        runOnHosts(selector, StorageHost::stopNodes);
    }

    /** Calls all hosts concurrently, each with the selected nodes that it runs. */
    public void runOnHosts(IntPredicate selector, HostAction<H> action) {
        hosts.runAll((host, hostIndex) -> action.run(
                host,
                IntStream.range(0, spec.dataset().nodeCount())
                        .filter(node -> node % hosts.getCount() == hostIndex && selector.test(node))
                        .boxed()
                        .toList()));
    }

    public OrderCounts getOrderCounts() {
        return hosts.callAll((host, _) -> host.getOrderCounts()).stream().reduce(OrderCounts.ZERO, OrderCounts::add);
    }

    /** Returns the heartbeat round trips, in microseconds, since the previous call. */
    public Histogram takeHeartbeatLatencies() {
        Histogram total = new Histogram(3);
        hosts.callAll((host, _) -> host.takeHeartbeatLatencies()).forEach(total::add);
        return total;
    }

    @Override
    public void close() {
        hosts.close();
    }
}

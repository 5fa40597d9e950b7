package org.keelfs.metadata.server;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.keelfs.core.config.ClusterSecret;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.journal.JournalSettings;
import org.keelfs.journal.node.JournalNode;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.CallbackReply;
import org.keelfs.metadata.admin.Operator;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.safemode.SafeModeSettings;
import org.keelfs.metadata.table.HeapTableMemory;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.Simulation;

/** Three journal nodes and two metadata servers in one simulation, with no storage nodes. */
final class SimulatedServers {
    static final Path DIRECTORY = Path.of("/data");

    final Simulation simulation = new Simulation(1);
    final List<SimulatedNode> journalMachines = createMachines("journal-", 3);
    final List<SimulatedNode> serverMachines = createMachines("metadata-", 2);
    final MetadataServer[] servers = new MetadataServer[2];
    final int[] disconnectCounts = new int[2];
    private final Configuration configuration = Configuration.of(Map.of(
                    "cluster.id", "test",
                    "cluster.journal-nodes", joinAddresses(journalMachines),
                    "cluster.metadata-servers", joinAddresses(serverMachines),
                    "security.superuser", "root",
                    "namespace.retry-cache-capacity", "1024",
                    "checkpoint.interval-records", "100"))
            .with(SafeModeSettings.GRACE_PERIOD, "0s")
            .with(JournalSettings.SEGMENT_SIZE, "1KiB");
    private int callCount;

    /** Starts every node, and waits until metadata-0 is active. */
    SimulatedServers() throws IOException {
        for (int index = 0; index < journalMachines.size(); index++) {
            NodeRuntime runtime = journalMachines.get(index).start();
            JournalNode.format(runtime, configuration, index, DIRECTORY);
            JournalNode.start(runtime, configuration, index, DIRECTORY);
        }
        startServer(0);
        simulation.runUntil(() -> servers[0].getInstance().isActive());
        servers[0]
                .getAdminService()
                .submit(
                        new Operator("root", "no storage nodes"),
                        AdminOperation.SAFE_MODE,
                        SafeModeRequest.newBuilder()
                                .setAction(SafeModeRequest.Action.LEAVE)
                                .build(),
                        new CallbackReply<>(_ -> {}, _ -> {}));
        awaitActive(0);
        startServer(1);
        simulation.runFor(Duration.ofSeconds(1));
    }

    void startServer(int index) {
        NodeRuntime runtime = serverMachines.get(index).start();
        BlockTokens tokens = new BlockTokens(new ClusterSecret("secret"), runtime.getClock(), configuration);
        try {
            servers[index] = MetadataServer.start(
                    new ServerContext(runtime, configuration, index, DIRECTORY, tokens),
                    () -> new HeapTableMemory(1 << 20),
                    () -> disconnectCounts[index]++,
                    Duration.ZERO);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void awaitActive(int index) {
        simulation.runUntil(() -> servers[index].getInstance().isActive()
                && !servers[index].getInstance().getState().safeMode().isOn());
    }

    <R> CompletableFuture<R> submit(int index, ClientRequest<R> request) {
        return submit(index, request, ++callCount, 0);
    }

    <R> CompletableFuture<R> submit(int index, ClientRequest<R> request, int callId, int retryCount) {
        CompletableFuture<R> result = new CompletableFuture<>();
        servers[index]
                .getClientService()
                .submit(
                        new CallContext("root", 1, 1, callId, retryCount, "client"),
                        request,
                        new CallbackReply<>(result::complete, result::completeExceptionally));
        return result;
    }

    void createDirectory(int index, String path) {
        simulation.awaitResult(submit(index, new ClientRequest.Mkdirs(path, 0755, true)));
    }

    boolean exists(int index, String path) {
        return simulation
                .awaitResult(submit(index, new ClientRequest.GetFileInfo(path, false, false)))
                .isPresent();
    }

    private List<SimulatedNode> createMachines(String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> simulation.getNode(prefix + index))
                .toList();
    }

    private static String joinAddresses(List<SimulatedNode> machines) {
        return machines.stream().map(machine -> machine.getAddress().toString()).collect(Collectors.joining(","));
    }
}

package org.keelfs.cli.node;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.keelfs.cli.audit.ScratchAuditLog;
import org.keelfs.cli.support.LoggingConfigurator;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.config.SecuritySettings;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.hdfs.namenode.NameNodeProtocols;
import org.keelfs.hdfs.warmup.LoopbackRouter;
import org.keelfs.hdfs.warmup.ProbeResponder;
import org.keelfs.hdfs.warmup.WarmUpClient;
import org.keelfs.journal.client.JournalWarmUp;
import org.keelfs.metadata.server.ScratchServer;
import org.keelfs.metadata.table.NativeTableMemory;

/**
 * Runs client calls against a {@link ScratchServer}, through a temporary router and the real network threads. A
 * standby gets no calls, and would otherwise compile their path while the backlog of all clients arrives. They pass the same
 * layers and ports as real calls, which would otherwise deoptimize that code.
 *
 * @param serverConfiguration decides whether and what the server audits, and whether the temporary ports need a token
 */
record ClientPathWarmUp(NodeRuntime runtime, EventLoopGroup rpcEventLoops, Configuration serverConfiguration) {
    private static final Configuration CONFIGURATION =
            Configuration.of(Map.of(ClusterSettings.CLUSTER_ID.name(), "scratch"));
    private static final int CLIENT_COUNT = 8;
    private static final int COMMITS_PER_ROUND = 4;

    /**
     * Blocks until {@code roundCount} rounds of {@link WarmUpClient#runRound} have ended or {@code isCancelled} holds,
     * frees the state, and returns the number of calls.
     */
    long runRounds(int roundCount, BooleanSupplier isCancelled) throws IOException {
        EventLoop loop = runtime.getEventLoop(LoggingConfigurator.WARM_UP_THREAD_NAME);
        ScratchServer server = CompletableFuture.supplyAsync(
                        () -> new ScratchServer(runtime, loop, new NativeTableMemory()), loop)
                .join();
        try (ScratchAuditLog auditLog = new ScratchAuditLog();
                ProbeResponder probes = new ProbeResponder();
                LoopbackRouter frontEnd = new LoopbackRouter(
                        rpcEventLoops,
                        CONFIGURATION,
                        NameNodeProtocols.createFileSystemProtocol(
                                CONFIGURATION,
                                auditLog.addAuditLog(
                                        MetadataServerCommand.addClientLayers(
                                                server.getClientService(), probes.getAddress()),
                                        serverConfiguration)),
                        SecuritySettings.isSecure(serverConfiguration))) {
            runClients(frontEnd, roundCount, isCancelled);
            JournalWarmUp.runCommits(runtime, loop, COMMITS_PER_ROUND * roundCount, isCancelled)
                    .join();
            return frontEnd.getCallCount();
        } finally {
            CompletableFuture.runAsync(server::close, loop).join();
        }
    }

    private void runClients(LoopbackRouter frontEnd, int roundCount, BooleanSupplier isCancelled) throws IOException {
        try (WarmUpClient superuser = new WarmUpClient(frontEnd, 0)) {
            superuser.prepare();
        }
        Executor pool = runtime.getWorkerPool("warm-up-client", CLIENT_COUNT);
        CompletableFuture.allOf(IntStream.rangeClosed(1, CLIENT_COUNT)
                        .mapToObj(index -> CompletableFuture.runAsync(
                                () -> runClient(frontEnd, index, Math.ceilDiv(roundCount, CLIENT_COUNT), isCancelled),
                                pool))
                        .toArray(CompletableFuture[]::new))
                .join();
    }

    private static void runClient(
            LoopbackRouter frontEnd, int clientIndex, int roundCount, BooleanSupplier isCancelled) {
        try (WarmUpClient client = new WarmUpClient(frontEnd, clientIndex)) {
            for (int round = 0; round < roundCount && !isCancelled.getAsBoolean(); round++) {
                client.runRound();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

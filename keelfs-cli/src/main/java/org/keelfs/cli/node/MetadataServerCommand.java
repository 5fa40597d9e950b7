package org.keelfs.cli.node;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.keelfs.cli.audit.AuditedClientService;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.cli.config.NodeSettings;
import org.keelfs.cli.config.Reloader;
import org.keelfs.cli.http.MetadataMonitor;
import org.keelfs.cli.http.NodeMonitor;
import org.keelfs.core.config.ClusterSecret;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.libc.TeardownProcess;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.Port;
import org.keelfs.core.netty.NettyTransport;
import org.keelfs.core.netty.ProcessRuntime;
import org.keelfs.core.supervision.SocketProcessControl;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.hdfs.link.RouterListener;
import org.keelfs.hdfs.member.FirstMemberSelector;
import org.keelfs.hdfs.namenode.GroupResolver;
import org.keelfs.hdfs.namenode.NameNodeProtocols;
import org.keelfs.hdfs.reader.ReaderTracker;
import org.keelfs.hdfs.rpc.RpcProtocol;
import org.keelfs.hdfs.rpc.RpcServer;
import org.keelfs.hdfs.rpc.RpcSettings;
import org.keelfs.metadata.admin.ClusterAdminService;
import org.keelfs.metadata.api.ClientService;
import org.keelfs.metadata.server.MetadataServer;
import org.keelfs.metadata.server.ServerContext;
import org.keelfs.metadata.server.ServiceStateWatcher;
import org.keelfs.metadata.server.StartTimeline.Milestone;
import org.keelfs.metadata.server.StorageSupervision;
import org.keelfs.metadata.table.NativeTableMemory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code keelfs metadata-server}. */
@Command(name = "metadata-server", description = "Runs a metadata server in the foreground.")
public final class MetadataServerCommand extends NodeCommand {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataServerCommand.class);

    private static final Duration ACTIVE_SEARCH_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration ACTION_TIMEOUT = Duration.ofMinutes(10);
    private static final int PROBE_THREAD_COUNT = 32;

    @Option(
            names = "--behind-router",
            description =
                    "Leaves the Hadoop RPC port to 'keelfs router', which hides this server's restarts from clients."
                            + " Without this option, the router runs inside this process.")
    private boolean behindRouter;

    @Spec
    private CommandSpec command;

    /** Null if picocli has parsed the command line. */
    private @Nullable List<String> programArguments;

    private final CheckpointPrefetcher prefetcher = new CheckpointPrefetcher();

    /** Whether this process has finished the warm-up of a spare. */
    private boolean isWarm;

    private Duration uptimeAsSpare = Duration.ZERO;
    private volatile @Nullable SpareLauncher spareLauncher;

    /** For picocli. */
    public MetadataServerCommand() {}

    MetadataServerCommand(NodeOptions node, boolean behindRouter, List<String> programArguments) {
        super(node);
        this.behindRouter = behindRouter;
        this.programArguments = programArguments;
    }

    @Override
    void awaitStart(NodeOptions node) throws IOException {
        Optional<SpareProcess> spare = SpareProcess.findInEnvironment();
        if (spare.isPresent()) {
            LibraryPreloader.awaitLogging();
            isWarm = spare.get()
                    .awaitTakeover(isCancelled -> ServerWarmUp.warmUpSpare(node.loadConfiguration(), isCancelled));
            uptimeAsSpare = getUptime();
        }
    }

    @Override
    void prefetchFiles(Configuration configuration, String name) {
        prefetcher.startThreads(NodeSettings.getDirectory(configuration, name));
    }

    /** The restarted server would not know this spare process, which would then take over after a deliberate stop. */
    @Override
    void prepareRestart() {
        Optional.ofNullable(spareLauncher).ifPresent(SpareLauncher::stopSpare);
    }

    @Override
    NodeKind getKind() {
        return NodeKind.METADATA_SERVER;
    }

    @Override
    NodeMonitor startNode(ProcessRuntime runtime, Configuration configuration, String name, Reloader reloader)
            throws IOException {
        ServerWarmUp warmUp = new ServerWarmUp(runtime, configuration, isWarm);
        warmUp.startLoadWarmUps();
        CompletableFuture<RpcServer> frontEnd = new CompletableFuture<>();
        ClusterSecret secret = ClusterSecret.load(configuration);
        BlockTokens tokens = new BlockTokens(secret, runtime.getClock(), configuration);
        ServerContext context = new ServerContext(
                runtime,
                configuration,
                NodeKind.METADATA_SERVER.parseIndex(name, configuration),
                NodeSettings.getDirectory(configuration, name),
                tokens);
        MetadataServer server = startServer(context, () -> frontEnd.thenAccept(RpcServer::failPendingCalls));
        // From then on, the load's own threads keep the disk busy.
        var _ = server.getTimeline().awaitMilestone(Milestone.BLOCKS_LOADED).thenRun(prefetcher::stopThreads);
        GroupResolver groups = new GroupResolver(configuration);
        List<RpcProtocol> protocols = NameNodeProtocols.createProtocols(
                configuration,
                AuditedClientService.addAuditLog(
                        addClientLayers(server.getClientService(), /* probeAddress= */ null),
                        configuration,
                        NodeSettings.getDirectory(configuration, name),
                        getHeldDirectoryPath(runtime)),
                server.getAdminService(),
                new ClusterAdminService(runtime, context.members(), ACTIVE_SEARCH_TIMEOUT, ACTION_TIMEOUT),
                groups);
        EventLoopGroup rpcEventLoops = NettyTransport.createGroup(
                "rpc", RpcSettings.getThreadCount(configuration, runtime.getProcessorCount()));
        InetSocketAddress linkAddress = context.getAddress().resolve(Port.ROUTER);
        RpcServer rpcServer = new RpcServer(linkAddress, configuration, protocols, rpcEventLoops);
        RouterListener routers = new RouterListener(rpcEventLoops, linkAddress, configuration, secret, rpcServer);
        ServiceStateWatcher.start(
                server,
                state -> {
                    groups.setActiveEpoch(state.getEpoch());
                    routers.publishState(state);
                },
                routers::publishPosition,
                routers::requireFeatureVersion);
        server.setRouterVersionSource(routers::getVersionsByAddress);
        StorageSupervision.start(
                server,
                new SocketProcessControl(secret, runtime.getWorkerPool("supervisor-probe", PROBE_THREAD_COUNT)));
        frontEnd.complete(rpcServer);
        if (!behindRouter) {
            // This router follows the server's configuration, whose changes the server reports.
            RouterCommand.startRouter(
                    RouterCommand.createServerSpec(configuration, context.serverIndex()),
                    () -> Reloader.Result.UNCHANGED);
        }
        warmUp.startCallWarmUp(server, rpcEventLoops);
        var _ = server.getTimeline()
                .awaitMilestone(Milestone.LOG_REPLAYED)
                .thenRunAsync(MetadataServerCommand::startTeardownProcess, runtime.getWorkerPool("teardown", 1));
        if (configuration.get(NodeSettings.SPARE_PROCESS)) {
            spareLauncher = SpareLauncher.start(
                    programArguments != null
                            ? programArguments
                            : command.root().commandLine().getParseResult().originalArgs(),
                    server.getTimeline().awaitMilestone(Milestone.LOG_REPLAYED));
        }
        rpcEventLoops.forEach(server.getHealthMonitor()::watchNetworkThread);
        return new MetadataMonitor(
                server.getAdminService(),
                rpcServer::getStatistics,
                server.getHealthMonitor(),
                context.members(),
                runtime.getTls());
    }

    private static void startTeardownProcess() {
        try {
            LOG.info("Process {} will free this server's memory after its exit", TeardownProcess.startProcess());
        } catch (IOException e) {
            LOG.warn("A failover after a kill will wait until this server's memory is freed: {}", e.getMessage());
        }
    }

    /**
     * Returns {@code service} behind the layers that adapt calls to their client's profile.
     *
     * @param probeAddress receives the probes in place of the storage nodes, unless it is null
     */
    static ClientService addClientLayers(ClientService service, @Nullable NodeAddress probeAddress) {
        return new ReaderTracker(new FirstMemberSelector(service, probeAddress));
    }

    private MetadataServer startServer(ServerContext context, Runnable clientDisconnector) throws IOException {
        FutureTask<MetadataServer> start = new FutureTask<>(
                () -> MetadataServer.start(context, NativeTableMemory::new, clientDisconnector, getProcessAge()));
        context.getApplyLoop().execute(start);
        try {
            return start.get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while starting");
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case IOException cause -> throw cause;
                case RuntimeException cause -> throw cause;
                case null, default -> throw new IllegalStateException(e);
            }
        }
    }

    private Duration getProcessAge() {
        return getUptime().minus(uptimeAsSpare);
    }

    private static Duration getUptime() {
        return Duration.ofMillis(
                java.lang.management.ManagementFactory.getRuntimeMXBean().getUptime());
    }
}

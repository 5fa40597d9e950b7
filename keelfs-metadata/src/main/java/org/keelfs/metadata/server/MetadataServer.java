package org.keelfs.metadata.server;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.net.Listener;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.journal.checkpoint.Checkpoint;
import org.keelfs.journal.checkpoint.CheckpointClient;
import org.keelfs.metadata.admin.AdminDispatcher;
import org.keelfs.metadata.admin.AdminListener;
import org.keelfs.metadata.admin.AdminService;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientService;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.checkpoint.CheckpointSelector;
import org.keelfs.metadata.checkpoint.CheckpointStore;
import org.keelfs.metadata.checkpoint.ChunkCache;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.health.HealthMonitor;
import org.keelfs.metadata.server.StartTimeline.Milestone;
import org.keelfs.metadata.table.TableMemory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A metadata server. It takes calls for the life of the process, and replaces its {@link ServerInstance} whenever the
 * state in memory cannot be continued.
 */
public final class MetadataServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataServer.class);
    private static final Duration REJECTED_CHECKPOINT_DELAY = Duration.ofMillis(500);

    private final ServerContext context;
    private final Supplier<TableMemory> memoryFactory;
    private final Runnable clientDisconnector;
    private final Closeable directoryLock;
    private final ChunkCache chunkCache;
    private final RollbackMarker rollbackMarker;
    private final CheckpointClient checkpointClient;
    private final StartTimeline timeline;
    private final HealthMonitor healthMonitor;
    private final CallDispatcher callDispatcher;
    private final AdminDispatcher adminDispatcher;
    private final Listener adminListener;
    private final ServerOperations operations = new ServerOperations(this);
    private final CheckpointSelector checkpointSelector;
    private ServerInstance instance;
    private volatile Supplier<Map<String, Integer>> routerVersionSource = Map::of;

    private MetadataServer(
            ServerContext context,
            Supplier<TableMemory> memoryFactory,
            Runnable clientDisconnector,
            Duration processAge)
            throws IOException {
        this.context = context;
        this.memoryFactory = memoryFactory;
        this.clientDisconnector = clientDisconnector;
        NodeRuntime runtime = context.runtime();
        timeline = new StartTimeline(runtime.getClock(), processAge);
        timeline.recordMilestone(Milestone.JVM_STARTED);
        directoryLock = DataDirectory.lockDirectory(
                runtime.getDisk(),
                context.dataDirectory(),
                context.configuration().get(ClusterSettings.CLUSTER_ID));
        rollbackMarker = new RollbackMarker(runtime, context.getApplyLoop(), context.dataDirectory());
        chunkCache = new ChunkCache(runtime.getDisk(), context.dataDirectory());
        checkpointSelector = new CheckpointSelector(context.getApplyLoop());
        checkpointClient = new CheckpointClient(runtime, context.configuration(), context.members());
        callDispatcher = new CallDispatcher(
                context.getApplyLoop(),
                runtime.getEventLoop("reply"),
                runtime.getClock(),
                () -> getInstance().getRoute());
        adminDispatcher = new AdminDispatcher(context.getApplyLoop(), operations.createAnyRoleHandlers());
        healthMonitor =
                new HealthMonitor(runtime, context.configuration(), context.serverIndex(), context.getApplyLoop());
        runtime.getEventLoop("reply").raisePriority();
        List.of("apply", "reply").forEach(healthMonitor::watchEventLoop);
        instance = new ServerInstance(this, context, memoryFactory.get());
        adminListener = AdminListener.listen(runtime, context.getAddress(), adminDispatcher);
        instance.load();
    }

    /**
     * Binds the server's internal ports and starts loading. Call it on {@link ServerContext#getApplyLoop}.
     *
     * @param memoryFactory returns new memory for each copy of the state
     * @param clientDisconnector closes every client connection; called when the outcome of calls is unknown
     * @param processAge how long the process has been running, for the start timeline
     * @throws IOException if the data directory is unusable or a port cannot be bound
     */
    public static MetadataServer start(
            ServerContext context,
            Supplier<TableMemory> memoryFactory,
            Runnable clientDisconnector,
            Duration processAge)
            throws IOException {
        return new MetadataServer(context, memoryFactory, clientDisconnector, processAge);
    }

    /** Sets what tells the feature versions of the linked routers, by IP address. Thread-safe. */
    public void setRouterVersionSource(Supplier<Map<String, Integer>> source) {
        routerVersionSource = source;
    }

    Map<String, Integer> getRouterVersions() {
        return routerVersionSource.get();
    }

    /** Thread-safe. */
    public ClientService getClientService() {
        return new ClientService() {
            @Override
            public <R> void submit(CallContext callContext, ClientRequest<R> request, Reply<R> reply) {
                healthMonitor.recordCall(callContext);
                callDispatcher.submit(callContext, request, reply);
            }
        };
    }

    /** Thread-safe. */
    public HealthMonitor getHealthMonitor() {
        return healthMonitor;
    }

    /** Thread-safe. */
    public AdminService getAdminService() {
        return adminDispatcher;
    }

    /** Returns the current copy of the state. Apply thread only. */
    public ServerInstance getInstance() {
        context.getApplyLoop().assertInEventLoop();
        return instance;
    }

    public StartTimeline getTimeline() {
        return timeline;
    }

    public ServerContext getContext() {
        return context;
    }

    /** Stops the server without a handover. Apply thread only. */
    @Override
    public void close() {
        adminListener.close();
        healthMonitor.close();
        instance.close();
        checkpointClient.close();
        try (directoryLock) {
            chunkCache.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    CheckpointStore createCheckpointStore(MetadataState state) {
        return new CheckpointStore(
                context.runtime(),
                context.getApplyLoop(),
                context.configuration(),
                state.getDurableComponents(),
                chunkCache,
                checkpointClient);
    }

    CheckpointSelector getCheckpointSelector() {
        return checkpointSelector;
    }

    void rejectCheckpoint(Checkpoint checkpoint, Throwable failure) {
        checkpointSelector.recordFailure(checkpoint, failure);
        context.getApplyLoop()
                .schedule(REJECTED_CHECKPOINT_DELAY, () -> replaceInstance("falling back to an older checkpoint"));
    }

    /** Returns the marker that every instance shares, because its file outlasts a reload. */
    RollbackMarker getRollbackMarker() {
        return rollbackMarker;
    }

    void replaceInstance(String reason) {
        LOG.warn("Reloading the state: {}", reason);
        instance.close();
        try {
            instance = new ServerInstance(this, context, memoryFactory.get());
        } catch (IOException e) {
            throw context.runtime().halt("cannot reload the state", e);
        }
        instance.load();
    }

    void handlePromotion(EditLog editLog, ActiveServices services) {
        adminDispatcher.activate(editLog, operations.addActiveHandlers(services.getAdminHandlers(), editLog));
        callDispatcher.scheduleDrain();
    }

    void handleQuorumChange(boolean hasQuorum) {
        adminDispatcher.onQuorumChanged(hasQuorum);
        callDispatcher.scheduleDrain();
    }

    void handleDemotion() {
        adminDispatcher.deactivate();
        callDispatcher.scheduleDrain();
    }

    void handleEpochEnd() {
        adminDispatcher.failPendingCalls();
    }

    void disconnectClients() {
        clientDisconnector.run();
        callDispatcher.scheduleDrain();
    }
}

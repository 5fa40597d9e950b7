package org.keelfs.metadata.server;

import com.google.protobuf.InvalidProtocolBufferException;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.keelfs.core.config.ClusterSecret;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.QueryLengthOrder;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.core.report.ReplicaDigest;
import org.keelfs.core.report.proto.Heartbeat;
import org.keelfs.core.report.proto.ReplicaStatus;
import org.keelfs.core.report.proto.VolumeHealth;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.api.ClientService;
import org.keelfs.metadata.block.Replica;
import org.keelfs.metadata.block.ReplicaUpdater;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.editlog.EditRecords;
import org.keelfs.metadata.membership.HeartbeatServer;
import org.keelfs.metadata.membership.Liveness;
import org.keelfs.metadata.membership.VolumeAccounting;
import org.keelfs.metadata.namespace.EditPrefetcher;
import org.keelfs.metadata.namespace.NamespaceSettings;
import org.keelfs.metadata.namespace.cluster.LiveNodeQueries;
import org.keelfs.metadata.namespace.cluster.LiveOpenBlockOperations;
import org.keelfs.metadata.namespace.cluster.LivePipelinePlacement;
import org.keelfs.metadata.namespace.cluster.LiveReplicaQueries;
import org.keelfs.metadata.namespace.cluster.StorageCluster;
import org.keelfs.metadata.namespace.location.OpenBlockLocator;
import org.keelfs.metadata.namespace.service.NamespaceService;
import org.keelfs.metadata.order.OrderSender;
import org.keelfs.metadata.placement.BlockPlacement;
import org.keelfs.metadata.placement.NodeHealth;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.proto.NodeRegistration;
import org.keelfs.metadata.proto.RosterEdit;
import org.keelfs.metadata.recovery.BlockRecovery;
import org.keelfs.metadata.recovery.ReplicaVerifier;
import org.keelfs.metadata.replication.ClusterView;
import org.keelfs.metadata.safemode.RollbackDetector;
import org.keelfs.metadata.safemode.SafeModeSettings;
import org.keelfs.metadata.server.CallDispatcher.Route;
import org.keelfs.metadata.table.TableMemory;
import org.keelfs.metadata.upgrade.FeatureState;

/**
 * An active server's path of client calls on a temporary state, for getting that code compiled before a promotion
 * (journal/0140). It shares nothing with the real server: it has no journal, no files and no connections, its storage
 * nodes exist only in its roster, and its tokens are signed with a random key. Used on its own event loop.
 */
public final class ScratchServer implements AutoCloseable {
    /** The length with which every block is reported. */
    public static final long BLOCK_LENGTH = 128 << 20;

    public static final String SUPERUSER = "warm-up";

    private static final int NODE_COUNT = 200;
    private static final int RACK_COUNT = 10;
    private static final int VOLUMES_PER_NODE = 2;

    /** Small enough to fill, so that entries are also evicted. */
    private static final int RETRY_CACHE_CAPACITY = 2_000;

    /** A failover holds and refuses calls, and a branch that was never taken is compiled as a deoptimization. */
    private static final int ROUTES_PER_HOLD = 256;

    private static final Route HOLD = new Route.Hold("held", Duration.ZERO, Duration.ofSeconds(1));
    /** The commit position trails by a varying number of records, so that every branch of the undo log is taken. */
    private static final int MAX_COMMIT_LAG = 11;

    /** The first change after a promotion carries an epoch id. */
    private static final int RECORDS_PER_EPOCH_ID = 512;

    private static final int BLOCKS_PER_DELAYED_REPORT = 16;

    /** A large cluster often has an unreported volume. One is so during the first part of each period. */
    private static final int RECORDS_PER_REPORT_PERIOD = 1024;

    private static final int RECORDS_WITH_UNREPORTED_VOLUME = 64;

    private final NodeRuntime runtime;
    private final EventLoop loop;
    private final TableMemory memory;
    private final MetadataState state;
    private final ReplicaUpdater updater;
    private final VolumeAccounting accounting;
    private final NamespaceService namespace;
    private final BlockRecovery recovery;
    private final RollbackDetector rollbackDetector;
    private final CommitGate gate;
    private final CallDispatcher dispatcher;
    private long routeCount;
    private boolean closed;

    /** Creates an empty, writable file system. Call it on {@code loop}. */
    public ScratchServer(NodeRuntime runtime, EventLoop loop, TableMemory memory) {
        this.runtime = runtime;
        this.loop = loop;
        this.memory = memory;
        Configuration configuration = Configuration.of(Map.of())
                .with(SafeModeSettings.GRACE_PERIOD, "0s")
                .with(NamespaceSettings.SUPERUSER, SUPERUSER)
                .with(NamespaceSettings.RETRY_CACHE_CAPACITY, RETRY_CACHE_CAPACITY);
        state = MetadataState.createEmpty(configuration, runtime.getClock(), loop, memory);
        updater = new ReplicaUpdater(state.blocks(), state.locations());
        Liveness liveness = new Liveness(configuration, state.roster());
        accounting = new VolumeAccounting(state.roster());
        EditLog editLog = new UnjournaledEditLog();
        editLog.append(FeatureState.createUpgradeRecord(FeatureVersion.NEWEST));
        for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
            addNode(nodeIndex, editLog, liveness);
        }
        state.safeMode().onCaughtUp();
        NodeHealth health = new NodeHealth(loop, state.roster(), liveness);
        health.evaluateNodes();
        rollbackDetector = new RollbackDetector(
                loop,
                editLog,
                0,
                state.safeMode(),
                state.history(),
                state.blocks().getStampCounter(),
                updater,
                new HeartbeatServer(runtime, state.roster(), liveness));
        BlockPlacement placement = BlockServices.createPlacement(runtime, state, liveness, accounting, health);
        OrderSender orders = new ScratchOrderSender();
        ClusterView view = new ClusterView(
                runtime,
                loop,
                state.blocks(),
                state.locations(),
                state.roster(),
                liveness,
                accounting,
                state.safeMode(),
                state.namespace().getLeases());
        recovery = new BlockRecovery(view, orders, placement, /* syncOnFlush= */ true);
        StorageCluster cluster = new StorageCluster(
                new LiveNodeQueries(state.roster(), liveness, accounting, health),
                new LiveReplicaQueries(
                        accounting,
                        state.safeMode(),
                        state.locations(),
                        _ -> IntList.of(),
                        _ -> false,
                        new ReplicaVerifier(orders)),
                new LivePipelinePlacement(placement, health),
                new LiveOpenBlockOperations(
                        state.roster(),
                        liveness,
                        accounting,
                        state.locations(),
                        placement,
                        recovery,
                        _ -> 0,
                        (_, _) -> false,
                        _ -> true));
        ClusterSecret secret = new ClusterSecret(
                runtime.createRandom().longs(2).boxed().toList().toString());
        BlockTokens tokens = new BlockTokens(secret, runtime.getClock(), configuration);
        namespace = new NamespaceService(
                configuration, state.namespace(), cluster, tokens, editLog, loop, runtime.getClock());
        ResultConfirmer confirmer =
                new ResultConfirmer(action -> loop.execute(() -> action.accept(editLog.getCommittedTransactionId())));
        OpenBlockLocator openBlocks =
                new OpenBlockLocator(namespace::handle, recovery.getLengths(), loop, runtime.getClock());
        gate = new CommitGate(editLog, namespace, openBlocks, confirmer, () -> {});
        dispatcher = new CallDispatcher(loop, runtime.getEventLoop("reply"), runtime.getClock(), this::chooseRoute);
    }

    /** Thread-safe. It refuses a few first attempts as a standby does. */
    public ClientService getClientService() {
        return dispatcher;
    }

    /** Frees the state. A call that is still queued gets no reply. */
    @Override
    public void close() {
        closed = true;
        namespace.close();
        recovery.close();
        rollbackDetector.close();
        state.safeMode().close();
        memory.close();
    }

    private Route chooseRoute() {
        return ++routeCount % ROUTES_PER_HOLD == 0 ? HOLD : new Route.Serve(gate);
    }

    private void addNode(int nodeIndex, EditLog editLog, Liveness liveness) {
        NodeRegistration.Builder registration = NodeRegistration.newBuilder()
                .setName("node-" + nodeIndex)
                .setRack("rack-" + nodeIndex % RACK_COUNT)
                .setHost("127.0.0." + (1 + nodeIndex % 3))
                .setPort(10_000 + nodeIndex);
        Heartbeat.Builder heartbeat = Heartbeat.newBuilder().setNodeName(registration.getName());
        for (int position = 0; position < VOLUMES_PER_NODE; position++) {
            String volumeId = nodeIndex + "-" + position;
            registration.addVolumeIds(volumeId);
            heartbeat
                    .addVolumesBuilder()
                    .setVolumeId(volumeId)
                    .setHealth(VolumeHealth.VOLUME_HEALTH_READY)
                    .setCapacityBytes(2 * NODE_COUNT * BLOCK_LENGTH)
                    .setAvailableBytes((NODE_COUNT + nodeIndex) * BLOCK_LENGTH);
        }
        editLog.append(EditRecord.newBuilder().setRoster(RosterEdit.newBuilder().setRegistration(registration)));
        liveness.recordHeartbeat(heartbeat.build());
        state.roster()
                .getNode(nodeIndex)
                .volumeIndexes()
                .forEach(volumeIndex -> accounting.setReportState(volumeIndex, VolumeAccounting.ReportState.STREAMING));
    }

    /** Reports the replicas of a new block; now and then so late that the file's close has to wait. */
    private void scheduleIncrementalReports(long blockId) {
        long stamp = state.blocks().getStamp(blockId);
        int[] memberNodeIndexes = state.blocks().getMembers(blockId);
        loop.schedule(Duration.ofMillis(stamp % BLOCKS_PER_DELAYED_REPORT == 0 ? 1 : 0), () -> {
            if (closed) {
                return;
            }
            for (int nodeIndex : memberNodeIndexes) {
                int volumeIndex =
                        state.roster().getNode(nodeIndex).volumeIndexes().getInt(0);
                updater.applyChange(
                        new Replica(volumeIndex, blockId, stamp, BLOCK_LENGTH, ReplicaStatus.REPLICA_STATUS_FINALIZED),
                        new ReplicaDigest());
                namespace.onIncrementalReport(blockId);
            }
        });
    }

    /** Applies and encodes records, and treats them as committed in the next task. */
    private final class UnjournaledEditLog implements EditLog {
        private long transactionId;

        @Override
        public long append(EditRecord.Builder builder) {
            if (transactionId % RECORDS_PER_EPOCH_ID == 0 && MetadataState.isChange(builder)) {
                builder.setEpochId(transactionId);
            }
            EditRecord record =
                    EditRecords.buildRecord(builder, runtime.getClock().wallTimeMillis());
            prepareAsReplay(record);
            state.applyUncommitted(
                    record, transactionId + 1, transactionId - transactionId * transactionId % MAX_COMMIT_LAG);
            if (record.getNamespace().hasAddBlock()) {
                scheduleIncrementalReports(state.namespace().getLastOutcome().id());
            }
            if (record.hasNamespace()) {
                // No replica is reported on a node's second volume.
                accounting.setReportState(
                        state.roster().getNode(0).volumeIndexes().getInt(1),
                        transactionId % RECORDS_PER_REPORT_PERIOD < RECORDS_WITH_UNREPORTED_VOLUME
                                ? VolumeAccounting.ReportState.UNREPORTED
                                : VolumeAccounting.ReportState.STREAMING);
            }
            return ++transactionId;
        }

        /** Runs the steps that only a replay has. */
        private void prepareAsReplay(EditRecord record) {
            try {
                EditPrefetcher.prefetchRows(state.namespace(), List.of(EditRecords.parseRecord(record.toByteString())));
            } catch (InvalidProtocolBufferException e) {
                throw new IllegalStateException("cannot parse the encoded record " + record, e);
            }
        }

        @Override
        public void runWhenCommitted(Runnable action) {
            loop.execute(action);
        }

        @Override
        public boolean isOpen() {
            return true;
        }

        @Override
        public FeatureVersion getFeatureVersion() {
            return state.features().getVersion();
        }

        @Override
        public long getEpoch() {
            return 1;
        }

        @Override
        public long getLastAppliedTransactionId() {
            return transactionId;
        }

        @Override
        public long getCommittedTransactionId() {
            return transactionId;
        }
    }

    /** Answers length queries as a working pipeline does, and discards other orders. */
    private final class ScratchOrderSender implements OrderSender {
        @Override
        public void sendQuery(int nodeIndex, Order.Builder order, Consumer<OrderResult> callback) {
            QueryLengthOrder query = order.getQueryLength();
            OrderResult result = OrderResult.newBuilder()
                    .setOutcome(Outcome.OUTCOME_DONE)
                    .setReplica(OrderProtocol.createVersion(query.getBlockId(), query.getMinStamp(), BLOCK_LENGTH))
                    .setOpenInPipeline(true)
                    .build();
            loop.execute(() -> callback.accept(result));
        }

        @Override
        public void sendOrder(int nodeIndex, Order.Builder order, Consumer<OrderResult> callback) {}

        @Override
        public void sendCopyOrder(
                int targetNodeIndex,
                String targetVolumeId,
                int sourceNodeIndex,
                ReplicaVersion replica,
                Consumer<OrderResult> callback) {}
    }
}

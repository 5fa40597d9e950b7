package org.keelfs.storage.node;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.member.MemberKind;
import org.keelfs.core.member.ServerDirectory;
import org.keelfs.core.member.proto.Membership;
import org.keelfs.core.net.Listener;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.OrderSettings;
import org.keelfs.core.report.proto.DataPathStatus;
import org.keelfs.core.report.proto.HeartbeatReply;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.storage.copy.CopyService;
import org.keelfs.storage.order.LengthReporter;
import org.keelfs.storage.order.LogPositionStore;
import org.keelfs.storage.order.OrderExecutor;
import org.keelfs.storage.order.OrderLog;
import org.keelfs.storage.order.OrderReceiver;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaStore;
import org.keelfs.storage.report.HeartbeatContent;
import org.keelfs.storage.report.HeartbeatSender;
import org.keelfs.storage.report.NodeIdentity;
import org.keelfs.storage.report.ReadGate;
import org.keelfs.storage.report.ReportContext;
import org.keelfs.storage.report.ReportService;
import org.keelfs.storage.scrub.Scrubber;

/**
 * The control plane of one storage node. Heartbeats run on the runtime's {@code heartbeat} loop (I12), everything else
 * on the control loop, and disk calls on named worker pools, so nodes that share a runtime share all their threads.
 * Every method is thread-safe.
 */
public final class StorageNode implements AutoCloseable {
    private final NodeRuntime runtime;
    private final EventLoop heartbeatLoop;
    private final EventLoop controlLoop;
    private final ReadGate readGate = new ReadGate();
    private final FeatureVersion featureVersion = new FeatureVersion();
    private final LogPositionStore positionStore;
    private final ReportService reports;
    private final ServerDirectory servers;
    private final HeartbeatContent heartbeatContent;
    private final Duration heartbeatInterval;

    /** Changed only on the heartbeat loop, once the node has started. */
    private final Map<Integer, ServerEvents> connectionsByServer = new ConcurrentSkipListMap<>();

    private final AtomicReference<NodeIdentity> identity;
    private final TokenClock tokenClock;
    private final OrderLog orderLog;
    private final Scrubber scrubber;
    private final DuplicateRemover duplicateRemover;
    private final CopyService copies;
    private final Listener orderListener;
    private boolean closed;
    private volatile Supplier<DataPathStatus> dataPathSource = DataPathStatus::getDefaultInstance;
    private volatile LongPredicate fanOutBlocks = _ -> false;
    private volatile LongConsumer heartbeatLatencyListener = _ -> {};
    private volatile Consumer<Boolean> unreachableListener = _ -> {};

    private StorageNode(
            NodeRuntime runtime,
            Configuration configuration,
            NodeIdentity identity,
            ReplicaStore store,
            IntSupplier transferCount,
            EventLoop controlLoop)
            throws IOException {
        this.runtime = runtime;
        this.controlLoop = controlLoop;
        this.identity = new AtomicReference<>(identity);
        heartbeatLoop = runtime.getEventLoop("heartbeat");
        heartbeatLoop.raisePriority();
        positionStore = new LogPositionStore(runtime, controlLoop, store);
        tokenClock = new TokenClock(runtime.getClock(), configuration.get(BlockTokens.LIFETIME));
        tokenClock.restoreLag(positionStore.getTokenLag());
        orderLog = new OrderLog(runtime.getClock());
        servers = new ServerDirectory(configuration, positionStore.getMembership());
        heartbeatInterval = configuration.get(StorageNodeSettings.HEARTBEAT_INTERVAL);
        scrubber = new Scrubber(
                runtime,
                controlLoop,
                store,
                configuration.get(StorageNodeSettings.SCRUB_INTERVAL),
                configuration.watch(StorageNodeSettings.SCRUB_BANDWIDTH));
        Supplier<Long> repairBytesPerSecond = configuration.watch(OrderSettings.REPAIR_BANDWIDTH);
        duplicateRemover = new DuplicateRemover(runtime, controlLoop, store, readGate);
        copies = new CopyService(runtime, controlLoop, store, identity.address(), repairBytesPerSecond);
        LengthReporter lengths = new LengthReporter(store, getReadGate(), blockId -> fanOutBlocks.test(blockId));
        OrderExecutor orderExecutor = new OrderExecutor(
                runtime,
                controlLoop,
                store,
                copies,
                lengths,
                repairBytesPerSecond,
                this::getSessionId,
                readGate::recheckAllRejections);
        OrderReceiver orderReceiver = new OrderReceiver(identity.name(), positionStore, orderExecutor, orderLog);
        reports = new ReportService(
                new ReportContext(
                        runtime,
                        controlLoop,
                        identity.name(),
                        store,
                        positionStore::getNamespaceId,
                        readGate,
                        orderReceiver::findRunningOrders,
                        orderReceiver::closeConnections,
                        this::sendHeartbeats),
                configuration.get(StorageNodeSettings.DIGEST_INTERVAL));
        try {
            orderListener = runtime.getNetwork()
                    .listen(identity.address(), OrderProtocol.PROTOCOL, List.of(controlLoop), orderReceiver::accept);
        } catch (IOException e) {
            copies.close();
            throw e;
        }
        heartbeatContent = new HeartbeatContent(
                this.identity::get,
                store,
                positionStore,
                () -> transferCount.getAsInt() + copies.getTransferCount(),
                () -> dataPathSource.get(),
                reports.getSessionId(),
                new AtomicReference<>(""),
                new AtomicLong(Long.MAX_VALUE));
        servers.addListener(() -> heartbeatLoop.execute(this::updateConnections));
    }

    /**
     * Starts the control plane, while {@code store} may still be scanning its volumes.
     *
     * @param transferCount returns the number of client writes in progress, without blocking
     * @param controlLoop any loop of {@code runtime} except {@code heartbeat}
     * @throws IOException if a port cannot be bound, or the store's saved node state is unreadable
     */
    public static StorageNode start(
            NodeRuntime runtime,
            Configuration configuration,
            NodeIdentity identity,
            ReplicaStore store,
            IntSupplier transferCount,
            EventLoop controlLoop)
            throws IOException {
        boolean logsReplicaChanges = configuration.get(StorageNodeSettings.LOG_REPLICA_CHANGES);
        StorageNode node = new StorageNode(runtime, configuration, identity, store, transferCount, controlLoop);
        if (logsReplicaChanges) {
            InventoryLog.attach(runtime.getClock(), controlLoop, store);
        }
        controlLoop.execute(() -> {
            node.positionStore.start(node.reports::answerBarriers);
            node.reports.start(node::sendHeartbeats);
            node.scrubber.start();
            node.duplicateRemover.start();
        });
        node.heartbeatLoop.execute(node::updateConnections);
        return node;
    }

    /** Returns the test that a replica must pass before it is served to a client. */
    public Predicate<Replica> getReadGate() {
        return readGate::isReadable;
    }

    /** Returns the version that gates the formats this node writes. It is 1 until an active server has replied. */
    public FeatureVersion getFeatureVersion() {
        return featureVersion;
    }

    /** Returns why this node is not in service for the active server, or why any server refuses it. */
    public Optional<String> findMembershipProblem() {
        SortedMap<Integer, HeartbeatSender.Status> statusesByServer = new TreeMap<>();
        connectionsByServer.forEach((index, connection) -> statusesByServer.put(index, connection.sender.getStatus()));
        Collection<HeartbeatSender.Status> statuses = statusesByServer.values();
        if (statuses.stream().anyMatch(HeartbeatSender.Status::inService)
                && statuses.stream().noneMatch(HeartbeatSender.Status::refused)) {
            return Optional.empty();
        }
        return Optional.of(statusesByServer.entrySet().stream()
                .map(entry -> MemberKind.SERVER.getName(entry.getKey()) + ": "
                        + entry.getValue().description())
                .collect(Collectors.joining("; ")));
    }

    /** Returns whether an active server has validated the volume's report, so that clients may read its replicas. */
    public boolean isVolumeValidated(int volumeIndex) {
        return readGate.isValidated(volumeIndex);
    }

    /** Returns the random id of this process, which its heartbeats carry. */
    public long getSessionId() {
        return reports.getSessionId();
    }

    /** Returns the clock by which block tokens expire on this node. */
    public Clock getTokenClock() {
        return tokenClock;
    }

    /** Returns the number of copy orders received since the start, including refused ones. */
    public long getCopyOrderCount() {
        return orderLog.getCopyCount();
    }

    /** Returns the number of replicas named by the delete orders received since the start, including refused ones. */
    public long getDeleteOrderCount() {
        return orderLog.getDeleteCount();
    }

    /** Sets the source of what heartbeats say about the data path. It is called on the heartbeat loop, and must not block. */
    public void setDataPathSource(Supplier<DataPathStatus> source) {
        dataPathSource = source;
    }

    /** Sets the test of whether a block's writer has a pipeline of one to each member. It must be thread-safe. */
    public void setFanOutBlocks(LongPredicate blocks) {
        fanOutBlocks = blocks;
    }

    /** Sets the consumer of whether the active server suspects this node as UNREACHABLE. It is called on the heartbeat loop. */
    public void setUnreachableListener(Consumer<Boolean> listener) {
        unreachableListener = listener;
    }

    /** Moves this node to {@code rack}. The active server records that at the next heartbeat. */
    public void setRack(String rack) {
        identity.updateAndGet(old -> new NodeIdentity(old.name(), rack, old.address()));
        sendHeartbeats();
    }

    /** Sends a heartbeat to every server ahead of the interval. */
    public void sendHeartbeats() {
        heartbeatLoop.execute(() -> connectionsByServer.values().forEach(connection -> connection.sender.sendEarly()));
    }

    /** Sets the consumer of each heartbeat's round-trip time in nanoseconds. It is called on the heartbeat loop. */
    public void setHeartbeatLatencyListener(LongConsumer listener) {
        heartbeatLatencyListener = listener;
    }

    /** Releases the ports at once, and stops the rest asynchronously. The store stays open. */
    @Override
    public void close() {
        orderListener.close();
        copies.close();
        heartbeatLoop.execute(() -> {
            closed = true;
            connectionsByServer.values().forEach(connection -> connection.sender.close());
        });
        controlLoop.execute(() -> {
            reports.close();
            scrubber.close();
            duplicateRemover.close();
            positionStore.close();
        });
    }

    /** Runs on the heartbeat loop. */
    private void updateConnections() {
        if (closed) {
            return;
        }
        SortedMap<Integer, NodeAddress> addresses = servers.getServers();
        for (ServerEvents connection : List.copyOf(connectionsByServer.values())) {
            if (!connection.address.equals(addresses.get(connection.serverIndex))) {
                connectionsByServer.remove(connection.serverIndex);
                connection.sender.close();
                controlLoop.execute(() -> reports.removeServer(connection.address));
            }
        }
        addresses.forEach((serverIndex, address) -> {
            if (!connectionsByServer.containsKey(serverIndex)) {
                ServerEvents connection = new ServerEvents(serverIndex, address);
                connectionsByServer.put(serverIndex, connection);
                controlLoop.execute(() -> reports.addServer(address));
                connection.sender.start();
            }
        });
    }

    /** Hands the events of one heartbeat connection over to the control loop. */
    private final class ServerEvents implements HeartbeatSender.Events {
        private final int serverIndex;

        private final NodeAddress address;
        private final HeartbeatSender sender;
        private Membership membership = Membership.getDefaultInstance();
        private boolean active;

        ServerEvents(int serverIndex, NodeAddress address) {
            this.serverIndex = serverIndex;
            this.address = address;
            sender = new HeartbeatSender(runtime, heartbeatLoop, address, heartbeatInterval, heartbeatContent, this);
        }

        @Override
        public void onAdmissionChanged(boolean admitted) {
            controlLoop.execute(() -> reports.setAdmitted(address, admitted));
        }

        @Override
        public void onReply(HeartbeatReply reply, long latencyNanos) {
            heartbeatLatencyListener.accept(latencyNanos);
            if (reply.hasMembership() || reply.getActive() != active) {
                membership = reply.hasMembership() ? reply.getMembership() : membership;
                active = reply.getActive();
                servers.recordAnnouncement(membership, active);
                controlLoop.execute(() -> positionStore.setMembership(servers.getMembershipToStore()));
            }
            if (reply.hasWallTimeMillis()) {
                tokenClock.recordServerTime(serverIndex, reply.getWallTimeMillis());
                controlLoop.execute(() -> positionStore.setTokenLag(tokenClock.getLag()));
            }
            if (reply.getActive() && reply.getRefusal().isEmpty()) {
                if (reply.getFeatureVersion() < FeatureVersion.OLDEST_RUNNING) {
                    throw runtime.halt(FeatureVersion.describeRefusedCluster(reply.getFeatureVersion()));
                }
                unreachableListener.accept(reply.getUnreachable());
                featureVersion.raiseTo(reply.getFeatureVersion());
                controlLoop.execute(() -> positionStore.observePosition(reply.getNamespaceId(), reply.getPosition()));
            }
        }
    }
}

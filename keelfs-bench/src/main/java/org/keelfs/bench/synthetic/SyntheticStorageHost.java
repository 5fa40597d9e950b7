package org.keelfs.bench.synthetic;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;
import org.keelfs.bench.dataset.InventoryFile;
import org.keelfs.bench.fleet.FleetSpec;
import org.keelfs.bench.fleet.OrderCounts;
import org.keelfs.bench.fleet.ReplicaInjector;
import org.keelfs.bench.profile.ReportTracer;
import org.keelfs.bench.profile.Trace;
import org.keelfs.core.config.ClusterSecret;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.Port;
import org.keelfs.core.netty.ProcessRuntime;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.hdfs.token.TokenEnvelopes;
import org.keelfs.hdfs.transfer.DataTransferServer;
import org.keelfs.hdfs.transfer.ReplicaAccess;
import org.keelfs.storage.node.StorageNode;
import org.keelfs.storage.replica.VolumeState;
import org.keelfs.storage.report.NodeIdentity;

/** Runs the production storage node and data transfer server on synthetic stores. The nodes share their threads. */
public final class SyntheticStorageHost implements KeelfsStorageHost {
    private static final int CONTROL_LOOP_COUNT = 4;
    /** Bounds the memory of a host whose trace is never taken. */
    private static final int MAX_EVENT_COUNT = 100_000;

    private record Shared(
            FleetSpec spec,
            Configuration configuration,
            ProcessRuntime runtime,
            BlockTokens tokens,
            @Nullable TokenEnvelopes envelopes,
            DataTransferServer transferServer) {}

    private final Map<Integer, Node> nodesByIndex = new ConcurrentHashMap<>();
    private final Recorder heartbeatLatencies = new Recorder(3);
    private final BlockingQueue<Trace.Event> events = new LinkedBlockingQueue<>(MAX_EVENT_COUNT);

    @Override
    public void initialize(FleetSpec spec, List<Integer> nodeIndexes) throws IOException {
        Configuration configuration = Configuration.of(spec.settings());
        ProcessRuntime runtime = new ProcessRuntime(configuration);
        Shared shared = new Shared(
                spec,
                configuration,
                runtime,
                new BlockTokens(ClusterSecret.load(configuration), runtime.getClock(), configuration),
                TokenEnvelopes.load(configuration),
                new DataTransferServer(configuration));
        InventoryFile inventory = InventoryFile.open(Path.of(spec.datasetDirectory()));
        nodeIndexes.parallelStream()
                .forEach(index ->
                        nodesByIndex.put(index, new Node(shared, index, new SyntheticReplicaStore(inventory, index))));
        if (spec.stateDirectory() != null) {
            for (int index : nodeIndexes) {
                getNode(index).store.openChangeLog(Path.of(spec.stateDirectory(), FleetSpec.getNodeName(index)));
            }
        }
        ReplicaInjector.listen(spec, nodeIndexes.getFirst(), this::putReplica);
    }

    @Override
    public void startNodes(List<Integer> nodeIndexes) throws IOException {
        for (int index : nodeIndexes) {
            getNode(index).start();
        }
    }

    @Override
    public void stopNodes(List<Integer> nodeIndexes) throws IOException {
        for (int index : nodeIndexes) {
            getNode(index).stop();
        }
    }

    @Override
    public void setScanning(List<Integer> nodeIndexes, boolean scanning) {
        nodeIndexes.forEach(
                index -> getNode(index).store.setVolumeState(scanning ? VolumeState.SCANNING : VolumeState.HEALTHY));
    }

    @Override
    public void putReplica(int nodeIndex, long blockId, long generationStamp, int length) {
        getNode(nodeIndex).store.putReplica(blockId, generationStamp, length);
    }

    @Override
    public OrderCounts getOrderCounts() {
        return nodesByIndex.values().stream()
                .map(node -> node.getReceivedOrders().add(node.store.getDeletions()))
                .reduce(OrderCounts.ZERO, OrderCounts::add);
    }

    @Override
    public Histogram takeHeartbeatLatencies() {
        return heartbeatLatencies.getIntervalHistogram().copy();
    }

    @Override
    public Trace takeTrace() {
        List<Trace.Event> takenEvents = new ArrayList<>();
        events.drainTo(takenEvents);
        return Trace.ofEvents(takenEvents);
    }

    private Node getNode(int nodeIndex) {
        return Objects.requireNonNull(nodesByIndex.get(nodeIndex), () -> "node " + nodeIndex + " is on another host");
    }

    private record Running(StorageNode controlPlane, Closeable dataPort) {}

    private final class Node {
        private final Shared shared;
        private final int index;
        private final SyntheticReplicaStore store;
        private OrderCounts earlierOrders = OrderCounts.ZERO;
        private @Nullable Running running;

        Node(Shared shared, int index, SyntheticReplicaStore store) {
            this.shared = shared;
            this.index = index;
            this.store = store;
        }

        void start() throws IOException {
            if (running != null) {
                return;
            }
            FleetSpec spec = shared.spec();
            NodeAddress address = new NodeAddress(spec.getHostName(index), FleetSpec.getPort(spec.firstPort(), index));
            int loopIndex = index / spec.getHostCount() % CONTROL_LOOP_COUNT;
            String process = Trace.MACHINE + "/storage-host-" + index % spec.getHostCount();
            ReportTracer network = new ReportTracer(
                    shared.runtime().getNetwork(), FleetSpec.getNodeName(index), process, events::offer);
            StorageNode controlPlane = StorageNode.start(
                    new NodeRuntimeView(shared.runtime(), network),
                    shared.configuration(),
                    new NodeIdentity(FleetSpec.getNodeName(index), FleetSpec.getRack(spec.dataset(), index), address),
                    store,
                    () -> 0,
                    shared.runtime().getEventLoop("control-" + loopIndex));
            controlPlane.setHeartbeatLatencyListener(nanos -> heartbeatLatencies.recordValue(nanos / 1_000));
            ReplicaAccess replicas =
                    new ReplicaAccess(store, shared.tokens(), controlPlane.getReadGate(), 0, shared.envelopes());
            running = new Running(controlPlane, shared.transferServer().listen(address.resolve(Port.MAIN), replicas));
        }

        void stop() throws IOException {
            if (running != null) {
                running.controlPlane().close();
                running.dataPort().close();
                earlierOrders = getReceivedOrders();
                running = null;
                store.resetProcessState();
            }
        }

        OrderCounts getReceivedOrders() {
            if (running == null) {
                return earlierOrders;
            }
            StorageNode node = running.controlPlane();
            return earlierOrders.add(
                    new OrderCounts(node.getCopyOrderCount(), node.getDeleteOrderCount(), 0, new long[0]));
        }
    }
}

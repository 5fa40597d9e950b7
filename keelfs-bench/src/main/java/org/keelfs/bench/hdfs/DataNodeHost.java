package org.keelfs.bench.hdfs;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.keelfs.bench.dataset.InventoryFile;
import org.keelfs.bench.fleet.FleetSpec;
import org.keelfs.bench.fleet.OrderCounts;
import org.keelfs.bench.fleet.ReplicaInjector;
import org.keelfs.bench.synthetic.SyntheticReplicaStore;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.token.BlockToken;
import org.keelfs.core.token.TokenVerifier;
import org.keelfs.hdfs.transfer.DataTransferServer;
import org.keelfs.hdfs.transfer.ReplicaAccess;

/** Runs simulated DataNodes. They have the same stores and data transfer server as the synthetic KeelFS nodes. */
public final class DataNodeHost implements HdfsStorageHost {
    /** HDFS issues no block tokens by default. */
    private static final TokenVerifier ACCEPT_ALL =
            (_, blockId) -> new BlockToken(blockId, true, true, Long.MAX_VALUE, 1, Long.MAX_VALUE, null);

    private record Node(SyntheticReplicaStore store, List<NameNodeSession> sessions) {}

    private final Map<Integer, Node> nodesByIndex = new ConcurrentHashMap<>();
    private final Recorder heartbeatLatencies = new Recorder(3);

    @Override
    public void initialize(FleetSpec spec, List<Integer> nodeIndexes) throws IOException {
        InventoryFile inventory = InventoryFile.open(Path.of(spec.datasetDirectory()));
        DataTransferServer transferServer = new DataTransferServer(Configuration.of(Map.of()));
        for (int index : nodeIndexes) {
            Node node = new Node(new SyntheticReplicaStore(inventory, index), new ArrayList<>());
            for (String port : Objects.requireNonNull(spec.settings().get(SERVICE_PORTS_KEY))
                    .split(",")) {
                node.sessions()
                        .add(new NameNodeSession(
                                spec, index, node.store(), Integer.parseInt(port), heartbeatLatencies));
            }
            transferServer.listen(
                    new InetSocketAddress(FleetSpec.HOST, FleetSpec.getPort(spec.firstPort(), index)),
                    new ReplicaAccess(node.store(), ACCEPT_ALL, _ -> true));
            nodesByIndex.put(index, node);
        }
        ReplicaInjector.listen(
                spec,
                nodeIndexes.getFirst(),
                (index, blockId, stamp, length) -> getNode(index).store().putReplica(blockId, stamp, length));
    }

    @Override
    public void startNodes(List<Integer> nodeIndexes) {
        nodeIndexes.forEach(index -> getNode(index).sessions().forEach(session -> session.setRunning(true)));
    }

    /** Stops the nodes' calls to the NameNodes. Their data ports stay open. */
    @Override
    public void stopNodes(List<Integer> nodeIndexes) {
        nodeIndexes.forEach(index -> getNode(index).sessions().forEach(session -> session.setRunning(false)));
    }

    @Override
    public boolean haveAllReported(int nameNodeIndex, long startNanos) {
        return nodesByIndex.values().stream()
                .allMatch(node -> node.sessions().get(nameNodeIndex).getReportEndNanos() > startNanos);
    }

    @Override
    public OrderCounts getOrderCounts() {
        OrderCounts total = OrderCounts.ZERO;
        for (Node node : nodesByIndex.values()) {
            total = node.sessions().stream()
                    .map(NameNodeSession::getOrderCounts)
                    .reduce(total.add(node.store().getDeletions()), OrderCounts::add);
        }
        return total;
    }

    @Override
    public Histogram takeHeartbeatLatencies() {
        return heartbeatLatencies.getIntervalHistogram().copy();
    }

    private Node getNode(int nodeIndex) {
        return Objects.requireNonNull(nodesByIndex.get(nodeIndex));
    }
}

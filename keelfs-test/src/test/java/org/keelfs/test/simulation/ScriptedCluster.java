package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.order.proto.Order;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.CallbackReply;
import org.keelfs.metadata.admin.Operator;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.BlockLossPreview;
import org.keelfs.metadata.admin.proto.BlockReportRequest;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import org.keelfs.metadata.admin.proto.NodeSelection;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.admin.proto.ServerStatus;
import org.keelfs.metadata.admin.proto.StatusRequest;
import org.keelfs.metadata.admin.proto.StorageNodeStatus;
import org.keelfs.metadata.api.AppendResult;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.namespace.NamespaceSettings;
import org.keelfs.metadata.server.MetadataServer;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.sim.Simulation;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaReader;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaStore;
import org.keelfs.storage.replica.ReplicaWriter;

/**
 * A simulated cluster with the product's default timeouts, which a test drives step by step. The test plays the client's
 * part on the replica stores directly. Storage node {@code i} is in rack {@code i % 3}.
 */
final class ScriptedCluster {
    static final String WRITER = "writer";
    static final int BLOCK_LENGTH = 1500;

    /** An order as a storage node received it. */
    record ReceivedOrder(SimulatedNode node, Order order) {}

    /** A file whose only block has been allocated. */
    record OpenFile(String path, long fileId, BlockVersion block, List<SimulatedNode> members) {}

    final Simulation simulation;
    final SimulatedCluster nodes;
    final List<ReceivedOrder> orders = new ArrayList<>();
    private int callCount;

    ScriptedCluster(long seed, int storageNodeCount, Map<String, String> settings) {
        this(seed, storageNodeCount, settings, SmallTableMemory.DEFAULT_TABLE_BYTES);
    }

    ScriptedCluster(long seed, int storageNodeCount, Map<String, String> settings, int maxTableBytes) {
        simulation = new Simulation(seed);
        nodes = new SimulatedCluster(
                simulation,
                3,
                2,
                storageNodeCount,
                Configuration.of(settings).with(NamespaceSettings.RETRY_CACHE_CAPACITY, 500));
        nodes.maxTableBytes = maxTableBytes;
        simulation.getNetwork().setMessageObserver((_, target, message) -> {
            if (message instanceof Order order) {
                orders.add(new ReceivedOrder(target, order));
            }
        });
        nodes.startStoppedNodes();
        runSeconds(5);
    }

    static byte[] createContents(long blockId, int length) {
        byte[] contents = new byte[length];
        new SplittableRandom(blockId).nextBytes(contents);
        return contents;
    }

    void runSeconds(int seconds) {
        simulation.runFor(Duration.ofSeconds(seconds));
    }

    SimulatedNode getStorageNode(int index) {
        return nodes.storageMachines.get(index);
    }

    ReplicaStore getStore(SimulatedNode node) {
        return nodes.findStorageProcess(node).store();
    }

    /** Returns the machine of the active server, once there is one. */
    SimulatedNode awaitActiveServer() {
        simulation.runUntil(() -> {
            SimulatedNode machine = nodes.guessActiveServer();
            MetadataServer server = nodes.findServer(machine);
            return server != null && !machine.isPaused() && server.getInstance().isActive();
        });
        return nodes.guessActiveServer();
    }

    /** Kills the active server, and restarts it as the standby. */
    void failOver() {
        SimulatedNode machine = awaitActiveServer();
        machine.crash();
        awaitActiveServer();
        nodes.startNode(machine);
    }

    void restartServers() {
        nodes.serverMachines.forEach(SimulatedNode::crash);
        nodes.serverMachines.forEach(nodes::startNode);
        awaitActiveServer();
    }

    <R> CompletableFuture<R> submitCall(ClientRequest<R> request) {
        CompletableFuture<R> result = new CompletableFuture<>();
        CallContext context = new CallContext(SimulatedCluster.SUPERUSER, 1, 1, ++callCount, 0, "client");
        nodes.findServer(awaitActiveServer())
                .getClientService()
                .submit(context, request, new CallbackReply<>(result::complete, result::completeExceptionally));
        return result;
    }

    <R> R call(ClientRequest<R> request) {
        return simulation.awaitResult(submitCall(request));
    }

    <Q extends Message, R extends Message> R callAdmin(AdminOperation<Q, R> operation, Q request) {
        return simulation.awaitResult(submitAdmin(operation, request));
    }

    <Q extends Message, R extends Message> CompletableFuture<R> submitAdmin(AdminOperation<Q, R> operation, Q request) {
        CompletableFuture<R> result = new CompletableFuture<>();
        nodes.findServer(awaitActiveServer())
                .getAdminService()
                .submit(
                        new Operator("operator", "test"),
                        operation,
                        request,
                        new CallbackReply<>(result::complete, result::completeExceptionally));
        return result;
    }

    ServerStatus getStatus() {
        return callAdmin(
                AdminOperation.STATUS,
                StatusRequest.newBuilder().setIncludeNodes(true).build());
    }

    StorageNodeStatus.State getNodeState(SimulatedNode node) {
        return getStatus().getNodesList().stream()
                .filter(status -> status.getName().equals(node.getName()))
                .findAny()
                .orElseThrow()
                .getState();
    }

    void changeSafeMode(SafeModeRequest.Action action) {
        callAdmin(
                AdminOperation.SAFE_MODE,
                SafeModeRequest.newBuilder().setAction(action).build());
    }

    String explainBlock(long blockId) {
        return String.join(
                " ",
                callAdmin(
                                RepairOperations.EXPLAIN_BLOCK,
                                BlockReportRequest.newBuilder()
                                        .setBlockId(blockId)
                                        .build())
                        .getExplanationList());
    }

    void applyNodeAction(NodeActionRequest.Action action, SimulatedNode node) {
        callAdmin(
                RepairOperations.NODE_ACTION,
                NodeActionRequest.newBuilder()
                        .setAction(action)
                        .setNodes(NodeSelection.newBuilder().addNodeNames(node.getName()))
                        .setMaintenanceWindowMillis(Duration.ofMinutes(2).toMillis())
                        .build());
    }

    BlockLossPreview previewBlockLoss() {
        return callAdmin(RepairOperations.PREVIEW_BLOCK_LOSS, Empty.getDefaultInstance());
    }

    void declareBlocksLost() {
        callAdmin(RepairOperations.DECLARE_BLOCKS_LOST, previewBlockLoss().getLosses());
    }

    void killAndDeclareLost(SimulatedNode... machines) {
        Arrays.stream(machines).forEach(SimulatedNode::crash);
        runSeconds(1);
        NodeActionRequest.Builder request =
                NodeActionRequest.newBuilder().setAction(NodeActionRequest.Action.DECLARE_LOST);
        Arrays.stream(machines).forEach(machine -> request.getNodesBuilder().addNodeNames(machine.getName()));
        callAdmin(RepairOperations.NODE_ACTION, request.build());
    }

    /** Creates a file and allocates its block, on the given storage nodes or, if there are none, on any. */
    OpenFile createFile(String path, int replication, int... nodeIndexes) {
        long fileId = call(new ClientRequest.Create(path, 0644, WRITER, true, false, true, replication, 1 << 20))
                .fileId();
        List<String> excludedNodes = IntStream.range(0, nodes.storageMachines.size())
                .filter(index ->
                        nodeIndexes.length > 0 && !IntList.of(nodeIndexes).contains(index))
                .mapToObj(index -> getStorageNode(index).getName())
                .toList();
        LocatedBlock block = call(new ClientRequest.AddBlock(path, fileId, WRITER, null, excludedNodes));
        return new OpenFile(
                path,
                fileId,
                block.block(),
                block.nodes().stream()
                        .map(node -> simulation.getNode(node.name()))
                        .toList());
    }

    /** Creates an open replica with {@code length} bytes, which are not synced. */
    ReplicaWriter writeReplica(SimulatedNode node, BlockVersion block, int length) throws IOException {
        ReplicaWriter writer =
                getStore(node).createReplica(block.blockId(), block.generation(), ChecksumFormat.DEFAULT);
        writeBytes(writer, block.blockId(), length);
        return writer;
    }

    /** Extends a replica of the block to {@code length} bytes. */
    static void writeBytes(ReplicaWriter writer, long blockId, int length) throws IOException {
        ByteBuffer data = ByteBuffer.wrap(createContents(blockId, length));
        writer.write(0, data, ChecksumFormat.DEFAULT.computeChecksums(data), ChecksumFormat.DEFAULT);
    }

    CompletableFuture<Boolean> submitComplete(OpenFile file, int length) {
        BlockVersion block =
                new BlockVersion(file.block().blockId(), file.block().generation(), length);
        return submitCall(new ClientRequest.Complete(file.path(), file.fileId(), WRITER, block));
    }

    /** Finalizes replicas on {@code writtenMembers} and closes the file. Returns the block's id. */
    long finishFile(OpenFile file, List<SimulatedNode> writtenMembers, int length) throws IOException {
        for (SimulatedNode node : writtenMembers) {
            try (ReplicaWriter writer = writeReplica(node, file.block(), length)) {
                writer.finalizeReplica();
            }
        }
        assertThat(simulation.awaitResult(submitComplete(file, length))).isTrue();
        return file.block().blockId();
    }

    /** Writes a closed file of one block, placed as by {@link #createFile}. Returns the block's id. */
    long writeFile(String path, int replication, int... nodeIndexes) throws IOException {
        OpenFile file = createFile(path, replication, nodeIndexes);
        return finishFile(file, file.members(), BLOCK_LENGTH);
    }

    /** Doubles the block's length on its running holders, as Go does. */
    void appendWithoutNewStamp(String path, long blockId) throws IOException {
        AppendResult append = call(new ClientRequest.Append(path, "go-hdfs-1", false));
        long stamp = append.lastBlock().block().generation();
        for (SimulatedNode member : findHolders(blockId)) {
            try (ReplicaWriter writer =
                    getStore(member).resumeReplica(blockId, stamp, stamp, BLOCK_LENGTH, BLOCK_LENGTH)) {
                writeBytes(writer, blockId, 2 * BLOCK_LENGTH);
                writer.finalizeReplica();
            }
        }
        call(new ClientRequest.Complete(
                path, append.status().fileId(), "go-hdfs-1", new BlockVersion(blockId, stamp, 2 * BLOCK_LENGTH)));
    }

    /** Returns the running storage nodes that have a replica of the block, in any state. */
    List<SimulatedNode> findHolders(long blockId) {
        return nodes.storageMachines.stream()
                .filter(node ->
                        nodes.findStorageProcess(node) != null && getStore(node).findReplica(blockId) != null)
                .toList();
    }

    long countRacks(long blockId) {
        return findHolders(blockId).stream().map(nodes::getRack).distinct().count();
    }

    /** Asserts that the running nodes have exactly {@code replicaCount} replicas, each finalized with the right bytes. */
    void assertReplicas(long blockId, int replicaCount, int length) throws IOException {
        assertReplicas(blockId, replicaCount, createContents(blockId, length));
    }

    void assertReplicas(long blockId, int replicaCount, byte[] expected) throws IOException {
        int length = expected.length;
        assertThat(findHolders(blockId)).hasSize(replicaCount);
        for (SimulatedNode node : findHolders(blockId)) {
            try (ReplicaReader reader = getStore(node).openReader(blockId, 0)) {
                Replica replica = reader.getReplica();
                assertThat(replica.state()).isEqualTo(ReplicaState.FINALIZED);
                assertThat(replica.length()).isEqualTo(length);
                ByteBuffer data = ByteBuffer.allocate(length);
                reader.readVerified(
                        0, length, data, ByteBuffer.allocate(ChecksumFormat.DEFAULT.getChecksumBytes(length)));
                assertThat(data.array()).isEqualTo(expected);
            }
        }
    }

    void assertClosedWithLength(String path, long length) {
        assertThat(call(new ClientRequest.IsFileClosed(path))).isTrue();
        assertThat(call(new ClientRequest.GetFileInfo(path, false, false))
                        .orElseThrow()
                        .length())
                .isEqualTo(length);
    }

    /** Damages the last byte of the block's file on {@code node}. */
    void corruptReplica(SimulatedNode node, long blockId) throws IOException {
        corruptReplica(node, blockId, 1);
    }

    /** Damages the byte at {@code distanceFromEnd} in the block's file on {@code node}. */
    void corruptReplica(SimulatedNode node, long blockId, int distanceFromEnd) throws IOException {
        Path file = getReplicaFile(node, blockId);
        node.getDisk().corrupt(file, node.getDisk().getSize(file) - distanceFromEnd);
    }

    Path getReplicaFile(SimulatedNode node, long blockId) {
        return node.getDisk().findFiles(SimulatedCluster.DATA_DIRECTORY).stream()
                .filter(path -> path.getFileName().toString().startsWith(blockId + "_"))
                .findFirst()
                .orElseThrow();
    }

    List<Order> getOrders(Order.KindCase kind) {
        return orders.stream()
                .map(ReceivedOrder::order)
                .filter(order -> order.getKindCase() == kind)
                .toList();
    }

    void assertOrderCounts(int copyCount, int deleteCount) {
        assertThat(getOrders(Order.KindCase.COPY)).hasSize(copyCount);
        assertThat(getOrders(Order.KindCase.DELETE))
                .flatMap(order -> order.getDelete().getReplicasList())
                .hasSize(deleteCount);
    }
}

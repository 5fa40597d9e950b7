package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelfs.core.order.proto.Order;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.storage.replica.ReplicaWriter;

/** A recovery on healthy nodes copies and deletes nothing, however busy they are (I8). */
class MassRecoveryTest {
    private static final int LENGTH = 100;

    /** {@code -Dkeelfs.mass-recovery.files=50000} runs it at full scale. */
    private static final int DEAD_CLIENT_FILE_COUNT = Integer.getInteger("keelfs.mass-recovery.files", 1000);

    private final ScriptedCluster cluster = new ScriptedCluster(
            1, 3, Map.of("lease.soft-limit", "30s", "lease.hard-limit", "60s"), DEAD_CLIENT_FILE_COUNT * 512);

    @Test
    void keepsAMemberWhoseSingleFenceIsSlow() throws IOException {
        List<String> paths = writeOpenFiles(1);
        cluster.getStorageNode(0).setWorkerDelay(Duration.ofSeconds(8), Duration.ofSeconds(9));

        requestRecoveries(paths);

        assertClosedWithoutCopies(paths);
    }

    @Test
    void keepsBusyMembersWhenAClientRecoversManyLeases() throws IOException {
        List<String> paths = writeOpenFiles(300);
        cluster.nodes.storageMachines.forEach(node -> node.setWorkerDelay(Duration.ZERO, Duration.ofSeconds(3)));

        requestRecoveries(paths);

        assertClosedWithoutCopies(paths);
    }

    @Test
    void keepsEveryMemberWhenTheLeasesOfADeadClientExpire() throws IOException {
        List<String> paths = writeOpenFiles(DEAD_CLIENT_FILE_COUNT);
        cluster.getStorageNode(0).setWorkerDelay(Duration.ofMillis(100), Duration.ofMillis(1500));

        assertClosedWithoutCopies(paths);
    }

    /** The others have long dropped their fences when the last member returns. */
    @Test
    void keepsMembersThatRestartedWhileTheRecoveryWaited() throws IOException {
        List<String> paths = writeOpenFiles(100);
        cluster.nodes.storageMachines.forEach(SimulatedNode::crash);
        cluster.nodes.storageMachines.subList(0, 2).forEach(cluster.nodes::startNode);
        requestRecoveries(paths);
        cluster.runSeconds(10);

        cluster.getStorageNode(0).crash();
        cluster.nodes.startNode(cluster.getStorageNode(0));
        cluster.runSeconds(5);
        cluster.nodes.startStoppedNodes();

        assertClosedWithoutCopies(paths);
    }

    @Test
    void leavesOutAMemberThatSendsHeartbeatsButCompletesNoOrder() throws IOException {
        List<String> paths = writeOpenFiles(200);
        cluster.getStorageNode(0).setWorkerDelay(Duration.ofMinutes(10), Duration.ofMinutes(11));

        requestRecoveries(paths);
        cluster.runSeconds(20);

        assertThat(countOpenFiles()).isZero();
    }

    private List<String> writeOpenFiles(int fileCount) throws IOException {
        List<String> paths =
                IntStream.range(0, fileCount).mapToObj(index -> "/" + index).toList();
        for (int start = 0; start < fileCount; start += 100) {
            List<String> batch = paths.subList(start, Math.min(fileCount, start + 100));
            callAll(batch.stream()
                    .map(path ->
                            new ClientRequest.Create(path, 0644, ScriptedCluster.WRITER, true, false, true, 3, 1 << 20))
                    .toList());
            for (LocatedBlock block : callAll(batch.stream()
                    .map(path -> new ClientRequest.AddBlock(path, 0, ScriptedCluster.WRITER, null, List.of()))
                    .toList())) {
                for (NodeLocation member : block.nodes()) {
                    try (ReplicaWriter writer =
                            cluster.writeReplica(cluster.simulation.getNode(member.name()), block.block(), LENGTH)) {
                        writer.sync();
                    }
                }
            }
        }
        return paths;
    }

    private void requestRecoveries(List<String> paths) {
        callAll(paths.stream()
                .map(path -> new ClientRequest.RecoverLease(path, "other"))
                .toList());
    }

    private <R> List<R> callAll(List<? extends ClientRequest<R>> requests) {
        List<CompletableFuture<R>> results = new ArrayList<>();
        requests.forEach(request -> results.add(cluster.submitCall(request)));
        return results.stream().map(cluster.simulation::awaitResult).toList();
    }

    private int countOpenFiles() {
        return cluster.nodes
                .findServer(cluster.awaitActiveServer())
                .getInstance()
                .getState()
                .namespace()
                .getOpenFileCount();
    }

    private void assertClosedWithoutCopies(List<String> paths) {
        for (int second = 0; second < 120 + paths.size() && countOpenFiles() > 0; second++) {
            cluster.runSeconds(1);
        }
        cluster.runSeconds(30);

        assertThat(countOpenFiles()).isZero();
        cluster.assertClosedWithLength(paths.getLast(), LENGTH);
        assertThat(cluster.getOrders(Order.KindCase.COPY).size())
                .as("copy orders")
                .isZero();
        assertThat(cluster.getOrders(Order.KindCase.DELETE).size())
                .as("delete orders")
                .isZero();
    }
}

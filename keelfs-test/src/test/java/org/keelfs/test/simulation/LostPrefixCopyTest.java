package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelfs.test.simulation.ScriptedCluster.BLOCK_LENGTH;

import com.google.protobuf.Empty;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.upgrade.UpgradeOperations;
import org.keelfs.metadata.upgrade.UpgradeSettings;
import org.keelfs.sim.SimulatedNode;

/** Before feature version 4, a truncate waits for a paused holder after the other holder has copied the prefix (P1, I9). */
class LostPrefixCopyTest {
    private final ScriptedCluster cluster =
            new ScriptedCluster(1, 4, Map.of(UpgradeSettings.INITIAL_FEATURE_VERSION.name(), "3"));
    private final SimulatedNode pausedNode = cluster.getStorageNode(0);
    private final SimulatedNode copyingNode = cluster.getStorageNode(1);

    @Test
    void keepsTheOriginalBlockIfTheOnlyCopyIsLostBeforeItsAdoption() throws IOException {
        long blockId = cluster.writeFile("/file", 2, 0, 1);
        CompletableFuture<Boolean> result = startTruncate();
        ReplicaVersion copy = cluster.getOrders(Order.KindCase.COPY_PREFIX)
                .getLast()
                .getCopyPrefix()
                .getTarget();

        cluster.getStore(copyingNode).deleteReplica(copy.getBlockId(), copy.getGenerationStamp());
        cluster.runSeconds(15);
        pausedNode.crash();
        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(15);

        assertThat(result).isCompletedExceptionally();
        cluster.assertClosedWithLength("/file", BLOCK_LENGTH);
        cluster.assertReplicas(blockId, 2, BLOCK_LENGTH);
    }

    @Test
    void sealsTheOriginalBlockAndDeletesTheCopyAfterAFinalization() throws IOException {
        long blockId = cluster.writeFile("/file", 2, 0, 1);
        CompletableFuture<Boolean> result = startTruncate();
        long copyBlockId = cluster.getOrders(Order.KindCase.COPY_PREFIX)
                .getLast()
                .getCopyPrefix()
                .getTarget()
                .getBlockId();

        cluster.callAdmin(UpgradeOperations.FINALIZE, Empty.getDefaultInstance());
        assertThat(result).isNotDone();
        pausedNode.resume();
        cluster.runSeconds(120);

        assertThat(result).isCompletedWithValue(true);
        cluster.assertClosedWithLength("/file", BLOCK_LENGTH - 1);
        assertThat(cluster.findHolders(blockId)).hasSize(2);
        assertThat(cluster.findHolders(copyBlockId)).isEmpty();
    }

    @Test
    void refusesRetryablyUntilRepairReachesARaisedMinimumCount() throws IOException {
        cluster.writeFile("/file", 1, 0);
        cluster.getStorageNode(0).setWorkerDelay(Duration.ofSeconds(7), Duration.ofSeconds(8));
        cluster.call(new ClientRequest.SetReplication("/file", 3));

        for (int second = 0; second < 7; second++) {
            assertThatThrownBy(() -> cluster.call(new ClientRequest.Truncate("/file", 10, "other")))
                    .rootCause()
                    .hasFieldOrPropertyWithValue("kind", ErrorKind.RETRIABLE);
            cluster.runSeconds(1);
        }
    }

    @Test
    void adoptsACopyThatItsHolderStillHas() throws IOException {
        cluster.writeFile("/file", 2, 0, 1);
        CompletableFuture<Boolean> result = startTruncate();

        cluster.runSeconds(15);

        assertThat(result).isCompletedWithValue(true);
        cluster.assertClosedWithLength("/file", BLOCK_LENGTH - 1);
    }

    /** Each retry would copy again on the reachable holder, and fill its trash. */
    @Test
    void failsWithoutARetryIfTwoResponsiveHoldersRefuseOrderConnections() throws IOException {
        cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.simulation.getNetwork().refuseConnections(cluster.getStorageNode(0));
        cluster.simulation.getNetwork().refuseConnections(cluster.getStorageNode(2));

        assertThatThrownBy(() -> cluster.call(new ClientRequest.Truncate("/file", 1, "client")))
                .hasMessageContaining("only 1 storage nodes");
    }

    @Test
    void failsWithoutARetryIfTwoHoldersAreFullAndTheThirdIsDown() throws IOException {
        cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.runSeconds(1);
        cluster.getStorageNode(0).getDisk().setCapacity(SimulatedCluster.DATA_DIRECTORY, 1);
        cluster.getStorageNode(1).getDisk().setCapacity(SimulatedCluster.DATA_DIRECTORY, 1);
        cluster.getStorageNode(2).crash();
        cluster.runSeconds(3);

        assertThatThrownBy(() -> cluster.call(new ClientRequest.Truncate("/file", BLOCK_LENGTH - 1, "client")))
                .hasMessageContaining("free space");
    }

    /** Each retry would copy again on the healthy holder, and fill its trash. */
    @Test
    void failsWithoutARetryIfOneHolderIsFullAndAnotherIsDown() throws IOException {
        cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.runSeconds(1);
        cluster.getStorageNode(0).getDisk().setCapacity(SimulatedCluster.DATA_DIRECTORY, 1);
        cluster.getStorageNode(2).crash();
        cluster.runSeconds(3);

        assertThatThrownBy(() -> cluster.call(new ClientRequest.Truncate("/file", BLOCK_LENGTH - 1, "client")))
                .hasMessageContaining("free space");
    }

    private CompletableFuture<Boolean> startTruncate() {
        cluster.runSeconds(1);
        pausedNode.pause();
        CompletableFuture<Boolean> result =
                cluster.submitCall(new ClientRequest.Truncate("/file", BLOCK_LENGTH - 1, "client"));
        cluster.runSeconds(1);
        return result;
    }
}

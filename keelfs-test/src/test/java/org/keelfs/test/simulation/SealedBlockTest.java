package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.test.simulation.ScriptedCluster.BLOCK_LENGTH;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.sim.SimulatedNode;

/** A block on nodes 0 to 2 that a truncate has sealed, so that its replicas are longer than it is. */
class SealedBlockTest {
    private static final int SEALED_LENGTH = 1001;

    private final ScriptedCluster cluster = new ScriptedCluster(1, 4, Map.of());
    private long blockId;

    @BeforeEach
    void truncateWhileEveryHolderIsPaused() throws IOException {
        blockId = cluster.writeFile("/file", 3, 0, 1, 2);
        cluster.runSeconds(1);
        List<SimulatedNode> holders = cluster.findHolders(blockId);
        holders.forEach(SimulatedNode::pause);
        assertThat(cluster.call(new ClientRequest.Truncate("/file", SEALED_LENGTH, "client")))
                .isTrue();
        holders.forEach(SimulatedNode::resume);
    }

    @Test
    void leavesSafeModeAfterARestartAndOrdersNothing() {
        cluster.restartServers();
        cluster.runSeconds(30);

        assertThat(cluster.call(new ClientRequest.Mkdirs("/directory", 0755, false)))
                .isTrue();
        cluster.assertClosedWithLength("/file", SEALED_LENGTH);
        assertThat(cluster.call(new ClientRequest.GetBlockLocations("/file", 0, 1))
                        .blocks()
                        .getFirst()
                        .nodes())
                .hasSize(3);
        cluster.assertOrderCounts(0, 0);
    }

    @Test
    void copiesOnlyThePrefixAndTrimsALongerReplica() throws IOException {
        cluster.call(new ClientRequest.SetReplication("/file", 4));
        cluster.runSeconds(10);

        assertThat(cluster.getStore(cluster.getStorageNode(3))
                        .findReplica(blockId)
                        .length())
                .isEqualTo(SEALED_LENGTH);
        assertThat(cluster.getStore(cluster.getStorageNode(0))
                        .findReplica(blockId)
                        .length())
                .isEqualTo(BLOCK_LENGTH);

        cluster.call(new ClientRequest.SetReplication("/file", 1));
        cluster.runSeconds(10);

        assertThat(cluster.findHolders(blockId)).hasSize(1);
        cluster.assertOrderCounts(1, 3);
    }

    @Test
    void deletesTheLongerReplicasWithTheFile() {
        cluster.call(new ClientRequest.Delete("/file", false));
        cluster.runSeconds(10);

        assertThat(cluster.findHolders(blockId)).isEmpty();
    }
}

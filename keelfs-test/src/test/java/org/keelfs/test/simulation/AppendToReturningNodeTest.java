package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.server.MetadataState;

class AppendToReturningNodeTest {
    private static final String GO_CLIENT = "go-hdfs-1";

    /** The append opens the block between the node's report and the digest that would name the node. */
    @ParameterizedTest
    @ValueSource(ints = {0, 10, 20, 40, 100})
    void unusedAppendLeavesNoDigestThatOmitsAReturnedMember(int delayMillis) throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(1, 3, Map.of());
        long blockId = cluster.writeFile("/file", 3);
        cluster.killAndDeclareLost(cluster.getStorageNode(2));
        cluster.runSeconds(5);
        MetadataState state = cluster.nodes
                .findServer(cluster.awaitActiveServer())
                .getInstance()
                .getState();
        int digestWithoutNode = state.blocks().getHolderDigest(blockId);
        cluster.nodes.startStoppedNodes();
        cluster.simulation.runUntil(() -> state.locations().getCurrentNodes(blockId).length == 3);
        cluster.simulation.runFor(Duration.ofMillis(delayMillis));

        cluster.call(new ClientRequest.Append("/file", GO_CLIENT, false));
        cluster.runSeconds(3);

        assertThat(state.blocks().getHolderDigest(blockId)).isNotEqualTo(digestWithoutNode);
    }
}

package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.keelfs.test.simulation.ScriptedCluster.BLOCK_LENGTH;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.order.proto.Order;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.storage.replica.PrefixReader;
import org.keelfs.storage.replica.ReplicaReader;
import org.keelfs.storage.replica.ReplicaState;

/** Damage in the bytes that a truncate has cut does not make the remaining bytes unreadable. */
class SealedPrefixSalvageTest {
    private static final int SEALED_LENGTH = 1001;

    private final ScriptedCluster cluster = new ScriptedCluster(1, 4, Map.of());
    private long blockId;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void servesABlockWhoseReplicasAreDamagedOnlyInCutBytes(int replication) throws IOException {
        writeFile(replication);
        truncateFile(SEALED_LENGTH);

        for (SimulatedNode holder : cluster.findHolders(blockId)) {
            corruptByte(holder, BLOCK_LENGTH - 1);
        }
        cluster.runSeconds(20);

        assertReadable(replication, SEALED_LENGTH);
    }

    @Test
    void keepsAReplicaThatIsDamagedInItsFileUntilATruncateCutsTheDamage() throws IOException {
        writeFile(1);
        truncateFile(SEALED_LENGTH);
        SimulatedNode holder = cluster.getStorageNode(0);

        corruptByte(holder, SEALED_LENGTH - 1);
        cluster.runSeconds(120);

        assertThat(cluster.getStore(holder).findReplica(blockId).state()).isEqualTo(ReplicaState.CORRUPT);
        assertThat(cluster.getOrders(Order.KindCase.FINALIZE)).hasSize(1);

        truncateFile(500);
        cluster.runSeconds(5);

        assertReadable(1, 500);
    }

    @Test
    void salvagesNothingBesideAnIntactReplica() throws IOException {
        writeFile(3);
        truncateFile(SEALED_LENGTH);

        corruptByte(cluster.getStorageNode(0), BLOCK_LENGTH - 1);
        cluster.runSeconds(20);

        assertReadable(3, SEALED_LENGTH);
        assertThat(cluster.getOrders(Order.KindCase.FINALIZE)).isEmpty();
    }

    private void writeFile(int replication) throws IOException {
        blockId = cluster.writeFile(
                "/file", replication, IntStream.range(0, replication).toArray());
        cluster.runSeconds(1);
    }

    private void truncateFile(int length) {
        cluster.call(new ClientRequest.Truncate("/file", length, "client"));
    }

    /** Damages a byte, and has the node detect it as its scrubber would. */
    private void corruptByte(SimulatedNode node, int offset) throws IOException {
        cluster.corruptReplica(node, blockId, BLOCK_LENGTH - offset);
        try (ReplicaReader reader = cluster.getStore(node).openReader(blockId, 0)) {
            assertThatIOException().isThrownBy(() -> reader.verifyRange(0, BLOCK_LENGTH));
        }
    }

    private void assertReadable(int replicaCount, int length) throws IOException {
        var nodes = cluster.call(new ClientRequest.GetBlockLocations("/file", 0, 1))
                .blocks()
                .getFirst()
                .nodes();
        assertThat(nodes).hasSize(replicaCount);
        for (var node : nodes) {
            try (ReplicaReader reader =
                    cluster.getStore(cluster.simulation.getNode(node.name())).openReader(blockId, 0)) {
                ByteBuffer data = ByteBuffer.allocate(length);
                PrefixReader.limit(reader, length).readVerified(0, length, data, ByteBuffer.allocate(length));
                assertThat(data.array()).isEqualTo(ScriptedCluster.createContents(blockId, length));
            }
        }
    }
}

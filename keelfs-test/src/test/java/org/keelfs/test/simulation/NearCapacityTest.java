package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.test.simulation.ScriptedCluster.OpenFile;

/** Two of four nodes have space for one block on each volume. */
class NearCapacityTest {
    private static final int BLOCK_BYTES = 1 << 20;
    private static final int FILE_COUNT = 16;

    private final ScriptedCluster cluster = new ScriptedCluster(1, 4, Map.of());

    @BeforeEach
    void limitCapacity() {
        for (int nodeIndex : List.of(0, 3)) {
            SimulatedCluster.VOLUMES.forEach(
                    volume -> cluster.getStorageNode(nodeIndex).getDisk().setCapacity(volume, 3 * BLOCK_BYTES / 2));
        }
        cluster.runSeconds(5);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void placesConcurrentBlocksWhereAllOfThemFit(int replication) throws IOException {
        List<OpenFile> files = IntStream.range(0, 2 * FILE_COUNT)
                .mapToObj(index -> cluster.createFile("/file-" + index, replication))
                .toList();

        for (OpenFile file : files) {
            assertThat(cluster.findHolders(cluster.finishFile(file, file.members(), BLOCK_BYTES)))
                    .hasSize(replication);
        }
    }

    @Test
    void acceptsSmallFilesWhenAllSpaceIsReserved() throws IOException {
        List<OpenFile> files = IntStream.range(0, FILE_COUNT)
                .mapToObj(index -> cluster.createFile("/file-" + index, 1, 0, 3))
                .toList();

        for (OpenFile file : files) {
            cluster.assertReplicas(cluster.finishFile(file, file.members(), 100), 1, 100);
        }
    }
}

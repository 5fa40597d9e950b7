package org.keelfs.storage.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.sim.Simulation;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.ReplicaState;

class ScrubberTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void findsDamageAnywhereInItsFirstPassAndDeletesNothing(long seed) throws IOException {
        Simulation simulation = new Simulation(seed);
        SimulatedStorageNode storage = new SimulatedStorageNode(
                simulation, "storage-0", Map.of(StorageNodeSettings.SCRUB_BANDWIDTH.name(), "100kB"));
        for (int blockId = 1; blockId <= 4; blockId++) {
            storage.writeReplica(blockId, 10, 1_200_000);
        }
        storage.corruptReplica(1);
        storage.corruptReplica(4);

        simulation.runFor(Duration.ofMinutes(10).plusSeconds(5));
        assertThat(getStates(storage))
                .as("the rate limit allows one step in 10 s")
                .doesNotContain(ReplicaState.CORRUPT);

        simulation.runFor(Duration.ofMinutes(2));
        assertThat(getStates(storage))
                .containsExactly(
                        ReplicaState.CORRUPT, ReplicaState.FINALIZED, ReplicaState.FINALIZED, ReplicaState.CORRUPT);
    }

    @Test
    void findsDamageInOpenReplica() throws IOException {
        Simulation simulation = new Simulation(1);
        SimulatedStorageNode storage = new SimulatedStorageNode(simulation, "storage-0", Map.of());
        ByteBuffer data = ByteBuffer.allocate(1_200_000);
        storage.store
                .createReplica(1, 10, ChecksumFormat.DEFAULT)
                .write(0, data, ChecksumFormat.DEFAULT.computeChecksums(data), ChecksumFormat.DEFAULT);
        storage.corruptReplica(1);

        simulation.runFor(Duration.ofMinutes(11));

        assertThat(storage.store.findReplica(1).state()).isEqualTo(ReplicaState.CORRUPT);
    }

    private static List<ReplicaState> getStates(SimulatedStorageNode storage) {
        return IntStream.rangeClosed(1, 4)
                .mapToObj(blockId -> storage.store.findReplica(blockId).state())
                .toList();
    }
}

package org.keelfs.metadata.replication;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.namespace.Limits;

class ExcessReplicasTest {
    private int stepCount;

    @Test
    void choosesTheLastHolderOfTheMostCrowdedRackEachTime() {
        IntList holders = IntList.of(10, 11, 12, 13, 20, 21, 30);

        assertThat(ExcessReplicas.chooseVictims(holders, 5, node -> node == 13, node -> node / 10, Integer::compare)
                        .toIntArray())
                .containsExactly(12, 11, 21, 10, 30);
    }

    @Test
    void lowersTheHighestReplicationInAFewStepsForEachReplica() {
        IntList holders = IntArrayList.toList(IntStream.range(0, Limits.MAX_REPLICATION));

        IntList victims = ExcessReplicas.chooseVictims(
                holders,
                holders.size() - 3,
                _ -> false,
                node -> countStep(node % 30),
                (first, second) -> countStep(Integer.compare(first, second)));

        holders.removeAll(victims);
        assertThat(holders.toIntArray()).containsExactly(0, 1, 2);
        assertThat(stepCount).isLessThan(20 * Limits.MAX_REPLICATION);
    }

    private int countStep(int result) {
        stepCount++;
        return result;
    }
}

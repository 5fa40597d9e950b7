package org.keelfs.storage.volume;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.keelfs.core.BlockId;
import org.keelfs.storage.replica.InventorySnapshot;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaState;

final class ReplicaTableTest {
    @Test
    void matchesSortedMapAndKeepsSnapshotsStable() {
        SplittableRandom random = new SplittableRandom(1);
        ReplicaTable table = new ReplicaTable(0);
        SortedMap<Long, Replica> model =
                new TreeMap<>(Comparator.comparingInt(BlockId::getSlot).thenComparingInt(BlockId::getReuseCount));
        for (int removalPercent : new int[] {10, 50, 100, 100, 100, 30, 0}) {
            InventorySnapshot snapshot = table.takeSnapshot(0);
            List<Replica> expected = List.copyOf(model.values());
            for (int step = 0; step < 10_000; step++) {
                long blockId = BlockId.of(random.nextInt(1000), random.nextInt(3));
                Replica replica =
                        new Replica(blockId, step, random.nextLong(1L << 40), ReplicaState.values()[step % 3], 0);
                if (random.nextInt(100) < removalPercent) {
                    assertThat(table.removeReplica(blockId)).isEqualTo(model.remove(blockId));
                } else {
                    assertThat(table.putReplica(replica)).isEqualTo(model.put(blockId, replica));
                }
            }
            assertThat(readSnapshot(snapshot)).isEqualTo(expected).hasSize(snapshot.getReplicaCount());
            assertThat(table.getUsedBytes())
                    .isEqualTo(
                            model.values().stream().mapToLong(Replica::length).sum());
        }
    }

    private static List<Replica> readSnapshot(InventorySnapshot snapshot) {
        List<Replica> replicas = new ArrayList<>();
        while (snapshot.advance()) {
            replicas.add(new Replica(
                    snapshot.getBlockId(),
                    snapshot.getGenerationStamp(),
                    snapshot.getLength(),
                    snapshot.getState(),
                    0));
        }
        return replicas;
    }
}

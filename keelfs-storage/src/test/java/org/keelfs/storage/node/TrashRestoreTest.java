package org.keelfs.storage.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelfs.core.order.OrderProtocol.MAX_BLOCKS_PER_ORDER;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelfs.core.order.proto.ListTrashOrder;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.core.order.proto.RestoreTrashOrder;
import org.keelfs.core.order.proto.TrashPage;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.Simulation;

class TrashRestoreTest {
    /** Large ids and stamps make a full page as long as it can be. */
    private static final long LARGE_VALUE = 127L << 48;

    private final Simulation simulation = new Simulation(1);
    private SimulatedStorageNode storage;
    private OrderClient client;

    @BeforeEach
    void startNode() throws IOException {
        storage = new SimulatedStorageNode(simulation, "storage-0", Map.of());
        client = new OrderClient(simulation, storage);
    }

    @Test
    void restoresEveryPageOfOneDirectoryListing() throws IOException {
        for (long index = 0; index <= MAX_BLOCKS_PER_ORDER; index++) {
            trashReplica((LARGE_VALUE << 8) + index, LARGE_VALUE + index, 200);
        }
        SimulatedDisk disk = storage.machine.getDisk();
        long initialEntryCount = disk.getListedEntryCount();

        TrashPage first = listTrash(Long.MAX_VALUE, 0).getTrashPage();
        assertThat(first.getLast()).isFalse();
        assertThat(restoreReplicas(first.getReplicasList(), LARGE_VALUE).getReplicaCount())
                .isEqualTo(MAX_BLOCKS_PER_ORDER);
        TrashPage second = listTrash(Long.MAX_VALUE, MAX_BLOCKS_PER_ORDER).getTrashPage();
        assertThat(second.getLast()).isTrue();
        restoreReplicas(second.getReplicasList(), 0);

        assertThat(disk.getListedEntryCount() - initialEntryCount).isEqualTo(MAX_BLOCKS_PER_ORDER + 1);
        assertThat(storage.store.listTrash()).isEmpty();
    }

    @Test
    void listsATrashOfSeveralBatchesWholeAndInOrder() throws IOException {
        List<ReplicaVersion> expectedReplicas = new ArrayList<>();
        for (long blockId = 1; blockId <= 10_500; blockId++) {
            expectedReplicas.add(trashReplica(blockId, 10, 1));
        }

        List<ReplicaVersion> replicas = new ArrayList<>();
        TrashPage page;
        do {
            page = listTrash(100, replicas.size()).getTrashPage();
            replicas.addAll(page.getReplicasList());
        } while (!page.getLast() && page.getReplicasCount() > 0);

        assertThat(replicas).isEqualTo(expectedReplicas);
    }

    @Test
    void listsTheNewestVersionOfABlockFirstAndNoneFromTheEndStampOn() throws IOException {
        ReplicaVersion other = trashReplica(2, 12, 100);
        ReplicaVersion older = trashReplica(1, 10, 300);
        ReplicaVersion newer = trashReplica(1, 11, 200);
        trashReplica(1, 13, 200);

        assertThat(listTrash(13, 0).getTrashPage().getReplicasList()).containsExactly(newer, older, other);
    }

    @Test
    void refusesToContinueAListingThatItDoesNotHave() {
        assertThat(listTrash(100, 1000).getOutcome()).isEqualTo(Outcome.OUTCOME_FAILED);
    }

    @Test
    void replacesOnlyTheNamedReplicaAndNoLongerOne() throws IOException {
        ReplicaVersion trashed = trashReplica(1, 11, 2000);
        ReplicaVersion shorter = trashReplica(2, 12, 100);
        storage.writeReplica(1, 10, 100);
        storage.writeReplica(2, 12, 200);
        listTrash(100, 0);

        assertThat(restoreReplicas(List.of(trashed, shorter), 12).getFailedBlockIdsList())
                .containsExactly(1L);
        assertThat(storage.store.findReplica(2).length()).isEqualTo(200);

        assertThat(restoreReplicas(List.of(trashed), 10).getReplicaCount()).isOne();
        assertThat(storage.readReplica(1)).isEqualTo(SimulatedStorageNode.createContents(1, 2000));
    }

    @Test
    void restoresTheOtherReplicasIfOneFails() throws IOException {
        List<ReplicaVersion> replicas = List.of(trashReplica(1, 10, 2000), trashReplica(2, 11, 2000));
        listTrash(100, 0);
        SimulatedDisk disk = storage.machine.getDisk();
        disk.findFiles(SimulatedStorageNode.VOLUME).stream()
                .filter(file -> file.getFileName().toString().contains("-1_10_"))
                .forEach(disk::failOperations);

        OrderResult result = restoreReplicas(replicas, 0);

        assertThat(result.getFailedBlockIdsList()).containsExactly(1L);
        assertThat(result.getReplicaCount()).isOne();
        assertThat(storage.store.findReplica(2)).isNotNull();
    }

    private ReplicaVersion trashReplica(long blockId, long stamp, int length) throws IOException {
        ReplicaVersion version = storage.writeReplica(blockId, stamp, length);
        storage.store.deleteReplica(blockId, stamp);
        return version;
    }

    private OrderResult listTrash(long endStamp, int startIndex) {
        return simulation.awaitResult(client.sendOrder(client.createOrder(1)
                .setListTrash(ListTrashOrder.newBuilder().setEndStamp(endStamp).setStartIndex(startIndex))));
    }

    private OrderResult restoreReplicas(List<ReplicaVersion> replicas, long replacedStamp) {
        RestoreTrashOrder.Builder order = RestoreTrashOrder.newBuilder();
        replicas.forEach(replica -> order.addItemsBuilder().setReplica(replica).setReplacedStamp(replacedStamp));
        return simulation.awaitResult(client.sendOrder(client.createOrder(1).setRestoreTrash(order)));
    }
}

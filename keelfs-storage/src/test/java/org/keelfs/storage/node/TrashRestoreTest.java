package org.keelfs.storage.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.keelfs.core.order.proto.DeleteOrder;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.RestoreOrder;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.Simulation;

class TrashRestoreTest {
    private static final int REPLICA_COUNT = 50;

    @Test
    void listsEachTrashEntryOnce() throws IOException {
        Simulation simulation = new Simulation(1);
        SimulatedStorageNode storage = new SimulatedStorageNode(simulation, "storage-0", Map.of());
        OrderClient client = new OrderClient(simulation, storage);
        DeleteOrder.Builder deletion = DeleteOrder.newBuilder();
        for (long blockId = 1; blockId <= REPLICA_COUNT; blockId++) {
            deletion.addReplicas(storage.writeReplica(blockId, 10, 100));
        }
        assertThat(client.runOrder(client.createOrder(1).setDelete(deletion))).isEqualTo(Outcome.OUTCOME_DONE);
        assertThat(storage.store.listTrash()).hasSize(REPLICA_COUNT);
        SimulatedDisk disk = storage.machine.getDisk();
        long initialEntryCount = disk.getListedEntryCount();

        assertThat(client.runOrder(client.createOrder(1).setRestore(RestoreOrder.getDefaultInstance())))
                .isEqualTo(Outcome.OUTCOME_DONE);

        assertThat(disk.getListedEntryCount() - initialEntryCount).isEqualTo(REPLICA_COUNT);
        assertThat(storage.store.listTrash()).isEmpty();
    }
}

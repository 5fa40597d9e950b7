package org.keelfs.storage.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.ConfirmOrder;
import org.keelfs.core.order.proto.DeleteOrder;
import org.keelfs.core.order.proto.FenceOrder;
import org.keelfs.core.order.proto.FinalizeOrder;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.Simulation;
import org.keelfs.storage.replica.ReplicaState;

class OrderTest {
    private final Simulation simulation = new Simulation(1);
    private SimulatedStorageNode storage;
    private OrderClient client;
    private DeleteOrder deletion;
    private ConfirmOrder confirmation;

    @BeforeEach
    void startNode() throws IOException {
        storage = new SimulatedStorageNode(simulation, "storage-0", Map.of());
        client = new OrderClient(simulation, storage);
        ReplicaVersion replica = storage.writeReplica(1, 10, 2000);
        deletion = DeleteOrder.newBuilder().addReplicas(replica).build();
        confirmation = ConfirmOrder.newBuilder()
                .setReplica(replica)
                .setVerifyChecksums(true)
                .build();
    }

    @ParameterizedTest
    @CsvSource({
        "9, 700, OUTCOME_DONE",
        "10, 2000, OUTCOME_DONE",
        "11, 700, OUTCOME_MISMATCH",
        "10, 2001, OUTCOME_MISMATCH"
    })
    void confirmsAndDeletesAReplicaThatStartsWithASealedBlock(long stamp, long length, Outcome expectedOutcome) {
        ReplicaVersion sealed = OrderProtocol.createVersion(1, stamp, length).toBuilder()
                .setSealed(true)
                .build();

        assertThat(client.runOrder(client.createOrder(1)
                        .setConfirm(confirmation.toBuilder().setReplica(sealed))))
                .isEqualTo(expectedOutcome);
        assertThat(client.runOrder(
                        client.createOrder(1).setDelete(DeleteOrder.newBuilder().addReplicas(sealed))))
                .isEqualTo(expectedOutcome);
        assertThat(storage.store.findReplica(1) == null).isEqualTo(expectedOutcome == Outcome.OUTCOME_DONE);
    }

    /** HDFS-1972. */
    @Test
    void refusesAnOlderEpochEvenAfterPowerLoss() throws IOException {
        assertThat(client.runOrder(client.createOrder(2).setConfirm(confirmation)))
                .isEqualTo(Outcome.OUTCOME_DONE);
        storage.restartAfterPowerLoss();

        OrderClient deposed = new OrderClient(simulation, storage);
        assertThat(deposed.runOrder(deposed.createOrder(1).setDelete(deletion))).isEqualTo(Outcome.OUTCOME_REFUSED);
        assertThat(storage.store.findReplica(1)).isNotNull();
    }

    @Test
    void answersARecoveryOrderWhenItsDiskCallStalls() {
        client.runOrder(client.createOrder(1)
                .setFence(FenceOrder.newBuilder().setBlockId(1).setRecoveryStamp(11)));
        storage.stallDiskChanges();

        FinalizeOrder.Builder order = FinalizeOrder.newBuilder().setReplica(OrderProtocol.createVersion(1, 11, 2000));
        assertThat(client.runOrder(client.createOrder(1).setFinalize(order)))
                .isEqualTo(Outcome.OUTCOME_VOLUME_UNAVAILABLE);
    }

    @Test
    void answersAStalledDeletionAndDeletesNoFurtherReplica() throws IOException {
        DeleteOrder.Builder order = deletion.toBuilder().addReplicas(storage.writeReplica(2, 11, 2000));
        client.runOrder(client.createOrder(1).setConfirm(confirmation));
        storage.stallDiskChanges();

        assertThat(client.runOrder(client.createOrder(1).setDelete(order)))
                .isEqualTo(Outcome.OUTCOME_VOLUME_UNAVAILABLE);
        assertThat(storage.store.findReplica(2)).isNotNull();
    }

    @Test
    void refusesADelayedOrderAfterALaterConfirmation() {
        Order.Builder delayedOrder = client.createOrder(1).setDelete(deletion);
        assertThat(client.runOrder(client.createOrder(1).setConfirm(confirmation)))
                .isEqualTo(Outcome.OUTCOME_DONE);

        assertThat(new OrderClient(simulation, storage).runOrder(delayedOrder)).isEqualTo(Outcome.OUTCOME_REFUSED);
        assertThat(storage.store.findReplica(1)).isNotNull();
    }

    @Test
    void acceptsALowerEpochOnlyFromALaterIncarnation() {
        client.runOrder(client.createOrder(9).setConfirm(confirmation));

        assertThat(client.runOrder(client.createOrder(1).setIncarnation(1).setConfirm(confirmation)))
                .isEqualTo(Outcome.OUTCOME_DONE);
        assertThat(client.runOrder(client.createOrder(10).setDelete(deletion))).isEqualTo(Outcome.OUTCOME_REFUSED);
    }

    @Test
    void refusesAnOrderForAnotherNodeOrNamespace() {
        client.runOrder(client.createOrder(1).setConfirm(confirmation));

        assertThat(client.runOrder(
                        client.createOrder(1).setNodeName("storage-1").setDelete(deletion)))
                .isEqualTo(Outcome.OUTCOME_REFUSED);
        assertThat(client.runOrder(client.createOrder(5).setNamespaceId(8).setDelete(deletion)))
                .isEqualTo(Outcome.OUTCOME_REFUSED);
        assertThat(storage.store.findReplica(1)).isNotNull();
    }

    @Test
    void doesNotConfirmAReplicaWhoseDeletionIsRunning() {
        storage.machine.setWorkerDelay(Duration.ofMillis(1), Duration.ofMillis(500));
        CompletableFuture<OrderResult> deleted =
                client.sendOrder(client.createOrder(1).setDelete(deletion));
        OrderResult confirmed =
                simulation.awaitResult(client.sendOrder(client.createOrder(2).setConfirm(confirmation)));

        assertThat(confirmed.getOutcome()).isEqualTo(Outcome.OUTCOME_FAILED);
        assertThat(confirmed.getDetail()).contains("being deleted");
        assertThat(simulation.awaitResult(deleted).getOutcome()).isEqualTo(Outcome.OUTCOME_DONE);
    }

    @Test
    void doesNotConfirmAReinstatedReplicaWithAnOutstandingDeletion() throws IOException {
        SimulatedDisk disk = storage.machine.getDisk();
        disk.setFirstUnreadablePosition(8192);
        assertThatIOException().isThrownBy(() -> storage.readReplica(1));
        disk.setFirstUnreadablePosition(Long.MAX_VALUE);
        assertThat(client.runOrder(client.createOrder(1).setConfirm(confirmation)))
                .isEqualTo(Outcome.OUTCOME_MISMATCH);
        storage.machine.setWorkerDelay(Duration.ofSeconds(10), Duration.ofSeconds(11));
        CompletableFuture<OrderResult> deleted = client.sendOrder(client.createOrder(1)
                .setDelete(DeleteOrder.newBuilder().addReplicas(OrderProtocol.createVersion(1, 10, 0))));
        simulation.runFor(Duration.ofMillis(20));
        storage.machine.setWorkerDelay(Duration.ZERO, Duration.ofMillis(1));
        simulation.runUntil(() -> storage.store.findReplica(1).state() == ReplicaState.FINALIZED);

        assertThat(client.runOrder(client.createOrder(1).setConfirm(confirmation)))
                .isEqualTo(Outcome.OUTCOME_FAILED);
        assertThat(simulation.awaitResult(deleted).getOutcome()).isEqualTo(Outcome.OUTCOME_DONE);
    }

    @Test
    void executesNothingWhileItCannotSaveTheEpoch() {
        storage.machine.getDisk().failOperations(SimulatedStorageNode.VOLUME);
        OrderResult result =
                simulation.awaitResult(client.sendOrder(client.createOrder(3).setConfirm(confirmation)));

        assertThat(result.getOutcome()).isEqualTo(Outcome.OUTCOME_FAILED);
        assertThat(result.getDetail()).contains("cannot save epoch 3");
    }

    @Test
    void deletesOnlyTheNamedStampAndLength() {
        for (ReplicaVersion other :
                List.of(OrderProtocol.createVersion(1, 9, 0), OrderProtocol.createVersion(1, 10, 1000))) {
            assertThat(client.runOrder(client.createOrder(1)
                            .setDelete(DeleteOrder.newBuilder().addReplicas(other))))
                    .isEqualTo(Outcome.OUTCOME_MISMATCH);
        }
        assertThat(storage.store.findReplica(1)).isNotNull();
        assertThat(storage.node.getDeleteOrderCount()).isEqualTo(2);
    }

    @Test
    void verificationMarksADamagedReplicaCorrupt() throws IOException {
        storage.corruptReplica(1);

        assertThat(client.runOrder(client.createOrder(1).setConfirm(confirmation)))
                .isEqualTo(Outcome.OUTCOME_MISMATCH);
        assertThat(storage.store.findReplica(1).state()).isEqualTo(ReplicaState.CORRUPT);
    }
}

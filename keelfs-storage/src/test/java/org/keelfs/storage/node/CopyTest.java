package org.keelfs.storage.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.OrderSettings;
import org.keelfs.core.order.proto.CancelCopyOrder;
import org.keelfs.core.order.proto.ConfirmOrder;
import org.keelfs.core.order.proto.CopyOrder;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.sim.Simulation;
import org.keelfs.storage.replica.ReplicaState;

class CopyTest {
    private static final int LENGTH = 2_000_001;
    private static final Map<String, String> SETTINGS = Map.of(OrderSettings.REPAIR_BANDWIDTH.name(), "1MB");

    private final Simulation simulation = new Simulation(1);
    private SimulatedStorageNode source;
    private SimulatedStorageNode target;
    private OrderClient client;
    private ReplicaVersion replica;

    @BeforeEach
    void startNodes() throws IOException {
        source = new SimulatedStorageNode(simulation, "source", SETTINGS);
        target = new SimulatedStorageNode(simulation, "target", SETTINGS);
        client = new OrderClient(simulation, target);
        replica = source.writeReplica(1, 10, LENGTH);
    }

    @Test
    void replacesAStaleReplicaDurably() throws IOException {
        target.writeReplica(1, 9, 100);

        assertThat(simulation.awaitResult(startCopy(replica)).getOutcome()).isEqualTo(Outcome.OUTCOME_DONE);
        target.restartAfterPowerLoss();
        assertThat(target.store.findReplica(1).generationStamp()).isEqualTo(10);
        assertThat(target.readReplica(1)).isEqualTo(SimulatedStorageNode.createContents(1, LENGTH));
    }

    @Test
    void concurrentCopiesShareTheBandwidthLimit() throws IOException {
        ReplicaVersion secondReplica = source.writeReplica(2, 11, LENGTH);
        long startNanos = simulation.nowNanos();

        simulation.awaitResult(CompletableFuture.allOf(startCopy(replica), startCopy(secondReplica)));

        assertThat(Duration.ofNanos(simulation.nowNanos() - startNanos))
                .isBetween(Duration.ofMillis(3700), Duration.ofMillis(4300));
        assertThat(target.store.getVolumes().getFirst().replicaCount()).isEqualTo(2);
    }

    @Test
    void neverCopiesAnotherVersion() {
        for (ReplicaVersion other :
                List.of(OrderProtocol.createVersion(1, 9, LENGTH), OrderProtocol.createVersion(1, 10, 512))) {
            assertThat(simulation.awaitResult(startCopy(other)).getOutcome()).isEqualTo(Outcome.OUTCOME_SOURCE_FAILED);
        }
        assertThat(target.store.findReplica(1)).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 512, 262_144, 262_145, LENGTH - 1, LENGTH})
    void copiesOnlyThePrefixOfASealedBlock(int length) throws IOException {
        ReplicaVersion sealed = OrderProtocol.createVersion(1, 9, length).toBuilder()
                .setSealed(true)
                .build();

        assertThat(simulation.awaitResult(startCopy(sealed)).getOutcome()).isEqualTo(Outcome.OUTCOME_DONE);
        assertThat(target.store.findReplica(1).generationStamp()).isEqualTo(9);
        assertThat(target.readReplica(1)).isEqualTo(Arrays.copyOf(source.readReplica(1), length));
    }

    @Test
    void copyOfASealedBlockReplacesACorruptReplicaWithAHigherStamp() throws IOException {
        target.writeReplica(1, 11, LENGTH);
        target.corruptReplica(1);
        assertThatIOException().isThrownBy(() -> target.readReplica(1));

        assertThat(simulation.awaitResult(startCopy(replica)).getOutcome()).isEqualTo(Outcome.OUTCOME_FAILED);
        assertThat(simulation
                        .awaitResult(
                                startCopy(replica.toBuilder().setSealed(true).build()))
                        .getOutcome())
                .isEqualTo(Outcome.OUTCOME_DONE);
        assertThat(target.readReplica(1)).isEqualTo(source.readReplica(1));
    }

    @Test
    void marksADamagedSourceCorruptAndKeepsNothing() throws IOException {
        source.corruptReplica(1);

        assertThat(simulation.awaitResult(startCopy(replica)).getOutcome()).isEqualTo(Outcome.OUTCOME_SOURCE_FAILED);
        assertThat(source.store.findReplica(1).state()).isEqualTo(ReplicaState.CORRUPT);
        assertThat(target.store.findReplica(1)).isNull();
    }

    @Test
    void failsWhenTheTargetVolumeStalls() {
        client.runOrder(client.createOrder(1).setCancelCopy(CancelCopyOrder.getDefaultInstance()));
        target.stallDiskChanges();

        assertThat(simulation.awaitResult(startCopy(replica)).getOutcome()).isEqualTo(Outcome.OUTCOME_FAILED);

        target.machine.getDisk().setChangeListener(_ -> {});
        assertThat(simulation.awaitResult(startCopy(replica)).getOutcome()).isEqualTo(Outcome.OUTCOME_DONE);
    }

    @Test
    void failsWhenTheSourceFallsSilent() {
        CompletableFuture<OrderResult> copy = startCopy(replica);
        simulation.runFor(Duration.ofMillis(500));
        source.machine.pause();

        simulation.runUntil(copy::isDone, Duration.ofSeconds(11));
        assertThat(copy.join().getOutcome()).isEqualTo(Outcome.OUTCOME_SOURCE_FAILED);
    }

    @Test
    void failedCopyLeavesTheOthersOnItsConnectionRunning() throws IOException {
        ReplicaVersion cancelledReplica = source.writeReplica(2, 11, LENGTH);
        CompletableFuture<OrderResult> copy = startCopy(replica);
        CompletableFuture<OrderResult> cancelledCopy = startCopy(cancelledReplica);
        CompletableFuture<OrderResult> missingCopy = startCopy(OrderProtocol.createVersion(3, 12, 100));
        simulation.runFor(Duration.ofMillis(500));
        client.runOrder(
                client.createOrder(1).setCancelCopy(CancelCopyOrder.newBuilder().setBlockId(2)));

        assertThat(simulation.awaitResult(missingCopy).getOutcome()).isEqualTo(Outcome.OUTCOME_SOURCE_FAILED);
        assertThat(simulation.awaitResult(cancelledCopy).getOutcome()).isEqualTo(Outcome.OUTCOME_CANCELLED);
        assertThat(simulation.awaitResult(copy).getOutcome()).isEqualTo(Outcome.OUTCOME_DONE);
        assertThat(target.readReplica(1)).isEqualTo(SimulatedStorageNode.createContents(1, LENGTH));
    }

    @Test
    void outlastsASourceWhoseDiskIsSlowerThanTheSilenceTimeout() throws IOException {
        ReplicaVersion smallReplica = source.writeReplica(2, 11, 100);
        source.machine.setWorkerDelay(Duration.ofSeconds(15), Duration.ofSeconds(16));

        CompletableFuture<OrderResult> copy = startCopy(smallReplica);
        simulation.runUntil(copy::isDone, Duration.ofSeconds(20));

        assertThat(copy.join().getOutcome()).isEqualTo(Outcome.OUTCOME_DONE);
    }

    @Test
    void verificationBeforeATrimKeepsToTheBandwidthLimit() throws IOException {
        ReplicaVersion largeReplica = target.writeReplica(2, 11, 5 << 20);
        long startNanos = simulation.nowNanos();

        Outcome outcome = client.runOrder(client.createOrder(1)
                .setConfirm(ConfirmOrder.newBuilder().setReplica(largeReplica).setVerifyChecksums(true)));

        assertThat(outcome).isEqualTo(Outcome.OUTCOME_DONE);
        assertThat(Duration.ofNanos(simulation.nowNanos() - startNanos))
                .isBetween(Duration.ofSeconds(4), Duration.ofSeconds(6));
    }

    @Test
    void stopsOnACancellation() {
        CompletableFuture<OrderResult> copy = startCopy(replica);
        simulation.runFor(Duration.ofMillis(500));
        client.runOrder(
                client.createOrder(1).setCancelCopy(CancelCopyOrder.newBuilder().setBlockId(1)));

        assertThat(simulation.awaitResult(copy).getOutcome()).isEqualTo(Outcome.OUTCOME_CANCELLED);
        assertThat(target.store.findReplica(1)).isNull();
    }

    @Test
    void stopsWhenTheOrderConnectionCloses() {
        startCopy(replica);
        simulation.runFor(Duration.ofMillis(500));
        client.connection.close();
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(target.node.getCopyOrderCount()).isEqualTo(1);
        assertThat(target.store.findReplica(1)).isNull();
    }

    private CompletableFuture<OrderResult> startCopy(ReplicaVersion version) {
        return client.sendOrder(client.createOrder(1)
                .setCopy(CopyOrder.newBuilder()
                        .setReplica(version)
                        .setSourceAddress(source.machine.getAddress().toString())));
    }
}

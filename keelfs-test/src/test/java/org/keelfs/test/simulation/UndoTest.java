package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.checkpoint.DurableState;
import org.keelfs.metadata.server.ServerInstance;
import org.keelfs.metadata.table.RowTable;
import org.keelfs.sim.SimulatedNetwork;
import org.keelfs.sim.SimulatedNode;

/** A server that is deposed with uncommitted records keeps its state and its reported replicas. */
class UndoTest {
    private final ScriptedCluster cluster = new ScriptedCluster(1, 4, Map.of());
    private final SimulatedNetwork network = cluster.simulation.getNetwork();
    private final SimulatedNode first = cluster.nodes.serverMachines.get(0);
    private final SimulatedNode second = cluster.nodes.serverMachines.get(1);
    private final ServerInstance instance = getInstance(first);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void equalsTheSuccessorWithoutReloading(boolean successorCommits) throws IOException {
        long deletedBlockId = cluster.writeFile("/deleted", 3);
        long appendedBlockId = cluster.writeFile("/appended", 3);
        cluster.runSeconds(1);
        cluster.nodes.journalMachines.forEach(
                node -> network.block(successorCommits ? node : first, successorCommits ? first : node));

        List<CompletableFuture<?>> calls = List.of(
                cluster.submitCall(new ClientRequest.Delete("/deleted", false)),
                cluster.submitCall(
                        new ClientRequest.Create("/new", 0644, ScriptedCluster.WRITER, true, false, true, 3, 1 << 20)),
                // This block reuses the deleted block's slot.
                cluster.submitCall(new ClientRequest.AddBlock("/new", 0, ScriptedCluster.WRITER, null, List.of())),
                cluster.submitCall(new ClientRequest.SetOwner("/appended", "new-owner", null)),
                cluster.submitCall(new ClientRequest.Append("/appended", ScriptedCluster.WRITER, false)));
        deposeFirstServer(1);

        assertThat(calls).noneMatch(CompletableFuture::isDone);
        assertThat(cluster.call(new ClientRequest.GetFileInfo("/deleted", false, false))
                        .isEmpty())
                .isEqualTo(successorCommits);
        assertThat(instance.getState().locations().getCurrentNodes(deletedBlockId))
                .hasSize(successorCommits ? 0 : 3);
        assertThat(instance.getState().locations().getCurrentNodes(appendedBlockId))
                .hasSize(3);
        assertThat(instance.getState().locations().getCoveredBlockCount())
                .isEqualTo(instance.getState().blocks().getExpectedBlockCount());
        assertThat(getInstance(first)).isSameAs(instance);
    }

    @Test
    void undoesAbsencesAndReturnsThatItRecordedWhileIsolated() {
        network.isolate(first);
        cluster.runSeconds(30);
        for (SimulatedNode node : cluster.nodes.storageMachines) {
            network.unblock(node, first);
            network.unblock(first, node);
        }
        deposeFirstServer(10);

        assertThat(getInstance(first)).isSameAs(instance);
    }

    @Test
    void storesNoCheckpointOfUndoneRecords() {
        cluster.nodes.journalMachines.forEach(node -> network.block(first, node));
        var _ = cluster.submitCall(new ClientRequest.Mkdirs("/undone", 0755, true));
        cluster.simulation.runFor(Duration.ofMillis(10));
        CompletableFuture<?> checkpointCondition = instance.awaitCommit();
        deposeFirstServer(1);

        assertThat(checkpointCondition).isCompletedExceptionally();
        assertThat(instance.awaitCommit()).isCompleted();
    }

    @Test
    void reloadsAfterRecordThatCannotBeUndone() {
        cluster.nodes.journalMachines.forEach(node -> network.block(first, node));
        var _ = cluster.submitCall(new ClientRequest.Mkdirs("/undone", 0755, true));
        var _ = cluster.submitAdmin(
                AdminOperation.SAFE_MODE,
                SafeModeRequest.newBuilder()
                        .setAction(SafeModeRequest.Action.ENTER)
                        .build());
        deposeFirstServer(1);

        assertThat(getInstance(first)).isNotSameAs(instance);
    }

    /** Heals the network some time after the election, and asserts that both servers then have the same bytes. */
    private void deposeFirstServer(int faultSeconds) {
        cluster.simulation.runUntil(
                () -> instance.getAppliedTransactionId() > instance.getJournal().getCommittedTransactionId());
        cluster.simulation.runUntil(() -> getInstance(second).isActive());
        cluster.runSeconds(faultSeconds);

        cluster.nodes.journalMachines.forEach(node -> network.resetConnections(first, node));
        network.heal();
        cluster.runSeconds(10);

        List<DurableState> expected = getInstance(second).getState().getDurableComponents();
        assertThat(getInstance(first).getState().getDurableComponents()).zipSatisfy(expected, (component, other) -> {
            assertThat(component.saveSection()).as(component.getName()).isEqualTo(other.saveSection());
            assertThat(component.getTables()).zipSatisfy(other.getTables(), UndoTest::assertSameBytes);
        });
    }

    private static void assertSameBytes(RowTable table, RowTable expected) {
        assertThat(table.getReadOnlySegment().mismatch(expected.getReadOnlySegment()))
                .as("the first difference in %s", table.getName())
                .isEqualTo(-1);
    }

    private ServerInstance getInstance(SimulatedNode machine) {
        return cluster.nodes.findServer(machine).getInstance();
    }
}

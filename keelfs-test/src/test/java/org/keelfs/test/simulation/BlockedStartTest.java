package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Empty;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelfs.journal.JournalSettings;
import org.keelfs.journal.node.JournalNode;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.CallbackReply;
import org.keelfs.metadata.admin.Operator;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.admin.proto.ServerStatus;
import org.keelfs.metadata.admin.proto.StatusRequest;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.server.MetadataServer;
import org.keelfs.metadata.server.ServerInstance;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.SimulatedNode;

/** Starts that cannot succeed until an operator acts. */
class BlockedStartTest {
    private final ScriptedCluster cluster =
            new ScriptedCluster(1, 3, Map.of(JournalSettings.SEGMENT_SIZE.name(), "2KiB"));

    @Test
    void newNamespaceRefusesChangesWhileTheStorageNodesHoldAnother() throws IOException {
        cluster.writeFile("/file", 3);
        cluster.runSeconds(2);
        formatJournalAgain();
        cluster.runSeconds(60);
        assertThatThrownBy(() -> createDirectory("/lost")).hasMessageContaining("3 storage nodes hold another");
        assertBlocker("foreign_namespace", "backup restore");

        cluster.nodes.storageMachines.forEach(SimulatedNode::crash);
        cluster.runSeconds(60);
        assertThat(cluster.getStatus().getSafeMode()).isTrue();

        cluster.changeSafeMode(SafeModeRequest.Action.LEAVE);
        createDirectory("/accepted");
        assertThat(cluster.getStatus().getBlockersList()).isEmpty();
    }

    @Test
    void newNamespaceRefusesChangesUntilAStorageNodeRegisters() throws IOException {
        cluster.nodes.storageMachines.forEach(cluster.simulation.getNetwork()::isolate);
        formatJournalAgain();
        cluster.runSeconds(60);

        assertThatThrownBy(() -> createDirectory("/lost")).hasMessageContaining("first storage node");

        cluster.changeSafeMode(SafeModeRequest.Action.LEAVE);
        cluster.restartServers();
        cluster.runSeconds(10);
        createDirectory("/accepted");
    }

    @Test
    void newNamespaceAcceptsChangesOnceMostStorageNodesHaveNewVolumes() throws IOException {
        formatJournalAgain();
        for (int index = 0; index < 2; index++) {
            cluster.runSeconds(10);
            assertBlocker("foreign_namespace", "new volumes");
            SimulatedNode node = cluster.getStorageNode(index);
            node.crash();
            node.getDisk().erase();
            cluster.nodes.formatVolumes(node);
            cluster.nodes.startNode(node);
        }
        cluster.runSeconds(10);
        cluster.assertReplicas(cluster.writeFile("/file", 2), 2, ScriptedCluster.BLOCK_LENGTH);
    }

    @Test
    void damagedCheckpointsAreRetriedRarelyAndNamed() throws IOException {
        writeCheckpointsAndTrimLog();
        cluster.nodes.machines.forEach(SimulatedNode::crash);
        Map<SimulatedNode, Map<Path, byte[]>> intactChunks = new HashMap<>();
        for (SimulatedNode machine : cluster.nodes.machines) {
            intactChunks.put(machine, new HashMap<>());
            for (Path file : machine.getDisk().findFiles(SimulatedCluster.DATA_DIRECTORY)) {
                if (file.toString().endsWith(".chunk") || file.toString().contains("checkpoint-cache")) {
                    intactChunks.get(machine).put(file, machine.getDisk().readAllBytes(file));
                    machine.getDisk().corrupt(file, machine.getDisk().getSize(file) - 1);
                }
            }
        }
        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(60);

        Set<ServerInstance> instances = new HashSet<>();
        int unreachableSampleCount = 0;
        for (int sampleIndex = 0; sampleIndex < 240; sampleIndex++) {
            cluster.simulation.runFor(Duration.ofMillis(250));
            instances.add(getFirstServer().getInstance());
            assertBlocker("unloadable_checkpoints", "backup restore");
            unreachableSampleCount +=
                    getFirstStatus().getJournalNodes(0).getState().equals("UNREACHABLE") ? 1 : 0;
        }
        assertThat(instances).hasSizeLessThanOrEqualTo(4);
        assertThat(unreachableSampleCount).isLessThanOrEqualTo(3);

        for (SimulatedNode machine : cluster.nodes.journalMachines) {
            for (Map.Entry<Path, byte[]> chunk : intactChunks.get(machine).entrySet()) {
                machine.getDisk().replaceFile(chunk.getKey(), chunk.getValue());
            }
        }
        cluster.runSeconds(70);
        assertThat(getFirstStatus().getBlockersList()).isEmpty();
        assertThat(cluster.getStatus().getInodeCount()).isEqualTo(301);
    }

    @Test
    void checkpointRequestFailsWhileTheServersDiskHangs() {
        cluster.awaitActiveServer().stallWorkerPool("checkpoint-write", Duration.ofSeconds(45));

        var request = cluster.submitAdmin(AdminOperation.CHECKPOINT, Empty.getDefaultInstance());
        cluster.runSeconds(40);

        assertThat(request).isCompletedExceptionally();
        assertThat(request.exceptionNow()).hasMessageContaining("admin failover");
        cluster.runSeconds(10);
        assertThat(cluster.callAdmin(AdminOperation.CHECKPOINT, Empty.getDefaultInstance())
                        .getTransactionId())
                .isPositive();
    }

    @Test
    void writesACheckpointWhileEveryServerDiskIsFull() {
        writeCheckpointsAndTrimLog();
        createDirectory("/directory");
        cluster.nodes.serverMachines.forEach(
                machine -> machine.getDisk().setCapacity(SimulatedCluster.DATA_DIRECTORY, 0));

        var request = cluster.submitAdmin(AdminOperation.CHECKPOINT, Empty.getDefaultInstance());
        cluster.runSeconds(40);

        assertThat(request).isCompletedWithValueMatching(result -> result.getTransactionId() > 0);

        // These checkpoints have no cached chunk to build on, and the log before them is trimmed.
        for (int index = 0; index < 2; index++) {
            IntStream.range(100 * index, 100 * index + 100).forEach(number -> createDirectory("/later-" + number));
            cluster.callAdmin(AdminOperation.CHECKPOINT, Empty.getDefaultInstance());
            cluster.runSeconds(10);
        }
        long inodeCount = cluster.getStatus().getInodeCount();
        cluster.restartServers();
        assertThat(cluster.getStatus().getInodeCount()).isEqualTo(inodeCount);
    }

    @Test
    void emptyJournalNodeThatOnlyServersReachCatchesUp() {
        writeCheckpointsAndTrimLog();
        List<SimulatedNode> machines = cluster.nodes.journalMachines;
        machines.get(2).crash();
        machines.get(2).getDisk().erase();
        cluster.simulation.getNetwork().partition(machines.subList(0, 2), machines.subList(2, 3));
        cluster.nodes.startNode(machines.get(2));
        cluster.runSeconds(30);

        assertThat(cluster.getStatus().getJournalNodes(2).getState()).isEqualTo("VOTING");
        machines.getFirst().crash();
        createDirectory("/committed-with-the-third-node");
    }

    @Test
    void checkpointOfTheActiveServerUnblocksAStandby() throws IOException {
        writeCheckpointsAndTrimLog();
        SimulatedNode standby = cluster.nodes.serverMachines.getFirst();
        standby.crash();
        standby.getDisk().erase();
        cluster.awaitActiveServer();
        for (SimulatedNode machine : cluster.nodes.journalMachines) {
            for (Path file : machine.getDisk().findFiles(SimulatedCluster.DATA_DIRECTORY)) {
                if (file.toString().endsWith(".chunk")) {
                    machine.getDisk().corrupt(file, machine.getDisk().getSize(file) - 1);
                }
            }
        }
        cluster.nodes.startNode(standby);
        cluster.runSeconds(60);
        assertBlocker("unloadable_checkpoints", "admin checkpoint");

        cluster.callAdmin(AdminOperation.CHECKPOINT, Empty.getDefaultInstance());
        cluster.runSeconds(10);
        assertThat(getFirstStatus().getBlockersList()).isEmpty();
        assertThat(getFirstStatus().getInodeCount()).isEqualTo(301);
    }

    @Test
    void waitForUnverifiedJournalNodesNamesTrustJournal() {
        cluster.nodes.machines.forEach(SimulatedNode::crash);
        cluster.nodes.journalMachines.subList(0, 2).forEach(cluster.nodes::startNode);
        cluster.nodes.startNode(cluster.nodes.serverMachines.getFirst());
        cluster.runSeconds(30);
        assertBlocker("unverified_journal", "trust-journal");

        cluster.nodes.startNode(cluster.nodes.serverMachines.getLast());
        cluster.runSeconds(30);
        assertThat(getFirstStatus().getActive()).isNotEmpty();
        assertThat(getFirstStatus().getBlockersList()).isEmpty();
    }

    /** The standby obtains two promises, and cannot save the watermark that it needs without the third. */
    @Test
    void statusNamesNoCandidateAsTheActiveServer() {
        SimulatedNode first = cluster.nodes.serverMachines.getFirst();
        SimulatedNode candidate = cluster.nodes.serverMachines.getLast();
        cluster.nodes.journalMachines.getLast().crash();
        cluster.runSeconds(3);
        long epoch = getFirstStatus().getEpoch();
        candidate.stallWorkerPool("journal-watermark", Duration.ofHours(1));
        first.crash();
        cluster.runSeconds(1);

        cluster.nodes.startNode(first);
        cluster.simulation.runFor(Duration.ofMillis(500));

        assertThat(cluster.nodes.findServer(candidate).getInstance().isActive()).isFalse();
        assertThat(getFirstStatus().getEpoch()).isGreaterThan(epoch);
        assertThat(getFirstStatus().getActive()).isEmpty();
    }

    @Test
    void majorityOfEmptyJournalNodesNamesARestore() {
        cluster.nodes.machines.forEach(SimulatedNode::crash);
        cluster.nodes
                .journalMachines
                .subList(0, 2)
                .forEach(machine -> machine.getDisk().erase());

        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(30);

        assertBlocker("lost_journal", "backup restore");
    }

    @Test
    void intactJournalElectsServersThatRanOnAnOldCopyOfIt() {
        List<SimulatedDisk.Snapshot> oldDisks = createJournalSnapshots();
        createDirectory("/first");
        createDirectory("/second");
        cluster.runSeconds(3);
        List<SimulatedDisk.Snapshot> currentDisks = createJournalSnapshots();
        cluster.nodes.serverMachines.forEach(SimulatedNode::crash);
        cluster.nodes.serverMachines.forEach(machine -> machine.getDisk().erase());
        restartOnJournalDisks(oldDisks);
        assertThat(getFirstStatus().getSafeMode()).isTrue();

        restartOnJournalDisks(currentDisks);

        assertThat(getFirstStatus().getActive()).isNotEmpty();
        assertThat(getFirstStatus().getInodeCount()).isEqualTo(3);
        assertThat(getFirstStatus().getSafeMode()).isFalse();
    }

    @Test
    void intactJournalLeavesSafeModeAfterSeveralElectionsOnAnOldCopyOfIt() {
        List<SimulatedDisk.Snapshot> oldDisks = createJournalSnapshots();
        createDirectory("/first");
        cluster.runSeconds(3);
        List<SimulatedDisk.Snapshot> currentDisks = createJournalSnapshots();
        cluster.nodes.serverMachines.forEach(SimulatedNode::crash);
        cluster.nodes.serverMachines.forEach(machine -> machine.getDisk().erase());
        restartOnJournalDisks(oldDisks);
        for (int restartCount = 0; restartCount < 5; restartCount++) {
            cluster.restartServers();
            cluster.runSeconds(5);
        }

        restartOnJournalDisks(currentDisks);

        assertThat(getFirstStatus().getSafeMode()).isFalse();
    }

    @Test
    void standbyThatReloadsPastAnOverrideDeletesItsRollbackMarker() throws IOException {
        List<SimulatedDisk.Snapshot> oldDisks = createJournalSnapshots();
        createDirectory("/first");
        createDirectory("/second");
        cluster.runSeconds(3);
        cluster.nodes.serverMachines.forEach(SimulatedNode::crash);
        cluster.nodes.serverMachines.forEach(machine -> machine.getDisk().erase());
        restartOnJournalDisks(oldDisks);
        SimulatedNode standby = cluster.nodes.serverMachines.getLast();
        Path marker = SimulatedCluster.DATA_DIRECTORY.resolve("rolled-back");
        assertThat(standby.getDisk().exists(marker)).isTrue();
        standby.pause();
        cluster.runSeconds(15);
        cluster.changeSafeMode(SafeModeRequest.Action.OVERRIDE_ROLLBACK);
        cluster.runSeconds(1);
        writeCheckpointsAndTrimLog();

        standby.resume();
        cluster.runSeconds(30);

        assertThat(standby.getDisk().exists(marker)).isFalse();
    }

    private List<SimulatedDisk.Snapshot> createJournalSnapshots() {
        return cluster.nodes.journalMachines.stream()
                .map(machine -> machine.getDisk().createSnapshot())
                .toList();
    }

    private void restartOnJournalDisks(List<SimulatedDisk.Snapshot> disks) {
        cluster.nodes.serverMachines.forEach(SimulatedNode::crash);
        cluster.nodes.journalMachines.forEach(SimulatedNode::crash);
        for (int index = 0; index < disks.size(); index++) {
            cluster.nodes.journalMachines.get(index).getDisk().restore(disks.get(index));
        }
        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(15);
    }

    private void writeCheckpointsAndTrimLog() {
        for (int index = 0; index < 300; index++) {
            createDirectory("/directory-" + index);
            if (index % 100 == 99) {
                cluster.callAdmin(AdminOperation.CHECKPOINT, Empty.getDefaultInstance());
                cluster.runSeconds(10);
            }
        }
    }

    private void formatJournalAgain() throws IOException {
        cluster.nodes.machines.forEach(SimulatedNode::crash);
        cluster.nodes.serverMachines.forEach(machine -> machine.getDisk().erase());
        for (SimulatedNode machine : cluster.nodes.journalMachines) {
            machine.getDisk().erase();
            JournalNode.format(
                    machine.start(),
                    cluster.nodes.configuration,
                    cluster.nodes.journalMachines.indexOf(machine),
                    SimulatedCluster.DATA_DIRECTORY);
            machine.crash();
        }
        cluster.nodes.startStoppedNodes();
    }

    private void createDirectory(String path) {
        cluster.call(new ClientRequest.Mkdirs(path, 0755, true));
    }

    private void assertBlocker(String expectedName, String expectedRemedy) {
        assertThat(getFirstStatus().getBlockersList()).singleElement().satisfies(blocker -> {
            assertThat(blocker.getName()).isEqualTo(expectedName);
            assertThat(blocker.getRemedy()).contains(expectedRemedy);
        });
    }

    private MetadataServer getFirstServer() {
        return cluster.nodes.findServer(cluster.nodes.serverMachines.getFirst());
    }

    private ServerStatus getFirstStatus() {
        CompletableFuture<ServerStatus> status = new CompletableFuture<>();
        getFirstServer()
                .getAdminService()
                .submit(
                        Operator.OBSERVER,
                        AdminOperation.STATUS,
                        StatusRequest.getDefaultInstance(),
                        new CallbackReply<>(status::complete, status::completeExceptionally));
        return cluster.simulation.awaitResult(status);
    }
}

package org.keelfs.test.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.report.proto.DataPathStatus;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.proto.Blocker;
import org.keelfs.metadata.admin.proto.FsckRequest;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.sim.SimulatedDisk;
import org.keelfs.sim.SimulatedNode;
import org.keelfs.storage.replica.ReplicaStore;
import org.keelfs.storage.replica.ReplicaWriter;
import org.keelfs.test.simulation.ScriptedCluster.OpenFile;

/** Which answers let a recovery close a block, and what happens to saved bytes when there are too few. */
class RecoveryEvidenceTest {
    private static final String GO_CLIENT = "go-hdfs-1";
    private static final String RUST_CLIENT = "hdfs_native_client-1";

    private ScriptedCluster cluster;
    private OpenFile file;
    private long blockId;
    private long stamp;

    @BeforeEach
    void startCluster() {
        cluster = new ScriptedCluster(1, 5, Map.of());
        file = cluster.createFile("/file", 3, 0, 1, 2);
        blockId = file.block().blockId();
        stamp = file.block().generation();
    }

    @Test
    void keepsABlockWhoseOnlyReplicaFailsVerificationUntilItIsReinstated() throws IOException {
        SimulatedNode holder = cluster.getStorageNode(0);
        cluster.writeReplica(holder, file.block(), 1400).sync();
        cluster.corruptReplica(holder, blockId);

        assertRecoveryBlocked("corrupt replica");
        try (DiskFile replicaFile =
                holder.getDisk().open(cluster.getReplicaFile(holder, blockId), Disk.OpenMode.WRITE)) {
            ByteBuffer lastByte = ByteBuffer.wrap(ScriptedCluster.createContents(blockId, 1400), 1399, 1);
            replicaFile.write(lastByte, replicaFile.getSize() - 1);
        }
        cluster.runSeconds(60);

        cluster.assertClosedWithLength("/file", 1400);
        assertThat(cluster.getStatus().getBlockersList()).isEmpty();
    }

    @Test
    void closesShortOfTheRecordedLengthOnlyWhenTheOperatorAcceptsTheLoss() throws IOException {
        for (SimulatedNode member : file.members()) {
            ReplicaWriter writer = cluster.writeReplica(member, file.block(), 1400);
            writer.sync();
        }
        cluster.call(new ClientRequest.Fsync("/file", 0, ScriptedCluster.WRITER, 1400));
        for (SimulatedNode member : file.members()) {
            cluster.getStore(member).deleteReplica(blockId, stamp);
            cluster.writeReplica(member, file.block(), 700).sync();
            restartNode(member);
        }

        assertRecoveryBlocked("recorded 1400 bytes");
        acceptLoss();

        cluster.assertClosedWithLength("/file", 700);
    }

    @Test
    void staysOpenWhileACorruptReplicaIsLongerThanTheOnlyUsableOne() throws IOException {
        writeRestartedAndCorruptReplicas(700, 1400);

        assertRecoveryBlocked("corrupt replica");
    }

    @Test
    void staysOpenWhileTheHeaderOfTheLongestReplicaIsUnreadable() throws IOException {
        cluster.writeReplica(cluster.getStorageNode(0), file.block(), 700).sync();
        restartNode(cluster.getStorageNode(0));
        SimulatedNode holder = cluster.getStorageNode(1);
        ReplicaWriter writer = cluster.writeReplica(holder, file.block(), 700);
        writer.sync();
        ScriptedCluster.writeBytes(writer, blockId, 1400);
        writer.sync();
        byte[] intact = holder.getDisk().readAllBytes(cluster.getReplicaFile(holder, blockId));
        holder.getDisk().replaceFile(cluster.getReplicaFile(holder, blockId), new byte[intact.length]);
        restartNode(holder);

        assertRecoveryBlocked("corrupt replica");
        holder.getDisk().replaceFile(cluster.getReplicaFile(holder, blockId), intact);
        cluster.runSeconds(60);

        cluster.assertClosedWithLength("/file", 1400);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void closesOnTwoRestartedMembersWhileTheFileOfTheThirdIsUnreadable(boolean syncOnFlush) throws IOException {
        ScriptedCluster damaged = new ScriptedCluster(1, 5, Map.of("transfer.sync-on-flush", "" + syncOnFlush));
        OpenFile written = damaged.createFile("/file", 3, 0, 1, 2);
        for (SimulatedNode member : written.members()) {
            damaged.writeReplica(member, written.block(), 1400).sync();
        }
        restartWithUnreadableFile(damaged, written);

        damaged.call(new ClientRequest.RecoverLease("/file", "other"));
        damaged.runSeconds(15);

        damaged.assertClosedWithLength("/file", 1400);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void staysOpenWhileTheFileOfTheOnlyReplicaIsUnreadable(boolean syncOnFlush) throws IOException {
        ScriptedCluster damaged = new ScriptedCluster(1, 5, Map.of("transfer.sync-on-flush", "" + syncOnFlush));
        OpenFile written = damaged.createFile("/file", 3, 0, 1, 2);
        damaged.writeReplica(damaged.getStorageNode(0), written.block(), 1400).sync();
        restartWithUnreadableFile(damaged, written);

        damaged.call(new ClientRequest.RecoverLease("/file", "other"));
        damaged.runSeconds(15);
        assertThat(damaged.getStatus().getBlockersList())
                .map(Blocker::getCause)
                .anyMatch(cause -> cause.contains("corrupt replica"));
        damaged.getStorageNode(0).getDisk().clearFaults();
        damaged.runSeconds(60);

        damaged.assertClosedWithLength("/file", 1400);
    }

    @Test
    void closesOnOneRestartedMemberIfTheCorruptReplicaIsNoLonger() throws IOException {
        writeRestartedAndCorruptReplicas(1400, 1400);

        runRecovery();

        cluster.assertClosedWithLength("/file", 1400);
    }

    /** The state after a restore of metadata in which the block was still open, until an operator accepts it. */
    @Test
    void recoversABlockThatWasFinalizedAndMovedOffItsMembers() throws IOException {
        cluster.call(new ClientRequest.Fsync("/file", 0, ScriptedCluster.WRITER, 700));
        for (int index : List.of(3, 4)) {
            cluster.writeReplica(cluster.getStorageNode(index), file.block(), 1400)
                    .finalizeReplica();
        }
        cluster.runSeconds(1);

        runRecovery();

        cluster.assertClosedWithLength("/file", 1400);
        cluster.assertReplicas(blockId, 3, 1400);
    }

    @Test
    void keepsTheSavedLengthOfAnAppendedBlockThatTheOperatorGivesUp() throws IOException {
        startAppend(GO_CLIENT);
        for (SimulatedNode member : file.members()) {
            cluster.getStore(member).deleteReplica(blockId, stamp);
        }

        assertRecoveryBlocked("recorded 700 bytes");
        acceptLoss();

        cluster.assertClosedWithLength("/file", 700);
    }

    @Test
    void distrustsAnOldDiskFromBeforeAnAppendWithoutANewStamp() throws IOException {
        startAppend(GO_CLIENT);
        for (int index : List.of(1, 2)) {
            appendAndSync(cluster.getStorageNode(index));
            cluster.getStorageNode(index).crash();
        }
        restartNode(cluster.getStorageNode(0));

        assertRecoveryWaitsForStoppedMembers();
    }

    @Test
    void closesAnUnusedAppendOnOneMemberThatHasNotRestarted() throws IOException {
        startAppend(GO_CLIENT);
        cluster.getStorageNode(1).crash();
        cluster.getStorageNode(2).crash();

        runRecovery();

        cluster.assertClosedWithLength("/file", 700);
    }

    @Test
    void closesAnUnusedAppendOnOneMemberThatRestartedJustBeforeIt() throws IOException {
        cluster.finishFile(file, file.members(), 700);
        restartNode(cluster.getStorageNode(0));
        cluster.call(new ClientRequest.Append("/file", GO_CLIENT, false));
        restartNode(cluster.getStorageNode(1));
        cluster.failOver();
        cluster.runSeconds(5);

        cluster.getStorageNode(1).crash();
        cluster.getStorageNode(2).crash();
        assertThat(cluster.call(new ClientRequest.GetFileInfo("/file", false, false, true))
                        .orElseThrow()
                        .length())
                .isEqualTo(700);
        runRecovery();

        cluster.assertClosedWithLength("/file", 700);
    }

    @Test
    void closesAnUnusedAppendOnTwoRestartedMembersOnceTheThirdIsLost() throws IOException {
        startAppend(GO_CLIENT);
        file.members().forEach(this::restartNode);
        cluster.killAndDeclareLost(cluster.getStorageNode(2));

        runRecovery();

        cluster.assertClosedWithLength("/file", 700);
    }

    @Test
    void closesAnUnusedAppendOnTwoRestartedMembers() throws IOException {
        ScriptedCluster restarted = new ScriptedCluster(1, 5, Map.of());
        restarted.writeFile("/file", 3, 0, 1, 2);
        restarted.getStorageNode(0).crash();
        restarted.getStorageNode(1).crash();
        restarted.nodes.startStoppedNodes();
        restarted.runSeconds(5);
        restarted.call(new ClientRequest.Append("/file", GO_CLIENT, false));
        restarted.getStorageNode(2).crash();

        restarted.call(new ClientRequest.RecoverLease("/file", "other"));
        restarted.runSeconds(15);

        restarted.assertClosedWithLength("/file", ScriptedCluster.BLOCK_LENGTH);
    }

    @Test
    void distrustsTwoOldDisksFromBeforeAnAppend() throws IOException {
        ScriptedCluster restarted = new ScriptedCluster(1, 5, Map.of());
        restarted.writeFile("/file", 3, 0, 1, 2);
        BlockVersion block = restarted
                .call(new ClientRequest.Append("/file", GO_CLIENT, false))
                .lastBlock()
                .block();
        ReplicaWriter writer = restarted
                .getStore(restarted.getStorageNode(2))
                .resumeReplica(block.blockId(), block.generation(), block.generation(), block.length(), block.length());
        ScriptedCluster.writeBytes(writer, block.blockId(), 2 * ScriptedCluster.BLOCK_LENGTH);
        writer.sync();
        List.of(0, 1, 2).forEach(index -> restarted.getStorageNode(index).crash());
        restarted.nodes.startNode(restarted.getStorageNode(0));
        restarted.nodes.startNode(restarted.getStorageNode(1));
        restarted.runSeconds(5);

        restarted.call(new ClientRequest.RecoverLease("/file", "other"));
        restarted.runSeconds(15);
        restarted.nodes.startStoppedNodes();
        restarted.runSeconds(15);

        restarted.assertClosedWithLength("/file", 2 * ScriptedCluster.BLOCK_LENGTH);
    }

    @Test
    void closesAnUnusedAppendOnMembersWhoseVolumesReturnedBeforeIt() throws IOException {
        interruptVolumesOfLaterMembers();
        startAppend(GO_CLIENT);
        cluster.getStorageNode(0).crash();

        runRecovery();

        assertThat(cluster.call(new ClientRequest.IsFileClosed("/file")))
                .as("closes an unused append on members whose volumes returned before it")
                .isTrue();
    }

    @Test
    void distrustsMembersWhoseVolumesReturnedBothBeforeAndAfterAnAppend() throws IOException {
        interruptVolumesOfLaterMembers();
        startAppend(GO_CLIENT);
        appendAndSync(cluster.getStorageNode(0));
        interruptVolumesOfLaterMembers();
        cluster.getStorageNode(0).crash();

        assertRecoveryWaitsForStoppedMembers();
    }

    @Test
    void distrustsTwoOldDisksFromBeforeAnAppendWithoutANewStamp() throws IOException {
        startAppend(GO_CLIENT);
        appendAndSync(cluster.getStorageNode(2));
        cluster.getStorageNode(2).crash();
        restartNode(cluster.getStorageNode(0));
        restartNode(cluster.getStorageNode(1));

        assertRecoveryWaitsForStoppedMembers();
    }

    @Test
    void staysOpenWhileEveryMemberOfAnAppendIsCorruptAndOnlyOtherHoldersAreUsable() throws IOException {
        cluster.call(new ClientRequest.SetReplication("/file", 4));
        cluster.writeReplica(cluster.getStorageNode(3), file.block(), 700).finalizeReplica();
        cluster.finishFile(file, file.members(), 700);
        cluster.runSeconds(1);
        cluster.getStorageNode(2).crash();
        cluster.getStorageNode(3).crash();
        cluster.runSeconds(1);
        cluster.call(new ClientRequest.Append("/file", GO_CLIENT, false));
        for (int index : List.of(0, 1)) {
            appendAndSync(cluster.getStorageNode(index));
            cluster.corruptReplica(cluster.getStorageNode(index), blockId);
        }
        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(3);

        assertRecoveryBlocked("corrupt replica");
    }

    @Test
    void ignoresTheBufferedLengthThatARustWriterSendsWithItsPipeline() throws IOException {
        startAppend(RUST_CLIENT);
        ClientRequest.UpdatePipeline update = prepareRustUpdate(5000);
        for (SimulatedNode member : file.members()) {
            ScriptedCluster.writeBytes(resumeReplica(member, update.newBlock().generation()), blockId, 1400);
        }
        cluster.runSeconds(1);
        cluster.call(update);

        runRecovery();

        cluster.assertClosedWithLength("/file", 1400);
    }

    @Test
    void refusesTheStampOfARustWriterWhoseSetupFailed() throws IOException {
        startAppend(RUST_CLIENT);

        assertThatThrownBy(() -> cluster.call(prepareRustUpdate(700))).hasMessageContaining("Only 0 pipeline members");
        runRecovery();

        cluster.assertClosedWithLength("/file", 700);
    }

    @Test
    void doesNotRecordALengthOfThePreviousBlockForTheNextOne() throws IOException {
        LocatedBlock next = addSecondBlock();
        assertThat(recordFlush(1300)).isEqualTo(1400);

        for (NodeLocation member : next.nodes()) {
            cluster.writeReplica(cluster.simulation.getNode(member.name()), next.block(), 500)
                    .markAcknowledged(300);
        }
        cluster.simulation.getNode(next.nodes().getFirst().name()).pause();

        assertThat(recordFlush(200)).isEqualTo(1400 + 200);
        assertThat(recordFlush(1300)).isEqualTo(1400 + 300);
    }

    @Test
    void doesNotRecordALengthOfThePreviousBlockForTheNewBlockOfAnAppend() throws IOException {
        cluster.finishFile(file, file.members(), 1400);
        cluster.call(new ClientRequest.Append("/file", ScriptedCluster.WRITER, true));
        LocatedBlock next = cluster.call(new ClientRequest.AddBlock(
                "/file", 0, ScriptedCluster.WRITER, new BlockVersion(blockId, stamp, 1400), List.of()));
        for (NodeLocation member : next.nodes()) {
            cluster.writeReplica(cluster.simulation.getNode(member.name()), next.block(), 10)
                    .markAcknowledged(10);
        }

        assertThat(recordFlush(1400)).isEqualTo(1400 + 10);
    }

    @Test
    void recordsNoLengthOfThePreviousBlockAfterTheMembersHaveRestarted() throws IOException {
        LocatedBlock next = addSecondBlock();
        for (NodeLocation location : next.nodes()) {
            SimulatedNode member = cluster.simulation.getNode(location.name());
            cluster.writeReplica(member, next.block(), 300).sync();
            restartNode(member);
        }

        assertThat(recordFlush(1300)).isEqualTo(1400 + 300);
    }

    @Test
    void recordsNoLengthForALaterBlockUntilAMemberAnswers() throws IOException {
        LocatedBlock next = addSecondBlock();
        List<SimulatedNode> members = next.nodes().stream()
                .map(member -> cluster.simulation.getNode(member.name()))
                .toList();
        for (SimulatedNode member : members) {
            cluster.writeReplica(member, next.block(), 300).markAcknowledged(300);
            member.pause();
        }

        assertThatThrownBy(() -> recordFlush(1300)).hasMessageContaining("No member of block");
        members.forEach(SimulatedNode::resume);

        assertThat(recordFlush(1300)).isEqualTo(1400 + 300);
    }

    @Test
    void recordsNoLengthForALaterBlockWhileTheVolumesOfItsMembersAreOutOfService() throws IOException {
        LocatedBlock next = addSecondBlock();
        List<SimulatedNode> members = next.nodes().stream()
                .map(member -> cluster.simulation.getNode(member.name()))
                .toList();
        for (SimulatedNode member : members) {
            ReplicaWriter writer = cluster.writeReplica(member, next.block(), 300);
            writer.sync();
            writer.markAcknowledged(300);
            SimulatedCluster.VOLUMES.forEach(volume -> member.getDisk().hangOperations(volume, 1));
        }
        cluster.runSeconds(20);

        assertThatThrownBy(() -> recordFlush(1300)).hasMessageContaining("No member of block");
        members.forEach(member -> member.getDisk().clearFaults());
        cluster.runSeconds(70);

        assertThat(recordFlush(1300)).isEqualTo(1400 + 300);
    }

    @Test
    void keepsTheOnlyRunningMemberReadableWhileNoNodeCanTakeASecondReplica() throws IOException {
        for (SimulatedNode member : file.members()) {
            ReplicaWriter writer = cluster.writeReplica(member, file.block(), 1400);
            writer.sync();
            writer.markAcknowledged(1400);
        }
        List.of(1, 2, 3, 4).forEach(index -> cluster.getStorageNode(index).crash());
        cluster.runSeconds(10);

        runRecovery();

        // A replica that is finalized under a recovery stamp gives readers no length without the other members.
        assertThat(cluster.getStore(cluster.getStorageNode(0))
                        .findReplica(blockId)
                        .generationStamp())
                .isEqualTo(stamp);
        assertThat(cluster.getStore(cluster.getStorageNode(0)).getVisibleLength(blockId, stamp))
                .hasValue(1400);
        cluster.nodes.startNode(cluster.getStorageNode(4));
        cluster.runSeconds(15);
        cluster.assertClosedWithLength("/file", 1400);
    }

    /** The disk of a member has moved to node 3. It may be an old copy, so the operator decides. */
    @Test
    void closesAtAnOpenReplicaOutsideThePipelineOnceTheLossIsAccepted() throws IOException {
        try (ReplicaWriter writer = cluster.writeReplica(cluster.getStorageNode(3), file.block(), 1400)) {
            writer.sync();
        }
        cluster.killAndDeclareLost(file.members().toArray(SimulatedNode[]::new));
        assertRecoveryBlocked("every pipeline member is lost");

        acceptLoss();

        cluster.assertClosedWithLength("/file", 1400);
        cluster.assertReplicas(blockId, 2, 1400);
    }

    @Test
    void commitsNoFinalizedReplicaThatWasLostWhileAnotherMemberHung() throws IOException {
        OpenFile pair = cluster.createFile("/pair", 2, 3, 4);
        long pairBlockId = pair.block().blockId();
        for (SimulatedNode member : pair.members()) {
            cluster.writeReplica(member, pair.block(), 1400).sync();
        }
        SimulatedNode hungMember = cluster.getStorageNode(3);
        ReplicaStore finalizingStore = cluster.getStore(cluster.getStorageNode(4));
        hungMember.setWorkerDelay(Duration.ofMillis(200), Duration.ofMillis(201));
        cluster.call(new ClientRequest.RecoverLease("/pair", "other"));
        cluster.simulation.runUntil(
                () -> !cluster.getOrders(Order.KindCase.FINALIZE).isEmpty());
        hungMember.pause();
        cluster.runSeconds(1);

        finalizingStore.deleteReplica(
                pairBlockId, finalizingStore.findReplica(pairBlockId).generationStamp());
        cluster.getStorageNode(4).crash();
        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(15);
        hungMember.crash();
        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(30);

        cluster.assertClosedWithLength("/pair", 1400);
        cluster.assertReplicas(pairBlockId, 2, 1400);
    }

    @Test
    void keepsTheLongestMemberReadableWhileTheOtherRunningMemberIsFull() throws IOException {
        ReplicaWriter writer = cluster.writeReplica(cluster.getStorageNode(0), file.block(), 1400);
        writer.sync();
        writer.markAcknowledged(700);
        SimulatedNode fullMember = cluster.getStorageNode(1);
        cluster.writeReplica(fullMember, file.block(), 700).sync();
        fullMember.getDisk().setCapacity(SimulatedCluster.DATA_DIRECTORY, 0);
        List.of(2, 3, 4).forEach(index -> cluster.getStorageNode(index).crash());
        cluster.runSeconds(10);

        runRecovery();

        assertThat(cluster.getStore(cluster.getStorageNode(0))
                        .findReplica(blockId)
                        .generationStamp())
                .isEqualTo(stamp);
        fullMember.getDisk().setCapacity(SimulatedCluster.DATA_DIRECTORY, 1L << 40);
        cluster.runSeconds(15);
        cluster.assertClosedWithLength("/file", 1400);
    }

    @Test
    void doesNotCloseAGoWritersBlockAtALengthThatNoReplicaHas() throws IOException {
        startAppend(GO_CLIENT);

        assertThatThrownBy(() -> cluster.call(createGoAddBlock(1400)))
                .hasMessageContaining("too few reported replicas");
        runRecovery();

        cluster.assertClosedWithLength("/file", 700);
    }

    @Test
    void holdsTheNextBlockOfAGoWriterUntilThePreviousOneIsReported() throws IOException {
        startAppend(GO_CLIENT);
        CompletableFuture<LocatedBlock> addition = cluster.submitCall(createGoAddBlock(1400));
        cluster.runSeconds(1);
        assertThat(addition).isNotDone();

        for (SimulatedNode member : file.members()) {
            ReplicaWriter writer = resumeReplica(member, stamp);
            ScriptedCluster.writeBytes(writer, blockId, 1400);
            writer.finalizeReplica();
        }

        assertThat(cluster.simulation.awaitResult(addition).offset()).isEqualTo(1400);
    }

    @Test
    void copiesNoUnreportedReplicaAfterAnEmptyAppend() throws IOException {
        startAppendWithUnreportedHolder();

        closeEmptyAppend();

        cluster.assertOrderCounts(0, 0);
    }

    @Test
    void copiesNoUnreportedReplicaAfterAnEmptyAppendThatIsOpenInACheckpoint() throws IOException {
        ScriptedCluster checkpointed = new ScriptedCluster(1, 5, Map.of("checkpoint.interval-records", "10"));
        OpenFile appended = checkpointed.createFile("/file", 3, 0, 1, 2);
        checkpointed.finishFile(appended, appended.members(), 700);
        checkpointed.runSeconds(1);
        checkpointed.getStorageNode(2).crash();
        checkpointed.runSeconds(1);
        BlockVersion lastBlock = checkpointed
                .call(new ClientRequest.Append("/file", GO_CLIENT, false))
                .lastBlock()
                .block();
        for (int index = 0; index < 20; index++) {
            checkpointed.writeFile("/other-" + index, 1, 3);
        }
        checkpointed.runSeconds(30);
        checkpointed.restartServers();
        checkpointed.runSeconds(10);

        checkpointed.call(new ClientRequest.Complete("/file", 0, GO_CLIENT, lastBlock));
        checkpointed.runSeconds(20);

        checkpointed.assertOrderCounts(0, 0);
    }

    @Test
    void replacesOnlyTheReplicaThatWasLostDuringAnEmptyAppend() throws IOException {
        cluster.call(new ClientRequest.SetReplication("/file", 4));
        cluster.writeReplica(cluster.getStorageNode(3), file.block(), 700).finalizeReplica();
        startAppendWithUnreportedHolder();
        cluster.killAndDeclareLost(cluster.getStorageNode(3));

        closeEmptyAppend();

        cluster.assertOrderCounts(1, 0);
    }

    @Test
    void keepsReplicasCurrentWhenAnAppendIsSetUpAfterItsClose() throws IOException {
        startAppend(GO_CLIENT);
        closeEmptyAppend();

        for (SimulatedNode member : file.members()) {
            resumeReplica(member, stamp).close();
        }
        cluster.runSeconds(5);

        cluster.assertReplicas(blockId, 3, 700);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leavesAHolderWithAnAbsentVolumeOutOfAGoAppend(boolean restartsNode) throws IOException {
        cluster.finishFile(file, file.members(), 700);
        cluster.runSeconds(1);
        SimulatedNode holder = cluster.getStorageNode(2);
        Path replicaFile = cluster.getReplicaFile(holder, blockId);
        Path volume = SimulatedCluster.VOLUMES.stream()
                .filter(replicaFile::startsWith)
                .findFirst()
                .orElseThrow();
        if (restartsNode) {
            holder.crash();
            holder.getDisk().erase(volume);
            cluster.nodes.startNode(holder);
        } else {
            holder.getDisk().hangOperations(volume, 1);
        }
        cluster.runSeconds(30);

        assertThat(cluster.call(new ClientRequest.Append("/file", GO_CLIENT, false))
                        .lastBlock()
                        .nodes())
                .map(NodeLocation::name)
                .containsExactlyInAnyOrder("storage-0", "storage-1");
    }

    @Test
    void leavesADeadHolderOutOfAGoAppend() throws IOException {
        cluster.finishFile(file, file.members(), 700);
        cluster.runSeconds(1);
        cluster.getStorageNode(2).crash();
        cluster.runSeconds(1);

        assertThat(cluster.call(new ClientRequest.Append("/file", GO_CLIENT, false))
                        .lastBlock()
                        .nodes())
                .map(NodeLocation::name)
                .containsExactlyInAnyOrder("storage-0", "storage-1");
        closeEmptyAppend();
        cluster.assertOrderCounts(0, 0);
    }

    @Test
    void refusesTheStampOfARustWriterThatOnlyOneMemberOfANewBlockHas() throws IOException {
        cluster.call(new ClientRequest.Create("/rust", 0644, RUST_CLIENT, true, false, true, 3, 1 << 20));
        LocatedBlock located = cluster.call(new ClientRequest.AddBlock("/rust", 0, RUST_CLIENT, null, List.of()));
        List<String> names = located.nodes().stream().map(NodeLocation::name).toList();
        BlockVersion renewed = cluster.call(new ClientRequest.UpdateBlockForPipeline(RUST_CLIENT, located.block()))
                .block();
        cluster.writeReplica(cluster.simulation.getNode(names.getFirst()), renewed, 700);
        cluster.writeReplica(cluster.simulation.getNode(names.getLast()), located.block(), 700);
        cluster.runSeconds(1);

        assertThatThrownBy(() ->
                        cluster.call(new ClientRequest.UpdatePipeline(RUST_CLIENT, located.block(), renewed, names)))
                .hasMessageContaining("Only 1 pipeline members");
    }

    /** Rust can commit such a stamp while the server has no report of the block. */
    @Test
    void keepsTheBytesOfANewBlockWhoseCommittedStampNoMemberHas() throws IOException {
        BlockVersion renewed = cluster.call(
                        new ClientRequest.UpdateBlockForPipeline(ScriptedCluster.WRITER, file.block()))
                .block();
        for (SimulatedNode member : file.members()) {
            cluster.writeReplica(member, file.block(), 700).sync();
        }
        cluster.call(new ClientRequest.UpdatePipeline(
                ScriptedCluster.WRITER, file.block(), renewed, List.of("storage-0", "storage-1")));

        runRecovery();

        cluster.assertClosedWithLength("/file", 700);
    }

    @Test
    void dropsAnUnwrittenBlockWithoutWaitingForADeadMember() {
        cluster.getStorageNode(0).crash();

        runRecovery();

        cluster.assertClosedWithLength("/file", 0);
    }

    @Test
    void refusesTheSetupOfADroppedBlockAfterItsMembersHaveRestarted() {
        runRecovery();
        file.members().forEach(this::restartNode);

        for (SimulatedNode member : file.members()) {
            assertThatThrownBy(() -> cluster.writeReplica(member, file.block(), 700))
                    .hasMessageContaining("may have been recovered");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {700, 1400})
    void repairsTheBlockOfAnIdleRustAppendAfterOneLoss(int length) throws IOException {
        writeIdleAppend(RUST_CLIENT, length);

        failVolumes(0);
        cluster.runSeconds(110);
        assertThat(cluster.call(new ClientRequest.IsFileClosed("/file"))).isFalse();
        cluster.runSeconds(30);

        cluster.assertClosedWithLength("/file", length);
        cluster.assertReplicas(blockId, 3, length);
    }

    @ParameterizedTest
    @ValueSource(strings = {GO_CLIENT, "DFSClient_1"})
    void repairsTheBlockOfAFailedWriterAfterOneLoss(String clientName) throws IOException {
        writeIdleAppend(clientName, 1400);

        failVolumes(0);
        cluster.runSeconds(140);

        cluster.assertClosedWithLength("/file", 1400);
        cluster.assertReplicas(blockId, 3, 1400);
    }

    @Test
    void repairsTheBlockOfAnUnusedAppendAfterOneLoss() throws IOException {
        startAppend(ScriptedCluster.WRITER);

        failVolumes(0);
        cluster.runSeconds(140);

        assertThat(cluster.getOrders(Order.KindCase.COPY))
                .as("repairs the block of an unused append after one loss")
                .isNotEmpty();
    }

    /** The lost member is cut off only from the metadata servers, so the pipeline still works. */
    @ParameterizedTest
    @ValueSource(strings = {GO_CLIENT, "DFSClient_1"})
    void keepsTheLeaseOfAWorkingPipelineWhoseMemberIsDeclaredLost(String clientName) throws IOException {
        writeIdleAppend(clientName, 1400);
        reportDataPath(DataPathStatus.newBuilder().addWrittenBlockIds(blockId).build());

        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(140);
        assertThat(cluster.getOrders(Order.KindCase.FENCE)).isEmpty();

        reportDataPath(DataPathStatus.getDefaultInstance());
        cluster.runSeconds(140);
        cluster.assertClosedWithLength("/file", 1400);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoversAGoAppendWhoseLengthNoReaderCanLearn(boolean losesThirdMember) throws IOException {
        startAppend(GO_CLIENT);
        if (!losesThirdMember) {
            appendAndSync(cluster.getStorageNode(0));
        }
        file.members().forEach(this::restartNode);
        if (losesThirdMember) {
            cluster.killAndDeclareLost(cluster.getStorageNode(0));
        }

        cluster.runSeconds(30);

        cluster.assertClosedWithLength("/file", losesThirdMember ? 700 : 1400);
    }

    @Test
    void recoversAnUnusedGoAppendWhoseOnlyOlderProcessHasLostItsVolume() throws IOException {
        startAppend(GO_CLIENT);
        restartNode(cluster.getStorageNode(1));
        restartNode(cluster.getStorageNode(2));

        SimulatedNode holder = cluster.getStorageNode(0);
        int volumeIndex = cluster.getStore(holder).findReplica(blockId).volumeIndex();
        holder.getDisk().failOperations(SimulatedCluster.VOLUMES.get(volumeIndex));
        cluster.runSeconds(60);
        assertThat(cluster.getOrders(Order.KindCase.FENCE)).isNotEmpty();
        // The volume can return with the append's bytes, until its absence timeout ends.
        cluster.runSeconds(630);

        cluster.assertClosedWithLength("/file", 700);
    }

    @Test
    void keepsTheLeaseOfAnUnusedGoAppendThroughARollingRestart() throws IOException {
        startAppend(GO_CLIENT);
        file.members().forEach(this::restartNode);
        cluster.getStorageNode(0).crash();
        cluster.runSeconds(30);
        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(30);

        assertThat(cluster.getOrders(Order.KindCase.FENCE)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"go-hdfs-1, 1", "DFSClient_1, 0"})
    void maintenanceForeseesThatTwoRestartedMembersCannotAnswerForAGoAppend(String clientName, int expectedCount)
            throws IOException {
        ScriptedCluster restarted = new ScriptedCluster(1, 5, Map.of());
        restarted.writeFile("/file", 3, 0, 1, 2);
        restarted.runSeconds(1);
        restarted.call(new ClientRequest.Append("/file", clientName, false));
        restarted.getStorageNode(0).crash();
        restarted.getStorageNode(1).crash();
        restarted.nodes.startStoppedNodes();
        restarted.runSeconds(5);

        restarted.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, restarted.getStorageNode(2));

        assertThat(restarted
                        .callAdmin(RepairOperations.FSCK_MAINTENANCE, FsckRequest.getDefaultInstance())
                        .getWaitingBlocks())
                .isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fsckCountsAnOpenBlockWithALostMemberAsUnreadableIfTheOthersHaveRestarted(boolean restartsOthers)
            throws IOException {
        for (SimulatedNode member : file.members()) {
            cluster.writeReplica(member, file.block(), 1400).sync();
        }
        if (restartsOthers) {
            restartNode(cluster.getStorageNode(1));
            restartNode(cluster.getStorageNode(2));
        }
        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(3);

        var report = cluster.callAdmin(RepairOperations.FSCK, FsckRequest.getDefaultInstance());

        assertThat(report.getWaitingBlocks()).isEqualTo(restartsOthers ? 1 : 0);
        assertThat(report.getLostBlocks()).isZero();
    }

    /** The state after a restore of metadata in which the block was still open. */
    @Test
    void maintenanceForeseesThatFinalizedReplicasWithALaterStampNeedEveryMember() throws IOException {
        for (SimulatedNode member : file.members()) {
            cluster.writeReplica(member, new BlockVersion(blockId, stamp + 1000, 0), 700)
                    .finalizeReplica();
        }
        cluster.runSeconds(5);

        cluster.applyNodeAction(NodeActionRequest.Action.START_MAINTENANCE, cluster.getStorageNode(2));

        assertThat(cluster.callAdmin(RepairOperations.FSCK_MAINTENANCE, FsckRequest.getDefaultInstance())
                        .getWaitingBlocks())
                .isEqualTo(1);
    }

    @Test
    void servesNoBlockFromTheBytesOfAFailedAppend() throws IOException {
        startAppend(GO_CLIENT);
        appendAndSync(cluster.getStorageNode(0));
        cluster.getStorageNode(0).crash();
        closeEmptyAppend();
        appendDifferentBytes(1000);
        cluster.killAndDeclareLost(cluster.getStorageNode(1), cluster.getStorageNode(2));

        cluster.nodes.startNode(cluster.getStorageNode(0));
        cluster.runSeconds(30);

        assertThat(getLastBlockNodes()).isEmpty();
    }

    @Test
    void neverReopensTheBlockOfAnAppendThatWasDeclaredLost() throws IOException {
        closeFailedAppendAsLost();
        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(5);

        assertThat(cluster.call(new ClientRequest.Append("/file", GO_CLIENT, false))
                        .lastBlock())
                .isNull();
        assertThat(cluster.call(new ClientRequest.GetBlockLocations("/file", 0, 1))
                        .fileLength())
                .isEqualTo(700);
    }

    @Test
    void waitsForADeadMemberWhenTheEmptyOnesHaveRestarted() throws IOException {
        restartNode(cluster.getStorageNode(1));
        restartNode(cluster.getStorageNode(2));

        assertRecoveryWaitsForFirstMember();
    }

    @Test
    void waitsForADeadMemberWhenTheReplicaFilesOfTheOthersHaveDisappeared() throws IOException {
        for (SimulatedNode member : List.of(cluster.getStorageNode(1), cluster.getStorageNode(2))) {
            cluster.writeReplica(member, file.block(), 1400).sync();
            member.getDisk().delete(cluster.getReplicaFile(member, blockId));
            assertThatThrownBy(() -> cluster.getStore(member).openReader(blockId, 0))
                    .isInstanceOf(NoSuchFileException.class);
        }
        cluster.runSeconds(610);

        assertRecoveryWaitsForFirstMember();
    }

    @Test
    void waitsForADeadMemberWhenTheVolumesOfTheEmptyOnesWereOutOfService() throws IOException {
        interruptVolumesOfLaterMembers();

        assertRecoveryWaitsForFirstMember();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairsTheBlockOfAStreamWithoutAPipelineBeforeItsLastReplicaIsLost(boolean appends) throws IOException {
        if (appends) {
            startAppend(ScriptedCluster.WRITER);
        } else {
            finalizeReplicas(700);
        }

        cluster.killAndDeclareLost(cluster.getStorageNode(0));
        cluster.runSeconds(20);
        assertThat(cluster.call(new ClientRequest.IsFileClosed("/file"))).isFalse();
        for (int index : List.of(1, 2)) {
            cluster.killAndDeclareLost(cluster.getStorageNode(index));
            cluster.runSeconds(20);
        }

        cluster.assertReplicas(blockId, 2, 700);
        cluster.assertClosedWithLength("/file", 700);
    }

    @Test
    void repairsTheBlockOfAnUnusedAppendAfterTheVolumesOfTwoMembersHaveFailed() throws IOException {
        startAppend(ScriptedCluster.WRITER);

        failVolumes(0);
        failVolumes(1);
        cluster.runSeconds(20);

        cluster.assertReplicas(blockId, 3, 700);
    }

    @Test
    void servesAnAppendedBlockThatWasDeclaredLostOnceItsMembersReturn() throws IOException {
        writeIdleAppend(GO_CLIENT, 1400);
        cluster.killAndDeclareLost(file.members().toArray(SimulatedNode[]::new));
        runRecovery();
        acceptLoss();

        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(30);

        assertThat(getLastBlockNodes()).isNotEmpty();
    }

    @Test
    void keepsTheLeaseOfAStreamWithoutAPipelineWhileItsMembersAreOnlyAbsent() throws IOException {
        startAppend(ScriptedCluster.WRITER);
        cluster.getStorageNode(0).crash();
        cluster.getStorageNode(1).crash();
        cluster.runSeconds(30);
        cluster.restartServers();
        cluster.runSeconds(30);

        assertThat(cluster.getOrders(Order.KindCase.FENCE)).isEmpty();
    }

    @Test
    void dropsAnUnwrittenBlockWithoutWaitingForADeadMemberAfterAFailover() {
        cluster.getStorageNode(0).crash();
        cluster.failOver();
        cluster.runSeconds(5);

        runRecovery();

        assertThat(cluster.call(new ClientRequest.IsFileClosed("/file"))).isTrue();
    }

    /** Restarts every member, and fails each operation on the replica file of node 0. */
    @Test
    void closesOnTwoRestartedMembersWhileTheThirdHasAnUnreadableFileAndAFailedVolume() throws IOException {
        for (SimulatedNode member : file.members()) {
            cluster.writeReplica(member, file.block(), 1400).sync();
        }
        SimulatedNode holder = cluster.getStorageNode(0);
        Path replicaFile = cluster.getReplicaFile(holder, blockId);
        SimulatedCluster.VOLUMES.stream()
                .filter(volume -> !replicaFile.startsWith(volume))
                .forEach(holder.getDisk()::failOperations);
        restartWithUnreadableFile(cluster, file);

        runRecovery();

        cluster.assertClosedWithLength("/file", 1400);
    }

    @Test
    void closesOnTwoRestartedMembersOnceTheVolumeOfAnUnreadableFileIsLost() throws IOException {
        ScriptedCluster damaged = new ScriptedCluster(1, 5, Map.of("membership.absence-timeout", "30s"));
        OpenFile written = damaged.createFile("/file", 3, 0, 1, 2);
        for (SimulatedNode member : written.members()) {
            damaged.writeReplica(member, written.block(), 1400).sync();
        }
        SimulatedNode holder = damaged.getStorageNode(0);
        Path replicaFile = damaged.getReplicaFile(holder, written.block().blockId());
        restartWithUnreadableFile(damaged, written);
        SimulatedCluster.VOLUMES.stream().filter(replicaFile::startsWith).forEach(holder.getDisk()::failOperations);
        damaged.runSeconds(120);

        damaged.call(new ClientRequest.RecoverLease("/file", "other"));
        damaged.runSeconds(15);

        damaged.assertClosedWithLength("/file", 1400);
    }

    private static void restartWithUnreadableFile(ScriptedCluster damaged, OpenFile written) throws IOException {
        SimulatedNode holder = damaged.getStorageNode(0);
        Path replicaFile = damaged.getReplicaFile(holder, written.block().blockId());
        written.members().forEach(SimulatedNode::crash);
        holder.getDisk().failOperations(replicaFile);
        damaged.nodes.startStoppedNodes();
        damaged.runSeconds(5);
    }

    private LocatedBlock addSecondBlock() throws IOException {
        finalizeReplicas(1400);
        return cluster.call(new ClientRequest.AddBlock(
                "/file", 0, ScriptedCluster.WRITER, new BlockVersion(blockId, stamp, 1400), List.of()));
    }

    private void finalizeReplicas(int length) throws IOException {
        for (SimulatedNode member : file.members()) {
            cluster.writeReplica(member, file.block(), length).finalizeReplica();
        }
    }

    private void writeRestartedAndCorruptReplicas(int restartedLength, int corruptLength) throws IOException {
        cluster.writeReplica(cluster.getStorageNode(0), file.block(), restartedLength)
                .sync();
        restartNode(cluster.getStorageNode(0));
        cluster.writeReplica(cluster.getStorageNode(1), file.block(), corruptLength)
                .sync();
        cluster.corruptReplica(cluster.getStorageNode(1), blockId);
    }

    private void assertRecoveryWaitsForFirstMember() throws IOException {
        cluster.writeReplica(cluster.getStorageNode(0), file.block(), 1400).sync();
        cluster.getStorageNode(0).crash();

        assertRecoveryWaitsForStoppedMembers();
    }

    private void interruptVolumesOfLaterMembers() {
        for (int index : List.of(1, 2)) {
            SimulatedDisk disk = cluster.getStorageNode(index).getDisk();
            SimulatedCluster.VOLUMES.forEach(volume -> disk.hangOperations(volume, 1));
            cluster.runSeconds(20);
            disk.clearFaults();
        }
        cluster.runSeconds(70);
    }

    private List<NodeLocation> getLastBlockNodes() {
        return cluster.call(new ClientRequest.GetFileInfo("/file", true, false))
                .orElseThrow()
                .locations()
                .lastBlock()
                .nodes();
    }

    private void reportDataPath(DataPathStatus status) {
        for (int index : List.of(1, 2)) {
            cluster.nodes
                    .findStorageProcess(cluster.getStorageNode(index))
                    .node()
                    .setDataPathSource(() -> status);
        }
    }

    private void failVolumes(int nodeIndex) {
        SimulatedCluster.VOLUMES.forEach(cluster.getStorageNode(nodeIndex).getDisk()::failOperations);
    }

    private void writeIdleAppend(String clientName, int length) throws IOException {
        startAppend(clientName);
        for (SimulatedNode member : file.members()) {
            ScriptedCluster.writeBytes(resumeReplica(member, stamp), blockId, length);
        }
    }

    /** Leaves node 0 stopped with a finalized replica of 1,400 bytes, and the file closed at 700 on nodes 1 and 2. */
    private void closeFailedAppendAsLost() throws IOException {
        startAppend(GO_CLIENT);
        ReplicaWriter writer = resumeReplica(cluster.getStorageNode(0), stamp);
        ScriptedCluster.writeBytes(writer, blockId, 1400);
        writer.finalizeReplica();
        cluster.killAndDeclareLost(file.members().toArray(SimulatedNode[]::new));
        runRecovery();
        acceptLoss();
        cluster.nodes.startNode(cluster.getStorageNode(1));
        cluster.nodes.startNode(cluster.getStorageNode(2));
        cluster.runSeconds(5);
    }

    /** Completes a Go append to {@code length}, with bytes that differ from those of a failed append, and returns its block id. */
    private long appendDifferentBytes(int length) throws IOException {
        LocatedBlock located = cluster.call(new ClientRequest.Append("/file", GO_CLIENT, false))
                .lastBlock();
        BlockVersion block = located.block();
        for (NodeLocation member : located.nodes()) {
            ReplicaWriter writer = cluster.getStore(cluster.simulation.getNode(member.name()))
                    .resumeReplica(block.blockId(), block.generation(), block.generation(), 700, 700);
            ScriptedCluster.writeBytes(writer, blockId + 1, length);
            writer.finalizeReplica();
        }
        cluster.call(new ClientRequest.Complete(
                "/file", 0, GO_CLIENT, new BlockVersion(block.blockId(), block.generation(), length)));
        return block.blockId();
    }

    private void appendAndSync(SimulatedNode member) throws IOException {
        ReplicaWriter writer = resumeReplica(member, stamp);
        ScriptedCluster.writeBytes(writer, blockId, 1400);
        writer.sync();
    }

    private void assertRecoveryWaitsForStoppedMembers() {
        runRecovery();
        cluster.nodes.startStoppedNodes();
        cluster.runSeconds(15);
        cluster.assertClosedWithLength("/file", 1400);
    }

    /** Closes the file with 700 bytes, and reopens it for {@code clientName}. */
    private void startAppend(String clientName) throws IOException {
        cluster.finishFile(file, file.members(), 700);
        cluster.runSeconds(1);
        cluster.call(new ClientRequest.Append("/file", clientName, false));
    }

    private ReplicaWriter resumeReplica(SimulatedNode node, long newStamp) throws IOException {
        return cluster.getStore(node).resumeReplica(blockId, stamp, newStamp, 700, 700);
    }

    private ClientRequest.UpdatePipeline prepareRustUpdate(long bufferedLength) {
        BlockVersion oldBlock = new BlockVersion(blockId, stamp, bufferedLength);
        BlockVersion newBlock = cluster.call(new ClientRequest.UpdateBlockForPipeline(RUST_CLIENT, oldBlock))
                .block();
        return new ClientRequest.UpdatePipeline(
                RUST_CLIENT,
                oldBlock,
                newBlock,
                file.members().stream().map(SimulatedNode::getName).toList());
    }

    /** Returns the file's length after the call. */
    private long recordFlush(long lastBlockLength) {
        cluster.call(new ClientRequest.Fsync("/file", 0, ScriptedCluster.WRITER, lastBlockLength));
        return cluster.call(new ClientRequest.GetFileInfo("/file", false, false))
                .orElseThrow()
                .length();
    }

    private ClientRequest.AddBlock createGoAddBlock(long previousLength) {
        return new ClientRequest.AddBlock(
                "/file", 0, GO_CLIENT, new BlockVersion(blockId, stamp, previousLength), List.of());
    }

    private void startAppendWithUnreportedHolder() throws IOException {
        cluster.finishFile(file, file.members(), 700);
        cluster.runSeconds(1);
        cluster.getStorageNode(2).crash();
        cluster.restartServers();
        cluster.runSeconds(10);
        cluster.call(new ClientRequest.Append("/file", GO_CLIENT, false));
    }

    private void closeEmptyAppend() {
        cluster.call(new ClientRequest.Complete("/file", 0, GO_CLIENT, new BlockVersion(blockId, stamp, 700)));
        cluster.runSeconds(20);
    }

    private void restartNode(SimulatedNode node) {
        node.crash();
        cluster.nodes.startNode(node);
        cluster.runSeconds(2);
    }

    private void runRecovery() {
        cluster.call(new ClientRequest.RecoverLease("/file", "other"));
        cluster.runSeconds(15);
    }

    private void assertRecoveryBlocked(String expectedReason) {
        runRecovery();
        assertThat(cluster.call(new ClientRequest.IsFileClosed("/file"))).isFalse();
        assertThat(cluster.getStatus().getBlockersList())
                .map(Blocker::getCause)
                .singleElement()
                .asString()
                .contains("block " + blockId, expectedReason);
    }

    private void acceptLoss() {
        cluster.declareBlocksLost();
        cluster.runSeconds(5);
    }
}

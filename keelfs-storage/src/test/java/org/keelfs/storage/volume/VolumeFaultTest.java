package org.keelfs.storage.volume;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelfs.storage.replica.VolumeState.FAILED;
import static org.keelfs.storage.replica.VolumeState.FULL;
import static org.keelfs.storage.replica.VolumeState.HEALTHY;
import static org.keelfs.storage.replica.VolumeState.MISSING;
import static org.keelfs.storage.volume.StoreFixture.CONFIGURATION;
import static org.keelfs.storage.volume.StoreFixture.assertRefused;
import static org.keelfs.storage.volume.StoreFixture.createBytes;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.config.ConfigurationException;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.storage.order.proto.SavedLogPosition;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaException.Reason;
import org.keelfs.storage.replica.ReplicaReader;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaWriter;
import org.keelfs.storage.replica.VolumeState;

final class VolumeFaultTest {
    private static final byte[] CONTENTS = createBytes(1, 100_000);

    private StoreFixture fixture;
    private Path firstVolume;

    /** Puts block 1 on the first volume and block 2 on the second. */
    @BeforeEach
    void writeOneBlockPerVolume() throws IOException {
        fixture = new StoreFixture(1, 2);
        firstVolume = fixture.directories.getFirst();
        fixture.writeFinalized(1, 1, CONTENTS);
        fixture.writeFinalized(2, 1, CONTENTS);
    }

    @Test
    void reportsEmptyVolumeAsMissingAndLeavesItUnformatted() throws IOException {
        fixture.node.crash();
        fixture.disk.erase(firstVolume);
        fixture.restartStore();

        assertThat(fixture.getVolumeStates()).containsExactly(MISSING, HEALTHY);
        assertRefused(Reason.VOLUME_UNAVAILABLE, () -> fixture.store.fenceReplica(1, 2));
        assertThat(fixture.writeFinalized(3, 1, CONTENTS).volumeIndex()).isEqualTo(1);
        fixture.store.saveNodeState(new byte[] {1});
        assertThat(fixture.disk.findFiles(Path.of("/"))).noneMatch(file -> file.startsWith(firstVolume));
    }

    @Test
    void takesFailingVolumeOutOfServiceAndKeepsItsFiles() throws IOException {
        fixture.disk.failOperations(firstVolume);
        assertThatIOException().isThrownBy(() -> fixture.readBlock(1));

        assertThat(fixture.getVolumeStates()).containsExactly(FAILED, HEALTHY);
        assertThat(fixture.store.findReplica(1)).isNull();
        assertThat(fixture.readBlock(2)).isEqualTo(CONTENTS);

        fixture.disk.clearFaults();
        fixture.restartStore();
        assertThat(fixture.readBlock(1)).isEqualTo(CONTENTS);
    }

    @Test
    void examinesVolumeAfterDiskErrorInTransfer() throws IOException {
        try (ReplicaReader reader = fixture.store.openReader(1, 1)) {
            fixture.disk.failOperations(firstVolume);

            assertThatIOException()
                    .isThrownBy(
                            () -> reader.transferData(0, 512, Channels.newChannel(OutputStream.nullOutputStream())));

            assertThat(fixture.getVolumeStates()).containsExactly(FAILED, HEALTHY);
        }
    }

    @Test
    void marksReplicaCorruptAfterFailedTransferOnlyIfItsRangeIsDamaged() throws IOException {
        WritableByteChannel closedSocket = Channels.newChannel(OutputStream.nullOutputStream());
        closedSocket.close();
        try (ReplicaReader reader = fixture.store.openReader(1, 1)) {
            assertThatIOException()
                    .isThrownBy(() -> reader.transferData(0, 512, closedSocket))
                    .isInstanceOf(ClosedChannelException.class);

            fixture.disk.corrupt(fixture.findFiles(1).getFirst(), StoreFixture.DATA_POSITION);

            assertRefused(Reason.CORRUPT, () -> reader.transferData(0, 512, closedSocket));
        }
    }

    @Test
    void marksReplicaCorruptIfItsHeaderIsUnreadable() {
        fixture.disk.addBadSector(fixture.findFiles(1).getFirst(), 0);

        assertRefused(Reason.CORRUPT, () -> fixture.readBlock(1));

        assertThat(fixture.store.findReplica(1).state()).isEqualTo(ReplicaState.CORRUPT);
        assertThat(fixture.getVolumeStates()).containsOnly(HEALTHY);
    }

    @Test
    void unlistsReplicaUntilItsInodeIsReadable() throws IOException {
        fixture.disk.failOperations(fixture.findFiles(1).getFirst());
        assertThatIOException().isThrownBy(() -> fixture.readBlock(1));
        assertThat(fixture.store.findReplica(1)).isNull();
        assertThat(fixture.getVolumeStates()).containsOnly(HEALTHY);

        fixture.disk.clearFaults();
        fixture.simulation.runFor(Duration.ofMinutes(1));
        assertThat(fixture.readBlock(1)).isEqualTo(CONTENTS);
    }

    @Test
    void copiesToNoVolumeWithAnUnreadableFileOfTheBlock() throws IOException {
        int damagedIndex = fixture.store.findReplica(1).volumeIndex();
        fixture.disk.failOperations(fixture.findFiles(1).getFirst());
        assertThatIOException().isThrownBy(() -> fixture.readBlock(1));

        assertThat(fixture.writeCopy(1, 1, CONTENTS).volumeIndex()).isNotEqualTo(damagedIndex);
    }

    @Test
    void scansVolumeWithAnOpenReplicaWhoseInodeIsUnreadable() throws IOException {
        try (ReplicaWriter writer = fixture.store.createReplica(3, 1, ChecksumFormat.DEFAULT)) {
            StoreFixture.writeAll(writer, CONTENTS);
            writer.sync();
        }
        fixture.node.crash();
        fixture.disk.failOperations(fixture.findFiles(3).getFirst());
        fixture.restartStore();
        assertThat(fixture.getVolumeStates()).containsOnly(HEALTHY);
        fixture.simulation.runFor(Duration.ofMinutes(11));
        assertRefused(Reason.CORRUPT, () -> fixture.store.fenceReplica(3, 2));

        fixture.disk.clearFaults();
        fixture.simulation.runFor(Duration.ofMinutes(4));
        assertThat(fixture.readBlock(3)).isEqualTo(CONTENTS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"spare", "copy"})
    void scansVolumeWithALeftoverFileWhoseInodeIsUnreadable(String kind) throws IOException {
        Path directory = fixture.findFiles(1).getFirst().getParent();
        Path file = directory.resolve(
                kind.equals("spare") ? "spare-999" : new ReplicaName(1, 2, 0, ReplicaName.Kind.COPY).toString());
        fixture.disk.open(file, Disk.OpenMode.CREATE_NEW).close();
        fixture.disk.syncDirectory(directory);
        fixture.node.crash();
        fixture.disk.failOperations(file);

        fixture.restartStore();

        assertThat(fixture.getVolumeStates()).containsOnly(HEALTHY);
        assertThat(fixture.readBlock(1)).isEqualTo(CONTENTS);
    }

    @Test
    void keepsVolumeInServiceWhileFileDescriptorsAreExhausted() throws IOException {
        fixture.disk.exhaustDescriptors();
        assertThatIOException().isThrownBy(() -> fixture.readBlock(1));
        fixture.disk.clearFaults();

        assertThat(fixture.getVolumeStates()).containsOnly(HEALTHY);
        assertThat(fixture.readBlock(1)).isEqualTo(CONTENTS);
    }

    @Test
    void leavesNoFileBehindWhenCreationFindsNoFileDescriptor() {
        // The earlier writes have started the creation of spare files in the directories of blocks 1 and 2.
        fixture.simulation.runFor(Duration.ofSeconds(1));
        fixture.disk.exhaustDescriptors();
        assertThatIOException().isThrownBy(() -> fixture.writeFinalized(1 + (1L << 32), 1, CONTENTS));
        assertThatIOException().isThrownBy(() -> fixture.writeFinalized(2 + (1L << 32), 1, CONTENTS));

        assertThat(fixture.disk.findFiles(firstVolume))
                .noneMatch(file -> file.toString().endsWith(".new"));
    }

    @Test
    void keepsReplicaInTrashWhenItsRestoreFails() throws IOException {
        fixture.store.createReplica(3, 1, ChecksumFormat.DEFAULT).close();
        fixture.store.deleteReplica(3, 1);
        fixture.disk.exhaustDescriptors();
        assertThatIOException()
                .isThrownBy(() ->
                        fixture.store.restoreReplica(fixture.store.listTrash().getFirst()));
        fixture.disk.clearFaults();

        assertThat(fixture.store
                        .restoreReplica(fixture.store.listTrash().getFirst())
                        .blockId())
                .isEqualTo(3);
    }

    @Test
    void keepsTrashWhenTheClockIsAheadBeforeAndAfterARestart() throws IOException {
        fixture.store.deleteReplica(1, 1);

        fixture.node.jumpWallClock(Duration.ofDays(10));
        fixture.simulation.runFor(Duration.ofSeconds(5));
        fixture.restartStore();
        fixture.simulation.runFor(Duration.ofSeconds(5));

        assertThat(fixture.store.listTrash()).hasSize(1);
    }

    @Test
    void keepsTrashThatWasAddedWhileTheClockWasBehind() throws IOException {
        fixture.simulation.runFor(Duration.ofHours(25));
        fixture.node.jumpWallClock(Duration.ofDays(-2));
        fixture.store.deleteReplica(1, 1);
        fixture.node.jumpWallClock(Duration.ofDays(2));

        fixture.simulation.runFor(Duration.ofSeconds(5));

        assertThat(fixture.store.listTrash()).hasSize(1);
    }

    @Test
    void detectsFailureOfIdleVolume() {
        fixture.disk.failOperations(firstVolume);
        fixture.simulation.runUntil(() -> fixture.getVolumeStates().contains(FAILED));

        assertThat(fixture.store.getVolumes().getFirst().problem()).contains(firstVolume.toString());
    }

    @Test
    void keepsServingFullVolumeAndEmptiesItsTrashForSpace() throws IOException {
        fixture.disk.setCapacity(firstVolume, 200_000);
        try (ReplicaWriter writer = fixture.writeOpen(3, 1, new byte[1000])) {
            writer.sync();
            assertThatIOException().isThrownBy(() -> StoreFixture.writeAll(writer, new byte[150_000]));
        }

        assertThat(fixture.getVolumeStates()).containsExactly(FULL, HEALTHY);
        assertThat(fixture.readBlock(3)).isEqualTo(new byte[1000]);
        assertThat(fixture.writeFinalized(4, 1, CONTENTS).volumeIndex()).isEqualTo(1);
        assertThat(fixture.writeFinalized(5, 1, CONTENTS).volumeIndex()).isEqualTo(1);

        fixture.store.deleteReplica(1, 1);
        fixture.simulation.runUntil(() -> !fixture.getVolumeStates().contains(FULL));
        assertThat(fixture.store.listTrash()).isEmpty();
    }

    @Test
    void keepsServingVolumeThatRefusesWritesWhileItReportsSomeSpace() throws IOException {
        fixture.directories.forEach(directory -> fixture.disk.setCapacity(directory, 0));
        fixture.disk.setUnusableBytes(40 << 10);

        assertThatIOException().isThrownBy(() -> fixture.writeFinalized(3, 1, CONTENTS));
        assertThat(fixture.readBlock(1)).isEqualTo(CONTENTS);
        fixture.restartStore();

        assertThat(fixture.getVolumeStates()).allMatch(VolumeState::isServing);
        assertThat(fixture.readBlock(1)).isEqualTo(CONTENTS);
    }

    @Test
    void savesNodeStateOnFullVolumes() throws IOException {
        fixture.directories.forEach(directory -> fixture.disk.setCapacity(directory, 0));

        fixture.store.saveNodeState(new byte[] {1, 2, 3});
        fixture.node.losePower();
        fixture.restartStore();

        assertThat(fixture.store.getNodeState()).containsExactly(1, 2, 3);
        assertThat(fixture.getVolumeStates()).containsOnly(FULL);
    }

    @Test
    void keepsOldOrNewNodeStateThroughPowerLossAtAnyStep() throws IOException {
        for (int seed = 0; seed < 100; seed++) {
            StoreFixture single = new StoreFixture(seed, 1);
            single.store.saveNodeState(new byte[] {1});
            single.node.losePowerAfterDiskOperations(seed % 4);
            assertThatThrownBy(() -> single.store.saveNodeState(new byte[] {2})).isInstanceOf(Error.class);

            single.restartStore();

            assertThat(single.store.getNodeState()).isIn(new byte[] {1}, new byte[] {2});
        }
    }

    @Test
    void emptiesTrashForAWriteInProgress() throws IOException {
        fixture.store.deleteReplica(1, 1);
        fixture.store.deleteReplica(2, 1);
        fixture.directories.forEach(directory -> fixture.disk.setCapacity(directory, 200_000));
        fixture.simulation.runFor(Duration.ofSeconds(2));

        assertThat(fixture.writeFinalized(3, 1, new byte[150_000]).length()).isEqualTo(150_000);
    }

    @Test
    void prefersVolumeWithRoomForAWholeReplica() throws IOException {
        fixture.disk.setCapacity(firstVolume, 200_000);
        fixture.simulation.runFor(Duration.ofSeconds(2));

        assertThat(fixture.writeFinalized(3, 1, CONTENTS).volumeIndex()).isEqualTo(1);
        assertThat(fixture.writeFinalized(4, 1, CONTENTS).volumeIndex()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {4, 6})
    void listsTheNewerReplicaWhenAFailedVolumeReturns(long copyStamp) throws IOException {
        fixture.writeFinalized(3, 5, CONTENTS);
        fixture.disk.failOperations(firstVolume);
        fixture.simulation.runUntil(() -> fixture.getVolumeStates().contains(FAILED));
        fixture.writeCopy(3, copyStamp, CONTENTS);

        fixture.disk.clearFaults();
        fixture.simulation.runUntil(() -> !fixture.getVolumeStates().contains(FAILED));

        assertThat(fixture.readBlock(1)).isEqualTo(CONTENTS);
        assertThat(fixture.store.findReplica(3).generationStamp()).isEqualTo(Math.max(5, copyStamp));
        fixture.store.deleteReplica(3, Math.max(5, copyStamp));
        assertThat(fixture.store.findReplica(3)).isNull();
        assertThat(fixture.findFiles(3)).isEmpty();
    }

    @Test
    void keepsOutReturningVolumeUntilTheNodeHasSavedItsEpoch() throws IOException {
        byte[] state = SavedLogPosition.newBuilder().setEpoch(7).build().toByteArray();
        fixture.disk.failOperations(fixture.directories.getLast());
        fixture.store.saveNodeState(state);
        fixture.disk.clearFaults();
        fixture.disk.failOperations(firstVolume);
        fixture.restartStore();

        fixture.disk.clearFaults();
        fixture.simulation.runFor(Duration.ofSeconds(10));
        assertThat(fixture.getVolumeStates()).containsExactly(FAILED, HEALTHY);

        fixture.store.saveNodeState(state);
        fixture.simulation.runFor(Duration.ofSeconds(3));
        assertThat(fixture.getVolumeStates()).containsOnly(HEALTHY);
    }

    @Test
    void refusesForeignVolumeWithoutChangingIt() {
        Configuration otherCluster = CONFIGURATION.with(ClusterSettings.CLUSTER_ID, "other");
        NodeRuntime runtime = restartProcess();
        long changeCount = fixture.disk.getChangeCount();

        assertThatThrownBy(() -> DiskReplicaStore.open(runtime, otherCluster, fixture.directories))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll(firstVolume.toString(), "'test'", "'other'");
        assertThatThrownBy(() -> VolumeFormatter.format(runtime, otherCluster, List.of(Path.of("/new"), firstVolume)))
                .isInstanceOf(ConfigurationException.class);
        assertThat(fixture.disk.getChangeCount()).isEqualTo(changeCount);
    }

    @Test
    void refusesToFormatVolumeThatLostOnlyItsIdentity() throws IOException {
        fixture.disk.delete(firstVolume.resolve("identity"));

        assertThatThrownBy(() -> VolumeFormatter.format(restartProcess(), CONFIGURATION, fixture.directories))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("1_1_100000.finalized");
    }

    @Test
    void refusesToStartWithoutUsableVolumeOrWithRepeatedOne() {
        assertThatThrownBy(() -> DiskReplicaStore.open(restartProcess(), CONFIGURATION, List.of(Path.of("/absent"))))
                .hasMessageContainingAll("/absent", "keelfs format");
        assertThatThrownBy(
                        () -> DiskReplicaStore.open(restartProcess(), CONFIGURATION, List.of(firstVolume, firstVolume)))
                .hasMessageContaining("listed twice");
    }

    @Test
    void answersNotReadyInsteadOfNotFoundWhileScanning() throws IOException {
        DiskReplicaStore store = DiskReplicaStore.open(restartProcess(), CONFIGURATION, fixture.directories);

        assertRefused(Reason.NOT_READY, () -> store.fenceReplica(1, 2));
        assertRefused(Reason.NOT_READY, () -> store.getVisibleLength(1, 1));
    }

    /** HDFS-8486. */
    @Test
    void listsBetterDuplicateAndDeletesNeither() throws IOException {
        Replica newer = createDuplicate();
        Path unknownFile = firstVolume.resolve("blocks/1/notes.txt");
        fixture.disk.replaceFile(unknownFile, new byte[1]);
        fixture.restartStore();

        assertThat(fixture.store.findReplica(1)).isEqualTo(newer);
        assertThat(fixture.store.takeSnapshot(0).getReplicaCount()).isZero();
        assertThat(fixture.findFiles(1)).hasSize(2);
        assertThat(fixture.disk.exists(unknownFile)).isTrue();
    }

    @Test
    void trashesDuplicateTogetherWithListedReplica() throws IOException {
        createDuplicate();

        fixture.store.deleteReplica(1, 2);

        assertThat(fixture.findFiles(1)).isEmpty();
        assertThat(fixture.store.getDuplicatedBlockIds()).isEmpty();
    }

    @Test
    void keepsDuplicateOfDamagedSurvivor() throws IOException {
        Replica survivor = createDuplicate();
        fixture.disk.corrupt(fixture.findFiles(1).getLast(), StoreFixture.DATA_POSITION);

        assertRefused(Reason.CORRUPT, () -> fixture.store.trashDuplicates(survivor));

        assertThat(fixture.findFiles(1)).hasSize(2);
    }

    @Test
    void neverTrashesListedFileThatTookThePathOfItsDuplicate() throws IOException {
        Replica survivor = createDuplicate();
        fixture.disk.failOperations(fixture.directories.getLast());
        fixture.simulation.runUntil(() -> fixture.store.findReplica(survivor.blockId()) == null);

        fixture.store.trashDuplicates(fixture.writeCopy(1, 1, CONTENTS));

        assertThat(fixture.readBlock(1)).isEqualTo(CONTENTS);
    }

    @Test
    void reusesSpareFilesOfFailedRefills() throws IOException {
        Path directory = firstVolume.resolve("blocks/5");
        SpareFiles spareFiles = new SpareFiles(fixture.disk, Runnable::run);
        fixture.disk.failOperations(directory.resolve("spare-6"));
        for (int attempt = 0; attempt < 10; attempt++) {
            assertThat(spareFiles.adoptFile(directory, "replica")).isFalse();
        }
        fixture.disk.clearFaults();
        fixture.disk.failOperations(directory.resolve("replica"));
        for (int attempt = 0; attempt < 100; attempt++) {
            assertThatIOException().isThrownBy(() -> spareFiles.adoptFile(directory, "replica"));
        }

        assertThat(fixture.disk.list(directory)).hasSizeLessThanOrEqualTo(12);
    }

    @Test
    void keepsNewestNodeStateThroughVolumeFaults() throws IOException {
        fixture.store.saveNodeState(new byte[] {1});
        fixture.disk.failOperations(firstVolume);
        fixture.store.saveNodeState(new byte[] {2});
        fixture.disk.clearFaults();
        fixture.node.losePower();
        fixture.restartStore();
        assertThat(fixture.store.getNodeState()).containsExactly(2);

        fixture.disk.corrupt(firstVolume.resolve("node-state"), 5);
        fixture.restartStore();
        assertThat(fixture.store.getNodeState()).containsExactly(2);
        assertThat(fixture.getVolumeStates()).containsOnly(HEALTHY);
    }

    /** Returns a replica of block 1 with stamp 2, which was copied to the second volume while the first had failed. */
    private Replica createDuplicate() throws IOException {
        fixture.disk.failOperations(firstVolume);
        fixture.restartStore();
        Replica newer = fixture.writeCopy(1, 2, CONTENTS);
        fixture.disk.clearFaults();
        fixture.restartStore();
        return newer;
    }

    private NodeRuntime restartProcess() {
        fixture.node.crash();
        return fixture.node.start();
    }
}

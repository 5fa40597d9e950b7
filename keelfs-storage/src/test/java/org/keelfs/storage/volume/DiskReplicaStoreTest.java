package org.keelfs.storage.volume;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.keelfs.storage.volume.StoreFixture.DATA_POSITION;
import static org.keelfs.storage.volume.StoreFixture.assertRefused;
import static org.keelfs.storage.volume.StoreFixture.createBytes;
import static org.keelfs.storage.volume.StoreFixture.writeRange;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.InventoryListener;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaChange;
import org.keelfs.storage.replica.ReplicaException.Reason;
import org.keelfs.storage.replica.ReplicaReader;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaWriter;
import org.keelfs.storage.replica.VolumeStatus;

final class DiskReplicaStoreTest {
    private static final long BLOCK_ID = 3;
    private static final ChecksumFormat FORMAT = ChecksumFormat.DEFAULT;
    private static final byte[] CONTENTS = createBytes(1, 3000);
    private static final byte[] PREFIX = Arrays.copyOf(CONTENTS, 700);

    private StoreFixture fixture;
    private DiskReplicaStore store;

    @BeforeEach
    void openStore() throws IOException {
        fixture = new StoreFixture(1, 2);
        store = fixture.store;
    }

    @Test
    void readsBackReplicaThatSpansSegments() throws IOException {
        byte[] contents = createBytes(2, 1_300_001);
        Replica replica = fixture.writeFinalized(BLOCK_ID, 1, contents);
        fixture.restartStore();

        assertThat(fixture.store.findReplica(BLOCK_ID)).isEqualTo(replica);
        assertThat(fixture.readBlock(BLOCK_ID)).isEqualTo(contents);
    }

    @Test
    void keepsDeletedReplicaReadableOnlyForClientsOfItsGeneration() throws IOException {
        ReplicaWriter writer = fixture.writeOpen(BLOCK_ID, 1, CONTENTS);
        writer.markAcknowledged(PREFIX.length);
        store.deleteReplica(BLOCK_ID, 1);

        assertThat(store.getVisibleLength(BLOCK_ID, 1)).hasValue(PREFIX.length);
        assertThat(StoreFixture.readAll(store.openClientReader(BLOCK_ID, 1))).isEqualTo(CONTENTS);
        assertRefused(Reason.NOT_FOUND, () -> store.openClientReader(BLOCK_ID, 2));
        assertRefused(Reason.NOT_FOUND, () -> store.openReader(BLOCK_ID, 1));

        fixture.writeCopy(BLOCK_ID, 2, PREFIX);
        assertThat(StoreFixture.readAll(store.openClientReader(BLOCK_ID, 1))).isEqualTo(PREFIX);
    }

    @Test
    void appendsWithAnotherChecksumFormat() throws IOException {
        fixture.writeFinalized(BLOCK_ID, 1, PREFIX);
        ReplicaWriter writer = store.resumeReplica(BLOCK_ID, 1, 2, 700, 700);
        writeRange(writer, CONTENTS, 700, 3000, new ChecksumFormat(ChecksumFormat.Algorithm.CRC32, 100));
        writer.finalizeReplica();

        assertThat(fixture.readBlock(BLOCK_ID)).isEqualTo(CONTENTS);
    }

    @Test
    void keepsReaderValidWhileItsLastChunkGrows() throws IOException {
        ReplicaWriter writer = fixture.writeOpen(BLOCK_ID, 1, PREFIX);
        ReplicaReader reader = store.openReader(BLOCK_ID, 1);
        writeRange(writer, CONTENTS, 512, 3000, FORMAT);

        assertThat(StoreFixture.readAll(reader)).isEqualTo(PREFIX);
    }

    @Test
    void refusesDamagedPacketAndGap() throws IOException {
        ReplicaWriter writer = fixture.writeOpen(BLOCK_ID, 1, PREFIX);

        assertRefused(
                Reason.BAD_CHECKSUM, () -> writer.write(700, ByteBuffer.wrap(PREFIX), ByteBuffer.allocate(8), FORMAT));
        assertRefused(Reason.MISMATCH, () -> writeRange(writer, CONTENTS, 1024, 2048, FORMAT));
        assertThat(fixture.readBlock(BLOCK_ID)).isEqualTo(PREFIX);
    }

    @Test
    void showsAcknowledgedLengthUntilRestart() throws IOException {
        fixture.writeOpen(BLOCK_ID, 1, CONTENTS).markAcknowledged(700);
        assertThat(store.getVisibleLength(BLOCK_ID, 1)).hasValue(700);

        fixture.restartStore();
        assertThat(fixture.store.getVisibleLength(BLOCK_ID, 1)).isEmpty();
        assertThat(fixture.store.fenceReplica(BLOCK_ID, 2).restarted()).isTrue();

        fixture.store.resumeReplica(BLOCK_ID, 1, 3, 700, 3000);
        assertThat(fixture.store.getVisibleLength(BLOCK_ID, 1)).hasValue(700);
    }

    /** HDFS-13840. */
    @Test
    void refusesToServeOlderStamp() throws IOException {
        fixture.writeOpen(BLOCK_ID, 1, CONTENTS);

        assertRefused(Reason.MISMATCH, () -> store.openReader(BLOCK_ID, 2));
        assertRefused(Reason.MISMATCH, () -> store.getVisibleLength(BLOCK_ID, 2));
        assertRefused(Reason.MISMATCH, () -> store.resumeReplica(BLOCK_ID, 2, 3, 0, 3000));
    }

    @Test
    void refusesToResumeReplicaThatLacksAcknowledgedBytes() throws IOException {
        fixture.writeOpen(BLOCK_ID, 1, PREFIX);

        assertRefused(Reason.MISMATCH, () -> store.resumeReplica(BLOCK_ID, 1, 2, 701, 3000));
    }

    /** HDFS-16622. */
    @Test
    void reportsRacingCloseRecoveriesInDiskOrder() throws IOException {
        List<ReplicaChange> changes = recordChanges();
        fixture.writeOpen(BLOCK_ID, 1, CONTENTS);
        ReplicaWriter slowRecovery = store.resumeReplica(BLOCK_ID, 1, 2, 3000, 3000);
        Replica expected = store.resumeReplica(BLOCK_ID, 1, 4, 3000, 3000).finalizeReplica();

        assertRefused(Reason.FENCED, slowRecovery::finalizeReplica);
        slowRecovery.close();
        assertRefused(Reason.MISMATCH, () -> store.resumeReplica(BLOCK_ID, 1, 3, 3000, 3000));
        assertThat(changes).extracting(ReplicaChange::changeNumber).containsExactly(1L, 2L, 3L, 4L);
        assertThat(changes.getLast().current()).isEqualTo(expected);
        fixture.restartStore();
        assertThat(fixture.store.findReplica(BLOCK_ID)).isEqualTo(expected);
    }

    @Test
    void fenceStopsWriterAndOlderStamps() throws IOException {
        ReplicaWriter writer = fixture.writeOpen(BLOCK_ID, 1, PREFIX);
        assertThat(store.fenceReplica(BLOCK_ID, 5).replica().length()).isEqualTo(700);

        assertRefused(Reason.FENCED, () -> writeRange(writer, CONTENTS, 512, 3000, FORMAT));
        assertRefused(Reason.FENCED, () -> store.resumeReplica(BLOCK_ID, 1, 4, 0, 3000));
        assertRefused(Reason.FENCED, () -> store.fenceReplica(BLOCK_ID, 4));
        assertThat(store.finalizeRecovery(BLOCK_ID, 5, 700)).isEqualTo(store.finalizeRecovery(BLOCK_ID, 5, 700));
    }

    @Test
    void fenceOfAbsentReplicaRefusesLateCreation() {
        assertRefused(Reason.NOT_FOUND, () -> store.fenceReplica(BLOCK_ID, 5));
        assertRefused(Reason.FENCED, () -> store.createReplica(BLOCK_ID, 1, FORMAT));
    }

    @Test
    void refusesToFinalizeRecoveryAfterRestartDroppedFence() throws IOException {
        fixture.writeOpen(BLOCK_ID, 1, CONTENTS);
        store.fenceReplica(BLOCK_ID, 5);
        fixture.restartStore();

        assertRefused(Reason.FENCED, () -> fixture.store.finalizeRecovery(BLOCK_ID, 5, 700));
    }

    @Test
    void repeatedRecoveryOrderLeavesLaterAppendAlone() throws IOException {
        fixture.writeOpen(BLOCK_ID, 1, PREFIX);
        store.fenceReplica(BLOCK_ID, 5);
        store.finalizeRecovery(BLOCK_ID, 5, 700);
        ReplicaWriter appender = store.resumeReplica(BLOCK_ID, 5, 5, 700, 700);
        writeRange(appender, CONTENTS, 512, 3000, FORMAT);

        store.fenceReplica(BLOCK_ID, 5);
        assertRefused(Reason.MISMATCH, () -> store.finalizeRecovery(BLOCK_ID, 5, 700));
        assertThat(appender.finalizeReplica().length()).isEqualTo(3000);
    }

    @Test
    void reportsDamageBelowSavedLengthAsCorruptionNotAsTornTail() throws IOException {
        fixture.writeOpen(BLOCK_ID, 1, CONTENTS).sync();
        corruptFile(DATA_POSITION + 600);
        fixture.restartStore();

        assertThat(fixture.store.findReplica(BLOCK_ID).length()).isEqualTo(3000);
        assertThat(fixture.store.fenceReplica(BLOCK_ID, 2).replica().state()).isEqualTo(ReplicaState.CORRUPT);
    }

    @Test
    void keepsCorruptReplicaUntilCopyReplacesIt() throws IOException {
        fixture.writeFinalized(BLOCK_ID, 1, CONTENTS);
        corruptFile(DATA_POSITION + 2999);
        ReplicaReader earlierReader = store.openReader(BLOCK_ID, 1);
        assertRefused(Reason.CORRUPT, () -> store.openReader(BLOCK_ID, 1).verifyRange(2900, 1));
        assertThat(store.findReplica(BLOCK_ID).state()).isEqualTo(ReplicaState.CORRUPT);

        Replica copy = fixture.writeCopy(BLOCK_ID, 1, CONTENTS);
        assertRefused(Reason.MISMATCH, () -> earlierReader.verifyRange(0, 3000));

        assertThat(store.findReplica(BLOCK_ID)).isEqualTo(copy);
        assertThat(fixture.readBlock(BLOCK_ID)).isEqualTo(CONTENTS);
        assertThat(store.listTrash()).hasSize(1);
    }

    @Test
    void marksReplicaWithDamagedHeaderCorruptAcrossRestart() throws IOException {
        fixture.writeFinalized(BLOCK_ID, 1, CONTENTS);
        corruptFile(512 + 30);
        assertRefused(Reason.CORRUPT, () -> store.openReader(BLOCK_ID, 1));
        fixture.restartStore();

        assertThat(fixture.store.findReplica(BLOCK_ID).state()).isEqualTo(ReplicaState.CORRUPT);
    }

    @Test
    void unlistsReplicaWhoseFileDisappeared() throws IOException {
        fixture.writeFinalized(BLOCK_ID, 1, CONTENTS);
        fixture.disk.delete(fixture.findFiles(BLOCK_ID).getFirst());

        assertThatThrownBy(() -> store.openReader(BLOCK_ID, 1)).isInstanceOf(NoSuchFileException.class);
        assertThat(store.findReplica(BLOCK_ID)).isNull();
    }

    @Test
    void copyNeverReplacesNewerOrLongerReplica() throws IOException {
        fixture.writeFinalized(BLOCK_ID, 2, CONTENTS);

        assertRefused(Reason.EXISTS, () -> fixture.writeCopy(BLOCK_ID, 1, CONTENTS));
        assertRefused(Reason.EXISTS, () -> fixture.writeCopy(BLOCK_ID, 2, PREFIX));
        assertThat(fixture.findFiles(BLOCK_ID)).hasSize(1);
        assertThat(fixture.readBlock(BLOCK_ID)).isEqualTo(CONTENTS);
    }

    @Test
    void openCopyNeverReplacesFinalizedReplicaWithSameStamp() throws IOException {
        Replica finalized = fixture.writeFinalized(BLOCK_ID, 1, PREFIX);
        try (ReplicaWriter transfer = store.createCopy(BLOCK_ID, 1, FORMAT)) {
            StoreFixture.writeAll(transfer, CONTENTS);
            assertRefused(Reason.EXISTS, transfer::sync);
        }

        assertThat(store.findReplica(BLOCK_ID)).isEqualTo(finalized);
    }

    @Test
    void restoresDeletedReplicaUntilRetentionEnds() throws IOException {
        Replica replica = fixture.writeFinalized(BLOCK_ID, 2, CONTENTS);
        assertRefused(Reason.MISMATCH, () -> store.deleteReplica(BLOCK_ID, 1));
        store.deleteReplica(BLOCK_ID, 2);
        assertRefused(Reason.NOT_FOUND, () -> store.openReader(BLOCK_ID, 2));
        fixture.simulation.runFor(Duration.ofHours(23));

        assertThat(store.restoreReplica(store.listTrash().getFirst())).isEqualTo(replica);
        assertThat(fixture.readBlock(BLOCK_ID)).isEqualTo(CONTENTS);

        store.deleteReplica(BLOCK_ID, 2);
        fixture.restartStore();
        fixture.simulation.runFor(Duration.ofHours(25));
        assertThat(fixture.store.listTrash()).isEmpty();
    }

    private void corruptFile(long position) throws IOException {
        fixture.disk.corrupt(fixture.findFiles(BLOCK_ID).getFirst(), position);
    }

    private List<ReplicaChange> recordChanges() {
        List<ReplicaChange> changes = new ArrayList<>();
        store.addListener(new InventoryListener() {
            @Override
            public void onReplicaChanged(ReplicaChange change) {
                changes.add(change);
            }

            @Override
            public void onVolumeChanged(VolumeStatus status) {
                throw new AssertionError("Unexpected change of " + status);
            }
        });
        return changes;
    }

    @Test
    void answersVisibleLengthWhileWriterSyncs() throws IOException {
        ReplicaWriter writer = fixture.writeOpen(BLOCK_ID, 1, new byte[700]);
        writer.markAcknowledged(512);
        List<OptionalLong> lengths = new ArrayList<>();
        fixture.disk.setChangeListener(_ -> lengths.add(
                assertTimeoutPreemptively(Duration.ofSeconds(30), () -> fixture.store.getVisibleLength(BLOCK_ID, 1))));

        writer.sync();

        assertThat(lengths).containsOnly(OptionalLong.of(512));
    }
}

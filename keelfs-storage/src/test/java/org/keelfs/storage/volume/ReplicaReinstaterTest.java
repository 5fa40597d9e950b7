package org.keelfs.storage.volume;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.keelfs.storage.volume.StoreFixture.assertRefused;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.storage.replica.FencedReplica;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaException.Reason;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaWriter;

final class ReplicaReinstaterTest {
    private static final byte[] CONTENTS = StoreFixture.createBytes(1, 200_000);
    private static final int CHECKSUM_POSITION = 4096;

    private StoreFixture fixture;

    @BeforeEach
    void openStore() throws IOException {
        fixture = new StoreFixture(1, 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {520, CHECKSUM_POSITION, StoreFixture.DATA_POSITION + 199_999})
    void reinstatesReplicaOnlyAfterItsDamageIsUndone(int position) throws IOException {
        Replica replica = fixture.writeFinalized(1, 1, CONTENTS);
        byte[] intact = corruptAndRead(position);
        fixture.simulation.runFor(Duration.ofSeconds(20));
        assertRefused(Reason.CORRUPT, () -> fixture.readBlock(1));

        replaceFileAndWait(intact);

        assertThat(fixture.store.findReplica(1)).isEqualTo(replica);
        assertThat(fixture.readBlock(1)).isEqualTo(CONTENTS);
    }

    @Test
    void servesVolumeWhileTheTailOfAnOpenReplicaCannotBeSaved() throws IOException {
        fixture.writeOpen(1, 1, CONTENTS).sync();
        fixture.writeFinalized(2, 1, CONTENTS);
        byte[] intact = fixture.disk.readAllBytes(fixture.findFiles(1).getFirst());
        // Only the rewrite of the header page reaches this position.
        fixture.disk.addBadSector(fixture.findFiles(1).getFirst(), CHECKSUM_POSITION - 1);
        fixture.restartStore();

        assertThat(fixture.readBlock(2)).isEqualTo(CONTENTS);

        replaceFileAndWait(intact);
        assertThat(fixture.readBlock(1)).isEqualTo(CONTENTS);
    }

    @Test
    void verifiesBytesBeforeTheFormerDamageToo() throws IOException {
        fixture.writeFinalized(1, 1, CONTENTS);
        byte[] file = corruptAndRead(StoreFixture.DATA_POSITION + 150_000);
        fixture.simulation.runFor(Duration.ofSeconds(5));

        file[StoreFixture.DATA_POSITION]++;
        replaceFileAndWait(file);

        assertThat(fixture.store.findReplica(1).state()).isEqualTo(ReplicaState.CORRUPT);
    }

    @Test
    void reinstatesOpenReplicaAsRestartedAfterARestart() throws IOException {
        try (ReplicaWriter writer = fixture.writeOpen(1, 1, CONTENTS)) {
            writer.sync();
        }
        byte[] intact = corruptAndRead(CHECKSUM_POSITION);
        fixture.restartStore();

        replaceFileAndWait(intact);

        assertThat(fixture.store.fenceReplica(1, 2))
                .isEqualTo(new FencedReplica(new Replica(1, 1, CONTENTS.length, ReplicaState.OPEN, 0), true));
    }

    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "1024, true"})
    void reinstatesOpenReplicaWithUnsyncedBytesAfterReadError(int syncedLength, boolean losesPower) throws IOException {
        ReplicaWriter writer = fixture.writeOpen(1, 1, Arrays.copyOf(CONTENTS, syncedLength));
        if (syncedLength > 0) {
            writer.sync();
        }
        StoreFixture.writeAll(writer, CONTENTS);
        fixture.disk.setFirstUnreadablePosition(StoreFixture.DATA_POSITION);
        assertRefused(Reason.CORRUPT, () -> fixture.readBlock(1));
        fixture.disk.setFirstUnreadablePosition(Long.MAX_VALUE);
        if (losesPower) {
            fixture.disk.syncDirectory(fixture.findFiles(1).getFirst().getParent());
            fixture.node.losePower();
            fixture.restartStore();
        }

        fixture.simulation.runFor(Duration.ofSeconds(10));

        assertThat(fixture.readBlock(1)).isEqualTo(CONTENTS);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void neverReinstatesAnOlderVersionOfTheFile(long appendStamp) throws IOException {
        fixture.writeFinalized(1, 1, Arrays.copyOf(CONTENTS, 1024));
        byte[] older = fixture.disk.readAllBytes(fixture.findFiles(1).getFirst());
        try (ReplicaWriter writer = fixture.store.resumeReplica(1, 1, appendStamp, 1024, 1024)) {
            StoreFixture.writeAll(writer, CONTENTS);
            writer.finalizeReplica();
        }
        corruptAndRead(CHECKSUM_POSITION);

        replaceFileAndWait(older);

        assertThat(fixture.store.findReplica(1).state()).isEqualTo(ReplicaState.CORRUPT);
    }

    @Test
    void reinstatesFileThatDisappearedAndNeverDeniesItMeanwhile() throws IOException {
        fixture.writeFinalized(1, 1, CONTENTS);
        Path file = fixture.findFiles(1).getFirst();
        fixture.disk.rename(file, Path.of("/moved"));
        assertThatIOException().isThrownBy(() -> fixture.readBlock(1));
        fixture.simulation.runFor(Duration.ofSeconds(20));
        assertThat(fixture.store.findReplica(1)).isNull();
        assertRefused(Reason.FILE_MISSING, () -> fixture.store.fenceReplica(1, 2));

        fixture.disk.rename(Path.of("/moved"), file);
        fixture.simulation.runFor(Duration.ofSeconds(10));

        assertThat(fixture.readBlock(1)).isEqualTo(CONTENTS);
    }

    /** Returns the file's bytes from before the damage. */
    private byte[] corruptAndRead(int position) throws IOException {
        Path file = fixture.findFiles(1).getFirst();
        byte[] intact = fixture.disk.readAllBytes(file);
        fixture.disk.corrupt(file, position);
        assertRefused(Reason.CORRUPT, () -> fixture.readBlock(1));
        return intact;
    }

    private void replaceFileAndWait(byte[] contents) throws IOException {
        fixture.disk.replaceFile(fixture.findFiles(1).getFirst(), contents);
        fixture.simulation.runFor(Duration.ofSeconds(10));
    }
}

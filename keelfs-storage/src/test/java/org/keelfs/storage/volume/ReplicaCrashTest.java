package org.keelfs.storage.volume;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelfs.sim.ProcessEndedError;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.ChecksumFormat.Algorithm;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaException;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.ReplicaWriter;

/**
 * Takes one replica through random writes, resends, syncs, appends, recoveries and replacements, and ends the
 * process between any two disk operations. Covers HDFS-5042 (a finalized replica lost in a power failure) and
 * HDFS-4660 (data and checksums out of step after a resend).
 */
final class ReplicaCrashTest {
    private static final long BLOCK_ID = 7;
    private static final int CRASH_COUNT = 12;

    private SplittableRandom random;
    private StoreFixture fixture;
    private ChecksumFormat format;
    private ReplicaWriter writer;

    /** Every byte that the replica may hold. */
    private byte[] contents = new byte[0];

    private int writtenLength;
    private int savedLength;
    private long issuedStamp;
    private long savedStamp;
    private boolean finalized;

    static LongStream getSeeds() {
        return LongStream.range(0, Long.getLong("keelfs.seed-count", 300));
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void keepsSavedBytesThroughPowerLossAndFlushedBytesThroughCrash(long seed) throws IOException {
        random = new SplittableRandom(seed);
        fixture = new StoreFixture(seed, 2);
        // Small chunks make segments small, so that packets cross them.
        format = new ChecksumFormat(Algorithm.CRC32C, random.nextBoolean() ? 512 : random.nextInt(4, 20));
        if (random.nextBoolean()) {
            prepareSpareFiles();
        }
        for (int crashIndex = 0; crashIndex < CRASH_COUNT; crashIndex++) {
            boolean powerLoss = random.nextBoolean();
            runUntilProcessEnds(powerLoss);
            writer = null;
            fixture.restartStore();
            checkReplica(powerLoss ? savedLength : writtenLength);
        }
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void neverRevivesTruncatedBytesWhenPowerFailsDuringAppendSetup(long seed) throws IOException {
        fixture = new StoreFixture(seed, 1);
        fixture.writeFinalized(BLOCK_ID, 1, StoreFixture.createBytes(seed, 2000));
        fixture.store.fenceReplica(BLOCK_ID, 2);
        fixture.store.finalizeRecovery(BLOCK_ID, 2, 700);
        fixture.node.losePowerAfterDiskOperations((int) (seed % 7));

        assertThatThrownBy(() -> fixture.store.resumeReplica(BLOCK_ID, 2, 3, 700, 700))
                .isInstanceOf(ProcessEndedError.class);
        fixture.restartStore();
        assertThat(fixture.readBlock(BLOCK_ID)).hasSize(700);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 700, 524_288})
    void savesCachedBytesThatFailedWritebackLeftBeforeRestart(int syncedLength) throws IOException {
        fixture = new StoreFixture(1, 1);
        contents = StoreFixture.createBytes(1, 600_100);
        writer = fixture.writeOpen(BLOCK_ID, 1, Arrays.copyOf(contents, syncedLength));
        if (syncedLength > 0) {
            writer.sync();
        }
        StoreFixture.writeAll(writer, contents);
        fixture.disk.dropDirtyPages(fixture.findFiles(BLOCK_ID).getFirst());

        fixture.restartStore();
        fixture.store.fenceReplica(BLOCK_ID, 2);
        fixture.store.finalizeRecovery(BLOCK_ID, 2, contents.length);
        fixture.node.losePower();
        fixture.restartStore();

        assertThat(fixture.readBlock(BLOCK_ID)).isEqualTo(contents);
    }

    /** Writes a block to the same directory of each volume, which makes the store create spare files there. */
    private void prepareSpareFiles() throws IOException {
        fixture.writeFinalized(BLOCK_ID + 16, 1, new byte[1]);
        fixture.writeFinalized(BLOCK_ID + 32, 1, new byte[1]);
        fixture.simulation.runFor(Duration.ofMillis(500));
        assertThat(fixture.disk.findFiles(fixture.directories.getFirst()).toString())
                .contains("spare-");
    }

    private void runUntilProcessEnds(boolean powerLoss) throws IOException {
        if (powerLoss) {
            fixture.node.losePowerAfterDiskOperations(random.nextInt(40));
        } else {
            fixture.node.crashAfterDiskOperations(random.nextInt(40));
        }
        try {
            while (fixture.node.isRunning()) {
                runOperation();
            }
        } catch (ProcessEndedError e) {
            assertThat(fixture.node.isRunning()).isFalse();
        }
    }

    private void checkReplica(int minLength) throws IOException {
        Replica replica = fixture.store.findReplica(BLOCK_ID);
        byte[] actual = replica == null ? new byte[0] : fixture.readBlock(BLOCK_ID);
        assertThat(replica == null ? 0 : replica.generationStamp()).isBetween(savedStamp, issuedStamp);
        assertThat(actual.length).isBetween(minLength, contents.length);
        assertThat(actual).isEqualTo(Arrays.copyOf(contents, actual.length));
        if (finalized) {
            assertThat(replica.state()).isEqualTo(ReplicaState.FINALIZED);
        }
        contents = actual;
        writtenLength = actual.length;
        if (replica != null && replica.state() == ReplicaState.FINALIZED) {
            markSaved(replica.generationStamp(), true);
        }
    }

    private void runOperation() throws IOException {
        int choice = random.nextInt(20);
        if (fixture.store.findReplica(BLOCK_ID) == null) {
            writer = fixture.store.createReplica(BLOCK_ID, ++issuedStamp, format);
        } else if (choice == 0) {
            recoverBlock();
        } else if (choice == 1) {
            replaceWithCopy();
        } else if (writer == null || choice == 2) {
            finalized = false;
            writer = fixture.store.resumeReplica(BLOCK_ID, 0, ++issuedStamp, writtenLength, writtenLength);
            markSaved(issuedStamp, false);
        } else if (choice == 3) {
            writer.finalizeReplica();
            writer = null;
            markSaved(issuedStamp, true);
        } else if (choice < 8) {
            writer.sync();
            markSaved(issuedStamp, false);
        } else {
            writePacket();
        }
    }

    private void writePacket() throws IOException {
        int start = switch (random.nextInt(3)) {
            case 0 -> writtenLength;
            case 1 -> (int) format.getChunkStart(writtenLength);
            default -> (int) format.getChunkStart(random.nextInt(writtenLength + 1));
        };
        byte[] newBytes = StoreFixture.createBytes(random.nextLong(), random.nextInt(random.nextBoolean() ? 30 : 3000));
        contents = Arrays.copyOf(contents, writtenLength + newBytes.length);
        System.arraycopy(newBytes, 0, contents, writtenLength, newBytes.length);
        StoreFixture.writeRange(writer, contents, start, contents.length, format);
        writtenLength = contents.length;
    }

    /** Truncates, so that bytes written later differ from those that the file once had at their offsets. */
    private void recoverBlock() throws IOException {
        assertThat(fixture.store.fenceReplica(BLOCK_ID, ++issuedStamp).replica().length())
                .isEqualTo(writtenLength);
        if (writer != null) {
            StoreFixture.assertRefused(ReplicaException.Reason.FENCED, writer::sync);
        }
        writer = null;
        finalized = false;
        writtenLength = random.nextInt(writtenLength / 2, writtenLength + 1);
        savedLength = Math.min(savedLength, writtenLength);
        fixture.store.finalizeRecovery(BLOCK_ID, issuedStamp, writtenLength);
        contents = Arrays.copyOf(contents, writtenLength);
        markSaved(issuedStamp, true);
    }

    private void replaceWithCopy() throws IOException {
        ReplicaWriter copy = fixture.store.createCopy(BLOCK_ID, ++issuedStamp, format);
        StoreFixture.writeRange(copy, contents, 0, contents.length, format);
        writer = null;
        finalized = false;
        if (random.nextBoolean()) {
            copy.sync();
            markSaved(issuedStamp, false);
        } else {
            copy.finalizeReplica();
            markSaved(issuedStamp, true);
        }
    }

    private void markSaved(long stamp, boolean nowFinalized) {
        savedLength = writtenLength;
        savedStamp = stamp;
        finalized = nowFinalized;
    }
}

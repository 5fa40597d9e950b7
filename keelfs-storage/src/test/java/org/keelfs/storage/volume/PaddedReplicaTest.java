package org.keelfs.storage.volume;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.disk.DiskFile;
import org.keelfs.sim.ProcessEndedError;
import org.keelfs.storage.replica.ChecksumFormat;
import org.keelfs.storage.replica.ReplicaWriter;

/** A streamed replica's file has zeros beyond its data. They must never become data, or replace any. */
final class PaddedReplicaTest {
    private static final long BLOCK_ID = 7;
    private static final ChecksumFormat FORMAT = ChecksumFormat.DEFAULT;
    private static final int PACKET_BYTES = 64_512;
    private static final int PADDED_LENGTH = 1_500_001;

    private final byte[] contents = StoreFixture.createBytes(1, 3_500_000);
    private StoreFixture fixture;

    static LongStream getSeeds() {
        return LongStream.range(0, 60);
    }

    @Test
    void finalizedFileEndsWithItsData() throws IOException {
        ReplicaWriter writer = writePaddedReplica(1);
        assertThat(readStoredLength()).isGreaterThan(PADDED_LENGTH);

        writer.finalizeReplica();

        assertThat(readStoredLength()).isEqualTo(PADDED_LENGTH);
        assertThat(fixture.readBlock(BLOCK_ID)).isEqualTo(Arrays.copyOf(contents, PADDED_LENGTH));
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void recoversPrefixAfterCrashOrPowerLossAndResumes(long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        ReplicaWriter writer = writePaddedReplica(seed);
        writer.sync();
        boolean powerLoss = random.nextBoolean();
        int minLength = PADDED_LENGTH;
        int operationCount = random.nextInt(100);
        if (powerLoss) {
            fixture.node.losePowerAfterDiskOperations(operationCount);
        } else {
            fixture.node.crashAfterDiskOperations(operationCount);
        }
        try {
            while (writer.getLength() < contents.length) {
                writeUpTo(writer, Math.min(contents.length, (int) writer.getLength() + random.nextInt(1, 100_000)));
                minLength = powerLoss ? minLength : (int) writer.getLength();
            }
            writer.finalizeReplica();
            minLength = contents.length;
            fixture.node.losePower();
        } catch (ProcessEndedError e) {
            assertThat(fixture.node.isRunning()).isFalse();
        }
        fixture.restartStore();

        byte[] recovered = fixture.readBlock(BLOCK_ID);
        assertThat(recovered.length).isBetween(minLength, contents.length);
        assertThat(Arrays.mismatch(recovered, Arrays.copyOf(contents, recovered.length)))
                .isEqualTo(-1);
        try (ReplicaWriter resumed = fixture.store.resumeReplica(BLOCK_ID, 1, 2, minLength, contents.length)) {
            writeUpTo(resumed, contents.length);
            resumed.finalizeReplica();
        }
        assertThat(Arrays.mismatch(fixture.readBlock(BLOCK_ID), contents)).isEqualTo(-1);
    }

    /** A chunk that starts with four bytes of 0xff has the same CRC with any number of zeros after them. */
    @ParameterizedTest
    @MethodSource("getSeeds")
    void paddingNeverExtendsTailWhoseChecksumIgnoresZeros(long seed) throws IOException {
        int chunkStart = (int) FORMAT.getChunkStart(PADDED_LENGTH + 1000);
        int length = chunkStart + 6;
        Arrays.fill(contents, chunkStart, chunkStart + 4, (byte) 0xff);
        Arrays.fill(contents, chunkStart + 4, length, (byte) 0);
        ReplicaWriter writer = writePaddedReplica(seed);
        writer.sync();
        int minLength = PADDED_LENGTH;
        fixture.node.losePowerAfterDiskOperations((int) seed % 12);
        try {
            writeUpTo(writer, length);
            writer.sync();
            minLength = length;
            fixture.node.losePower();
        } catch (ProcessEndedError e) {
            assertThat(fixture.node.isRunning()).isFalse();
        }
        fixture.restartStore();

        assertThat(fixture.readBlock(BLOCK_ID).length).isBetween(minLength, length);
    }

    private ReplicaWriter writePaddedReplica(long seed) throws IOException {
        fixture = new StoreFixture(seed, 1);
        ReplicaWriter writer = fixture.store.createReplica(BLOCK_ID, 1, FORMAT);
        writeUpTo(writer, PADDED_LENGTH);
        return writer;
    }

    /** Like Hadoop's client, it sends a partial last chunk again. */
    private void writeUpTo(ReplicaWriter writer, int length) throws IOException {
        while (writer.getLength() < length) {
            int offset = (int) FORMAT.getChunkStart(writer.getLength());
            StoreFixture.writeRange(writer, contents, offset, Math.min(offset + PACKET_BYTES, length), FORMAT);
        }
    }

    private long readStoredLength() throws IOException {
        try (DiskFile file = fixture.disk.open(fixture.findFiles(BLOCK_ID).getFirst(), Disk.OpenMode.READ)) {
            return new ReplicaFile(file, FORMAT).getStoredLength();
        }
    }
}

package org.keelfs.hdfs.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.PacketHeaderProto;
import org.junit.jupiter.api.Test;
import org.keelfs.storage.replica.ChecksumFormat;

final class SyncScheduleTest {
    private static final int FULL_BYTES = 64_512;

    private final SyncSchedule earlyAcks = new SyncSchedule(true, true, true);
    private final SyncSchedule syncedAcks = new SyncSchedule(false, true, true);

    @Test
    void furtherPacketsDoNotPostponeSyncPoint() throws IOException {
        earlyAcks.addPacket(createPacket(0, FULL_BYTES), 0);
        earlyAcks.addPacket(createPacket(FULL_BYTES, FULL_BYTES), MILLISECONDS.toNanos(900));
        assertThat(earlyAcks.getSyncPointDeadlineNanos()).hasValue(MILLISECONDS.toNanos(1000));
        assertThat(earlyAcks.isSyncRequired()).isFalse();
        assertThat(earlyAcks.getVisibleLength()).isZero();

        Packet syncPoint = Packet.createSyncPoint(ChecksumFormat.DEFAULT);
        earlyAcks.addPacket(syncPoint, MILLISECONDS.toNanos(1000));

        assertThat(earlyAcks.isSyncRequired()).isTrue();
        assertThat(earlyAcks.deferSync(syncPoint, MILLISECONDS.toNanos(1000))).isFalse();
        assertThat(earlyAcks.getVisibleLength()).isEqualTo(2 * FULL_BYTES);
        assertThat(earlyAcks.getSyncPointDeadlineNanos()).isEmpty();
    }

    @Test
    void shortPacketAdvancesSyncPoint() {
        earlyAcks.addPacket(createPacket(0, FULL_BYTES), 0);
        earlyAcks.addPacket(createPacket(FULL_BYTES, 100), MILLISECONDS.toNanos(10));
        assertThat(earlyAcks.getSyncPointDeadlineNanos()).hasValue(MILLISECONDS.toNanos(60));
    }

    @Test
    void syncWaitsForSuccessorUntilWindowIsFull() {
        assertThat(addPackets(FULL_BYTES, FULL_BYTES, FULL_BYTES)).containsExactly(1, 1, 1);
        syncedAcks.recordSync(MILLISECONDS.toNanos(25));
        assertThat(addPackets(FULL_BYTES, FULL_BYTES, FULL_BYTES, FULL_BYTES)).containsExactly(10, 10, 0, 10);
        syncedAcks.recordSync(MILLISECONDS.toNanos(4));
        assertThat(addPackets(FULL_BYTES, FULL_BYTES, FULL_BYTES, FULL_BYTES)).containsExactly(2, 2, 2, 0);
    }

    @Test
    void flushThatEndsWithShorterPacketDoesNotWait() {
        syncedAcks.recordSync(MILLISECONDS.toNanos(25));
        assertThat(addPackets(1000, FULL_BYTES, FULL_BYTES - 1)).containsExactly(0, 10, 0);
    }

    @Test
    void successorsDeferSyncForBoundedTime() {
        Packet full = createPacket(0, FULL_BYTES);
        syncedAcks.addPacket(full, 0);
        assertThat(syncedAcks.isSyncRequired()).isTrue();
        assertThat(syncedAcks.deferSync(full, 0)).isTrue();
        assertThat(syncedAcks.deferSync(full, MILLISECONDS.toNanos(50))).isFalse();
    }

    @Test
    void batchesAtMostFourEarlyAcksAndNeverDefersLatest() {
        assertThat(Stream.of(true, true, true, true, true, false).map(earlyAcks::deferEarlyAck))
                .containsExactly(true, true, true, false, true, false);
    }

    /** Returns the successor timeout of each packet. */
    private List<Integer> addPackets(int... dataBytes) {
        List<Integer> timeoutsMillis = new ArrayList<>();
        for (int byteCount : dataBytes) {
            Packet packet = createPacket(0, byteCount);
            syncedAcks.addPacket(packet, 0);
            timeoutsMillis.add(syncedAcks.getSuccessorTimeoutMillis(packet));
        }
        return timeoutsMillis;
    }

    private static Packet createPacket(long offset, int dataBytes) {
        ByteBuffer empty = ByteBuffer.allocate(0);
        PacketHeaderProto header = PacketHeaderProto.newBuilder()
                .setSeqno(0)
                .setOffsetInBlock(offset)
                .setDataLen(dataBytes)
                .setLastPacketInBlock(false)
                .build();
        return new Packet(header, empty, empty, empty);
    }
}

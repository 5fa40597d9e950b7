package org.keelfs.journal.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.keelfs.journal.proto.Batch;
import org.keelfs.journal.proto.Position;
import org.keelfs.journal.protocol.Positions;

class SegmentScannerTest {
    private static final FrameCodec CODEC = new FrameCodec(42);
    private static final Position BASE = Positions.of(1, 10);
    private static final int FRAME_BYTES = FrameCodec.getFrameBytes(createBatch(11));
    private static final DamagedRange SECOND_BATCH = new DamagedRange(Positions.of(1, 11), Positions.of(1, 12));

    @Test
    void dropsTailCutAtAnyByte() throws IOException {
        byte[] contents = createSegment(true);
        for (int length = 0; length <= contents.length; length++) {
            SegmentScanner.Result result =
                    SegmentScanner.scan(createReader(CODEC, Arrays.copyOf(contents, length)), BASE, null, 0);

            assertThat(result.segment().getEntryCount()).isEqualTo(length / FRAME_BYTES);
            assertThat(result.damagedRanges()).isEmpty();
        }
    }

    @Test
    void reportsAnyChangedByteOfSyncedFrame() throws IOException {
        for (int offset = FRAME_BYTES; offset < 2 * FRAME_BYTES; offset++) {
            byte[] contents = createSegment(true);
            contents[offset] ^= 1;

            SegmentScanner.Result result = SegmentScanner.scan(createReader(CODEC, contents), BASE, null, 0);

            assertThat(result.damagedRanges()).containsExactly(SECOND_BATCH);
            assertThat(result.segment().getEnd()).isEqualTo(Positions.of(1, 13));
        }
    }

    @Test
    void treatsHoleInUnsyncedWriteAsTornUnlessCommittedOrSealed() throws IOException {
        byte[] contents = createSegment(false);
        Arrays.fill(contents, FRAME_BYTES, 2 * FRAME_BYTES, (byte) 0);

        assertThat(SegmentScanner.scan(createReader(CODEC, contents), BASE, null, 11)
                        .segment()
                        .getEnd())
                .isEqualTo(Positions.of(1, 11));
        assertThat(SegmentScanner.scan(createReader(CODEC, contents), BASE, null, 12)
                        .damagedRanges())
                .containsExactly(SECOND_BATCH);
        assertThat(SegmentScanner.scan(createReader(CODEC, contents), BASE, Positions.of(1, 13), 0)
                        .damagedRanges())
                .containsExactly(SECOND_BATCH);
    }

    @Test
    void ignoresFramesWithAnotherSalt() throws IOException {
        assertThat(SegmentScanner.scan(createReader(new FrameCodec(43), createSegment(true)), BASE, null, 0)
                        .segment()
                        .getEntryCount())
                .isZero();
    }

    @Test
    void rejectsSegmentThatDoesNotFollowItsBase() {
        assertThatIOException()
                .isThrownBy(() ->
                        SegmentScanner.scan(createReader(CODEC, createSegment(true)), Positions.of(1, 9), null, 0))
                .withMessageContaining("transaction 9");
    }

    @Test
    void readsLargeSegmentThroughBoundedBuffer() throws IOException {
        ByteString record = ByteString.copyFrom(new byte[999_999]);
        ByteBuffer contents = ByteBuffer.allocate(24 << 20);
        for (long previousId = 10; previousId < 30; previousId++) {
            contents.put(CODEC.encode(
                    Positions.startBatch(1, Positions.of(1, previousId))
                            .addRecords(record)
                            .build(),
                    0));
        }
        FrameReader.Source source = (target, position) -> {
            assertThat(target.remaining()).isLessThanOrEqualTo(4 << 20);
            target.put(contents.array(), (int) position, target.remaining());
        };

        SegmentScanner.Result result =
                SegmentScanner.scan(new FrameReader(CODEC, source, contents.capacity()), BASE, null, 0);

        assertThat(result.segment().getEnd()).isEqualTo(Positions.of(1, 30));
        assertThat(result.damagedRanges()).isEmpty();
    }

    private static FrameReader createReader(FrameCodec codec, byte[] contents) {
        return new FrameReader(
                codec, (target, position) -> target.put(contents, (int) position, target.remaining()), contents.length);
    }

    private static byte[] createSegment(boolean syncedAfterEachFrame) throws IOException {
        ByteBuffer contents = ByteBuffer.allocate(3 * FRAME_BYTES);
        for (long transactionId = 11; transactionId <= 13; transactionId++) {
            contents.put(CODEC.encode(createBatch(transactionId), syncedAfterEachFrame ? contents.position() : 0));
        }
        return contents.array();
    }

    private static Batch createBatch(long transactionId) {
        return Positions.startBatch(1, Positions.of(1, transactionId - 1))
                .addRecords(ByteString.copyFromUtf8("record"))
                .build();
    }
}

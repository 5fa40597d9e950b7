package org.keelfs.journal.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelfs.journal.log.FrameCodec.Frame;
import org.keelfs.journal.proto.Position;
import org.keelfs.journal.protocol.Positions;

/**
 * Indexes a segment file, and tells a torn tail from damage.
 *
 * <p>Unsynced sectors reach the disk in any order, so an intact frame after a broken one proves nothing. The broken one
 * is damage if it had been synced: a later frame says so, a later segment exists, or it is committed.
 */
final class SegmentScanner {
    record Result(Segment segment, List<DamagedRange> damagedRanges) {}

    private record LocatedFrame(int offset, Frame frame) {}

    private SegmentScanner() {}

    /**
     * Scans {@code contents}. Whatever follows the resulting segment's end offset is a torn tail or preallocated.
     *
     * @param nextBase the base of the following segment, or null if this is the last
     * @throws IOException if intact frames contradict each other
     */
    static Result scan(
            FrameCodec codec, byte[] contents, Position base, @Nullable Position nextBase, long committedTransactionId)
            throws IOException {
        List<LocatedFrame> frames = findFrames(codec, ByteBuffer.wrap(contents));
        long syncedBytes = frames.stream()
                .mapToLong(located -> located.frame().syncedBytes())
                .max()
                .orElse(0);
        Result result = new Result(new Segment(base), new ArrayList<>());
        Segment segment = result.segment();
        for (LocatedFrame located : frames) {
            Position previous = Positions.getPrevious(located.frame().batch());
            if (located.offset() != segment.getEndOffset()) {
                if (nextBase == null
                        && syncedBytes <= segment.getEndOffset()
                        && committedTransactionId <= segment.getEnd().getTransactionId()) {
                    return result;
                }
                addDamagedRange(result, previous, located.offset());
            } else if (!previous.equals(segment.getEnd())) {
                throw createContradiction(segment, previous);
            }
            segment.addEntry(
                    Positions.getEnd(located.frame().batch()),
                    (long) located.offset() + located.frame().byteCount());
        }
        if (nextBase != null && !nextBase.equals(segment.getEnd())) {
            addDamagedRange(result, nextBase, contents.length);
        }
        return result;
    }

    private static List<LocatedFrame> findFrames(FrameCodec codec, ByteBuffer contents) {
        List<LocatedFrame> frames = new ArrayList<>();
        int offset = 0;
        while (offset < contents.limit()) {
            Frame frame = codec.decode(contents, offset);
            if (frame == null) {
                offset++;
            } else {
                frames.add(new LocatedFrame(offset, frame));
                offset += frame.byteCount();
            }
        }
        return frames;
    }

    private static void addDamagedRange(Result result, Position end, long endOffset) throws IOException {
        Position previous = result.segment().getEnd();
        if (end.getTransactionId() <= previous.getTransactionId() || end.getEpoch() < previous.getEpoch()) {
            throw createContradiction(result.segment(), end);
        }
        result.damagedRanges().add(new DamagedRange(previous, end));
        result.segment().addEntry(end, endOffset);
    }

    private static IOException createContradiction(Segment segment, Position expectedEnd) {
        return new IOException("the log ends with " + Positions.format(segment.getEnd()) + " at offset "
                + segment.getEndOffset() + ", but continues after " + Positions.format(expectedEnd));
    }
}

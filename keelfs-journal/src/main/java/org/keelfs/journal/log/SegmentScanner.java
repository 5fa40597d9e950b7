package org.keelfs.journal.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelfs.journal.log.FrameReader.LocatedFrame;
import org.keelfs.journal.proto.Position;
import org.keelfs.journal.protocol.Positions;

/**
 * Indexes a segment file, and tells a torn tail from damage.
 *
 * <p>Unsynced sectors reach the disk in any order, so an intact frame after a broken one proves nothing. The broken one
 * is damage if it had been synced: a later frame says so, a later segment exists, or it is committed.
 */
final class SegmentScanner {
    /**
     * @param syncedBytes the length of the prefix that the frames prove to be on the disk
     * @param hasBrokenTail whether the padding after the segment's end offset is missing or damaged
     */
    record Result(Segment segment, List<DamagedRange> damagedRanges, long syncedBytes, boolean hasBrokenTail) {}

    private SegmentScanner() {}

    /**
     * Scans a segment. Whatever follows the resulting segment's end offset is a torn tail or preallocated.
     *
     * @param nextBase the base of the following segment, or null if this is the last
     * @throws IOException if intact frames contradict each other
     */
    static Result scan(FrameReader reader, Position base, @Nullable Position nextBase, long committedTransactionId)
            throws IOException {
        Segment segment = new Segment(base);
        List<DamagedRange> damagedRanges = new ArrayList<>();
        long syncedBytes = 0;
        for (LocatedFrame located = reader.findFrame(0);
                located != null;
                located = reader.findFrame(located.getEndOffset())) {
            Position previous = Positions.getPrevious(located.frame().batch());
            if (located.offset() != segment.getEndOffset()) {
                if (nextBase == null
                        && committedTransactionId <= segment.getEnd().getTransactionId()
                        && !isSynced(reader, segment.getEndOffset())) {
                    break;
                }
                addDamagedRange(segment, damagedRanges, previous, located.offset());
            } else if (!previous.equals(segment.getEnd())) {
                throw createContradiction(segment, previous);
            }
            segment.addEntry(Positions.getEnd(located.frame().batch()), located.getEndOffset());
            syncedBytes = Math.max(syncedBytes, located.frame().syncedBytes());
        }
        if (nextBase != null && !nextBase.equals(segment.getEnd())) {
            addDamagedRange(segment, damagedRanges, nextBase, reader.getSize());
        }
        return new Result(segment, damagedRanges, syncedBytes, !reader.isPaddedFrom(segment.getEndOffset()));
    }

    /** Returns whether a later frame says that the byte at {@code offset} had been synced. */
    private static boolean isSynced(FrameReader reader, long offset) throws IOException {
        LocatedFrame located = reader.findFrame(offset);
        while (located != null && located.frame().syncedBytes() <= offset) {
            located = reader.findFrame(located.getEndOffset());
        }
        return located != null;
    }

    private static void addDamagedRange(Segment segment, List<DamagedRange> damagedRanges, Position end, long endOffset)
            throws IOException {
        Position previous = segment.getEnd();
        if (end.getTransactionId() <= previous.getTransactionId() || end.getEpoch() < previous.getEpoch()) {
            throw createContradiction(segment, end);
        }
        damagedRanges.add(new DamagedRange(previous, end));
        segment.addEntry(end, endOffset);
    }

    private static IOException createContradiction(Segment segment, Position expectedEnd) {
        return new IOException("the log ends with " + Positions.format(segment.getEnd()) + " at offset "
                + segment.getEndOffset() + ", but continues after " + Positions.format(expectedEnd));
    }
}

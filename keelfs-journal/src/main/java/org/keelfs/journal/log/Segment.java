package org.keelfs.journal.log;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import org.keelfs.journal.proto.Batch;
import org.keelfs.journal.proto.Position;
import org.keelfs.journal.protocol.Positions;

/** The in-memory index of one segment file. An entry is one batch, or one damaged range of batches. */
final class Segment {
    private final Position base;
    private final LongArrayList lastTransactionIds = new LongArrayList();
    private final LongArrayList epochs = new LongArrayList();
    private final LongArrayList endOffsets = new LongArrayList();

    /** Creates the index of the file whose first batch follows {@code base}. */
    Segment(Position base) {
        this.base = base;
    }

    Position getBase() {
        return base;
    }

    int getEntryCount() {
        return lastTransactionIds.size();
    }

    /** Returns the position before entry {@code entryIndex}, which may equal the entry count. */
    Position getPositionBefore(int entryIndex) {
        return entryIndex == 0
                ? base
                : Positions.of(epochs.getLong(entryIndex - 1), lastTransactionIds.getLong(entryIndex - 1));
    }

    /** Returns the file offset of entry {@code entryIndex}, which may equal the entry count. */
    long getOffset(int entryIndex) {
        return entryIndex == 0 ? 0 : endOffsets.getLong(entryIndex - 1);
    }

    Position getEnd() {
        return getPositionBefore(getEntryCount());
    }

    long getEndOffset() {
        return getOffset(getEntryCount());
    }

    /** Returns the index of the entry that contains {@code transactionId}, or the entry count if it is later. */
    int findEntry(long transactionId) {
        int index = LongArrays.binarySearch(lastTransactionIds.elements(), 0, getEntryCount(), transactionId);
        return index >= 0 ? index : -index - 1;
    }

    void addEntry(Position end, long endOffset) {
        insertEntry(getEntryCount(), end, endOffset);
    }

    /** Replaces a damaged entry with one entry for each of {@code batches}. */
    void replaceEntry(int entryIndex, List<Batch> batches) {
        removeEntries(entryIndex, entryIndex + 1);
        int index = entryIndex;
        for (Batch batch : batches) {
            insertEntry(index, Positions.getEnd(batch), getOffset(index) + FrameCodec.getFrameBytes(batch));
            index++;
        }
    }

    void removeEntries(int fromIndex, int toIndex) {
        lastTransactionIds.removeElements(fromIndex, toIndex);
        epochs.removeElements(fromIndex, toIndex);
        endOffsets.removeElements(fromIndex, toIndex);
    }

    private void insertEntry(int entryIndex, Position end, long endOffset) {
        lastTransactionIds.add(entryIndex, end.getTransactionId());
        epochs.add(entryIndex, end.getEpoch());
        endOffsets.add(entryIndex, endOffset);
    }
}

package org.keelfs.metadata.table;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Reverts the records that an active server has applied and that did not commit. {@link RowTable}s add their old words
 * themselves, and the owner of any other state adds an action. Entries are reverted in reverse order. Apply thread only.
 */
public final class UndoLog {
    /** 32 MiB of entries. Beyond that the log starts again, so that only a reload can revert the earlier records. */
    private static final int MAX_ELEMENT_COUNT = 1 << 22;

    private static final int TABLE_INDEX_SHIFT = 56;
    private static final long ACTION = -1;

    /** Where a record's entries start, counted from the creation of the log. */
    private record Mark(long transactionId, long elementNumber, long actionNumber) {}

    private final List<RowTable> tables = new ArrayList<>();

    /** Pairs of a table index with a byte position, and the word's old value; or {@link #ACTION} and 0. */
    private final LongArrayList elements = new LongArrayList();

    private final ObjectArrayList<Runnable> actions = new ObjectArrayList<>();
    private final Deque<Mark> marks = new ArrayDeque<>();
    private long discardedElementCount;
    private long discardedActionCount;
    private boolean recording;

    /** Covers the writes to {@code table} from now on. */
    public void addTable(RowTable table) {
        table.setUndoLog(this, tables.size());
        tables.add(table);
    }

    /** Returns whether a record is being applied that may be undone. It is false on a standby and during an undo. */
    public boolean isRecording() {
        return recording;
    }

    /** Adds what reverts a change. Does nothing unless {@link #isRecording}. */
    public void addAction(Runnable action) {
        if (recording) {
            actions.add(action);
            addEntry(ACTION, 0);
        }
    }

    /** Starts recording the record {@code transactionId}. A record that is applied without this call cannot be undone. */
    public void beginRecord(long transactionId) {
        marks.add(new Mark(
                transactionId, discardedElementCount + elements.size(), discardedActionCount + actions.size()));
        recording = true;
    }

    public void endRecord() {
        recording = false;
    }

    /** Drops the entries of the records up to {@code committedId}. */
    public void discardThrough(long committedId) {
        if (marks.isEmpty() || marks.getFirst().transactionId() > committedId) {
            return;
        }
        while (!marks.isEmpty() && marks.getFirst().transactionId() <= committedId) {
            marks.removeFirst();
        }
        Mark first = marks.peekFirst();
        int elementCount = first == null ? elements.size() : (int) (first.elementNumber() - discardedElementCount);
        int actionCount = first == null ? actions.size() : (int) (first.actionNumber() - discardedActionCount);
        elements.removeElements(0, elementCount);
        actions.removeElements(0, actionCount);
        discardedElementCount += elementCount;
        discardedActionCount += actionCount;
    }

    /** Reverts the records from {@code lastId} back to the one after {@code committedId}, or returns false and reverts none. */
    public boolean tryUndoRecords(long committedId, long lastId) {
        discardThrough(committedId);
        if (marks.size() != lastId - committedId) {
            return false;
        }
        while (!elements.isEmpty()) {
            long oldValue = elements.popLong();
            long location = elements.popLong();
            if (location == ACTION) {
                actions.pop().run();
            } else {
                tables.get((int) (location >>> TABLE_INDEX_SHIFT))
                        .restoreWord(location & ((1L << TABLE_INDEX_SHIFT) - 1), oldValue);
            }
        }
        marks.clear();
        return true;
    }

    /** Adds the words that are about to be overwritten. */
    void addWords(int tableIndex, MemorySegment segment, long position, long byteCount) {
        for (long word = position & -Long.BYTES; recording && word < position + byteCount; word += Long.BYTES) {
            addEntry((long) tableIndex << TABLE_INDEX_SHIFT | word, segment.get(RowTable.LONG, word));
        }
    }

    private void addEntry(long location, long oldValue) {
        elements.add(location);
        elements.add(oldValue);
        if (elements.size() > MAX_ELEMENT_COUNT) {
            recording = false;
            discardThrough(Long.MAX_VALUE);
            elements.trim();
        }
    }
}

package org.keelfs.metadata.table;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A table's contents at one moment, readable from any thread while the table changes.
 *
 * <p>Before the writer changes a word, it appends the old value to that chunk's undo log. A reader copies the live
 * chunk and then applies the undo log backwards, which also repairs any word that changed during the copy. A change
 * therefore costs 16 bytes per word, and never the copy of a chunk.
 */
public final class TableSnapshot {
    private final MemorySegment liveSegment;
    private final int chunkShift;
    private final long[] @Nullable [] changedLines;

    /** Pairs of position and old value, guarded by the list's monitor; null once the chunk is released. */
    private final AtomicReferenceArray<LongArrayList> undoLogs;

    TableSnapshot(MemorySegment liveSegment, int chunkShift, long[] @Nullable [] changedLines) {
        this.liveSegment = liveSegment;
        this.chunkShift = chunkShift;
        this.changedLines = changedLines;
        int chunkCount = changedLines.length;
        undoLogs = new AtomicReferenceArray<>(chunkCount);
        for (int chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
            undoLogs.setPlain(chunkIndex, new LongArrayList());
        }
    }

    public int getChunkCount() {
        return undoLogs.length();
    }

    /** Returns the chunk's lines that were written between the previous snapshot (or the load) and this one. */
    public BitSet getChangedLines(int chunkIndex) {
        long[] words = changedLines[chunkIndex];
        return words == null ? new BitSet(0) : BitSet.valueOf(words);
    }

    /** Copies a chunk that has not been released to {@code contents}, which has the size of a chunk. */
    public void readChunk(int chunkIndex, byte[] contents) {
        long chunkPosition = (long) chunkIndex << chunkShift;
        // A heap segment here would invalidate the compiled code of every table access, which has seen only native
        // ones.
        ByteBuffer copy = ByteBuffer.wrap(contents).order(RowTable.LONG.order());
        MemorySegment.copy(liveSegment, ValueLayout.JAVA_BYTE, chunkPosition, contents, 0, contents.length);
        LongArrayList undoLog = undoLogs.get(chunkIndex);
        synchronized (undoLog) {
            for (int index = undoLog.size() - 2; index >= 0; index -= 2) {
                copy.putLong((int) (undoLog.getLong(index) - chunkPosition), undoLog.getLong(index + 1));
            }
        }
    }

    /** Stops preserving a chunk that will not be read again. */
    public void releaseChunk(int chunkIndex) {
        undoLogs.set(chunkIndex, null);
    }

    void preserve(long position, long byteCount) {
        long endPosition = Math.min(position + byteCount, (long) undoLogs.length() << chunkShift);
        long wordPosition = position & -Long.BYTES;
        while (wordPosition < endPosition) {
            int chunkIndex = (int) (wordPosition >>> chunkShift);
            long nextChunkPosition = (chunkIndex + 1L) << chunkShift;
            LongArrayList undoLog = undoLogs.get(chunkIndex);
            if (undoLog != null) {
                synchronized (undoLog) {
                    for (; wordPosition < Math.min(endPosition, nextChunkPosition); wordPosition += Long.BYTES) {
                        undoLog.add(wordPosition);
                        undoLog.add(liveSegment.get(RowTable.LONG, wordPosition));
                    }
                }
            }
            wordPosition = nextChunkPosition;
        }
    }
}

package org.keelfs.metadata.checkpoint;

import static org.keelfs.metadata.table.RowTable.LINE_BYTES;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The format of a layer's chunks: a sequence of entries, each a big-endian long and then one line of a table. The long
 * holds the table's index in its top byte, and the line's byte position in the rest.
 */
final class LayerChunks {
    static final int ENTRY_BYTES = Long.BYTES + LINE_BYTES;

    private static final int POSITION_BITS = 56;

    private LayerChunks() {}

    static void putEntry(ByteBuffer target, int tableIndex, long position, byte[] source, int sourceOffset) {
        target.putLong((long) tableIndex << POSITION_BITS | position).put(source, sourceOffset, LINE_BYTES);
    }

    /** Copies the lines in {@code entries} into {@code tables}, except where the base chunk is newer than the layer. */
    static void applyChunk(
            ByteBuffer entries, CheckpointImage image, int layerIndex, List<MemorySegment> tables, int chunkBytes) {
        MemorySegment source = MemorySegment.ofBuffer(entries);
        int layerAge = image.layers().size() - layerIndex;
        for (int offset = 0; offset < entries.limit(); offset += ENTRY_BYTES) {
            long location = entries.getLong(offset);
            int tableIndex = (int) (location >>> POSITION_BITS);
            long position = location & ((1L << POSITION_BITS) - 1);
            int chunkIndex = Math.toIntExact(position / chunkBytes);
            if (image.getBaseChunks(tableIndex).get(chunkIndex).layerCount() >= layerAge) {
                MemorySegment.copy(source, offset + Long.BYTES, tables.get(tableIndex), position, LINE_BYTES);
            }
        }
    }
}

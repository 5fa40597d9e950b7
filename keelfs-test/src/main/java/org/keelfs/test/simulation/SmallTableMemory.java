package org.keelfs.test.simulation;

import java.lang.foreign.MemorySegment;
import org.keelfs.metadata.table.TableMemory;

/** Tables of 64 KiB on the Java heap, because a simulation starts many servers per second. */
final class SmallTableMemory implements TableMemory {
    private static final int MAX_TABLE_BYTES = 64 << 10;
    private static final int CHUNK_BYTES = 4 << 10;

    @Override
    public MemorySegment reserve(long maxBytes) {
        return MemorySegment.ofArray(new long[Math.ceilDiv(Math.clamp(maxBytes, 0, MAX_TABLE_BYTES), Long.BYTES)]);
    }

    @Override
    public int getChunkBytes() {
        return CHUNK_BYTES;
    }

    @Override
    public void close() {}
}

package org.keelfs.test.simulation;

import java.lang.foreign.MemorySegment;
import org.keelfs.metadata.table.TableMemory;

/** Tables of 64 KiB by default, on the Java heap, because a simulation starts many servers per second. */
final class SmallTableMemory implements TableMemory {
    static final int DEFAULT_TABLE_BYTES = 64 << 10;
    private static final int CHUNK_BYTES = 4 << 10;

    private final int maxTableBytes;

    SmallTableMemory() {
        this(DEFAULT_TABLE_BYTES);
    }

    SmallTableMemory(int maxTableBytes) {
        this.maxTableBytes = maxTableBytes;
    }

    @Override
    public MemorySegment reserve(long maxBytes) {
        return MemorySegment.ofArray(new long[Math.ceilDiv(Math.clamp(maxBytes, 0, maxTableBytes), Long.BYTES)]);
    }

    @Override
    public int getChunkBytes() {
        return CHUNK_BYTES;
    }

    @Override
    public void close() {}
}

package org.keelfs.metadata.table;

import java.lang.foreign.MemorySegment;

/** Small tables on the Java heap, with small chunks. */
public record HeapTableMemory(int maxBytesPerTable) implements TableMemory {
    @Override
    public MemorySegment reserve(long maxBytes) {
        return MemorySegment.ofArray(new long[(int) Math.ceilDiv(Math.min(maxBytes, maxBytesPerTable), Long.BYTES)]);
    }

    @Override
    public int getChunkBytes() {
        return 4096;
    }

    @Override
    public void close() {}
}

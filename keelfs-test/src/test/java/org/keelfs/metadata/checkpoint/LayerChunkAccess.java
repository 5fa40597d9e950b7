package org.keelfs.metadata.checkpoint;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** Gives the fuzzer the package-private parser of layer chunks. */
public final class LayerChunkAccess {
    private LayerChunkAccess() {}

    /** Applies {@code entries} as a chunk of the oldest layer of {@code image}. */
    public static void applyChunk(
            CheckpointImage image, Int2ObjectMap<MemorySegment> tablesByIndex, int chunkBytes, ByteBuffer entries) {
        new LayerChunks(image, 0, tablesByIndex, chunkBytes).applyChunk(entries);
    }
}

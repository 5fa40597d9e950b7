package org.keelfs.bench.dataset;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;

/**
 * The id and the generation stamp that the system under test gave to each block of the dataset. The file has one row of
 * an 8-byte id and a 4-byte stamp for each block index.
 */
public final class BlockCatalog {
    private static final String FILE_NAME = "block-catalog";
    private static final long ROW_BYTES = Long.BYTES + Integer.BYTES;

    private final MemorySegment rows;

    private BlockCatalog(MemorySegment rows) {
        this.rows = rows;
    }

    public static BlockCatalog create(Path datasetDirectory, DatasetSpec spec) throws IOException {
        long rowCount = (long) spec.blockCount() + spec.getOpenFileCount();
        return new BlockCatalog(MappedFiles.create(datasetDirectory.resolve(FILE_NAME), rowCount * ROW_BYTES));
    }

    /** Opens the catalog and maps its pages, so that dropping the page cache does not evict them. */
    public static BlockCatalog open(Path datasetDirectory) throws IOException {
        MemorySegment rows = MappedFiles.open(datasetDirectory.resolve(FILE_NAME));
        rows.load();
        return new BlockCatalog(rows);
    }

    public void setBlock(int block, long blockId, long generationStamp) {
        rows.set(JAVA_LONG_UNALIGNED, block * ROW_BYTES, blockId);
        rows.set(JAVA_INT, block * ROW_BYTES + Long.BYTES, Math.toIntExact(generationStamp));
    }

    public long getBlockId(int block) {
        return rows.get(JAVA_LONG_UNALIGNED, block * ROW_BYTES);
    }

    public long getGenerationStamp(int block) {
        return rows.get(JAVA_INT, block * ROW_BYTES + Long.BYTES);
    }
}

package org.keelfs.metadata.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.core.disk.HeldDirectory;
import org.keelfs.core.disk.LocalDisk;

/** The cache's directory is a mount point. A rename replaces it as a mount does. */
class ChunkCacheTest {
    @TempDir
    private Path dataDirectory;

    @Test
    void deletesNoFileThatIsNotAChunk() throws IOException {
        Path cacheDirectory = dataDirectory.resolve("checkpoint-cache");
        Files.createDirectories(cacheDirectory.resolve("lost+found"));
        Files.createFile(cacheDirectory.resolve("results.bam"));
        try (HeldDirectory disk = new LocalDisk().holdDirectory(dataDirectory)) {
            ChunkCache cache = new ChunkCache(disk, dataDirectory);
            String retainedKey = writeChunk(cache, 1, false);
            writeChunk(cache, 26, true);
            writeChunk(cache, ChunkKeys.NO_TABLE, true);
            writeChunk(cache, ChunkKeys.NO_TABLE, false);

            cache.retainOnly(Set.of(retainedKey));

            assertThat(disk.list(cacheDirectory)).containsExactlyInAnyOrder("lost+found", "results.bam", retainedKey);
        }
    }

    @Test
    void followsNoReplacementOfItsDirectory() throws IOException {
        Path cacheDirectory = dataDirectory.resolve("checkpoint-cache");
        try (HeldDirectory disk = new LocalDisk().holdDirectory(dataDirectory)) {
            ChunkCache cache = new ChunkCache(disk, dataDirectory);
            Files.move(cacheDirectory, dataDirectory.resolve("covered"));
            Files.createDirectory(cacheDirectory);

            writeChunk(cache, 1, false);

            assertThat(cacheDirectory).isEmptyDirectory();
            assertThat(disk.isReplaced()).isTrue();
        }
    }

    @Test
    void skipsAChunkThatItCannotDelete(@TempDir Path dataDirectory) throws IOException {
        Path cacheDirectory = dataDirectory.resolve("checkpoint-cache");
        try (ChunkCache cache = new ChunkCache(new LocalDisk(), dataDirectory)) {
            Path undeletable = cacheDirectory.resolve(writeChunk(cache, 1, false));
            Files.delete(undeletable);
            Files.createDirectories(undeletable.resolve("child"));
            Path other = cacheDirectory.resolve(writeChunk(cache, 2, false));

            cache.retainOnly(Set.of());

            assertThat(other).doesNotExist();
        }
    }

    private static String writeChunk(ChunkCache cache, int tableIndex, boolean compressed) throws IOException {
        ByteBuffer contents = ByteBuffer.allocate(8);
        String key = ChunkKeys.computeKey(tableIndex, compressed, contents);
        cache.write(key, contents);
        return key;
    }
}

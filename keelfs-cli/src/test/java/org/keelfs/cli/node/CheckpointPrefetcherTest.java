package org.keelfs.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.metadata.checkpoint.ChunkCache;

class CheckpointPrefetcherTest {
    @TempDir
    private Path dataDirectory;

    @Test
    void chunksAreListedInTheOrderOfTheirTables() throws IOException {
        Path cache = Files.createDirectory(ChunkCache.getDirectory(dataDirectory));
        Path last = Files.createFile(cache.resolve("t0a-z-0"));
        Path first = Files.createFile(cache.resolve("t00-z-f"));
        Path second = Files.createFile(cache.resolve("t09-z-5"));

        assertThat(CheckpointPrefetcher.listChunks(dataDirectory)).containsExactly(first, second, last);
    }

    @Test
    void missingCacheIsNotCreated() {
        new CheckpointPrefetcher().startThreads(dataDirectory);

        assertThat(dataDirectory).isEmptyDirectory();
    }
}

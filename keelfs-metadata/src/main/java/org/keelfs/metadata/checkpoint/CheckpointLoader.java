package org.keelfs.metadata.checkpoint;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.journal.checkpoint.Checkpoint;
import org.keelfs.journal.checkpoint.CheckpointClient;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a checkpoint's chunks straight into the tables: from the local cache on all cores, the rest from the journal. */
final class CheckpointLoader {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointLoader.class);

    private final NodeRuntime runtime;
    private final CheckpointLayout layout;
    private final ChunkCache cache;
    private final CheckpointClient client;
    private final Executor workers;

    CheckpointLoader(NodeRuntime runtime, CheckpointLayout layout, ChunkCache cache, CheckpointClient client) {
        this.runtime = runtime;
        this.layout = layout;
        this.cache = cache;
        this.client = client;
        workers = runtime.getWorkerPool("checkpoint-load", 8);
    }

    /** Fills the tables, and completes on a worker with the serialized sections. */
    CompletableFuture<ByteString> loadChunks(Checkpoint checkpoint, List<List<String>> keyLists) {
        int chunkBytes = layout.getChunkBytes();
        List<MemorySegment> targets = new ArrayList<>();
        for (int tableIndex = 0; tableIndex < layout.getTables().size(); tableIndex++) {
            MemorySegment contents = layout.getTables()
                    .get(tableIndex)
                    .prepareLoad(keyLists.get(tableIndex).size());
            for (long position = 0; position < contents.byteSize(); position += chunkBytes) {
                targets.add(contents.asSlice(position, chunkBytes));
            }
        }
        return CompletableFuture.supplyAsync(() -> loadTables(checkpoint.chunkKeys(), targets), workers)
                .thenCompose(loading -> loading)
                .thenComposeAsync(_ -> readSections(keyLists.getLast()), workers);
    }

    private CompletableFuture<Void> loadTables(List<String> keys, List<MemorySegment> targets) {
        boolean[] cached = new boolean[targets.size()];
        runtime.runParallel(
                targets.size(), index -> cached[index] = cache.readInto(keys.get(index), targets.get(index)));
        List<CompletableFuture<?>> fetches = new ArrayList<>();
        for (int index = 0; index < cached.length; index++) {
            MemorySegment target = targets.get(index);
            if (!cached[index]) {
                fetches.add(fetchChunk(keys.get(index))
                        .thenAccept(contents -> target.copyFrom(MemorySegment.ofArray(contents.toByteArray()))));
            }
        }
        LOG.info(
                "Read {} checkpoint chunks from the cache, fetching {}",
                cached.length - fetches.size(),
                fetches.size());
        return CompletableFuture.allOf(fetches.toArray(CompletableFuture[]::new));
    }

    private CompletableFuture<ByteString> readSections(List<String> keys) {
        CompletableFuture<ByteString> sections = CompletableFuture.completedFuture(ByteString.EMPTY);
        for (String key : keys) {
            sections = sections.thenCombine(readChunk(key), ByteString::concat);
        }
        return sections;
    }

    private CompletableFuture<ByteString> readChunk(String key) {
        try {
            return CompletableFuture.completedFuture(cache.read(key));
        } catch (IOException e) {
            return fetchChunk(key);
        }
    }

    /** Fetches and verifies a chunk, and completes on a worker. */
    CompletableFuture<ByteString> fetchChunk(String key) {
        return client.fetchChunk(key)
                .thenApplyAsync(
                        contents -> {
                            if (!ChunkKeys.matches(key, contents.asReadOnlyByteBuffer())) {
                                throw new CompletionException(new IOException("checksum mismatch in chunk " + key));
                            }
                            return contents;
                        },
                        workers);
    }
}

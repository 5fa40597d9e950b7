package org.keelfs.metadata.checkpoint;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.metadata.checkpoint.CheckpointImage.BaseChunk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a checkpoint's chunks straight into the tables: from the local cache on all cores, the rest from the journal. */
final class CheckpointLoader {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointLoader.class);

    private final NodeRuntime runtime;
    private final CheckpointLayout layout;
    private final ChunkCache cache;
    private final Function<String, CompletableFuture<ByteString>> chunkFetcher;
    private final Executor workers;

    CheckpointLoader(
            NodeRuntime runtime,
            CheckpointLayout layout,
            ChunkCache cache,
            Function<String, CompletableFuture<ByteString>> chunkFetcher) {
        this.runtime = runtime;
        this.layout = layout;
        this.cache = cache;
        this.chunkFetcher = chunkFetcher;
        workers = runtime.getWorkerPool("checkpoint-load", 8);
    }

    /** Fills the tables, and completes on a worker with the serialized sections. */
    CompletableFuture<ByteString> loadImage(CheckpointImage image) {
        int chunkBytes = layout.getChunkBytes();
        List<MemorySegment> tables = new ArrayList<>();
        List<String> keys = new ArrayList<>();
        List<MemorySegment> targets = new ArrayList<>();
        for (List<BaseChunk> chunks : image.chunksByTable()) {
            MemorySegment contents = layout.getTables().get(tables.size()).prepareLoad(chunks.size());
            tables.add(contents);
            for (int index = 0; index < chunks.size(); index++) {
                keys.add(chunks.get(index).key());
                targets.add(contents.asSlice((long) index * chunkBytes, chunkBytes));
            }
        }
        CompletableFuture<?> loading = CompletableFuture.supplyAsync(() -> loadTables(keys, targets), workers)
                .thenCompose(fetching -> fetching);
        for (int index = 0; index < image.layers().size(); index++) {
            int layerIndex = index;
            loading = loading.thenComposeAsync(_ -> loadLayer(image, layerIndex, tables), workers);
        }
        return loading.thenComposeAsync(_ -> readSections(image.sectionKeys()), workers);
    }

    /** A layer has each line once, so its chunks can be applied in any order. */
    private CompletableFuture<Void> loadLayer(CheckpointImage image, int layerIndex, List<MemorySegment> tables) {
        List<String> keys = image.layers().get(layerIndex);
        CompletableFuture<?>[] loads = new CompletableFuture<?>[keys.size()];
        runtime.runParallel(
                loads.length,
                index -> loads[index] = readChunk(keys.get(index))
                        .thenAccept(contents -> LayerChunks.applyChunk(
                                contents.asReadOnlyByteBuffer(), image, layerIndex, tables, layout.getChunkBytes())));
        return CompletableFuture.allOf(loads);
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
        return chunkFetcher
                .apply(key)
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

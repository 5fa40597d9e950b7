package org.keelfs.metadata.checkpoint;

import static java.util.Objects.requireNonNullElseGet;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.metadata.checkpoint.CheckpointImage.BaseChunk;
import org.keelfs.metadata.table.RowTable;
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

    /** Fills the tables of {@code component}, and completes on a worker. */
    CompletableFuture<Void> loadTables(CheckpointImage image, DurableState component) {
        int chunkBytes = layout.getChunkBytes();
        Int2ObjectMap<MemorySegment> tablesByIndex = new Int2ObjectArrayMap<>();
        List<String> keys = new ArrayList<>();
        List<MemorySegment> targets = new ArrayList<>();
        for (RowTable table : component.getTables()) {
            int tableIndex = layout.getTables().indexOf(table);
            List<BaseChunk> chunks = image.getBaseChunks(tableIndex);
            MemorySegment contents = table.prepareLoad(chunks.size());
            tablesByIndex.put(tableIndex, contents);
            for (int index = 0; index < chunks.size(); index++) {
                keys.add(chunks.get(index).key());
                targets.add(contents.asSlice((long) index * chunkBytes, chunkBytes));
            }
        }
        if (keys.isEmpty()) {
            return CompletableFuture.allOf();
        }
        CompletableFuture<Void> loading = CompletableFuture.supplyAsync(
                        () -> loadBaseChunks(component, keys, targets), workers)
                .thenCompose(fetching -> fetching);
        Queue<ByteBuffer> buffers = new ConcurrentLinkedQueue<>();
        for (int index = 0; index < image.layers().size(); index++) {
            List<String> layerKeys = image.layers().get(index);
            LayerChunks layer = new LayerChunks(image, index, tablesByIndex, chunkBytes);
            loading = loading.thenComposeAsync(_ -> loadLayer(layerKeys, layer, buffers), workers);
        }
        return loading;
    }

    /** Completes on a worker with the serialized sections. */
    CompletableFuture<ByteString> readSections(CheckpointImage image) {
        CompletableFuture<ByteString> sections = CompletableFuture.completedFuture(ByteString.EMPTY);
        for (String key : image.sectionKeys()) {
            sections = sections.thenComposeAsync(prefix -> readChunk(key).thenApply(prefix::concat), workers);
        }
        return sections;
    }

    /** A layer has each line once, so its chunks can be applied in any order. */
    private CompletableFuture<Void> loadLayer(List<String> keys, LayerChunks layer, Queue<ByteBuffer> buffers) {
        CompletableFuture<?>[] loads = new CompletableFuture<?>[keys.size()];
        runtime.runParallel(loads.length, index -> {
            ByteBuffer buffer =
                    requireNonNullElseGet(buffers.poll(), () -> ByteBuffer.allocateDirect(layout.getChunkBytes()));
            if (cache.readInto(keys.get(index), buffer.clear())) {
                layer.applyChunk(buffer.flip());
                loads[index] = CompletableFuture.allOf();
            } else {
                loads[index] = fetchChunk(keys.get(index))
                        .thenAccept(contents -> layer.applyChunk(contents.asReadOnlyByteBuffer()));
            }
            buffers.add(buffer);
        });
        return CompletableFuture.allOf(loads);
    }

    private CompletableFuture<Void> loadBaseChunks(
            DurableState component, List<String> keys, List<MemorySegment> targets) {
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
                "Read {} checkpoint chunks of the {} from the cache, fetching {}",
                cached.length - fetches.size(),
                component.getName(),
                fetches.size());
        return CompletableFuture.allOf(fetches.toArray(CompletableFuture[]::new));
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

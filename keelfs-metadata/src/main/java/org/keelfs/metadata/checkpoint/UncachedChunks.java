package org.keelfs.metadata.checkpoint;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The chunks of one snapshot that the cache could not store. Their bytes stay in memory until the journal nodes have them. Thread-safe. */
final class UncachedChunks {
    private static final int BATCH_CHUNK_COUNT = 16;

    /** The value is null once the chunk is uploaded. */
    private final Map<String, @Nullable ByteString> contentsByKey = new LinkedHashMap<>();

    private int pendingCount;

    synchronized void addChunk(String key, ByteBuffer contents) {
        if (!contentsByKey.containsKey(key)) {
            contentsByKey.put(key, ByteString.copyFrom(contents));
            pendingCount++;
        }
    }

    synchronized boolean isBatchFull() {
        return pendingCount >= BATCH_CHUNK_COUNT;
    }

    /** Includes the keys of the uploaded chunks. */
    synchronized List<String> getKeys() {
        return List.copyOf(contentsByKey.keySet());
    }

    synchronized @Nullable ByteString findContents(String key) {
        return contentsByKey.get(key);
    }

    synchronized void releaseContents() {
        contentsByKey.replaceAll((_, _) -> null);
        pendingCount = 0;
    }
}

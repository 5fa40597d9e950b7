package org.keelfs.metadata.checkpoint;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.keelfs.journal.checkpoint.Checkpoint;
import org.keelfs.metadata.checkpoint.proto.CheckpointSections;
import org.keelfs.metadata.table.RowTable;
import org.keelfs.metadata.table.TableSnapshot;

/**
 * The whole durable state at one transaction, on its way into the chunk cache. It is opened and closed on the apply
 * thread, and written by one worker at a time in between.
 */
final class StateSnapshot {
    private final CheckpointLayout layout;
    private final long transactionId;
    private final ByteString manifest;
    private final CheckpointSections sections;
    private final List<TableSnapshot> tableSnapshots = new ArrayList<>();
    private final List<List<@Nullable String>> keysByTable;
    private final List<String> chunkKeys = new ArrayList<>();
    private int tableIndex;
    private int chunkIndex;

    /**
     * Opens a snapshot.
     *
     * @param keysByTable the key of each chunk at the previous snapshot, or null where it is unknown; updated in place
     */
    StateSnapshot(CheckpointLayout layout, long transactionId, List<List<@Nullable String>> keysByTable) {
        this.layout = layout;
        this.transactionId = transactionId;
        this.keysByTable = keysByTable;
        manifest = layout.createManifest();
        sections = layout.saveSections();
        for (RowTable table : layout.getTables()) {
            List<@Nullable String> keys = keysByTable.get(tableSnapshots.size());
            TableSnapshot snapshot = table.openSnapshot();
            keys.addAll(Collections.nCopies(snapshot.getChunkCount() - keys.size(), null));
            for (int index = 0; index < keys.size(); index++) {
                if (snapshot.isChanged(index)) {
                    keys.set(index, null);
                }
            }
            tableSnapshots.add(snapshot);
        }
    }

    /** Writes the next chunk that the cache lacks, and returns false once the cache holds the whole snapshot. */
    boolean writeNextChunk(ChunkCache cache) throws IOException {
        for (; tableIndex < tableSnapshots.size(); tableIndex++, chunkIndex = 0) {
            TableSnapshot snapshot = tableSnapshots.get(tableIndex);
            List<@Nullable String> keys = keysByTable.get(tableIndex);
            while (chunkIndex < keys.size()) {
                String key = keys.get(chunkIndex);
                boolean cached = key != null && cache.contains(key);
                if (!cached) {
                    key = writeChunk(cache, snapshot.readChunk(chunkIndex));
                    keys.set(chunkIndex, key);
                }
                chunkKeys.add(Objects.requireNonNull(key));
                snapshot.releaseChunk(chunkIndex++);
                if (!cached) {
                    return true;
                }
            }
        }
        ByteString serialized = sections.toByteString();
        for (int position = 0; position < serialized.size(); position += layout.getChunkBytes()) {
            int endPosition = Math.min(serialized.size(), position + layout.getChunkBytes());
            chunkKeys.add(writeChunk(
                    cache, serialized.substring(position, endPosition).toByteArray()));
        }
        return false;
    }

    Checkpoint toCheckpoint() {
        return new Checkpoint(transactionId, manifest, chunkKeys);
    }

    void close() {
        layout.getTables().forEach(RowTable::closeSnapshot);
    }

    private static String writeChunk(ChunkCache cache, byte[] contents) throws IOException {
        String key = ChunkKeys.computeKey(contents);
        if (!cache.contains(key)) {
            cache.write(key, ByteBuffer.wrap(contents));
        }
        return key;
    }
}

package org.keelfs.metadata.checkpoint;

import java.util.List;
import java.util.stream.Stream;

/**
 * The chunks that make up one snapshot of the state. A table is its base chunks, overwritten by the layers that are
 * newer than each. A layer holds the lines that changed between two consecutive snapshots.
 *
 * @param sequenceNumber counts snapshots
 * @param layers the chunk keys of each layer, oldest layer first
 */
public record CheckpointImage(
        int sequenceNumber, List<List<BaseChunk>> chunksByTable, List<List<String>> layers, List<String> sectionKeys) {
    static final CheckpointImage EMPTY = new CheckpointImage(0, List.of(), List.of(), List.of());

    /** A chunk of a table as it was {@code layerCount} snapshots ago. */
    public record BaseChunk(String key, int layerCount) {}

    /** Returns the keys of the base chunks and the layers, which the next snapshot can share. */
    Stream<String> streamTableKeys() {
        return Stream.concat(
                chunksByTable.stream().flatMap(List::stream).map(BaseChunk::key),
                layers.stream().flatMap(List::stream));
    }

    List<BaseChunk> getBaseChunks(int tableIndex) {
        return tableIndex < chunksByTable.size() ? chunksByTable.get(tableIndex) : List.of();
    }
}

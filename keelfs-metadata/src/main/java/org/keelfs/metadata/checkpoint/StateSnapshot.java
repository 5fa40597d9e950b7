package org.keelfs.metadata.checkpoint;

import static org.keelfs.metadata.table.RowTable.LINE_BYTES;

import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.metadata.checkpoint.CheckpointImage.BaseChunk;
import org.keelfs.metadata.checkpoint.SnapshotPolicy.ChunkId;
import org.keelfs.metadata.checkpoint.SnapshotPolicy.OutdatedChunk;
import org.keelfs.metadata.table.RowTable;
import org.keelfs.metadata.table.TableSnapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The whole durable state at one transaction, on its way into the chunk cache. It is opened and closed on the apply
 * thread, and written by one worker at a time in between.
 *
 * <p>Changes are scattered, so most go into a new layer. {@link SnapshotPolicy} decides which earlier layers that one replaces, and
 * which base chunks are rewritten.
 */
final class StateSnapshot {
    private static final Logger LOG = LoggerFactory.getLogger(StateSnapshot.class);

    /** A base chunk is rewritten at once if more than one line in this many has changed. */
    private static final int DENSE_CHANGE_DIVISOR = 4;

    private final CheckpointLayout layout;
    private final ChunkCache cache;
    private final UncachedChunks uncachedChunks = new UncachedChunks();
    private final CheckpointImage previous;
    private final Supplier<ByteSource> sections;
    private final List<TableSnapshot> tableSnapshots;
    private final List<List<BaseChunk>> chunksByTable = new ArrayList<>();
    private final List<String> layerKeys = new ArrayList<>();
    private final List<String> sectionKeys = new ArrayList<>();
    private final byte[] chunkContents;
    private final ByteBuffer layerEntries;
    private final ByteBuffer compressedChunk;

    /** The lines of the merged layers that still apply to each base chunk. */
    private final Map<ChunkId, BitSet> mergedLines = new HashMap<>();

    private Set<ChunkId> rewrittenChunks = Set.of();
    private int mergedLayerCount;
    private boolean previousLayersCached;
    private int layerTableIndex;
    private int writtenChunkCount;

    /** Opens a snapshot. {@code previous} is the state at the previous one or at the load, or empty if that is unknown. */
    StateSnapshot(CheckpointLayout layout, ChunkCache cache, CheckpointImage previous) {
        this.layout = layout;
        this.cache = cache;
        this.previous = previous;
        layout.indexNewTables(previous);
        sections = layout.captureSections();
        tableSnapshots = layout.getTables().stream().map(RowTable::openSnapshot).toList();
        chunkContents = new byte[layout.getChunkBytes()];
        layerEntries = ByteBuffer.allocate(layout.getChunkBytes());
        compressedChunk = ChunkCompression.allocateFrameBuffer(layout.getChunkBytes());
    }

    /** Writes about one chunk that the cache lacks, and returns false once the whole snapshot is written. */
    boolean writeNextChunk() throws IOException {
        if (chunksByTable.isEmpty()) {
            planSnapshot();
            tableSnapshots.forEach(_ -> chunksByTable.add(new ArrayList<>()));
        }
        int initialWrittenChunkCount = writtenChunkCount;
        for (int tableIndex = 0; tableIndex < tableSnapshots.size(); tableIndex++) {
            TableSnapshot snapshot = tableSnapshots.get(tableIndex);
            List<BaseChunk> chunks = chunksByTable.get(tableIndex);
            while (chunks.size() < snapshot.getChunkCount()) {
                int chunkIndex = chunks.size();
                chunks.add(saveTableChunk(tableIndex, chunkIndex));
                snapshot.releaseChunk(chunkIndex);
                if (writtenChunkCount > initialWrittenChunkCount) {
                    return true;
                }
            }
        }
        flushLayerEntries();
        try (InputStream input = sections.get().openStream()) {
            int length;
            while ((length = input.readNBytes(chunkContents, 0, chunkContents.length)) > 0) {
                sectionKeys.add(writeChunk(ChunkKeys.NO_TABLE, false, ByteBuffer.wrap(chunkContents, 0, length)));
            }
        }
        return false;
    }

    /** Writes every table chunk in parallel, in place of the first calls of {@link #writeNextChunk}. There is no previous image. */
    void writeBaseChunks(NodeRuntime runtime) {
        for (TableSnapshot snapshot : tableSnapshots) {
            int tableIndex = chunksByTable.size();
            BaseChunk[] chunks = new BaseChunk[snapshot.getChunkCount()];
            runtime.runParallel(chunks.length, chunkIndex -> {
                byte[] contents = new byte[chunkContents.length];
                snapshot.readChunk(chunkIndex, contents);
                ByteBuffer frame = ChunkCompression.compressChunk(
                        ByteBuffer.wrap(contents), ChunkCompression.allocateFrameBuffer(contents.length));
                chunks[chunkIndex] = new BaseChunk(ChunkKeys.computeKey(tableIndex, true, frame), 0);
                try {
                    cache.write(chunks[chunkIndex].key(), frame);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
            chunksByTable.add(List.of(chunks));
        }
    }

    /** Returns the image of the completely written snapshot. */
    CheckpointImage getImage() {
        List<List<String>> layers =
                new ArrayList<>(previous.layers().subList(0, previous.layers().size() - mergedLayerCount));
        layers.add(layerKeys);
        int usedLayerCount = chunksByTable.stream()
                .flatMap(List::stream)
                .mapToInt(BaseChunk::layerCount)
                .max()
                .orElse(0);
        return new CheckpointImage(
                previous.sequenceNumber() + 1,
                chunksByTable,
                layers.subList(layers.size() - usedLayerCount, layers.size()),
                sectionKeys);
    }

    UncachedChunks getUncachedChunks() {
        return uncachedChunks;
    }

    ByteString readChunk(String key) throws IOException {
        ByteString contents = uncachedChunks.findContents(key);
        return contents == null ? cache.read(key) : contents;
    }

    void close() {
        layout.getTables().forEach(RowTable::closeSnapshot);
    }

    private void planSnapshot() throws IOException {
        previousLayersCached = arePreviousLayersCached();
        mergedLayerCount = previousLayersCached ? SnapshotPolicy.countMergedLayers(previous.layers()) : 0;
        for (int layerAge = 1; layerAge <= mergedLayerCount && previousLayersCached; layerAge++) {
            previousLayersCached = readMergedLines(layerAge);
        }
        List<OutdatedChunk> outdatedChunks = new ArrayList<>();
        long changedLineCount = 0;
        for (int tableIndex = 0; tableIndex < tableSnapshots.size(); tableIndex++) {
            List<BaseChunk> chunks = previous.getBaseChunks(tableIndex);
            for (int chunkIndex = 0; chunkIndex < chunks.size(); chunkIndex++) {
                int lineCount = tableSnapshots
                        .get(tableIndex)
                        .getChangedLines(chunkIndex)
                        .cardinality();
                changedLineCount += lineCount;
                if (lineCount > 0 || chunks.get(chunkIndex).layerCount() > 0) {
                    outdatedChunks.add(new OutdatedChunk(
                            new ChunkId(tableIndex, chunkIndex),
                            chunks.get(chunkIndex).layerCount()));
                }
            }
        }
        rewrittenChunks = SnapshotPolicy.selectRewrites(
                outdatedChunks, changedLineCount * LINE_BYTES / chunkContents.length, previous.sequenceNumber());
    }

    /** Adds the lines of a layer to {@link #mergedLines}; the newest has age 1. Returns false if its copy is damaged. */
    private boolean readMergedLines(int layerAge) {
        ByteBuffer stored = ByteBuffer.allocate(ChunkCompression.getMaxStoredBytes(chunkContents.length));
        for (String key : previous.layers().get(previous.layers().size() - layerAge)) {
            if (!cache.readInto(key, stored.clear())) {
                return false;
            }
            int byteCount = ChunkCompression.decodeToArray(key, stored.flip(), chunkContents);
            LayerChunks.visitEntries(ByteBuffer.wrap(chunkContents, 0, byteCount), (tableIndex, position) -> {
                int chunkIndex = (int) (position / chunkContents.length);
                if (previous.getBaseChunks(tableIndex).get(chunkIndex).layerCount() >= layerAge) {
                    mergedLines
                            .computeIfAbsent(new ChunkId(tableIndex, chunkIndex), _ -> new BitSet())
                            .set((int) (position % chunkContents.length) / LINE_BYTES);
                }
            });
        }
        return true;
    }

    private BaseChunk saveTableChunk(int tableIndex, int chunkIndex) throws IOException {
        TableSnapshot snapshot = tableSnapshots.get(tableIndex);
        List<BaseChunk> previousChunks = previous.getBaseChunks(tableIndex);
        ChunkId id = new ChunkId(tableIndex, chunkIndex);
        if (chunkIndex < previousChunks.size()
                && !rewrittenChunks.contains(id)
                && isCached(previousChunks.get(chunkIndex))) {
            BaseChunk base = previousChunks.get(chunkIndex);
            BitSet lines = snapshot.getChangedLines(chunkIndex);
            lines.or(mergedLines.getOrDefault(id, new BitSet(0)));
            int keptLayerCount = Math.max(0, base.layerCount() - mergedLayerCount);
            if (keptLayerCount == 0 && lines.isEmpty()) {
                return new BaseChunk(base.key(), 0);
            }
            if (lines.cardinality() * DENSE_CHANGE_DIVISOR <= chunkContents.length / LINE_BYTES) {
                addLayerEntries(tableIndex, chunkIndex, lines);
                return new BaseChunk(base.key(), keptLayerCount + 1);
            }
        }
        snapshot.readChunk(chunkIndex, chunkContents);
        return new BaseChunk(writeTableChunk(tableIndex, ByteBuffer.wrap(chunkContents)), 0);
    }

    private void addLayerEntries(int tableIndex, int chunkIndex, BitSet changedLines) throws IOException {
        if (!changedLines.isEmpty()) {
            tableSnapshots.get(tableIndex).readLines(chunkIndex, changedLines, chunkContents);
        }
        for (int line = changedLines.nextSetBit(0); line >= 0; line = changedLines.nextSetBit(line + 1)) {
            if (layerEntries.remaining() < LayerChunks.ENTRY_BYTES || tableIndex != layerTableIndex) {
                flushLayerEntries();
                layerTableIndex = tableIndex;
            }
            int offset = line * LINE_BYTES;
            long position = (long) chunkIndex * chunkContents.length + offset;
            LayerChunks.putEntry(layerEntries, tableIndex, position, chunkContents, offset);
        }
    }

    private void flushLayerEntries() throws IOException {
        if (layerEntries.position() > 0) {
            layerKeys.add(writeTableChunk(layerTableIndex, layerEntries.flip()));
            layerEntries.clear();
        }
    }

    /** The cache follows the newest checkpoint, which another server may have written from other chunks. */
    private boolean isCached(BaseChunk chunk) throws IOException {
        return (chunk.layerCount() == 0 || previousLayersCached) && cache.contains(chunk.key());
    }

    private boolean arePreviousLayersCached() throws IOException {
        for (String key : previous.layers().stream().flatMap(List::stream).toList()) {
            if (!cache.contains(key)) {
                return false;
            }
        }
        return true;
    }

    private String writeTableChunk(int tableIndex, ByteBuffer contents) throws IOException {
        return writeChunk(tableIndex, true, ChunkCompression.compressChunk(contents, compressedChunk));
    }

    private String writeChunk(int tableIndex, boolean compressed, ByteBuffer contents) throws IOException {
        String key = ChunkKeys.computeKey(tableIndex, compressed, contents);
        if (!cache.contains(key)) {
            try {
                cache.write(key, contents.duplicate());
            } catch (IOException e) {
                if (uncachedChunks.getKeys().isEmpty()) {
                    LOG.warn("Uploading checkpoint chunks without a local copy: {}", e.toString());
                }
                uncachedChunks.addChunk(key, contents);
            }
            writtenChunkCount++;
        }
        return key;
    }
}

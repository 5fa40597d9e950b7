package org.keelfs.test.fuzz;

import static org.keelfs.metadata.table.RowTable.LINE_BYTES;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.keelfs.metadata.checkpoint.CheckpointImage;
import org.keelfs.metadata.checkpoint.CheckpointImage.BaseChunk;
import org.keelfs.metadata.checkpoint.LayerChunkAccess;

/**
 * A chunk of a checkpoint layer. Any input is applied or refused with an exception. Its first bytes also select the lines
 * of a well-formed chunk, which must change exactly those that lie in a loaded table and in an older base chunk.
 */
final class CheckpointLayerTarget implements FuzzTarget {
    private static final int TABLE_COUNT = 3;
    private static final int UNLOADED_TABLE_INDEX = 1;
    private static final int CHUNK_BYTES = 4 * LINE_BYTES;
    private static final List<BaseChunk> BASE_CHUNKS =
            List.of(new BaseChunk("older", 1), new BaseChunk("newer", 0), new BaseChunk("older", 1));
    private static final int TABLE_BYTES = BASE_CHUNKS.size() * CHUNK_BYTES;
    private static final int LINE_COUNT = TABLE_COUNT * TABLE_BYTES / LINE_BYTES;
    private static final CheckpointImage IMAGE =
            new CheckpointImage(1, Collections.nCopies(TABLE_COUNT, BASE_CHUNKS), List.of(List.of("layer")), List.of());

    @Override
    public String getInstrumentedClasses() {
        return "org.keelfs.metadata.checkpoint.**";
    }

    @Override
    public List<byte[]> createSeedInputs() {
        ByteBuffer entries = createEntries(new byte[] {1, 0, 3, 0, 0, 5, 0, 0, 7, 9, 0, 0, 11}, createTables());
        return List.of(Arrays.copyOf(entries.array(), entries.limit()));
    }

    @Override
    public void runInput(byte[] input) {
        try {
            applyChunk(ByteBuffer.wrap(input));
        } catch (IndexOutOfBoundsException | ArithmeticException e) {
            // The input was refused, and the loader falls back to the older checkpoint.
        }
        byte[][] expectedTables = createTables();
        if (!Arrays.deepEquals(applyChunk(createEntries(input, expectedTables)), expectedTables)) {
            throw new AssertionError("a well-formed layer chunk changed the wrong lines");
        }
    }

    /** Fills line {@code i} with {@code lineValues[i]} if that is odd, and makes the expected change to the tables. */
    private static ByteBuffer createEntries(byte[] lineValues, byte[][] expectedTables) {
        ByteBuffer entries = ByteBuffer.allocate(LINE_COUNT * (Long.BYTES + LINE_BYTES));
        for (int lineIndex = 0; lineIndex < Math.min(LINE_COUNT, lineValues.length); lineIndex++) {
            if (lineValues[lineIndex] % 2 != 0) {
                int tableIndex = lineIndex * LINE_BYTES / TABLE_BYTES;
                int position = lineIndex * LINE_BYTES % TABLE_BYTES;
                byte[] line = new byte[LINE_BYTES];
                Arrays.fill(line, lineValues[lineIndex]);
                entries.putLong((long) tableIndex << 56 | position).put(line);
                if (tableIndex != UNLOADED_TABLE_INDEX
                        && BASE_CHUNKS.get(position / CHUNK_BYTES).layerCount() > 0) {
                    System.arraycopy(line, 0, expectedTables[tableIndex], position, LINE_BYTES);
                }
            }
        }
        return entries.flip();
    }

    private static byte[][] applyChunk(ByteBuffer entries) {
        byte[][] tables = createTables();
        Int2ObjectMap<MemorySegment> tablesByIndex = new Int2ObjectArrayMap<>();
        for (int index = 0; index < TABLE_COUNT; index++) {
            if (index != UNLOADED_TABLE_INDEX) {
                tablesByIndex.put(index, MemorySegment.ofArray(tables[index]));
            }
        }
        LayerChunkAccess.applyChunk(IMAGE, tablesByIndex, CHUNK_BYTES, entries);
        return tables;
    }

    private static byte[][] createTables() {
        return new byte[TABLE_COUNT][TABLE_BYTES];
    }
}

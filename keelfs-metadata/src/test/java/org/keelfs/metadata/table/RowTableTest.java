package org.keelfs.metadata.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RowTableTest {
    private static final int ROW_BYTES = 20;

    @Test
    void snapshotKeepsItsContentsWhileAnotherThreadWrites() {
        try (TableMemory memory = new NativeTableMemory()) {
            RowTable table = new RowTable(memory, "test", ROW_BYTES, 1_000_000_000);
            SplittableRandom random = new SplittableRandom(1);
            for (int round = 0; round < 5; round++) {
                writeRandomly(table, random);
                int chunkBytes = table.getChunkBytes();
                byte[] expected = table.getReadOnlySegment()
                        .asSlice(0, (long) table.getChunkCount() * chunkBytes)
                        .toArray(ValueLayout.JAVA_BYTE);
                TableSnapshot snapshot = table.openSnapshot();
                CompletableFuture<Void> writing = CompletableFuture.runAsync(() -> writeRandomly(table, random));
                byte[] actual = new byte[expected.length];
                byte[] chunk = new byte[chunkBytes];
                boolean writerFinished;
                do {
                    writerFinished = writing.isDone();
                    for (int index = 0; index < snapshot.getChunkCount(); index++) {
                        snapshot.readChunk(index, chunk);
                        System.arraycopy(chunk, 0, actual, index * chunkBytes, chunkBytes);
                    }
                    assertThat(Arrays.mismatch(actual, expected)).isEqualTo(-1);
                } while (!writerFinished);
                writing.join();
                table.closeSnapshot();
            }
        }
    }

    @Test
    void reportsExactlyTheLinesWrittenSinceThePreviousSnapshot() {
        RowTable table = new RowTable(new HeapTableMemory(1 << 16), "test", 1, 1 << 16);
        int chunkBytes = table.getChunkBytes();
        table.putByte(3L * chunkBytes, 0, (byte) 1);
        table.openSnapshot();
        table.putLong(2L * chunkBytes - 4, 0, -1);
        table.closeSnapshot();

        TableSnapshot snapshot = table.openSnapshot();

        assertThat(snapshot.getChunkCount()).isEqualTo(4);
        assertThat(snapshot.getChangedLines(0).stream()).isEmpty();
        assertThat(snapshot.getChangedLines(1).stream()).containsExactly(chunkBytes / RowTable.LINE_BYTES - 1);
        assertThat(snapshot.getChangedLines(2).stream()).containsExactly(0);
        assertThat(snapshot.getChangedLines(3).stream()).isEmpty();
    }

    @Test
    void readsZerosAfterItsMemoryIsReleased() {
        TableMemory memory = new NativeTableMemory();
        RowTable table = new RowTable(memory, "test", 8, 1_000_000);
        table.putLong(999_999, 0, 42);
        assertThat(table.getLong(999_999, 0)).isEqualTo(42);
        memory.close();
        assertThat(table.getLong(999_999, 0)).isZero();
    }

    private static void writeRandomly(RowTable table, SplittableRandom random) {
        byte[] bytes = new byte[50];
        for (int count = 0; count < 100_000; count++) {
            int row = random.nextInt(300_000);
            switch (random.nextInt(4)) {
                case 0 -> table.putLong(row, 3, random.nextLong());
                case 1 -> table.putShort(row, 7, (short) count);
                case 2 -> table.clearRows(row, 2);
                default -> {
                    random.nextBytes(bytes);
                    table.putBytes(row, 1, bytes, 0, bytes.length);
                }
            }
        }
    }
}

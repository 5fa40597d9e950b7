package org.keelfs.metadata.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UndoLogTest {
    private static final int ROW_COUNT = 1 << 14;

    private final UndoLog log = new UndoLog();
    private final RowTable table = new RowTable(new HeapTableMemory(1 << 20), "rows", Long.BYTES, ROW_COUNT);

    @BeforeEach
    void addTable() {
        log.addTable(table);
    }

    @Test
    void revertsOnlyTheUncommittedRecords() {
        for (long id = 1; id <= 5; id++) {
            log.discardThrough(id - 4);
            writeRecord(id, 0);
        }

        assertThat(log.tryUndoRecords(2, 5)).isTrue();
        assertThat(table.getLong(0, 3)).isEqualTo(2);
    }

    @Test
    void revertsNothingThatPrecedesAnOverflow() {
        writeRecord(1, 0);
        writeRecord(2, 200);
        writeRecord(3, 0);

        assertThat(log.tryUndoRecords(1, 3)).isFalse();
        assertThat(table.getLong(0, 3)).isEqualTo(3);
        assertThat(log.tryUndoRecords(2, 3)).isTrue();
        assertThat(table.getLong(0, 3)).isEqualTo(2);
    }

    /** Clears the table {@code clearCount} times, and then stores the id across two words. */
    private void writeRecord(long transactionId, int clearCount) {
        log.beginRecord(transactionId);
        IntStream.range(0, clearCount).forEach(_ -> table.clearRows(0, ROW_COUNT));
        table.putLong(0, 3, transactionId);
        log.endRecord();
    }
}

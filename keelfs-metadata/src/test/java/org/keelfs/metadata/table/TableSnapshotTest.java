package org.keelfs.metadata.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.MemorySegment;
import org.junit.jupiter.api.Test;

class TableSnapshotTest {
    private static final int CHUNK_SHIFT = 10;

    private final MemorySegment segment = MemorySegment.ofArray(new long[(1 << CHUNK_SHIFT) / Long.BYTES]);
    private final TableSnapshot snapshot = new TableSnapshot(segment, CHUNK_SHIFT, new long[1][], 4);
    private final byte[] contents = new byte[1 << CHUNK_SHIFT];

    @Test
    void preservesEachWordOnce() {
        for (int value = 1; value <= 100; value++) {
            writeWord(value % 4, value);
        }

        snapshot.readChunk(0, contents);

        assertThat(contents).containsOnly(0);
    }

    @Test
    void isAbandonedWhenTooManyWordsChange() {
        for (int wordIndex = 0; wordIndex < 5; wordIndex++) {
            writeWord(wordIndex, 1);
        }

        assertThatThrownBy(() -> snapshot.readChunk(0, contents)).hasMessageContaining("more than 4 words");
    }

    private void writeWord(long wordIndex, long value) {
        snapshot.preserve(wordIndex * Long.BYTES, Long.BYTES);
        segment.set(RowTable.LONG, wordIndex * Long.BYTES, value);
    }
}

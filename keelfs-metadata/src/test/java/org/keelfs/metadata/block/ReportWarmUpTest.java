package org.keelfs.metadata.block;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.table.NativeTableMemory;
import org.keelfs.metadata.table.TableMemory;

class ReportWarmUpTest {
    private final NativeTableMemory memory = new NativeTableMemory();
    private int closeCount;

    @Test
    void releasesItsMemoryOnceAtTheEnd() {
        ReportWarmUp.start(Runnable::run, CountingMemory::new);

        assertThat(closeCount).isEqualTo(1);
    }

    private final class CountingMemory implements TableMemory {
        @Override
        public MemorySegment reserve(long maxBytes) {
            return memory.reserve(maxBytes);
        }

        @Override
        public int getChunkBytes() {
            return memory.getChunkBytes();
        }

        @Override
        public void close() {
            closeCount++;
            memory.close();
        }
    }
}

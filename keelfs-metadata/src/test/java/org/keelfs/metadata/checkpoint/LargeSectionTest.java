package org.keelfs.metadata.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.table.HeapTableMemory;
import org.keelfs.metadata.table.RowTable;

class LargeSectionTest {
    /** 128 MiB that share one array. */
    private static final ByteString SECTION =
            ByteString.copyFrom(Collections.nCopies(128, ByteString.copyFrom(new byte[1 << 20])));

    private static final class LargeState implements DurableState {
        private final RowTable table = new RowTable(new HeapTableMemory(1 << 20), "rows", Long.BYTES, 1);
        ByteString loadedSection = ByteString.EMPTY;

        @Override
        public String getName() {
            return "large";
        }

        @Override
        public List<RowTable> getTables() {
            return List.of(table);
        }

        @Override
        public ByteString saveSection() {
            return SECTION;
        }

        @Override
        public void loadSection(ByteString section) {
            loadedSection = section;
        }
    }

    @Test
    void savesAndLoadsASectionWithoutCopyingIt() throws IOException {
        LargeState state = new LargeState();
        CheckpointLayout layout = new CheckpointLayout(List.of(state));
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long initialBytes = threads.getCurrentThreadAllocatedBytes();

        CheckpointLayout.loadSection(state, layout.captureSections().get());

        assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(SECTION.size());
        assertThat(state.loadedSection).isEqualTo(SECTION);
    }
}

package org.keelfs.metadata.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.lease.proto.Lease;
import org.keelfs.metadata.namespace.NamespaceState;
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

    private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    @Test
    void encodesLeasesOnlyAsTheirChunkIsRead() throws IOException {
        HeapTableMemory memory = new HeapTableMemory(1 << 20);
        NamespaceState state = new NamespaceState(memory, new BlockTable(memory));
        Lease.Builder lease = Lease.newBuilder().setClientName("x".repeat(255));
        for (int inode = 1; inode <= 200_000; inode++) {
            state.getLeases().putLease(lease.setInode(inode).build());
        }
        CheckpointLayout layout = new CheckpointLayout(List.of(state));
        long initialBytes = threads.getCurrentThreadAllocatedBytes();

        ByteSource sections = layout.captureSections().get();
        byte[] firstChunk = sections.slice(0, layout.getChunkBytes()).read();

        assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(sections.size() / 2);
        assertThat(firstChunk).hasSize(layout.getChunkBytes());
    }

    @Test
    void savesAndLoadsASectionWithoutCopyingIt() throws IOException {
        LargeState state = new LargeState();
        CheckpointLayout layout = new CheckpointLayout(List.of(state));
        ByteString sections = FieldCodec.readBytes(layout.captureSections().get());
        long initialBytes = threads.getCurrentThreadAllocatedBytes();

        assertThat(layout.captureSections().get().copyTo(OutputStream.nullOutputStream()))
                .isEqualTo(sections.size());
        CheckpointLayout.loadSection(state, sections);

        assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(SECTION.size());
        assertThat(state.loadedSection).isEqualTo(SECTION);
    }
}

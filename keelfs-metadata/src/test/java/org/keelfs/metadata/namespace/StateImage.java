package org.keelfs.metadata.namespace;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.checkpoint.DurableState;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.table.HeapTableMemory;
import org.keelfs.metadata.table.RowTable;
import org.keelfs.metadata.table.TableMemory;

/** A server's durable namespace and blocks, which can be replayed, copied like a checkpoint and compared. */
record StateImage(BlockTable blocks, NamespaceState namespace) {
    private static final int DEFAULT_TABLE_BYTES = 2 << 20;

    static StateImage replay(List<EditRecord> records) {
        return replay(records, DEFAULT_TABLE_BYTES);
    }

    static StateImage replay(List<EditRecord> records, int maxBytesPerTable) {
        return replay(records, new HeapTableMemory(maxBytesPerTable));
    }

    static StateImage replay(List<EditRecord> records, TableMemory memory) {
        BlockTable blocks = new BlockTable(memory);
        StateImage image = new StateImage(blocks, new NamespaceState(memory, blocks));
        image.getComponents().forEach(component -> component.getTables().forEach(blocks.getUndoLog()::addTable));
        records.forEach(image.namespace::apply);
        return image;
    }

    StateImage copyThroughCheckpoint() {
        return copyThroughCheckpoint(DEFAULT_TABLE_BYTES);
    }

    StateImage copyThroughCheckpoint(int maxBytesPerTable) {
        return copyThroughCheckpoint(new HeapTableMemory(maxBytesPerTable));
    }

    StateImage copyThroughCheckpoint(TableMemory memory) {
        StateImage copy = replay(List.of(), memory);
        for (int index = 0; index < getComponents().size(); index++) {
            DurableState source = getComponents().get(index);
            DurableState target = copy.getComponents().get(index);
            for (int tableIndex = 0; tableIndex < source.getTables().size(); tableIndex++) {
                RowTable table = source.getTables().get(tableIndex);
                target.getTables()
                        .get(tableIndex)
                        .prepareLoad(table.getChunkCount())
                        .copyFrom(getUsedBytes(table));
            }
            try {
                target.loadSection(source.saveSection());
            } catch (InvalidProtocolBufferException e) {
                throw new AssertionError(e);
            }
        }
        return copy;
    }

    /** Returns every durable byte, by table or section name. */
    Map<String, ByteString> getContents() {
        Map<String, ByteString> contents = new TreeMap<>();
        for (DurableState component : getComponents()) {
            contents.put("section " + component.getName(), component.saveSection());
            for (RowTable table : component.getTables()) {
                contents.put(
                        table.getName(), ByteString.copyFrom(getUsedBytes(table).toArray(ValueLayout.JAVA_BYTE)));
            }
        }
        return contents;
    }

    /** Returns {@link #getContents} without trailing zeros, because an undo clears the chunks that it does not remove. */
    Map<String, ByteString> getTrimmedContents() {
        Map<String, ByteString> contents = getContents();
        contents.replaceAll((_, bytes) -> {
            int length = bytes.size();
            while (length > 0 && bytes.byteAt(length - 1) == 0) {
                length--;
            }
            return bytes.substring(0, length);
        });
        return contents;
    }

    private List<DurableState> getComponents() {
        return List.of(blocks, namespace);
    }

    private static MemorySegment getUsedBytes(RowTable table) {
        return table.getReadOnlySegment().asSlice(0, (long) table.getChunkCount() * table.getChunkBytes());
    }
}

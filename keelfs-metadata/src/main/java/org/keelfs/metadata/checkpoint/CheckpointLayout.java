package org.keelfs.metadata.checkpoint;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.keelfs.journal.checkpoint.Checkpoint;
import org.keelfs.metadata.checkpoint.proto.CheckpointManifest;
import org.keelfs.metadata.checkpoint.proto.CheckpointSections;
import org.keelfs.metadata.table.RowTable;

/** Maps the components of one server's state to a checkpoint's manifest and sections, and back. */
public final class CheckpointLayout {
    private static final int FORMAT_VERSION = 1;

    private final List<DurableState> components;
    private final List<RowTable> tables;
    private final int chunkBytes;

    /** Creates the layout of {@code components}, of which at least one has a table, in dependency order. */
    public CheckpointLayout(List<DurableState> components) {
        this.components = components;
        tables = components.stream()
                .flatMap(component -> component.getTables().stream())
                .toList();
        chunkBytes = tables.getFirst().getChunkBytes();
    }

    List<RowTable> getTables() {
        return tables;
    }

    int getChunkBytes() {
        return chunkBytes;
    }

    ByteString createManifest() {
        CheckpointManifest.Builder manifest =
                CheckpointManifest.newBuilder().setFormatVersion(FORMAT_VERSION).setChunkBytes(chunkBytes);
        for (RowTable table : tables) {
            manifest.addTablesBuilder()
                    .setName(table.getName())
                    .setRowBytes(table.getRowBytes())
                    .setChunkCount(table.getChunkCount());
        }
        return manifest.build().toByteString();
    }

    /**
     * Returns the chunk keys of each table, followed by those of the sections.
     *
     * @throws IOException if the checkpoint does not have this layout
     */
    public List<List<String>> splitChunkKeys(Checkpoint checkpoint) throws IOException {
        CheckpointManifest manifest = CheckpointManifest.parseFrom(checkpoint.manifest());
        requireEqual("format version", manifest.getFormatVersion(), FORMAT_VERSION);
        requireEqual("chunk size", manifest.getChunkBytes(), chunkBytes);
        requireEqual("table count", manifest.getTablesCount(), tables.size());
        List<List<String>> keyLists = new ArrayList<>();
        List<String> remainingKeys = checkpoint.chunkKeys();
        for (int tableIndex = 0; tableIndex < tables.size(); tableIndex++) {
            RowTable table = tables.get(tableIndex);
            CheckpointManifest.Table stored = manifest.getTables(tableIndex);
            requireEqual("table name", stored.getName(), table.getName());
            requireEqual("row size in table " + table.getName(), stored.getRowBytes(), table.getRowBytes());
            int chunkCount = stored.getChunkCount();
            long maxChunkCount = table.getReadOnlySegment().byteSize() / chunkBytes;
            if (chunkCount < 0 || chunkCount > Math.min(remainingKeys.size(), maxChunkCount)) {
                throw new IOException("checkpoint has invalid chunk count " + chunkCount + " in " + table.getName());
            }
            keyLists.add(remainingKeys.subList(0, chunkCount));
            remainingKeys = remainingKeys.subList(chunkCount, remainingKeys.size());
        }
        keyLists.add(remainingKeys);
        return keyLists;
    }

    CheckpointSections saveSections() {
        CheckpointSections.Builder sections = CheckpointSections.newBuilder();
        for (DurableState component : components) {
            sections.addSectionsBuilder().setName(component.getName()).setContents(component.saveSection());
        }
        return sections.build();
    }

    void loadSections(ByteString serialized) throws InvalidProtocolBufferException {
        Map<String, ByteString> contentsByName = new HashMap<>();
        for (CheckpointSections.Section section :
                CheckpointSections.parseFrom(serialized).getSectionsList()) {
            contentsByName.put(section.getName(), section.getContents());
        }
        for (DurableState component : components) {
            ByteString contents = contentsByName.get(component.getName());
            if (contents == null) {
                throw new InvalidProtocolBufferException("checkpoint has no section " + component.getName());
            }
            component.loadSection(contents);
        }
    }

    private static void requireEqual(String property, Object actual, Object expected) throws IOException {
        if (!actual.equals(expected)) {
            throw new IOException("checkpoint has " + property + " " + actual + ", expected " + expected);
        }
    }
}

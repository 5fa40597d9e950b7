package org.keelfs.metadata.namespace;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import org.keelfs.metadata.namespace.proto.StoredXAttr;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.namespace.tree.XAttrStore;

/**
 * Identifies a file's last truncate, which keeps the ids of the surviving blocks. The marker is stored in a hidden extended attribute.
 * A Java stream compares only the start of its block list reliably, so replies attach the marker to the first block.
 *
 * <p>A truncate's record stores a negative value. Feature version 3 stores the id of the file's last block in a record before it.
 */
public final class TruncateMarkers {
    /** The marker of a file without a marked truncate. */
    public static final long NONE = 0;

    private static final StoredXAttr KEY =
            StoredXAttr.newBuilder().setTrusted(true).setName("keelfs.truncate").build();

    private final InodeTable inodes;
    private final FileBlocks blocks;

    public TruncateMarkers(NamespaceState state) {
        this(state.getInodes(), state.getFileBlocks());
    }

    TruncateMarkers(InodeTable inodes, FileBlocks blocks) {
        this.inodes = inodes;
        this.blocks = blocks;
    }

    public static boolean isMarker(StoredXAttr attribute) {
        return XAttrStore.hasSameName(attribute, KEY);
    }

    /** Returns a value that every marked truncate changes, and that appends and recoveries keep. */
    public long getMarker(int file) {
        long value = readValue(file);
        // A stream that opens the file between the two records of feature version 3 must notice the second.
        return value > 0 && value == blocks.getLastBlock(file) ? -value : value;
    }

    /** Gives {@code file} a marker that it has never had. The stamp counter makes it differ from those of a discarded history too. */
    void advanceMarker(int file) {
        long value = readValue(file);
        long count = Math.max(value < 0 ? value & Long.MAX_VALUE : 0, blocks.getLastStamp()) + 1;
        inodes.updateXAttr(file, encodeValue(count | Long.MIN_VALUE), /* remove= */ false);
    }

    private long readValue(int file) {
        StoredXAttr stored = inodes.findXAttr(file, KEY);
        return stored == null || stored.getValue().size() != Long.BYTES
                ? NONE
                : Longs.fromByteArray(stored.getValue().toByteArray());
    }

    private static StoredXAttr encodeValue(long value) {
        return KEY.toBuilder()
                .setValue(ByteString.copyFrom(Longs.toByteArray(value)))
                .build();
    }
}

package org.keelfs.metadata.namespace;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.StoredXAttr;
import org.keelfs.metadata.namespace.proto.UpdateXAttrEdit;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.namespace.tree.XAttrStore;

/**
 * Identifies the last truncate that kept a file's first block, by the id of the last block that it removed. That id is stored in a hidden
 * extended attribute. A Java stream compares only the start of its block list reliably, so replies attach the marker to the first block.
 */
public final class TruncateMarkers {
    /** The marker of a file without such a truncate. */
    public static final long NONE = 0;

    private static final StoredXAttr KEY =
            StoredXAttr.newBuilder().setTrusted(true).setName("keelfs.truncate").build();

    private final InodeTable inodes;
    private final FileBlocks blocks;

    public TruncateMarkers(NamespaceState state) {
        this.inodes = state.getInodes();
        this.blocks = state.getFileBlocks();
    }

    public static boolean isMarker(StoredXAttr attribute) {
        return XAttrStore.hasSameName(attribute, KEY);
    }

    /** Returns the edit that precedes the record of a truncate of {@code file}. */
    public NamespaceEdit.Builder createEdit(int file) {
        ByteString value = ByteString.copyFrom(Longs.toByteArray(blocks.getLastBlock(file)));
        return NamespaceEdit.newBuilder()
                .setUpdateXattr(UpdateXAttrEdit.newBuilder()
                        .setInode(file)
                        .setAttribute(KEY.toBuilder().setValue(value)));
    }

    /** Returns a value that every marked truncate changes, and that appends and recoveries keep. */
    public long getMarker(int file) {
        StoredXAttr stored = inodes.findXAttr(file, KEY);
        if (stored == null || stored.getValue().size() != Long.BYTES) {
            return NONE;
        }
        long removedBlockId = Longs.fromByteArray(stored.getValue().toByteArray());
        // A stream that opens the file between the two records must notice the second.
        return removedBlockId == blocks.getLastBlock(file) ? -removedBlockId : removedBlockId;
    }
}

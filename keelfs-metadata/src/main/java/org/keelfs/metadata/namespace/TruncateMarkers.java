package org.keelfs.metadata.namespace;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.StoredXAttr;
import org.keelfs.metadata.namespace.proto.UpdateXAttrEdit;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.namespace.tree.XAttrStore;

/**
 * Identifies a file's contents, together with their length: while a file has one marker, it only grows. Streams, entity tags and the
 * validity of stored S3 attributes all derive from it. It is stored in a hidden extended attribute, which a file that has only grown
 * lacks. A Java stream compares only the start of its block list reliably, so replies attach the marker to the first block.
 *
 * <p>A record that advances the marker stores a negative value. Feature version 3 stores the id of the file's last block in a record before it.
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

    /** Returns a value that changes whenever {@code file} loses bytes, and that appends and recoveries keep. */
    public long getMarker(int file) {
        long marker = getStoredMarker(file);
        return InodeTable.isView(file)
                ? computeViewMarker(inodes.getFileId(file), marker, inodes.getLength(file))
                : marker;
    }

    /** A rename of snapshots can put any earlier state of a file at a view's path, so a view's marker also covers its length. */
    static long computeViewMarker(long fileId, long storedMarker, long length) {
        return HashCommon.murmurHash3(HashCommon.murmurHash3(HashCommon.murmurHash3(fileId) + storedMarker) + length)
                | 1;
    }

    /**
     * Returns a hash that differs for any two contents of a live file, also if a restore has discarded one of them. Each history has its
     * own markers and its own new blocks, and {@link #prepareMove} covers the blocks that two histories share.
     */
    HashCode hashContents(int file) {
        return Hashing.murmur3_128()
                .newHasher()
                .putLong(inodes.getFileId(file))
                .putLong(inodes.getLength(file))
                .putLong(blocks.getLastBlock(file))
                .putLong(getMarker(file))
                .hash();
    }

    /** Call it before the blocks of {@code source} move to the end of {@code target}. */
    void prepareMove(int source, int target) {
        // A stream knows its file only by the first block and the marker, so that block never returns to an earlier
        // marker.
        long sourceMarker = inodes.getBlockCount(target) == 0 ? readValue(source) : NONE;
        // A discarded history can have moved the same block to the same offset, behind other blocks.
        if (sourceMarker != NONE || blocks.isOfEarlierIncarnation(blocks.getLastBlock(source))) {
            recordDivergence(target, sourceMarker);
        }
    }

    /**
     * Returns the edit that must precede a concat below {@link FeatureVersion#CONTENT_MARKERS}, whose record leaves the marker as it is,
     * or null. The target is then empty, so no reader can see the state between the two.
     */
    public NamespaceEdit.@Nullable Builder planVersion4Concat(int firstSource, int target) {
        if (blocks.isAtLeast(FeatureVersion.CONTENT_MARKERS)
                || inodes.getBlockCount(target) > 0
                || readValue(firstSource) == NONE
                || !inodes.hasXAttrReserve(getMaxAddedBytes(target))) {
            return null;
        }
        return NamespaceEdit.newBuilder()
                .setUpdateXattr(UpdateXAttrEdit.newBuilder()
                        .setInode(target)
                        .setAttribute(encodeNextValue(target, readValue(firstSource))));
    }

    /** Records that {@code file} may lack bytes that a reader has seen, by another cause than a truncate. */
    void recordLoss(int file) {
        recordDivergence(file, NONE);
    }

    private void recordDivergence(int file, long precedingValue) {
        if (blocks.isAtLeast(FeatureVersion.CONTENT_MARKERS) && inodes.hasXAttrReserve(getMaxAddedBytes(file))) {
            advanceMarker(file, precedingValue);
        }
    }

    private int getMaxAddedBytes(int file) {
        return (inodes.countXAttrs(file) + 1) * 2 * Limits.MAX_XATTR_BYTES;
    }

    private long getStoredMarker(int file) {
        long value = readValue(file);
        // A stream that opens the file between the two records of feature version 3 must notice the second.
        return value > 0 && value == blocks.getLastBlock(file) ? -value : value;
    }

    /** Gives {@code file} a marker that it has never had. The stamp counter makes it differ from those of a discarded history too. */
    void advanceMarker(int file) {
        advanceMarker(file, NONE);
    }

    private void advanceMarker(int file, long precedingValue) {
        inodes.updateXAttr(file, encodeNextValue(file, precedingValue), /* remove= */ false);
    }

    private StoredXAttr encodeNextValue(int file, long precedingValue) {
        long count = Longs.max(decodeCount(readValue(file)), decodeCount(precedingValue), blocks.getLastStamp()) + 1;
        return encodeValue(count | Long.MIN_VALUE);
    }

    private static long decodeCount(long value) {
        return value < 0 ? value & Long.MAX_VALUE : 0;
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

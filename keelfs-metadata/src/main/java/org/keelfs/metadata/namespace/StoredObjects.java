package org.keelfs.metadata.namespace;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.namespace.proto.StoredXAttr;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.namespace.tree.XAttrStore;
import org.keelfs.metadata.s3.proto.ObjectAttributes;
import org.keelfs.metadata.s3.proto.StoredObject;

/**
 * Keeps the S3 attributes of an inode in a hidden extended attribute, together with a fingerprint of the inode. An ETag, a
 * checksum and user metadata count only while the fingerprint matches, so no edit of an HDFS client has to clear it.
 */
public final class StoredObjects {
    private static final StoredXAttr KEY =
            StoredXAttr.newBuilder().setTrusted(true).setName("keelfs.object").build();

    /** The MD5 of no bytes. */
    private static final String EMPTY_ETAG = "d41d8cd98f00b204e9800998ecf8427e";

    /** Clients store digests and times of the bytes under such names. */
    private static final String USER_METADATA_PREFIX = "x-amz-meta-";

    private final InodeTable inodes;
    private final FileBlocks blocks;
    private final TruncateMarkers markers;

    StoredObjects(InodeTable inodes, FileBlocks blocks) {
        this.inodes = inodes;
        this.blocks = blocks;
        this.markers = new TruncateMarkers(inodes, blocks);
    }

    public static boolean isHiddenAttribute(StoredXAttr attribute) {
        return XAttrStore.hasSameName(attribute, KEY);
    }

    public boolean hasHiddenAttribute(int inode) {
        return inodes.findXAttr(inode, KEY) != null;
    }

    /** Returns the attributes of any inode. Their ETag changes whenever the inode's bytes do. */
    public ObjectAttributes getAttributes(int inode) {
        StoredObject stored = readValue(inode);
        if (inodes.isDirectory(inode)) {
            return stored.getAttributes().toBuilder().setEtag(EMPTY_ETAG).build();
        }
        if (stored.hasAttributes() && matchesContents(stored, inode)) {
            return stored.getAttributes();
        }
        return ObjectAttributes.newBuilder()
                .setEtag(getOpaqueETag(inode))
                .addAllHeaders(stored.getAttributes().getHeadersList().stream()
                        .filter(header -> !header.getName().startsWith(USER_METADATA_PREFIX))
                        .toList())
                .build();
    }

    /** Returns an ETag that changes with the bytes of {@code file}, but is no digest of them. */
    public String getOpaqueETag(int file) {
        // Clients take an ETag with a hyphen for that of a multipart upload, and do not compare it with an MD5.
        StoredObject stored = readValue(file);
        return !stored.getOpaqueEtag().isEmpty() && matchesContents(stored, file)
                ? stored.getOpaqueEtag()
                : hashContents(file) + "-1";
    }

    /** Returns the time from which {@code file} may be compacted, or 0 if it was not uploaded in small parts, or is compacted. */
    public long getCompactionTime(int file) {
        return readValue(file).getCompactionTime();
    }

    void setCompactionTime(int file, long timeMillis) {
        writeValue(file, readValue(file).toBuilder().setCompactionTime(timeMillis));
    }

    /** Runs {@code blockReplacement}, which keeps the bytes of {@code file}, and keeps the file's attributes and ETags. */
    void keepAttributes(int file, Runnable blockReplacement) {
        StoredObject.Builder stored =
                StoredObject.newBuilder().setAttributes(getAttributes(file)).setOpaqueEtag(getOpaqueETag(file));
        blockReplacement.run();
        writeValue(file, stored.setFingerprint(hashContents(file).asLong()));
    }

    /** Returns whether an S3 request has stored attributes with {@code inode}. */
    public boolean hasAttributes(int inode) {
        return readValue(inode).hasAttributes();
    }

    /** Returns 0 for an inode without a stored value. */
    long getFingerprint(int inode) {
        return readValue(inode).getFingerprint();
    }

    /** Stores {@code attributes} for the file as it is now. */
    void storeAttributes(int file, ObjectAttributes attributes) {
        storeValue(file, attributes, hashContents(file).asLong());
    }

    /** A directory without {@code attributes} is implicit; see {@link ImplicitDirectories}. */
    void storeValue(int inode, @Nullable ObjectAttributes attributes, long fingerprint) {
        StoredObject.Builder stored = StoredObject.newBuilder().setFingerprint(fingerprint);
        if (attributes != null) {
            stored.setAttributes(attributes);
        }
        writeValue(inode, stored);
    }

    private boolean matchesContents(StoredObject stored, int file) {
        return stored.getFingerprint() == hashContents(file).asLong()
                || stored.getFingerprint() == hashVersion4Contents(file).asLong();
    }

    private HashCode hashContents(int file) {
        return blocks.isAtLeast(FeatureVersion.CONTENT_MARKERS)
                ? markers.hashContents(file)
                : hashVersion4Contents(file);
    }

    /** Returns the hash that feature version 4 stores. It changes with the last block's stamp, also if the bytes do not. */
    private HashCode hashVersion4Contents(int file) {
        long lastBlockId = blocks.getLastBlock(file);
        return Hashing.murmur3_128()
                .newHasher()
                .putLong(inodes.getFileId(file))
                .putLong(inodes.getLength(file))
                .putLong(lastBlockId)
                .putLong(
                        lastBlockId == BlockTable.NO_BLOCK
                                ? 0
                                : blocks.getVersion(lastBlockId).generation())
                .hash();
    }

    private StoredObject readValue(int inode) {
        StoredXAttr attribute = inodes.findXAttr(inode, KEY);
        try {
            return attribute == null ? StoredObject.getDefaultInstance() : StoredObject.parseFrom(attribute.getValue());
        } catch (InvalidProtocolBufferException _) {
            // An earlier release let a superuser set an attribute of this name.
            return StoredObject.getDefaultInstance();
        }
    }

    private void writeValue(int inode, StoredObject.Builder stored) {
        inodes.updateXAttr(
                inode, KEY.toBuilder().setValue(stored.build().toByteString()).build(), /* remove= */ false);
    }
}

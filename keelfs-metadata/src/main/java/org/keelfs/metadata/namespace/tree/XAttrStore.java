package org.keelfs.metadata.namespace.tree;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.namespace.proto.StoredXAttr;
import org.keelfs.metadata.namespace.proto.StoredXAttrs;

/**
 * The extended attributes of all inodes. An inode's reference is 0 for none; or a blob with all of them, as feature
 * version 1 stores them; or the negated blob of an index, so that a change costs only its own size. An index has 8 bytes
 * for each attribute, newest first: the hash of its name, and its own blob.
 */
public final class XAttrStore {
    private final BlobStore blobs;

    XAttrStore(BlobStore blobs) {
        this.blobs = blobs;
    }

    List<StoredXAttr> readAttributes(int reference) {
        if (reference < 0) {
            return readIndex(reference)
                    .longStream()
                    .mapToObj(this::readAttribute)
                    .toList();
        }
        return parseBlob(StoredXAttrs.parser(), reference).getAttributesList();
    }

    int countAttributes(int reference) {
        return reference < 0
                ? readIndex(reference).size()
                : readAttributes(reference).size();
    }

    @Nullable
    StoredXAttr findAttribute(int reference, StoredXAttr key) {
        if (reference >= 0) {
            return readAttributes(reference).stream()
                    .filter(attribute -> hasSameName(attribute, key))
                    .findFirst()
                    .orElse(null);
        }
        LongList index = readIndex(reference);
        int position = findPosition(index, key);
        return position < 0 ? null : readAttribute(index.getLong(position));
    }

    /** Replaces all attributes, in the format of version 1, and returns the new reference. */
    int replaceAttributes(int reference, StoredXAttrs attributes) {
        freeAttributes(reference);
        return addBlob(attributes.toByteArray());
    }

    /** Sets or removes one attribute, and returns the new reference. */
    int updateAttribute(int reference, StoredXAttr attribute, boolean remove) {
        LongList index = reference < 0
                ? readIndex(reference)
                : LongArrayList.toList(readAttributes(reference).stream().mapToLong(this::addAttribute));
        blobs.freeBlob(Math.abs(reference));
        int position = findPosition(index, attribute);
        if (position >= 0) {
            blobs.freeBlob((int) index.removeLong(position));
        }
        if (!remove) {
            index.add(0, addAttribute(attribute));
        }
        ByteBuffer encodedIndex = ByteBuffer.allocate(index.size() * Long.BYTES);
        encodedIndex.asLongBuffer().put(index.toLongArray());
        return -addBlob(encodedIndex.array());
    }

    void freeAttributes(int reference) {
        if (reference < 0) {
            readIndex(reference).forEach(entry -> blobs.freeBlob((int) entry));
        }
        blobs.freeBlob(Math.abs(reference));
    }

    public static boolean hasSameName(StoredXAttr first, StoredXAttr second) {
        return first.getTrusted() == second.getTrusted() && first.getName().equals(second.getName());
    }

    private int findPosition(LongList index, StoredXAttr key) {
        for (int position = 0; position < index.size(); position++) {
            long entry = index.getLong(position);
            if ((int) (entry >>> Integer.SIZE) == key.getName().hashCode() && hasSameName(readAttribute(entry), key)) {
                return position;
            }
        }
        return -1;
    }

    private LongList readIndex(int reference) {
        byte[] encodedIndex = blobs.readBlob(-reference);
        long[] entries = new long[encodedIndex.length / Long.BYTES];
        ByteBuffer.wrap(encodedIndex).asLongBuffer().get(entries);
        return LongArrayList.wrap(entries);
    }

    /** Stores {@code attribute}, and returns its index entry. */
    private long addAttribute(StoredXAttr attribute) {
        return (long) attribute.getName().hashCode() << Integer.SIZE | addBlob(attribute.toByteArray());
    }

    private StoredXAttr readAttribute(long indexEntry) {
        return parseBlob(StoredXAttr.parser(), (int) indexEntry);
    }

    private int addBlob(byte[] bytes) {
        return blobs.addBlob(bytes, 0, bytes.length);
    }

    private <T> T parseBlob(Parser<T> parser, int blob) {
        try {
            return parser.parseFrom(blobs.readBlob(blob));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the extended attributes in blob " + blob + " are corrupt", e);
        }
    }
}

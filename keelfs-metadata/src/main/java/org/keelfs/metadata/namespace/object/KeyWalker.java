package org.keelfs.metadata.namespace.object;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.keelfs.metadata.namespace.access.Permissions.EXECUTE;
import static org.keelfs.metadata.namespace.access.Permissions.READ;

import com.google.common.primitives.Bytes;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.namespace.StoredObjects;
import org.keelfs.metadata.namespace.access.Permissions;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.s3.proto.ListObjectsRequest;
import org.keelfs.metadata.s3.proto.ObjectAttributes;
import org.keelfs.metadata.s3.proto.ObjectListing;
import org.keelfs.metadata.s3.proto.ObjectStatus;

/**
 * Lists one page of keys in S3's order, which compares unsigned bytes and sorts a directory as its name with a slash. The tree
 * compares signed bytes, but the names with a common prefix are adjacent in both orders. So the walker sorts such a range itself
 * if it is small, and otherwise splits it by the next byte.
 *
 * <p>Every directory holds a key or is one, so the work between two keys is bounded by the length of a path.
 */
final class KeyWalker {
    private static final int MAX_SORTED_COUNT = 128;

    /** The names that a page reads, and the bytes of its keys, before it ends early. */
    private static final int MAX_READ_COUNT = 4096;

    private static final int MAX_PAGE_BYTES = 256 << 10;

    private static final byte[] SLASH = {'/'};
    private static final byte[] STAGING_NAME = ObjectPaths.STAGING_NAME.getBytes(UTF_8);

    /** No UTF-8 text has this byte, so a prefix with it sorts after every key with that prefix. */
    private static final byte[] ABOVE_ALL_KEYS = {(byte) 0xff};

    private static final byte[] ABOVE_ALL_NAMES = new byte[InodeTable.MAX_NAME_BYTES];

    static {
        Arrays.fill(ABOVE_ALL_NAMES, Byte.MAX_VALUE);
    }

    /**
     * The keys that start with {@code directoryKey} and {@code suffix}.
     *
     * @param child the file or directory that they belong to, or 0 for all children of {@code directory} whose names start
     *     with {@code suffix}
     */
    private record Range(int directory, byte[] directoryKey, byte[] suffix, int child) {}

    private final DirectoryTree tree;
    private final InodeTable inodes;
    private final Permissions permissions;
    private final StoredObjects objects;
    private final ObjectPaths paths;
    private final User user;
    private final String bucketDirectory;
    private final byte[] prefix;
    private final byte[] delimiter;
    private final int maxCount;
    private final Deque<Range> pendingRanges = new ArrayDeque<>();
    private final ObjectListing.Builder listing = ObjectListing.newBuilder();

    private byte[] lastKey;
    private int readCount;
    private int pageBytes;

    KeyWalker(CallSupport support, ObjectPaths paths, User user, ListObjectsRequest request, int maxCount) {
        tree = support.state().getTree();
        inodes = tree.getInodes();
        permissions = support.permissions();
        objects = support.state().getStoredObjects();
        this.paths = paths;
        this.user = user;
        bucketDirectory = request.getDirectory();
        this.maxCount = maxCount;
        prefix = request.getPrefixBytes().toByteArray();
        delimiter = request.getDelimiterBytes().toByteArray();
        lastKey = request.getStartAfterBytes().toByteArray();
    }

    /** {@code directory} is the one that the prefix names up to its last slash. */
    ObjectListing listKeys(int directory) throws ClientException {
        int nameStart = Bytes.lastIndexOf(prefix, SLASH[0]) + 1;
        byte[] directoryKey = Arrays.copyOf(prefix, nameStart);
        permissions.checkAccess(user, directory, READ | EXECUTE);
        if (nameStart > 0 && nameStart == prefix.length && paths.isObject(directory)) {
            addEntry(directoryKey, directory);
        }
        pendingRanges.push(new Range(directory, directoryKey, Arrays.copyOfRange(prefix, nameStart, prefix.length), 0));
        while (!pendingRanges.isEmpty() && !listing.getTruncated()) {
            Range range = pendingRanges.pop();
            byte[] key = Bytes.concat(range.directoryKey(), range.suffix());
            int mismatch = Arrays.mismatch(key, lastKey);
            if (mismatch < 0 || mismatch == key.length || Arrays.compareUnsigned(key, lastKey) > 0) {
                visitRange(range, key);
            }
        }
        return listing.build();
    }

    private void visitRange(Range range, byte[] key) throws ClientException {
        if (range.child() == 0) {
            List<Range> subranges = splitRange(range);
            subranges.sort((first, second) -> Arrays.compareUnsigned(second.suffix(), first.suffix()));
            subranges.forEach(pendingRanges::push);
            return;
        }
        int commonLength = findCommonPrefixLength(key);
        if (commonLength >= 0) {
            byte[] commonPrefix = Arrays.copyOf(key, commonLength);
            addEntry(commonPrefix, 0);
            lastKey = Collections.max(
                    List.of(lastKey, Bytes.concat(commonPrefix, ABOVE_ALL_KEYS)), Arrays::compareUnsigned);
            return;
        }
        // A listing without an inner bucket's keys would pass for a whole one, and a mirror would delete them.
        if (inodes.isDirectory(range.child())) {
            paths.checkNotInnerBucket(bucketDirectory, new String(key, 0, key.length - 1, UTF_8));
        }
        if (paths.isObject(range.child())) {
            addEntry(key, range.child());
        }
        if (inodes.isDirectory(range.child()) && inodes.getChildCount(range.child()) > 0 && !listing.getTruncated()) {
            permissions.checkAccess(user, range.child(), READ | EXECUTE);
            pendingRanges.push(new Range(range.child(), key, new byte[0], 0));
        }
    }

    /** Returns the children in {@code range} if they are few, and otherwise a range for each next byte of their names. */
    private List<Range> splitRange(Range range) {
        byte[] namePrefix = range.suffix();
        List<Range> subranges = new ArrayList<>();
        addChild(subranges, range, tree.findChild(range.directory(), namePrefix, 0, namePrefix.length));
        IntList children = tree.listChildren(range.directory(), namePrefix, MAX_SORTED_COUNT + 1);
        readCount += children.size();
        if (children.size() <= MAX_SORTED_COUNT || !hasPrefix(children.getInt(MAX_SORTED_COUNT), namePrefix)) {
            for (int index = 0; index < children.size() && hasPrefix(children.getInt(index), namePrefix); index++) {
                addChild(subranges, range, children.getInt(index));
            }
            return subranges;
        }
        while (!children.isEmpty() && hasPrefix(children.getInt(0), namePrefix)) {
            byte[] longerPrefix = Arrays.copyOf(inodes.getName(children.getInt(0)), namePrefix.length + 1);
            subranges.add(new Range(range.directory(), range.directoryKey(), longerPrefix, 0));
            children = tree.listChildren(range.directory(), Bytes.concat(longerPrefix, ABOVE_ALL_NAMES), 1);
            readCount++;
        }
        return subranges;
    }

    private void addChild(List<Range> subranges, Range range, int child) {
        byte[] name = child == 0 ? STAGING_NAME : inodes.getName(child);
        if (!Arrays.equals(name, STAGING_NAME)) {
            byte[] suffix = inodes.isDirectory(child) ? Bytes.concat(name, SLASH) : name;
            subranges.add(new Range(range.directory(), range.directoryKey(), suffix, child));
        }
    }

    private boolean hasPrefix(int child, byte[] namePrefix) {
        int mismatch = Arrays.mismatch(inodes.getName(child), namePrefix);
        return mismatch < 0 || mismatch == namePrefix.length;
    }

    /** Returns the end of the first delimiter after the prefix, or -1. */
    private int findCommonPrefixLength(byte[] key) {
        int index = delimiter.length == 0
                ? -1
                : Bytes.indexOf(Arrays.copyOfRange(key, prefix.length, key.length), delimiter);
        return index < 0 ? -1 : prefix.length + index + delimiter.length;
    }

    /** Adds the key of {@code inode}, or for 0 a common prefix, unless an earlier page had it or this one is full. */
    private void addEntry(byte[] key, int inode) {
        if (Arrays.compareUnsigned(key, lastKey) <= 0) {
            return;
        }
        int entryCount = listing.getEntriesCount();
        if (entryCount >= maxCount || (entryCount > 0 && (readCount > MAX_READ_COUNT || pageBytes > MAX_PAGE_BYTES))) {
            listing.setTruncated(true);
            return;
        }
        lastKey = key;
        pageBytes += key.length;
        String name = new String(key, UTF_8);
        if (inode == 0) {
            listing.addEntries(ObjectStatus.newBuilder().setName(name));
        } else {
            ObjectStatus.Builder status = paths.createStatus(inode, name);
            // A listing needs no read access to a file, so it has none of its metadata, and its MD5 only for a reader.
            String etag = inodes.isDirectory(inode) || permissions.hasAccess(user, inode, READ)
                    ? status.getAttributes().getEtag()
                    : objects.getOpaqueETag(inode);
            listing.addEntries(
                    status.setAttributes(ObjectAttributes.newBuilder().setEtag(etag)));
        }
    }
}

package org.keelfs.metadata.namespace.object;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.keelfs.metadata.namespace.access.Permissions.READ;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.PrimitiveIterator;
import java.util.stream.LongStream;
import org.keelfs.core.runtime.Clock;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.GetCredential;
import org.keelfs.metadata.api.ClientRequest.ListObjects;
import org.keelfs.metadata.api.ClientRequest.ListUploads;
import org.keelfs.metadata.api.ClientRequest.OpenObject;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.api.OpenedObject;
import org.keelfs.metadata.namespace.FileBlocks;
import org.keelfs.metadata.namespace.Limits;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.location.ReaderLocations;
import org.keelfs.metadata.namespace.location.ReportProgress;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.s3.SecretEncryption;
import org.keelfs.metadata.s3.SigningKeys;
import org.keelfs.metadata.s3.proto.AccessKey;
import org.keelfs.metadata.s3.proto.ListObjectsRequest;
import org.keelfs.metadata.s3.proto.ObjectListing;
import org.keelfs.metadata.s3.proto.ObjectName;
import org.keelfs.metadata.s3.proto.ObjectStatus;
import org.keelfs.metadata.s3.proto.OpenObjectRequest;
import org.keelfs.metadata.s3.proto.S3Credential;

/** The object calls that only read. */
public final class ObjectQueries {
    /** Keeps a page's work near one slice of the apply thread. A gateway joins pages. */
    private static final int MAX_PAGE_SIZE = 250;

    /** Bounds the memory of a download in its gateway, which continues a range from the last listed block. */
    private static final int MAX_WINDOW_BLOCK_COUNT = 128;

    private final CallSupport support;
    private final NamespaceState state;
    private final InodeTable inodes;
    private final ObjectPaths paths;
    private final ReaderLocations locations;
    private final ReportProgress reports;
    private final SecretEncryption encryption;
    private final Clock clock;

    public ObjectQueries(
            CallSupport support,
            ReaderLocations locations,
            ReportProgress reports,
            SecretEncryption encryption,
            Clock clock) {
        this.encryption = encryption;
        this.support = support;
        this.locations = locations;
        this.reports = reports;
        this.clock = clock;
        state = support.state();
        inodes = state.getInodes();
        paths = new ObjectPaths(support);
    }

    /** An object has its file's recorded length, which omits what a writer has added to its open block since a sync. */
    public OpenedObject openObject(Call call, OpenObject open) throws ClientException {
        OpenObjectRequest request = open.request();
        int inode = request.getForCompaction()
                ? resolveCompactedFile(call, request.getFileId())
                : resolveObject(call.getUser(), request);
        if (request.getIdOnly()) {
            return new OpenedObject(
                    ObjectStatus.newBuilder().setFileId(inodes.getFileId(inode)).build(), null);
        }
        ObjectStatus status =
                paths.createStatus(inode, request.getName().getKey()).build();
        long offset =
                request.getOffset() < 0 ? Math.max(0, status.getLength() + request.getOffset()) : request.getOffset();
        long endOffset = Math.min(status.getLength(), findRangeEnd(inode, offset, MAX_WINDOW_BLOCK_COUNT));
        long length = Math.min(request.getLength(), endOffset - offset);
        if (length <= 0) {
            return new OpenedObject(status, null);
        }
        reports.refresh();
        LocatedBlocks located = locations.locateBlocks(
                inode,
                new GetBlockLocations("", offset, length, false, GetBlockLocations.Purpose.RANGE),
                call.getContext());
        return new OpenedObject(
                status,
                located.lastBlockComplete()
                        ? located
                        : located.withCompletedLastBlock(located.blocks(), requireNonNull(located.lastBlock())));
    }

    public ObjectListing listObjects(Call call, ListObjects list) throws ClientException {
        ListObjectsRequest request = list.request();
        Limits.checkRange(
                ErrorKind.INVALID_ARGUMENT,
                "The length of the prefix, the delimiter and the start key",
                (long) request.getPrefix().length()
                        + request.getDelimiter().length()
                        + request.getStartAfter().length(),
                0,
                3L * Limits.MAX_PATH_CHARACTERS);
        int directory = paths.resolveBucket(call.getUser(), request.getDirectory());
        String directoryKey =
                request.getPrefix().substring(0, request.getPrefix().lastIndexOf('/') + 1);
        if (!directoryKey.isEmpty()) {
            directory = paths.findInode(call.getUser(), request.getDirectory(), directoryKey);
        }
        return directory == 0
                ? ObjectListing.getDefaultInstance()
                : new KeyWalker(support, paths, call.getUser(), request, Math.min(request.getMaxCount(), MAX_PAGE_SIZE))
                        .listKeys(directory);
    }

    public ObjectListing listUploads(Call call, ListUploads list) throws ClientException {
        User user = call.getUser();
        ObjectName name = list.request().getName();
        var _ = paths.resolveBucket(user, name.getDirectory());
        boolean listsParts = !name.getUploadId().isEmpty();
        int directory =
                listsParts ? paths.resolveUpload(user, name) : paths.findStagingDirectory(user, name.getDirectory());
        ObjectListing.Builder listing = ObjectListing.newBuilder();
        if (directory == 0) {
            return listing.build();
        }
        if (listsParts) {
            listing.setUpload(state.getStoredObjects().getAttributes(directory));
        }
        byte[] startAfter = list.request().getStartAfterBytes().toByteArray();
        IntList children = state.getTree().listChildren(directory, startAfter, MAX_PAGE_SIZE);
        for (int child : children) {
            String childName = new String(inodes.getName(child), UTF_8);
            boolean isEntry = listsParts
                    ? !inodes.isDirectory(child) && state.getStoredObjects().hasAttributes(child)
                    : paths.isUpload(user, child);
            // The others have only a name, from which the next page continues.
            ObjectStatus.Builder status = paths.createStatus(child, childName);
            listing.addEntries(
                    isEntry
                            ? status.setAttributes(
                                    status.getAttributes().toBuilder().clearHeaders())
                            : status.clearAttributes());
        }
        return listing.setTruncated(children.size() == MAX_PAGE_SIZE).build();
    }

    public S3Credential getCredential(Call call, GetCredential get) throws ClientException {
        GatewayChecks.checkGateway(support, call);
        AccessKey stored = state.getS3Registry().findKey(get.request().getAccessKeyId());
        AccessKey key = stored == null ? null : encryption.decryptKey(stored);
        return key == null
                ? S3Credential.getDefaultInstance()
                : SigningKeys.createCredential(key, get.request(), clock.wallTimeMillis());
    }

    /** A gateway needs no read access to a file that awaits its compaction. */
    private int resolveCompactedFile(Call call, long fileId) throws ClientException {
        GatewayChecks.checkGateway(support, call);
        int file = state.getTree().findLinkedInode(fileId);
        if (file == 0 || state.getStoredObjects().getCompactionTime(file) == 0) {
            throw new ClientException(ErrorKind.FILE_NOT_FOUND, "No file " + fileId + " awaits its compaction");
        }
        return file;
    }

    private int resolveObject(User user, OpenObjectRequest request) throws ClientException {
        if (request.getFileId() != 0) {
            return support.resolver()
                    .resolveFile(
                            user,
                            PathResolver.RESERVED_PATH + "/.inodes/" + Long.toUnsignedString(request.getFileId()),
                            READ);
        }
        ObjectName name = request.getName();
        var _ = paths.resolveBucket(user, name.getDirectory());
        // Only a delete asks for the id alone, and it sends no change for an absent key.
        if (request.getIdOnly()) {
            ObjectPaths.checkDeletable(name);
        }
        int inode = paths.findInode(user, name.getDirectory(), name.getKey());
        if (!paths.isObject(inode)) {
            throw new ClientException(ErrorKind.FILE_NOT_FOUND, "No object has the key " + name.getKey());
        }
        if (request.getIdOnly()) {
            paths.checkClosed(inode, name);
        } else {
            support.permissions().checkAccess(user, inode, READ);
        }
        return inode;
    }

    /** Returns the offset at which the first {@code blockCount} blocks from {@code offset} end, or the file's length if it has fewer. */
    private long findRangeEnd(int file, long offset, int blockCount) {
        if (inodes.getBlockCount(file) <= blockCount) {
            return inodes.getLength(file);
        }
        FileBlocks blocks = state.getFileBlocks();
        LongStream lengths = InodeTable.isView(file)
                ? blocks.listViewBlocks(file).stream().mapToLong(BlockVersion::length)
                : LongStream.iterate(blocks.getFirstBlock(file), blocks::getNextBlock)
                        .limit(inodes.getBlockCount(file))
                        .map(blocks::getLength);
        long endOffset = 0;
        int remainingCount = blockCount;
        for (PrimitiveIterator.OfLong iterator = lengths.iterator(); iterator.hasNext() && remainingCount > 0; ) {
            endOffset += iterator.nextLong();
            if (endOffset > offset) {
                remainingCount--;
            }
        }
        return remainingCount > 0 ? inodes.getLength(file) : endOffset;
    }
}

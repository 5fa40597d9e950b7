package org.keelfs.metadata.namespace.object;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.Limits;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.StagingGuard;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.access.ResolvedPath;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.snapshot.SnapshotTrees;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.s3.proto.ObjectName;
import org.keelfs.metadata.s3.proto.ObjectStatus;

/**
 * Maps keys and uploads to paths. A key is a path below its bucket's directory, and a key that ends in a slash is a directory.
 *
 * <pre>
 * BUCKET/.s3-uploads/                  the staging root; see {@link StagingGuard}
 * BUCKET/.s3-uploads/USER/             a user's staging directory, with the temporary files of running requests
 * BUCKET/.s3-uploads/USER/UPLOAD/      a multipart upload
 * BUCKET/.s3-uploads/USER/UPLOAD/00001 a part
 * </pre>
 */
public final class ObjectPaths {
    public static final String STAGING_NAME = StagingGuard.STAGING_NAME;
    public static final int MAX_PART_NUMBER = 10_000;
    public static final int MAX_BUCKET_DIRECTORY_BYTES = 900;

    private static final Pattern UPLOAD_ID = Pattern.compile("[0-9a-f]{32}");
    private static final Set<String> INVALID_NAMES = Set.of("", ".", "..", STAGING_NAME);
    private static final Set<String> RESERVED_NAMES = Set.of(SnapshotTrees.SNAPSHOT_DIRECTORY, STAGING_NAME);

    private final InodeTable inodes;
    private final NamespaceState state;
    private final PathResolver resolver;

    ObjectPaths(CallSupport support) {
        state = support.state();
        inodes = state.getInodes();
        resolver = support.resolver();
    }

    /** Returns whether a path can stand for {@code key}, as far as its slashes and dots are concerned. */
    static boolean isRepresentable(String key) {
        String path = key.endsWith("/") ? key.substring(0, key.length() - 1) : key;
        return Arrays.stream(path.split("/", -1)).noneMatch(INVALID_NAMES::contains);
    }

    /** Refuses the delete of a key that names a path which S3 does not serve, because "deleted" would be false for that path. */
    static void checkDeletable(ObjectName name) throws ClientException {
        if (Arrays.stream(name.getKey().split("/", -1)).anyMatch(RESERVED_NAMES::contains)
                || joinPath(name.getDirectory(), name.getKey()).startsWith(PathResolver.RESERVED_PATH + "/")) {
            throw new ClientException(
                    ErrorKind.ACCESS_DENIED,
                    "The key " + name.getKey() + " is in " + SnapshotTrees.SNAPSHOT_DIRECTORY + ", " + STAGING_NAME
                            + " or " + PathResolver.RESERVED_PATH + ", where S3 cannot delete");
        }
    }

    public static String joinPath(String directory, String relativePath) {
        return directory.endsWith("/") ? directory + relativePath : directory + "/" + relativePath;
    }

    /** Returns whether {@code name} has the form of a user's staging directory, which is that of an upload's id. */
    static boolean isGeneratedName(byte[] name) {
        return UPLOAD_ID.matcher(new String(name, UTF_8)).matches();
    }

    static String formatPartName(int partNumber) {
        return String.format(Locale.ROOT, "%05d", partNumber);
    }

    static String getStagingPath(User user, String bucketDirectory) {
        return getStagingPath(user.name(), bucketDirectory);
    }

    public static String getStagingPath(String userName, String bucketDirectory) {
        String userHash = Hashing.sha256().hashString(userName, UTF_8).toString();
        return joinPath(bucketDirectory, STAGING_NAME + "/" + userHash.substring(0, 32));
    }

    /** Returns the directory of a bucket, which the user must be able to reach. */
    int resolveBucket(User user, String directory) throws ClientException {
        if (state.getS3Registry().isBucketDirectory(directory)) {
            ResolvedPath path = resolver.walkPath(user, directory);
            resolver.checkSearchable(user, path);
            if (path.getInode() != 0 && inodes.isDirectory(path.getInode())) {
                return path.getInode();
            }
        }
        throw new ClientException(ErrorKind.BUCKET_NOT_FOUND, directory + " is not the directory of a bucket");
    }

    /** Gives each file one name. A client that found it under two would complete a move between them by deleting it. */
    void checkNotInInnerBucket(String bucketDirectory, String key) throws ClientException {
        // No bucket's directory has a longer path.
        for (int end = key.indexOf('/');
                end >= 0 && end <= MAX_BUCKET_DIRECTORY_BYTES;
                end = key.indexOf('/', end + 1)) {
            checkNotInnerBucket(bucketDirectory, key.substring(0, end));
        }
    }

    /** Like {@link #checkNotInInnerBucket}, for a directory whose ancestors are checked already. */
    void checkNotInnerBucket(String bucketDirectory, String relativePath) throws ClientException {
        if (state.getS3Registry().isBucketDirectory(joinPath(bucketDirectory, relativePath))) {
            throw new ClientException(
                    ErrorKind.ACCESS_DENIED,
                    "The prefix " + relativePath + "/ is the directory of another bucket; use that bucket");
        }
    }

    /** Returns the file or the directory that {@code key} stands for, or 0. */
    int findInode(User user, String bucketDirectory, String key) throws ClientException {
        if (!isRepresentable(key) || joinPath(bucketDirectory, key).startsWith(PathResolver.RESERVED_PATH + "/")) {
            return 0;
        }
        checkNotInInnerBucket(bucketDirectory, key);
        ResolvedPath path = resolver.walkPath(user, joinPath(bucketDirectory, key));
        resolver.checkSearchable(user, path);
        int inode = path.getInode();
        return inode != 0 && inodes.isDirectory(inode) == key.endsWith("/") ? inode : 0;
    }

    /** Returns whether {@code inode} has a key: a file, or a directory that would outlast the keys below it. So no delete makes a key appear. */
    boolean isObject(int inode) {
        return inode != 0
                && (!inodes.isDirectory(inode)
                        || inodes.getChildCount(inode) == 0
                        || !state.getImplicitDirectories().isImplicit(inode));
    }

    /** Returns the user's staging directory, or 0. */
    int findStagingDirectory(User user, String bucketDirectory) throws ClientException {
        ResolvedPath path = resolver.walkPath(user, getStagingPath(user, bucketDirectory));
        resolver.checkSearchable(user, path);
        int directory = path.getInode();
        if (directory != 0 && !(inodes.isDirectory(directory) && isOwner(user, directory))) {
            throw new ClientException(
                    ErrorKind.ACCESS_DENIED, path.text() + " is not a directory of user " + user.name());
        }
        return directory;
    }

    /** Returns the path of the multipart upload in {@code name}, whether or not it exists. */
    static String getUploadPath(User user, ObjectName name) throws ClientException {
        if (!UPLOAD_ID.matcher(name.getUploadId()).matches()) {
            throw createUploadNotFoundError(name);
        }
        return getStagingPath(user, name.getDirectory()) + "/" + name.getUploadId();
    }

    /** Returns the directory of the user's multipart upload in {@code name}. */
    int resolveUpload(User user, ObjectName name) throws ClientException {
        int stagingDirectory = findStagingDirectory(user, name.getDirectory());
        int upload = stagingDirectory == 0
                ? 0
                : resolver.walkPath(user, getUploadPath(user, name)).getInode();
        if (upload == 0
                || !isUpload(user, upload)
                || !state.getStoredObjects().getAttributes(upload).getKey().equals(name.getKey())) {
            throw createUploadNotFoundError(name);
        }
        return upload;
    }

    boolean isUpload(User user, int inode) {
        return inodes.isDirectory(inode)
                && isOwner(user, inode)
                && state.getStoredObjects().hasAttributes(inode);
    }

    /** Unlike a permission check, this makes no exception for a superuser. */
    boolean isOwner(User user, int inode) {
        return user.hasName(state.getOwnership(inode).owner());
    }

    /** The recorded length of such a file, and so its ETag, can omit bytes that its writer has synced. */
    boolean isOpenFile(int inode) {
        return !inodes.isDirectory(inode) && state.isOpenForWriting(inode);
    }

    /** Refuses the delete of an open file, which completes a move of only the bytes that S3 can read. */
    void checkClosed(int inode, ObjectName name) throws ClientException {
        if (isOpenFile(inode)) {
            throw new ClientException(
                    ErrorKind.ALREADY_BEING_CREATED, "The object " + name.getKey() + " is open for writing");
        }
    }

    /** Describes {@code inode} with all of its attributes. */
    ObjectStatus.Builder createStatus(int inode, String name) {
        return ObjectStatus.newBuilder()
                .setName(name)
                .setFileId(inodes.getFileId(inode))
                .setLength(inodes.isDirectory(inode) ? 0 : inodes.getLength(inode))
                .setModificationTime(Limits.clampHttpTime(inodes.getModificationTime(inode)))
                .setOpenForWriting(isOpenFile(inode))
                .setOwner(state.getOwnership(inode).owner())
                .setAttributes(state.getStoredObjects().getAttributes(inode));
    }

    private static ClientException createUploadNotFoundError(ObjectName name) {
        return new ClientException(
                ErrorKind.UPLOAD_NOT_FOUND,
                "The user has no upload " + name.getUploadId() + " of key " + name.getKey());
    }
}

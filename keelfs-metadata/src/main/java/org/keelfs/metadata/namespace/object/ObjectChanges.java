package org.keelfs.metadata.namespace.object;

import static org.keelfs.metadata.namespace.access.Permissions.WRITE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.CheckUpload;
import org.keelfs.metadata.api.ClientRequest.CommitObject;
import org.keelfs.metadata.api.ClientRequest.DeleteObject;
import org.keelfs.metadata.api.ClientRequest.Mkdirs;
import org.keelfs.metadata.api.ClientRequest.StageObject;
import org.keelfs.metadata.api.ClientRequest.StartUpload;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.StagedObject;
import org.keelfs.metadata.namespace.CompactionSettings;
import org.keelfs.metadata.namespace.Limits;
import org.keelfs.metadata.namespace.NamespaceSettings;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.Ownership;
import org.keelfs.metadata.namespace.StoredObjects;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.access.Permissions;
import org.keelfs.metadata.namespace.access.ResolvedPath;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.change.NewPaths;
import org.keelfs.metadata.namespace.change.XAttrCalls;
import org.keelfs.metadata.namespace.proto.CommitObjectEdit;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.NewPath;
import org.keelfs.metadata.namespace.proto.StartUploadEdit;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.namespace.write.StagedFiles;
import org.keelfs.metadata.s3.proto.CommitObjectRequest;
import org.keelfs.metadata.s3.proto.ObjectAttributes;
import org.keelfs.metadata.s3.proto.ObjectCondition;
import org.keelfs.metadata.s3.proto.ObjectName;
import org.keelfs.metadata.s3.proto.UploadTarget;

/** Starts, commits and aborts uploads, and deletes objects, with the permissions and quotas of the same change through HDFS. */
public final class ObjectChanges {
    private static final int MAX_KEY_BYTES = 1024;

    /** The longest name, and a hidden attribute without the caller's part. They share one table. */
    private static final int MAX_BLOB_BYTES_PER_INODE = 512;

    /** A user's multipart uploads and temporary files in one bucket. A gateway sorts the uploads in memory. */
    private static final int MAX_STAGED_COUNT = 10_000;

    /** Others may list staging directories, so that {@code du} and {@code ls -R} of a bucket work. The files are private. */
    private static final int STAGING_PERMISSION = 0755;

    private final NamespaceState state;
    private final InodeTable inodes;
    private final StoredObjects objects;
    private final PathResolver resolver;
    private final Permissions permissions;
    private final EditWriter edits;
    private final NewPaths newPaths;
    private final ObjectPaths paths;
    private final Invocations invocations;
    private final StagedFiles stagedFiles;
    private final int maxBlockCount;
    private final long compactionDelayMillis;

    public ObjectChanges(CallSupport support, StagedFiles stagedFiles) {
        this.stagedFiles = stagedFiles;
        state = support.state();
        inodes = state.getInodes();
        objects = state.getStoredObjects();
        resolver = support.resolver();
        permissions = support.permissions();
        edits = support.edits();
        newPaths = new NewPaths(support);
        paths = new ObjectPaths(support);
        invocations = new Invocations(support);
        maxBlockCount = support.configuration().get(NamespaceSettings.MAX_BLOCKS_PER_FILE);
        compactionDelayMillis =
                support.configuration().get(CompactionSettings.DELAY).toMillis();
    }

    /** Makes the checks of a commit that need no data, so that a gateway can refuse an upload before its body. */
    public UploadTarget checkUpload(Call call, CheckUpload check) throws ClientException {
        User user = call.getUser();
        CommitObjectRequest request = check.request();
        ObjectName name = request.getName();
        ResolvedPath path = resolveKey(user, name, request.getAttributes());
        if (!invocations.isRetry(user, request)) {
            checkCondition(request, path.getInode());
            checkCopiedVersion(request, path.getInode());
        }
        UploadTarget.Builder target =
                UploadTarget.newBuilder().setAcceptsOpenSource(edits.isAtLeast(FeatureVersion.S3_MERGED_CALLS));
        if (!name.getUploadId().isEmpty()) {
            target.setUpload(objects.getAttributes(paths.resolveUpload(user, name)));
        }
        if (paths.findStagingDirectory(user, name.getDirectory()) != 0) {
            target.setStagingDirectory(ObjectPaths.getStagingPath(user, name.getDirectory()));
        }
        return target.build();
    }

    public StagedObject stageObject(Call call, StageObject stage) throws ClientException {
        if (!edits.isAtLeast(FeatureVersion.S3_MERGED_CALLS)) {
            // The gateway then uses the separate calls, which a server of the previous release can continue.
            throw new ClientException(
                    ErrorKind.UPLOAD_NOT_FOUND, "stageObject needs feature version " + FeatureVersion.S3_MERGED_CALLS);
        }
        String directory =
                checkUpload(call, new CheckUpload(stage.request().getCommit())).getStagingDirectory();
        if (directory.isEmpty() || !stage.request().getPath().startsWith(directory + "/")) {
            throw new ClientException(
                    ErrorKind.UPLOAD_NOT_FOUND, stage.request().getPath() + " is not in the user's staging directory");
        }
        return stagedFiles.createFile(call, stage.request());
    }

    public Done startUpload(Call call, StartUpload start) throws ClientException {
        User user = call.getUser();
        ObjectName name = start.request().getName();
        ObjectAttributes attributes = start.request().getAttributes().toBuilder()
                .setKey(name.getKey())
                .build();
        var _ = resolveKey(user, name, attributes);
        if (name.getUploadId().isEmpty()) {
            createStagingDirectory(call, name.getDirectory());
            return Done.INSTANCE;
        }
        int stagingDirectory = paths.findStagingDirectory(user, name.getDirectory());
        int stagedCount = stagingDirectory == 0 ? 0 : inodes.getChildCount(stagingDirectory);
        Limits.checkRange(
                ErrorKind.INVALID_ARGUMENT,
                "The number of a user's uploads in a bucket",
                stagedCount + 1L,
                0,
                MAX_STAGED_COUNT);
        checkKey(name, !name.getKey().endsWith("/"), "ends in a slash, so it cannot hold data");
        ResolvedPath path = resolver.resolveNewPath(user, ObjectPaths.getUploadPath(user, name));
        if (path.getInode() != 0) {
            throw new ClientException(
                    ErrorKind.FILE_ALREADY_EXISTS, "The upload id " + name.getUploadId() + " is in use");
        }
        edits.appendCallEdit(
                call,
                NamespaceEdit.newBuilder()
                        .setStartUpload(StartUploadEdit.newBuilder()
                                .addAllDirectories(planStagingDirectories(user, path, 3))
                                .setAttributes(attributes)));
        return Done.INSTANCE;
    }

    /** Creates the caller's staging directory in {@code parentPath}, unless it exists. */
    void createStagingDirectory(Call call, String parentPath) throws ClientException {
        User user = call.getUser();
        if (paths.findStagingDirectory(user, parentPath) == 0) {
            ResolvedPath path = resolver.resolveNewPath(user, ObjectPaths.getStagingPath(user, parentPath));
            edits.appendCallEdit(
                    call,
                    NamespaceEdit.newBuilder()
                            .setStartUpload(StartUploadEdit.newBuilder()
                                    .addAllDirectories(planStagingDirectories(user, path, 2))));
        }
    }

    /** Returns the time of the change, or 0 if it has none. Returns null while the call is held. */
    public @Nullable Long commitObject(Call call, CommitObject commit) throws ClientException {
        User user = call.getUser();
        CommitObjectRequest request = commit.request();
        ObjectName name = request.getName();
        ResolvedPath path = resolveKey(user, name, request.getAttributes());
        invocations.fenceEarlierAttempts(user, name, request.getInvocation());
        boolean hasCommitted = request.getSourceFileIdsCount() == 1
                && name.getUploadId().isEmpty()
                && (invocations.hasCommitted(user, request) || isStoredRequest(request, path.getInode()));
        if (!hasCommitted) {
            checkCondition(request, path.getInode());
            checkCopiedVersion(request, path.getInode());
        }
        boolean isDirectory = name.getKey().endsWith("/");
        checkKey(
                name,
                isDirectory == (request.getSourceFileIdsCount() == 0),
                isDirectory ? "ends in a slash, so it cannot hold data" : "needs a source file");
        if (request.hasOpenSource()) {
            Limits.checkRange(
                    ErrorKind.INVALID_ARGUMENT, "The number of open sources", request.getSourceFileIdsCount(), 1, 1);
            if (!stagedFiles.tryCloseFile(call, request.getSourceFileIds(0), request.getOpenSource())) {
                return null;
            }
        }
        NamespaceEdit.Builder edit = NamespaceEdit.newBuilder();
        if (hasCommitted) {
            int stagingDirectory = paths.findStagingDirectory(user, name.getDirectory());
            edit.getDeleteBuilder()
                    .setInode(resolveSources(user, request.getSourceFileIdsList(), stagingDirectory)
                            .getInt(0));
        } else if (!isDirectory) {
            edit.setCommitObject(planFile(user, request, path));
            invocations.recordCommit(user, request, edit.getCommitObjectBuilder());
            if (name.getPartNumber() != 0) {
                UploadExpirer.resetAge(
                        inodes, edits, edit.getCommitObject().getPath().getParent());
            }
        } else if (path.getInode() != 0) {
            edit.getMarkDirectoryBuilder().setInode(path.getInode()).setAttributes(request.getAttributes());
        } else {
            edit.setCommitObject(planPath(user, path, OptionalInt.empty()).setAttributes(request.getAttributes()));
        }
        return edits.appendCallEdit(call, edit).value();
    }

    public Done deleteObject(Call call, DeleteObject delete) throws ClientException {
        User user = call.getUser();
        ObjectName name = delete.request().getName();
        int bucket = paths.resolveBucket(user, name.getDirectory());
        NamespaceEdit.Builder edit = NamespaceEdit.newBuilder();
        if (!name.getUploadId().isEmpty()) {
            int upload = paths.resolveUpload(user, name);

            checkHoldsOnlyFiles(upload);
            edit.getDeleteBuilder().setInode(upload);
        } else {
            ObjectPaths.checkDeletable(name);
            invocations.fenceEarlierAttempts(user, name, delete.request().getInvocation());
            int inode = paths.findInode(user, name.getDirectory(), name.getKey());
            if (!paths.isObject(inode)) {
                return Done.INSTANCE;
            }
            checkRemovable(user, inode);
            long expectedFileId = delete.request().getFileId();
            if (expectedFileId != 0 && expectedFileId != inodes.getFileId(inode)) {
                throw new ClientException(
                        ErrorKind.ALREADY_BEING_CREATED,
                        "The object " + name.getKey() + " was replaced during the delete");
            }
            checkETag(delete.request().getCondition(), inode, name);
            paths.checkClosed(inode, name);
            if (inodes.isDirectory(inode) && inodes.getChildCount(inode) > 0) {
                permissions.checkAccess(user, inode, WRITE);
                if (inodes.isSnapshotRoot(inode)) {
                    throw new ClientException(
                            ErrorKind.ACCESS_DENIED,
                            "The directory " + name.getKey() + " allows snapshots and is not empty");
                }
                XAttrCalls.checkReserve(inodes, inode);
                edit.getMarkDirectoryBuilder()
                        .setInode(inode)
                        .setHashesValues(edits.isAtLeast(FeatureVersion.S3_INHERITED_ACCESS));
            } else {
                edit.getDeleteBuilder().setInode(findOutermostImplicitAncestor(user, inode, bucket));
            }
        }
        edits.appendCallEdit(call, edit);
        return Done.INSTANCE;
    }

    /** Returns the path of a key that the user may create or replace. */
    private ResolvedPath resolveKey(User user, ObjectName name, ObjectAttributes attributes) throws ClientException {
        // No bucket exists below the feature version of these edits.
        var _ = paths.resolveBucket(user, name.getDirectory());
        String key = name.getKey();
        Limits.checkRange(
                ErrorKind.NAME_TOO_LONG,
                "The bytes of a key",
                name.getKeyBytes().size(),
                0,
                MAX_KEY_BYTES);
        checkKey(
                name,
                ObjectPaths.isRepresentable(key),
                "has a component that is empty, '.', '..' or " + ObjectPaths.STAGING_NAME);
        Limits.checkRange(
                ErrorKind.INVALID_ARGUMENT,
                "The size of an object's attributes",
                attributes.getSerializedSize(),
                0,
                Limits.MAX_XATTR_BYTES);
        String text = ObjectPaths.joinPath(name.getDirectory(), key);
        checkKey(name, !text.startsWith(PathResolver.RESERVED_PATH + "/"), "is reserved");
        paths.checkNotInInnerBucket(name.getDirectory(), key);
        PathResolver.checkPathLength(text);
        ResolvedPath path = resolver.resolveNewPath(user, text);
        if (!inodes.hasXAttrCapacity(
                attributes.getSerializedSize() + (path.missingNames().size() + 1) * MAX_BLOB_BYTES_PER_INODE)) {
            throw new ClientException(ErrorKind.IO, "The table of extended attributes is full");
        }
        int inode = path.getInode();
        if (inode == 0) {
            PathResolver.checkNewNames(path.getExistingAncestor(), path.missingNames());
        } else if (inodes.isDirectory(inode) != key.endsWith("/")) {
            throw new ClientException(
                    ErrorKind.FILE_ALREADY_EXISTS, text + " exists as a " + (key.endsWith("/") ? "file" : "directory"));
        } else if (inodes.isDirectory(inode)) {
            permissions.checkAccess(user, inode, WRITE);
            XAttrCalls.checkCapacity(inodes, inode);
            return path;
        } else {
            permissions.checkAccess(user, inode, WRITE);
            permissions.checkStickyBit(user, path.getParent(), inode);
        }
        permissions.checkAccess(user, path.getExistingAncestor(), WRITE);
        return path;
    }

    /** Returns whether {@code request} repeats the conditional one that has stored {@code inode}, through any gateway. */
    private boolean isStoredRequest(CommitObjectRequest request, int inode) {
        ObjectAttributes requested = request.getAttributes();
        if (!request.hasCondition() || requested.getRequestId().isEmpty() || !paths.isObject(inode)) {
            return false;
        }
        ObjectAttributes stored = objects.getAttributes(inode);
        return stored.getRequestId().equals(requested.getRequestId())
                && (request.getSourceFileIdsCount() == 0 || stored.getEtag().equals(requested.getEtag()));
    }

    /** A repeat passes, so that it gets its first answer. */
    private void checkCondition(CommitObjectRequest request, int existingInode) throws ClientException {
        if (!request.hasCondition() || isStoredRequest(request, existingInode)) {
            return;
        }
        int inode = paths.isObject(existingInode) ? existingInode : 0;
        if (inode != 0 && request.getCondition().getIfAbsent()) {
            throw new ClientException(
                    ErrorKind.PRECONDITION_FAILED,
                    "The key " + request.getName().getKey() + " exists");
        }
        checkETag(request.getCondition(), inode, request.getName());
    }

    /** A copy of an object onto itself must not revert a write, nor drop the bytes beyond an open file's recorded length. */
    private void checkCopiedVersion(CommitObjectRequest request, int inode) throws ClientException {
        if (!request.getCopiedEtag().isEmpty()
                && (inode == 0
                        || !objects.getAttributes(inode).getEtag().equals(request.getCopiedEtag())
                        || paths.isOpenFile(inode))) {
            throw new ClientException(
                    ErrorKind.ALREADY_BEING_CREATED,
                    "The object " + request.getName().getKey()
                            + " is open for writing, or was changed during the copy");
        }
    }

    private void checkETag(ObjectCondition condition, int inode, ObjectName name) throws ClientException {
        if (!condition.hasIfMatch()) {
            return;
        }
        if (inode == 0) {
            throw new ClientException(ErrorKind.FILE_NOT_FOUND, "No object has the key " + name.getKey());
        }
        if (!condition.getIfMatch().equals("*")
                && !condition.getIfMatch().equals(objects.getAttributes(inode).getEtag())) {
            throw new ClientException(
                    ErrorKind.PRECONDITION_FAILED, "The object " + name.getKey() + " has another ETag");
        }
        if (!condition.getIfMatch().equals("*") && paths.isOpenFile(inode)) {
            throw new ClientException(
                    ErrorKind.PRECONDITION_FAILED,
                    "The object " + name.getKey() + " is open for writing, so its ETag may not cover all of its bytes");
        }
    }

    private CommitObjectEdit.Builder planFile(User user, CommitObjectRequest request, ResolvedPath keyPath)
            throws ClientException {
        ObjectName name = request.getName();
        CommitObjectEdit.Builder edit = CommitObjectEdit.newBuilder().setAttributes(request.getAttributes());
        int sourceDirectory = paths.findStagingDirectory(user, name.getDirectory());
        ResolvedPath path = keyPath;
        int mode = 0666;
        if (name.getPartNumber() != 0) {
            Limits.checkRange(
                    ErrorKind.INVALID_ARGUMENT,
                    "The part number",
                    name.getPartNumber(),
                    1,
                    ObjectPaths.MAX_PART_NUMBER);
            checkHoldsOnlyFiles(paths.resolveUpload(user, name));
            path = resolver.resolveNewPath(
                    user,
                    ObjectPaths.getUploadPath(user, name) + "/" + ObjectPaths.formatPartName(name.getPartNumber()));
            mode = 0600;
        } else if (!name.getUploadId().isEmpty()) {
            sourceDirectory = paths.resolveUpload(user, name);
            checkHoldsOnlyFiles(sourceDirectory);
            edit.setUploadDirectory(sourceDirectory);
        }
        IntList sources = resolveSources(user, request.getSourceFileIdsList(), sourceDirectory);
        checkQuotas(path, sources);
        if (name.getPartNumber() == 0
                && Compactions.isFragmented(
                        sources.intStream().mapToLong(inodes::getLength).sum(),
                        sources.intStream().mapToLong(inodes::getBlockCount).sum(),
                        inodes.getBlockSize(sources.getInt(0)))) {
            edit.setCompactionDelayMillis(compactionDelayMillis);
        }
        return edit.mergeFrom(planPath(user, path, OptionalInt.of(mode)).build())
                .setReplacedInode(path.getInode())
                .addAllSources(sources);
    }

    private CommitObjectEdit.Builder planPath(User user, ResolvedPath path, OptionalInt fileMode)
            throws ClientException {
        boolean inheritsAccess = edits.isAtLeast(FeatureVersion.S3_INHERITED_ACCESS);
        int directoryMode = state.getImplicitDirectories().getNewMode(path.getExistingAncestor(), inheritsAccess);
        return CommitObjectEdit.newBuilder()
                .setPath(newPaths.planObject(user, path, fileMode, directoryMode))
                .setInheritsAccess(inheritsAccess);
    }

    /** Returns distinct closed files of the user in {@code directory}. */
    private IntList resolveSources(User user, List<Long> fileIds, int directory) throws ClientException {
        Limits.checkRange(
                ErrorKind.INVALID_ARGUMENT, "The number of sources", fileIds.size(), 1, ObjectPaths.MAX_PART_NUMBER);
        IntSet sources = new IntLinkedOpenHashSet();
        long blockCount = 0;
        for (long fileId : fileIds) {
            int source = inodes.findInode(fileId);
            if (source == 0
                    || directory == 0
                    || inodes.getParent(source) != directory
                    || inodes.isDirectory(source)
                    || !paths.isOwner(user, source)
                    || state.isOpenForWriting(source)
                    || inodes.countXAttrs(source) > 1
                    || !sources.add(source)) {
                throw new ClientException(
                        ErrorKind.INVALID_PART, "The staged file " + fileId + " has been replaced, changed or deleted");
            }
            blockCount += inodes.getBlockCount(source);
        }
        Limits.checkRange(ErrorKind.OBJECT_TOO_LARGE, "The number of blocks in a file", blockCount, 0, maxBlockCount);
        return new IntArrayList(sources);
    }

    /** The directories above the staging directory are charged for the sources already. */
    private void checkQuotas(ResolvedPath path, IntList sources) throws ClientException {
        // The object has the replication of its first source.
        long addedBytes =
                sources.intStream().mapToLong(inodes::getLength).sum() * inodes.getReplication(sources.getInt(0));
        state.getQuotas().checkGrowth(path.getExistingAncestor(), 0, addedBytes, sources.getInt(0), path.getInode());
    }

    /** Plans the missing directories among the last {@code stagingDepth} components of {@code path}. */
    private List<NewPath> planStagingDirectories(User user, ResolvedPath path, int stagingDepth)
            throws ClientException {
        // This makes the checks of limits and quotas, and chooses the file ids.
        NewPath plan = newPaths.planDirectory(user, path, new Mkdirs(path.text(), STAGING_PERMISSION, true));
        List<NewPath> directories = new ArrayList<>();
        int parent = plan.getParent();
        for (int index = 0; index < plan.getNamesCount(); index++) {
            String owner = user.name();
            if (plan.getNamesCount() - index == stagingDepth) {
                owner = state.getOwnership(DirectoryTree.ROOT).owner();
                state.getOwnerships()
                        .checkStorable(
                                new Ownership(owner, state.getOwnership(parent).group()));
            }
            directories.add(NewPath.newBuilder()
                    .setParent(parent)
                    .addNames(plan.getNames(index))
                    .addFileIds(plan.getFileIds(index))
                    .setOwner(owner)
                    .setPermission(STAGING_PERMISSION)
                    .build());
            parent = (int) plan.getFileIds(index);
        }
        return directories;
    }

    /** Returns {@code inode}, or the highest ancestor that exists only for it and that the user may delete. */
    private int findOutermostImplicitAncestor(User user, int inode, int bucket) {
        int outermost = inode;
        for (int parent = inodes.getParent(inode);
                parent != bucket
                        && inodes.getChildCount(parent) == 1
                        && state.getImplicitDirectories().isImplicit(parent)
                        && isRemovable(user, parent);
                parent = inodes.getParent(parent)) {
            outermost = parent;
        }
        return outermost;
    }

    private boolean isRemovable(User user, int inode) {
        try {
            checkRemovable(user, inode);
            return true;
        } catch (ClientException _) {
            return false;
        }
    }

    private void checkRemovable(User user, int inode) throws ClientException {
        permissions.checkStickyBit(user, inodes.getParent(inode), inode);
        permissions.checkAccess(user, inodes.getParent(inode), WRITE);
    }

    /** A subdirectory, which an earlier release let a user move into an upload, may hold what that user may not delete. */
    private void checkHoldsOnlyFiles(int upload) throws ClientException {
        if (inodes.getUsageBelow(upload).directoryCount() > 0) {
            throw new ClientException(ErrorKind.ACCESS_DENIED, state.getTree().getPath(upload) + " has a subdirectory");
        }
    }

    private static void checkKey(ObjectName name, boolean condition, String problem) throws ClientException {
        if (!condition) {
            throw new ClientException(ErrorKind.INVALID_PATH, "The key " + name.getKey() + " " + problem);
        }
    }
}

package org.keelfs.metadata.api;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.feed.proto.ReadChangesRequest;
import org.keelfs.metadata.s3.proto.BucketList;
import org.keelfs.metadata.s3.proto.CommitCompactionRequest;
import org.keelfs.metadata.s3.proto.CommitObjectRequest;
import org.keelfs.metadata.s3.proto.CompactionJob;
import org.keelfs.metadata.s3.proto.CredentialRequest;
import org.keelfs.metadata.s3.proto.DeleteObjectRequest;
import org.keelfs.metadata.s3.proto.ListObjectsRequest;
import org.keelfs.metadata.s3.proto.ListUploadsRequest;
import org.keelfs.metadata.s3.proto.ObjectListing;
import org.keelfs.metadata.s3.proto.OpenObjectRequest;
import org.keelfs.metadata.s3.proto.S3Credential;
import org.keelfs.metadata.s3.proto.StageObjectRequest;
import org.keelfs.metadata.s3.proto.StartUploadRequest;
import org.keelfs.metadata.s3.proto.UploadTarget;
import org.keelfs.metadata.schedule.proto.SnapshotSchedule;

/**
 * A client call with a result of type {@code R}. Paths are absolute and unvalidated. {@code
 * clientName} names a lease holder, and nodes are given by {@link NodeLocation#name()}. A {@code
 * fileId} of 0 means that the client sent none, and the path identifies the file.
 */
public sealed interface ClientRequest<R> {
    /** A call that changes no durable state. Safe mode allows it. */
    sealed interface Query<R> extends ClientRequest<R> {}

    /** A call that may change durable state. Safe mode refuses it. */
    sealed interface Change<R> extends ClientRequest<R> {}

    /** A change that returns no value. */
    sealed interface VoidChange extends Change<Done> {}

    /** A change that returns true whenever it changed something. */
    sealed interface BooleanChange extends Change<Boolean> {}

    /**
     * Returns empty if the path does not exist. Also serves {@code getLocatedFileInfo}. With {@code needOpenBlock}, a file whose
     * last block is open has at least that block's locations.
     */
    record GetFileInfo(String path, boolean needLocations, boolean needTokens, boolean needOpenBlock)
            implements Query<Optional<FileStatus>> {
        public GetFileInfo(String path, boolean needLocations, boolean needTokens) {
            this(path, needLocations, needTokens, false);
        }
    }

    /** Returns the entries whose names sort after {@code startAfter}, or empty if the path does not exist. */
    record GetListing(String path, ByteString startAfter, boolean needLocations, boolean needOpenBlock)
            implements Query<Optional<DirectoryListing>> {
        public GetListing(String path, ByteString startAfter, boolean needLocations) {
            this(path, startAfter, needLocations, false);
        }
    }

    /** {@code tenBlocksLong} tells whether {@code length} is ten times the cluster's {@code client.block-size}. */
    record GetBlockLocations(String path, long offset, long length, boolean tenBlocksLong, Purpose purpose)
            implements Query<LocatedBlocks> {
        /** What the front end knows about the caller. */
        public enum Purpose {
            /** Only {@code length} can identify a stream. */
            UNKNOWN,
            /** The client's streams ask for another length. */
            RANGE,
            /** The reader fetches locations once, and asks no storage node for the length of an open block. */
            WHOLE_READ
        }

        /** By default a stream asks for ten times its client's block size setting, which is a multiple of 64 MiB. */
        private static final long PREFETCH_UNIT = 10 * (64L << 20);

        /** The prefetch size of the generated client configuration: 10 PiB, which exceeds the length of any file. */
        public static final long WHOLE_FILE_PREFETCH_LENGTH = PREFETCH_UNIT << 24;

        public GetBlockLocations(String path, long offset, long length) {
            this(path, offset, length, false);
        }

        public GetBlockLocations(String path, long offset, long length, boolean tenBlocksLong) {
            this(path, offset, length, tenBlocksLong, Purpose.UNKNOWN);
        }

        public GetBlockLocations withPurpose(Purpose newPurpose) {
            return new GetBlockLocations(path, offset, length, tenBlocksLong, newPurpose);
        }

        public long getEndOffset() {
            return offset + Math.min(length, Long.MAX_VALUE - offset);
        }

        /** Returns whether {@code length} is ten times a valid block size, or a prefetch size in whole MiB. */
        public boolean mayHavePrefetchLength() {
            return purpose != Purpose.WHOLE_READ && length > 0 && (length % (10 * 512) == 0 || length % (1 << 20) == 0);
        }

        /** Returns whether the request is taken to come from an input stream. */
        public boolean hasPrefetchLength() {
            return purpose == Purpose.UNKNOWN && length > 0 && length % PREFETCH_UNIT == 0;
        }
    }

    /** Also serves {@code getQuotaUsage}. */
    record GetContentSummary(String path) implements Query<ContentSummary> {}

    record GetPreferredBlockSize(String path) implements Query<Long> {}

    record IsFileClosed(String path) implements Query<Boolean> {}

    /** {@code access} is a combination of 4 (read), 2 (write) and 1 (execute). */
    record CheckAccess(String path, int access) implements Query<Done> {}

    /** Returns the attributes in {@code names}, or all if it is empty. Also serves {@code listXAttrs}. */
    record GetXAttrs(String path, List<ExtendedAttribute> names) implements Query<List<ExtendedAttribute>> {}

    record GetAclStatus(String path) implements Query<AclStatus> {}

    record ListOpenFiles(long previousFileId, String pathPrefix) implements Query<OpenFileListing> {}

    record RenewLease(String clientName) implements Query<Done> {}

    /** Does only what every call does first: it fails if the caller's delegation token has ended. */
    record CheckCredential() implements Query<Done> {}

    /** {@code renewer} is a user name, or empty. */
    record IssueToken(String renewer) implements Change<DelegationToken> {}

    /** Returns the new expiry of {@code token}, whose password the front end has verified. */
    record RenewToken(DelegationToken token) implements Change<Long> {}

    /** The front end has verified the password of {@code token}. */
    record CancelToken(DelegationToken token) implements VoidChange {}

    /** Reads the change feed of one path, as far as the user may see it. */
    record ReadChanges(ReadChangesRequest request) implements Query<ChangeRange> {}

    /** Reads the whole change feed without waiting, for a superuser. Without {@code afterTxid}, it returns only the position. */
    record ReadAllChanges(OptionalLong afterTxid) implements Query<ChangeRange> {}

    /** Reports replicas that failed a checksum. Only the ids, generations and node names are used. */
    record ReportBadBlocks(List<BadBlock> blocks) implements Query<Done> {
        /** A block and the nodes whose replicas of it are suspect. */
        public record BadBlock(BlockVersion block, List<String> nodes) {}
    }

    /** {@code create} and {@code overwrite} are the flags that allow a missing and an existing file. {@code unmaskedPermission} is {@code permission} before the umask, which a default ACL replaces. */
    record Create(
            String path,
            int permission,
            int unmaskedPermission,
            String clientName,
            boolean create,
            boolean overwrite,
            boolean createParent,
            int replication,
            long blockSize)
            implements Change<FileStatus> {
        /** Creates the request of a client without a umask. */
        public Create(
                String path,
                int permission,
                String clientName,
                boolean create,
                boolean overwrite,
                boolean createParent,
                int replication,
                long blockSize) {
            this(path, permission, permission, clientName, create, overwrite, createParent, replication, blockSize);
        }
    }

    record Append(String path, String clientName, boolean newBlock) implements Change<AppendResult> {}

    record AddBlock(
            String path,
            long fileId,
            String clientName,
            @Nullable BlockVersion previous,
            List<String> excludedNodes) implements Change<LocatedBlock> {}

    record AbandonBlock(String path, long fileId, String clientName, BlockVersion block) implements VoidChange {}

    /** Returns {@code existingNodes} followed by up to {@code additionalCount} new nodes. */
    record GetAdditionalNodes(
            String path,
            long fileId,
            String clientName,
            BlockVersion block,
            List<String> existingNodes,
            List<String> excludedNodes,
            int additionalCount)
            implements Change<LocatedBlock> {}

    /** Issues a new generation stamp and a write token for it. */
    record UpdateBlockForPipeline(String clientName, BlockVersion block) implements Change<LocatedBlock> {}

    record UpdatePipeline(String clientName, BlockVersion oldBlock, BlockVersion newBlock, List<String> newNodes)
            implements VoidChange {}

    /** {@code lastBlockLength} is negative if the client does not ask to update the length. */
    record Fsync(String path, long fileId, String clientName, long lastBlockLength) implements VoidChange {}

    /** Returns true, once the incremental block reports have arrived. */
    record Complete(
            String path,
            long fileId,
            String clientName,
            @Nullable BlockVersion last) implements BooleanChange {}

    /** Returns whether the file is closed. */
    record RecoverLease(String path, String clientName) implements Change<Boolean> {}

    /** Returns true: the file is closed and has its new length when the call returns. */
    record Truncate(String path, long newLength, String clientName) implements BooleanChange {}

    record Concat(String targetPath, List<String> sourcePaths) implements VoidChange {}

    record Mkdirs(String path, int permission, int unmaskedPermission, boolean createParent) implements BooleanChange {
        /** Creates the request of a client without a umask. */
        public Mkdirs(String path, int permission, boolean createParent) {
            this(path, permission, permission, createParent);
        }
    }

    /** The rename of {@code FileSystem}: moves into an existing directory, and returns false on most errors. */
    record Rename(String sourcePath, String targetPath) implements BooleanChange {}

    /** The rename of {@code FileContext}. {@code toTrash} asks for the permission checks of a delete. */
    record Rename2(String sourcePath, String targetPath, boolean overwrite, boolean toTrash) implements VoidChange {}

    record Delete(String path, boolean recursive) implements BooleanChange {}

    record SetPermission(String path, int permission) implements VoidChange {}

    /** A null {@code owner} or {@code group} stays unchanged. */
    record SetOwner(
            String path, @Nullable String owner, @Nullable String group) implements VoidChange {}

    /** A negative time stays unchanged. */
    record SetTimes(String path, long modificationTime, long accessTime) implements VoidChange {}

    /** Returns false if the path is not a file. */
    record SetReplication(String path, int replication) implements BooleanChange {}

    /** {@code create} and {@code replace} are the flags that allow a missing and an existing attribute. */
    record SetXAttr(String path, ExtendedAttribute attribute, boolean create, boolean replace) implements VoidChange {}

    record RemoveXAttr(String path, ExtendedAttribute attribute) implements VoidChange {}

    /** Each limit is {@link Quota#UNLIMITED}, {@link #UNCHANGED} or at least 0. */
    record SetQuota(String path, long nameCount, long spaceBytes) implements VoidChange {
        public static final long UNCHANGED = Long.MAX_VALUE;
    }

    record ChangeAcl(String path, Operation operation, List<AclEntry> entries) implements VoidChange {
        /** What happens to the ACL. The last two take no {@code entries}. */
        public enum Operation {
            REPLACE,
            MODIFY_ENTRIES,
            REMOVE_ENTRIES,
            REMOVE_DEFAULT,
            REMOVE_ALL
        }
    }

    record AllowSnapshots(String path) implements VoidChange {}

    record DisallowSnapshots(String path) implements VoidChange {}

    /** Returns the snapshot's path. An empty {@code name} is replaced by the time. */
    record CreateSnapshot(String path, String name) implements Change<String> {}

    record RenameSnapshot(String path, String oldName, String newName) implements VoidChange {}

    record DeleteSnapshot(String path, String name) implements VoidChange {}

    /** Replaces the schedule of a directory that allows snapshots. Without {@code rules}, it removes the schedule. */
    record ScheduleSnapshots(String path, List<SnapshotSchedule.Rule> rules) implements VoidChange {}

    record ListSnapshotRoots() implements Query<List<SnapshotRootStatus>> {}

    record ListSnapshots(String path) implements Query<List<SnapshotStatus>> {}

    /** An empty name stands for the live tree. A {@code paged} comparison can end early, and continues from the result's cursor. */
    record CompareSnapshots(String path, String fromName, String toName, boolean paged, String cursor)
            implements Query<SnapshotDifferences> {}

    // The calls of S3 gateways. s3.proto describes their fields.

    record OpenObject(OpenObjectRequest request) implements Query<OpenedObject> {}

    record ListObjects(ListObjectsRequest request) implements Query<ObjectListing> {}

    record ListUploads(ListUploadsRequest request) implements Query<ObjectListing> {}

    record ListBuckets() implements Query<BucketList> {}

    record GetCredential(CredentialRequest request) implements Query<S3Credential> {}

    /** Fails as {@link CommitObject} would now, whatever its sources. */
    record CheckUpload(CommitObjectRequest request) implements Query<UploadTarget> {}

    record StartUpload(StartUploadRequest request) implements VoidChange {}

    record StageObject(StageObjectRequest request) implements Change<StagedObject> {}

    /** Returns the modification time of a new file or directory. */
    record CommitObject(CommitObjectRequest request) implements Change<Long> {}

    record DeleteObject(DeleteObjectRequest request) implements VoidChange {}

    record FindCompaction() implements Query<CompactionJob> {}

    /** Creates the directory of a job's copy. */
    record StartCompaction() implements VoidChange {}

    record CommitCompaction(CommitCompactionRequest request) implements VoidChange {}
}

package org.keelfs.metadata.api;

/** Why a call failed. Each constant names the exception class that an HDFS client expects for it. */
public enum ErrorKind {
    /** {@code java.io.IOException}. */
    IO,
    /** {@code java.io.FileNotFoundException}. */
    FILE_NOT_FOUND,
    /** {@code fs.FileAlreadyExistsException}. */
    FILE_ALREADY_EXISTS,
    /** {@code fs.ParentNotDirectoryException}. */
    PARENT_NOT_DIRECTORY,
    /** {@code fs.PathIsNotEmptyDirectoryException}. */
    DIRECTORY_NOT_EMPTY,
    /** {@code fs.InvalidPathException}. */
    INVALID_PATH,
    /** {@code HadoopIllegalArgumentException}. */
    INVALID_ARGUMENT,
    /** {@code java.lang.IllegalArgumentException}. */
    ILLEGAL_ARGUMENT,
    /** {@code security.AccessControlException}. */
    ACCESS_DENIED,
    /** {@code hdfs.protocol.FSLimitException$PathComponentTooLongException}. */
    NAME_TOO_LONG,
    /** {@code hdfs.protocol.XAttrNotFoundException}. */
    XATTR_NOT_FOUND,
    /** {@code hdfs.protocol.AclException}. */
    INVALID_ACL,
    /** {@code hdfs.protocol.NSQuotaExceededException}. */
    NAME_QUOTA_EXCEEDED,
    /** {@code hdfs.protocol.DSQuotaExceededException}. */
    SPACE_QUOTA_EXCEEDED,
    /** {@code fs.PathIsNotDirectoryException}. */
    NOT_DIRECTORY,
    /** {@code hdfs.protocol.AlreadyBeingCreatedException}. */
    ALREADY_BEING_CREATED,
    /** {@code hdfs.protocol.RecoveryInProgressException}. */
    RECOVERY_IN_PROGRESS,
    /** {@code hdfs.server.namenode.LeaseExpiredException}. */
    LEASE_EXPIRED,
    /** {@code hdfs.protocol.SnapshotException}. */
    SNAPSHOT,
    /** {@code hdfs.protocol.SnapshotAccessControlException}. */
    SNAPSHOT_READ_ONLY,
    /** {@code java.lang.UnsupportedOperationException}. */
    UNSUPPORTED,
    /** This and the next four answer only an S3 gateway. */
    BUCKET_NOT_FOUND,
    UPLOAD_NOT_FOUND,
    PRECONDITION_FAILED,
    INVALID_PART,
    OBJECT_TOO_LARGE,
    /** Answers only a gateway. The message is the {@link CallOrigin#targetVersion} with which a new call would pass. */
    TARGET_CHANGED,
    /** {@code security.token.SecretManager$InvalidToken}. */
    INVALID_TOKEN,
    /** {@code ipc.RetriableException}: nothing changed, and the same server may succeed later. */
    RETRIABLE,
    /** {@code ipc.StandbyException}: this server is not the active one. */
    STANDBY
}

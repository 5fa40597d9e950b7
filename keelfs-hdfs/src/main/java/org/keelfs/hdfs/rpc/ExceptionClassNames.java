package org.keelfs.hdfs.rpc;

import org.keelfs.metadata.api.ErrorKind;

/** The exception class that an HDFS client expects for each kind of error. */
public final class ExceptionClassNames {
    private static final String HADOOP = "org.apache.hadoop.";

    private ExceptionClassNames() {}

    public static String getClassName(ErrorKind kind) {
        return switch (kind) {
            case IO -> "java.io.IOException";
            case FILE_NOT_FOUND -> "java.io.FileNotFoundException";
            case ILLEGAL_ARGUMENT -> "java.lang.IllegalArgumentException";
            case UNSUPPORTED -> "java.lang.UnsupportedOperationException";
            case FILE_ALREADY_EXISTS -> HADOOP + "fs.FileAlreadyExistsException";
            case PARENT_NOT_DIRECTORY -> HADOOP + "fs.ParentNotDirectoryException";
            case DIRECTORY_NOT_EMPTY -> HADOOP + "fs.PathIsNotEmptyDirectoryException";
            case INVALID_PATH -> HADOOP + "fs.InvalidPathException";
            case INVALID_ARGUMENT -> HADOOP + "HadoopIllegalArgumentException";
            case ACCESS_DENIED -> HADOOP + "security.AccessControlException";
            case NAME_TOO_LONG -> HADOOP + "hdfs.protocol.FSLimitException$PathComponentTooLongException";
            case INVALID_ACL -> HADOOP + "hdfs.protocol.AclException";
            case NAME_QUOTA_EXCEEDED -> HADOOP + "hdfs.protocol.NSQuotaExceededException";
            case SPACE_QUOTA_EXCEEDED -> HADOOP + "hdfs.protocol.DSQuotaExceededException";
            case NOT_DIRECTORY -> HADOOP + "fs.PathIsNotDirectoryException";
            case XATTR_NOT_FOUND -> HADOOP + "hdfs.protocol.XAttrNotFoundException";
            case ALREADY_BEING_CREATED -> HADOOP + "hdfs.protocol.AlreadyBeingCreatedException";
            case RECOVERY_IN_PROGRESS -> HADOOP + "hdfs.protocol.RecoveryInProgressException";
            case LEASE_EXPIRED -> HADOOP + "hdfs.server.namenode.LeaseExpiredException";
            case BUCKET_NOT_FOUND,
                    UPLOAD_NOT_FOUND,
                    PRECONDITION_FAILED,
                    INVALID_PART,
                    OBJECT_TOO_LARGE,
                    TARGET_CHANGED -> "org.keelfs." + kind;
            case SNAPSHOT -> HADOOP + "hdfs.protocol.SnapshotException";
            case SNAPSHOT_READ_ONLY -> HADOOP + "hdfs.protocol.SnapshotAccessControlException";
            case INVALID_TOKEN -> HADOOP + "security.token.SecretManager$InvalidToken";
            case RETRIABLE -> HADOOP + "ipc.RetriableException";
            case STANDBY -> HADOOP + "ipc.StandbyException";
        };
    }
}

package org.keelfs.metadata.lease;

/** The HDFS client library of a lease holder, as the prefix of its client name shows. */
public enum ClientLibrary {
    JAVA,
    GO,
    RUST,
    UNKNOWN;

    public static ClientLibrary of(String clientName) {
        return switch (clientName) {
            case String name when name.startsWith("DFSClient_") -> JAVA;
            case String name when name.startsWith("go-hdfs-") -> GO;
            case String name when name.startsWith("hdfs_native_client-") -> RUST;
            default -> UNKNOWN;
        };
    }

    /** Returns whether the client may append to a block without committing a new generation stamp first. */
    public boolean mayAppendWithoutNewStamp() {
        return this != JAVA;
    }

    /** Returns whether a retry of a call may have another call id than its first attempt. */
    public boolean mayRetryWithNewCallId() {
        return this != JAVA && this != GO;
    }
}

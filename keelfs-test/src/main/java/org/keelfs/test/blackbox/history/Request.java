package org.keelfs.test.blackbox.history;

/**
 * One call of a client.
 *
 * @param subject the directory of a namespace call or the file of a data call; calls on different
 *     subjects are independent
 * @param name for a namespace call or a {@link WholeFile}, the path relative to {@code subject}
 * @param destination for a rename, the new path relative to {@code subject}
 * @param argument the permission bits, replication or {@link Content} offset, as {@link Kind} states
 * @param length the byte count of a write, or of a range, or the new length of a truncate
 * @param blockBytes the block size of a {@link WholeFile}, otherwise 0
 */
public record Request(
        Kind kind, String subject, String name, String destination, int argument, int length, int blockBytes) {
    /** The part of the workload that sends a call. */
    public enum Role {
        NAMESPACE_CHANGE,
        NAMESPACE_READ,
        /** A change that the metadata server makes for the file's only writer. */
        FILE_CHANGE,
        /** A call on the writer's open stream. */
        FILE_STREAM,
        FILE_READ,
        /** A call that must not change the file. */
        FILE_PROBE
    }

    /** The calls of the workload. */
    public enum Kind {
        /** The argument is the permission, which identifies this call's directory in later replies. */
        MAKE_DIRECTORY(Role.NAMESPACE_CHANGE),
        /** The argument is the permission. */
        MAKE_FILE(Role.NAMESPACE_CHANGE),
        /** The argument is the permission. */
        SET_PERMISSION(Role.NAMESPACE_CHANGE),
        RENAME(Role.NAMESPACE_CHANGE),
        RENAME_OVERWRITE(Role.NAMESPACE_CHANGE),
        REMOVE(Role.NAMESPACE_CHANGE),
        STAT(Role.NAMESPACE_READ),
        LIST(Role.NAMESPACE_READ),
        RENEW_LEASE(Role.NAMESPACE_READ),
        /** Creates or overwrites. The argument is the replication. */
        CREATE(Role.FILE_CHANGE),
        APPEND(Role.FILE_CHANGE),
        TRUNCATE(Role.FILE_CHANGE),
        DELETE(Role.FILE_CHANGE),
        /** The argument is the replication. */
        SET_REPLICATION(Role.FILE_CHANGE),
        /** Recovers the lease from another client, until the file is closed. Returns the length. */
        RECOVER(Role.FILE_CHANGE),
        /** The argument is the offset of the bytes in {@link Content}'s pool. */
        WRITE(Role.FILE_STREAM),
        HFLUSH(Role.FILE_STREAM),
        HSYNC(Role.FILE_STREAM),
        CLOSE(Role.FILE_STREAM),
        READ(Role.FILE_READ),
        /** A read after the last fault, which must succeed. */
        FINAL_READ(Role.FILE_READ),
        /** Lists the blocks of a closed file. */
        LOCATE(Role.FILE_PROBE),
        /** A write and hsync on a stream whose lease was recovered, which must fail. */
        FENCED_WRITE(Role.FILE_PROBE),
        /** Creates, writes and closes a {@link WholeFile}. The argument is the replication. */
        PUT(Role.FILE_CHANGE),
        /** Gives a {@link WholeFile} its final name. */
        MOVE(Role.FILE_CHANGE),
        GET(Role.FILE_READ),
        GET_LENGTH(Role.FILE_READ),
        /** A positional read. The argument is the offset. */
        GET_RANGE(Role.FILE_READ),
        GET_CHECKSUM(Role.FILE_READ),
        GET_PREFIX_CHECKSUM(Role.FILE_READ),
        /** The argument is the offset. */
        GET_LOCATIONS(Role.FILE_READ);

        private final Role role;

        Kind(Role role) {
            this.role = role;
        }

        public Role getRole() {
            return role;
        }

        public boolean isNamespaceCall() {
            return role == Role.NAMESPACE_CHANGE || role == Role.NAMESPACE_READ;
        }
    }

    public Request(Kind kind, String subject, String name, String destination, int argument, int length) {
        this(kind, subject, name, destination, argument, length, 0);
    }

    public static Request forFile(Kind kind, String path, int argument, int length) {
        return new Request(kind, path, "", "", argument, length);
    }

    public static Request forFile(Kind kind, String path) {
        return forFile(kind, path, 0, 0);
    }
}

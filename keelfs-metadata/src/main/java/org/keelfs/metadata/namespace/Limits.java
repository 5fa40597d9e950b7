package org.keelfs.metadata.namespace;

import java.time.Instant;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;

/** The fixed limits on what clients can store, which docs/reference/limits.md lists. */
public final class Limits {
    public static final int MAX_PATH_CHARACTERS = 8000;
    public static final int MAX_PATH_DEPTH = 1000;

    /** The longest user, group or client name. */
    static final int MAX_PRINCIPAL_CHARACTERS = 255;

    static final int MAX_OWNERSHIP_COUNT = 100_000;

    /** Further pairs of owner and group, for owners with few. Every id must fit in the 18 bits of {@link CreatedFile}. */
    static final int RESERVED_OWNERSHIP_COUNT = 100_000;

    /** An owner with fewer pairs may take a reserved one. */
    static final int MIN_OWNERSHIP_SHARE = 32;

    /** A user may have four times as many open files as remain below this total: a million, if no other has any. */
    private static final int OPEN_FILE_CAPACITY = 1_250_000;

    private static final int OPEN_FILE_SHARE_FACTOR = 4;

    public static final int MAX_XATTR_COUNT = 32;
    public static final int MAX_XATTR_BYTES = 16_384;

    /** The names and values of the attributes of all sources of a concat, which one record frees. */
    public static final int MAX_CONCAT_XATTR_BYTES = 16 << 20;

    public static final int MIN_BLOCK_SIZE = 512;
    public static final long MAX_BLOCK_SIZE = 16L << 30;
    public static final int MAX_REPLICATION = 512;

    /** The mode bits that are stored: read, write and execute for three classes of user, and the sticky bit. */
    public static final int PERMISSION_MASK = 01777;

    private static final long MAX_HTTP_TIME_MILLIS =
            Instant.parse("9999-12-31T00:00:00Z").toEpochMilli();

    private Limits() {}

    /** Fails with {@code kind} unless {@code value}, which {@code description} names, is within the limits. */
    public static void checkRange(ErrorKind kind, String description, long value, long min, long max)
            throws ClientException {
        if (value < min || value > max) {
            throw new ClientException(kind, description + " must be from " + min + " to " + max + ", got " + value);
        }
    }

    /** Fails unless a user with {@code userCount} of the {@code totalCount} open files may open another. */
    public static void checkOpenFileCount(int userCount, int totalCount) throws ClientException {
        checkRange(
                ErrorKind.IO,
                "The number of files that one user has open, with " + totalCount + " open in all,",
                userCount + 1L,
                0,
                (long) OPEN_FILE_SHARE_FACTOR * (OPEN_FILE_CAPACITY - totalCount));
    }

    public static void checkReplication(int replication) throws ClientException {
        checkRange(ErrorKind.IO, "The replication", replication, 1, MAX_REPLICATION);
    }

    public static void checkPrincipal(String description, String name) throws ClientException {
        checkRange(ErrorKind.INVALID_ARGUMENT, description, name.length(), 1, MAX_PRINCIPAL_CHARACTERS);
    }

    /** Returns the nearest time that the dates of HTTP and S3 can state, whose years have four digits. */
    public static long clampHttpTime(long timeMillis) {
        return Math.clamp(timeMillis, 0, MAX_HTTP_TIME_MILLIS);
    }
}

package org.keelfs.metadata.api;

/**
 * What distinguishes calls beyond their client id and call id, which two Go clients can share. An id or hash of 0 is unknown.
 *
 * @param requestHash a hash of the user, the method and the request
 * @param connectionId the router's random id of the client connection on which the call was first sent
 * @param sessionId this server's id of the connection that carries this attempt
 * @param routerId identifies the address to which the client sent this attempt
 * @param arrivalPosition a position that the retry cache had reached before this attempt arrived at its router's machine, or
 *     {@link #NO_POSITION}
 * @param ageMillis for how long the router estimates that a change had been due when it sent this attempt; it only orders a user's calls
 * @param targetVersion the version that a gateway expects of the inodes that a change replaces, removes or changes
 */
public record CallOrigin(
        int requestHash,
        int connectionId,
        long sessionId,
        int routerId,
        long arrivalPosition,
        int ageMillis,
        long targetVersion) {
    public static final int MAX_AGE_MILLIS = 60_000;
    public static final long NO_POSITION = -1;
    public static final long ANY_TARGET_VERSION = 0;

    /** The version of a change that affects no existing inode. */
    public static final long NO_TARGET_VERSION = 1;

    public static final CallOrigin UNKNOWN = new CallOrigin(0, 0, 0);

    public CallOrigin(int requestHash, int connectionId, long sessionId) {
        this(requestHash, connectionId, sessionId, 0, NO_POSITION);
    }

    public CallOrigin(int requestHash, int connectionId, long sessionId, int routerId, long arrivalPosition) {
        this(requestHash, connectionId, sessionId, routerId, arrivalPosition, 0, ANY_TARGET_VERSION);
    }
}

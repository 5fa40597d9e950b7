package org.keelfs.storage.replica;

import java.io.IOException;

/** A refused replica operation. Unless the reason says otherwise, nothing was changed. */
public final class ReplicaException extends IOException {
    private static final long serialVersionUID = 1L;

    /** Why an operation was refused. */
    public enum Reason {
        /** Every volume is serving and none holds the replica. */
        NOT_FOUND,
        /** No serving volume holds the replica, but a volume is still being scanned. Retryable. */
        NOT_READY,
        /** No serving volume holds the replica, but a missing or failed volume might. */
        VOLUME_UNAVAILABLE,
        /** The replica's file has recently disappeared from its volume, and may return. */
        FILE_MISSING,
        /** The node already holds a replica that the operation must not replace. */
        EXISTS,
        /** The replica's generation stamp, length or state is not the expected one. */
        MISMATCH,
        /** Block recovery, a newer writer or a deletion has taken over the replica. */
        FENCED,
        /** The stored bytes are damaged; the replica is now marked corrupt. */
        CORRUPT,
        /** The bytes passed to a write do not match their checksums. */
        BAD_CHECKSUM,
        /** No volume has space for a new replica. */
        NO_SPACE
    }

    private final Reason reason;

    public ReplicaException(Reason reason, String message) {
        super(message);
        this.reason = reason;
    }

    public Reason getReason() {
        return reason;
    }
}

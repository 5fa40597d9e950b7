package org.keelfs.storage.replica;

/** The life-cycle state of a replica. */
public enum ReplicaState {
    /** Not finalized: being written, or left behind by a writer or a restart. */
    OPEN,
    /** Synced with its final generation stamp and length. */
    FINALIZED,
    /** Failed verification. It is never served, and is kept until it is deleted or replaced. */
    CORRUPT
}

package org.keelfs.metadata.recovery;

/**
 * What one node's answer proves about an open block.
 *
 * @param length the replica's length in bytes; 0 without a replica
 * @param inPipeline false for a node that holds a replica without being a member
 */
public record MemberAnswer(int nodeIndex, Kind kind, long length, boolean inPipeline) {
    /** Among members with equally many usable bytes, a reader gets them in this order. */
    public enum Kind {
        /** The replica has every acknowledged byte, and the pipeline has acknowledged {@code length} bytes to it. */
        ACKNOWLEDGED,
        /** Like {@link #ACKNOWLEDGED}, but the writer has a pipeline of one to each member, so the others may lack the bytes. */
        ACKNOWLEDGED_ALONE,
        /** The replica has every acknowledged byte, and possibly unacknowledged ones. */
        COMPLETE,
        /** The replica has a prefix of the block. It may have lost bytes in a restart, or be on an old disk. */
        STORED,
        /** The replica is as before an append without a new stamp. An old disk would give the same answer. */
        UNCHANGED,
        /** The member has served throughout the write, and has never had a replica. */
        UNWRITTEN,
        /** The member has no replica, and all of its volumes are present. */
        EMPTY,
        /** The member has no replica on its remaining volumes. */
        EMPTY_WITHOUT_VOLUME,
        /** The member has not answered, or was not asked. */
        SILENT,
        /** The member has refused the connection or the order, or the replica's volume is out of service. */
        UNAVAILABLE,
        /** The member has given no answer, and it or the replica's volume is declared lost. */
        LOST,
        /** The replica has an older stamp than the block, or less than its saved length. */
        STALE,
        /** The replica is corrupt. {@code length} is an upper bound, which is {@link Long#MAX_VALUE} if none is known. */
        CORRUPT
    }

    /** Returns whether the node has a replica that the block can be closed with. */
    public boolean isUsable() {
        return isComplete() || kind == Kind.STORED || kind == Kind.UNCHANGED;
    }

    /** Returns whether the node has said what it holds. */
    public boolean hasAnswered() {
        return kind != Kind.SILENT && kind != Kind.UNAVAILABLE && kind != Kind.LOST;
    }

    /** Returns whether {@code length} is an acknowledged length. */
    public boolean isAcknowledged() {
        return kind == Kind.ACKNOWLEDGED || kind == Kind.ACKNOWLEDGED_ALONE;
    }

    /** Returns whether the node has answered that it has no replica. */
    boolean isEmpty() {
        return kind == Kind.UNWRITTEN || kind == Kind.EMPTY || kind == Kind.EMPTY_WITHOUT_VOLUME;
    }

    /** Returns whether the answer shows how many of the block's bytes the node has. */
    public boolean isWitness() {
        return isUsable() || isEmpty();
    }

    boolean isComplete() {
        return isAcknowledged() || kind == Kind.COMPLETE;
    }

    /** Returns how many of the block's bytes the node is known to hold. */
    public long getUsableLength() {
        return isUsable() ? length : 0;
    }
}

package org.keelfs.metadata.block;

/** What a reported replica is worth, given the records that this server has applied. */
public enum Verdict {
    /**
     * The only kind that is counted, listed or copied (I7). For a closed block: finalized with its stamp and length.
     * For a sealed block: any intact replica with at least its stamp and length.
     * For an open block: on a journaled pipeline member, with a stamp from the committed one to the last issued.
     */
    CURRENT,
    /**
     * Any other replica of a live block with an issued stamp. It can still become current: a pipeline's replacement
     * member is stale until the new pipeline is journaled, and a closed block's replica until its incremental report arrives.
     */
    STALE,
    /** A replica of a live block that failed its node's verification. */
    CORRUPT,
    /** A replica of a deleted block, or of a history that an operator has discarded after a restore. */
    OBSOLETE,
    /** No applied record explains it: a standby has not replayed that far, or metadata was restored. Never deleted. */
    UNKNOWN
}

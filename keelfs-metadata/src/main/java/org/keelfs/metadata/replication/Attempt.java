package org.keelfs.metadata.replication;

/** The result of trying to start work on a block. */
enum Attempt {
    STARTED,
    /** The suitable nodes are at their limit, so the block stays queued. */
    BUSY,
    /** Nothing can be done now. An event or a scan enqueues the block again. */
    IMPOSSIBLE
}

package org.keelfs.metadata.recovery;

/** The result of one block recovery attempt. */
public sealed interface RecoveryOutcome {
    /** {@code nodeIndexes} hold synced, finalized replicas of {@code length} bytes under the recovery stamp. */
    record Recovered(long length, int[] nodeIndexes) implements RecoveryOutcome {}

    /** No byte of the block was ever acknowledged, so it can be removed from its file. */
    record Empty() implements RecoveryOutcome {}

    /** The block must stay open. A later attempt needs a new recovery stamp. */
    record Failed(String reason) implements RecoveryOutcome {}
}

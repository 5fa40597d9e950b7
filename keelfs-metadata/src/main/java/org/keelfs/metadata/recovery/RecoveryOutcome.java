package org.keelfs.metadata.recovery;

/** The result of one block recovery attempt. */
public sealed interface RecoveryOutcome {
    /** {@code nodeIndexes} hold synced, finalized replicas of {@code length} bytes under the recovery stamp. */
    record Recovered(long length, int[] nodeIndexes) implements RecoveryOutcome {}

    /** The block can be removed from its file: no byte of it was acknowledged, or an operator has given it up. */
    record Empty() implements RecoveryOutcome {}

    /** An operator has given up the block, which has saved bytes but no usable replica. */
    record Lost() implements RecoveryOutcome {}

    /** The block must stay open. A later attempt needs a new recovery stamp. */
    record Failed(String reason) implements RecoveryOutcome {}
}

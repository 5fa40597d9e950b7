package org.keelfs.metadata.recovery;

/** The result of one block recovery attempt. */
public sealed interface RecoveryOutcome {
    RecoveryOutcome SAFE_MODE = new Failed("the server is in safe mode");

    /**
     * The minimum count of {@code nodeIndexes} hold synced, finalized replicas of {@code length} bytes under the recovery stamp. The
     * others hold one too, or their order has failed and may still take effect.
     *
     * @param lossAccepted whether an operator has given up the bytes beyond {@code length}
     */
    record Recovered(long length, int[] nodeIndexes, boolean lossAccepted) implements RecoveryOutcome {
        public Recovered(long length, int[] nodeIndexes) {
            this(length, nodeIndexes, false);
        }
    }

    /** The block can be removed from its file: no byte of it was acknowledged, or an operator has given it up. */
    record Empty(boolean lossAccepted) implements RecoveryOutcome {
        public Empty() {
            this(false);
        }
    }

    /** An operator has given up the block, which had {@code savedLength} bytes before its append, and has no usable replica. */
    record Lost(long savedLength) implements RecoveryOutcome {}

    /** The block must stay open, because closing it could lose saved bytes. */
    record Undecidable(String reason, MeasuredBlock measured) implements RecoveryOutcome {}

    /** The block must stay open. A later attempt needs a new recovery stamp. */
    record Failed(String reason) implements RecoveryOutcome {}
}

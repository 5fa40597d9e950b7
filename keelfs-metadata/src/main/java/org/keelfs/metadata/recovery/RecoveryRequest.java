package org.keelfs.metadata.recovery;

/**
 * An open block to recover.
 *
 * @param recoveryStamp a stamp issued for this attempt, whose record has been appended
 */
public record RecoveryRequest(long blockId, long recoveryStamp) {}

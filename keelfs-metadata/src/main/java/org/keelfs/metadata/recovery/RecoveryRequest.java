package org.keelfs.metadata.recovery;

/**
 * An open block to recover, as journaled.
 *
 * @param committedStamp replicas with a lower generation stamp are ignored
 * @param openingStamp a stamp that was issued before the writer could send a byte under {@code committedStamp}
 * @param recoveryStamp a stamp issued for this attempt, whose record has been appended
 * @param minimumLength the bytes known to have been acknowledged; shorter replicas are ignored
 * @param flushedLength the length that the writer last recorded, which only a complete replica or an operator overrides
 * @param members the roster indexes of the pipeline members
 * @param minimumReplicaCount the replica count to reach, unless the other members are lost and no node can take a copy
 * @param mayAppendWithoutNewStamp whether the writer can have extended a closed block under {@code committedStamp}
 */
public record RecoveryRequest(
        long blockId,
        long committedStamp,
        long openingStamp,
        long recoveryStamp,
        long minimumLength,
        long flushedLength,
        int[] members,
        int minimumReplicaCount,
        boolean mayAppendWithoutNewStamp) {}

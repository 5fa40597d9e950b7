package org.keelfs.storage.replica;

import org.jspecify.annotations.Nullable;

/**
 * One change of one volume's inventory.
 *
 * @param changeNumber 1 for the first change since the store was opened, then consecutive over all volumes
 * @param previous the entry before the change, or null if the replica was added
 * @param current the entry after the change, or null if the replica was removed
 */
public record ReplicaChange(
        long changeNumber,
        int volumeIndex,
        long blockId,
        @Nullable Replica previous,
        @Nullable Replica current) {}

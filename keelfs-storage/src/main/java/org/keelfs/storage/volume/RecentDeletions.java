package org.keelfs.storage.volume;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.keelfs.storage.replica.Replica;

/**
 * The replicas that were deleted last, so that a client which located a block just before its file was overwritten,
 * truncated or deleted can finish reading it from the trash. Thread-safe.
 */
final class RecentDeletions {
    private static final int MAX_ENTRY_COUNT = 4096;

    /** @param openReplica the state of a replica that was not finalized, which no longer changes */
    record Deletion(Replica replica, @Nullable OpenReplica openReplica, Path trashFile) {}

    private final SequencedMap<Long, Deletion> deletionsByBlockId = new LinkedHashMap<>();

    synchronized void addDeletion(Deletion deletion) {
        deletionsByBlockId.putLast(deletion.replica().blockId(), deletion);
        if (deletionsByBlockId.size() > MAX_ENTRY_COUNT) {
            deletionsByBlockId.pollFirstEntry();
        }
    }

    synchronized @Nullable Deletion findDeletion(long blockId) {
        return deletionsByBlockId.get(blockId);
    }

    synchronized void removeDeletion(long blockId) {
        deletionsByBlockId.remove(blockId);
    }
}

package org.keelfs.storage.volume;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.keelfs.storage.replica.Replica;

/**
 * What the replicas that recoveries finalized last showed to readers before. Until a recovery commits, another can choose a shorter
 * length, so readers must not get the finalized one. Without an entry they get no length. Thread-safe.
 */
final class RecentRecoveries {
    private static final int MAX_ENTRY_COUNT = 4096;

    private record Recovery(Replica visible, Replica finalized) {}

    private final SequencedMap<Long, Recovery> recoveriesByBlockId = new LinkedHashMap<>();

    /** Records that {@code source}, of which {@code visibleLength} bytes were acknowledged, has become {@code finalized}. */
    synchronized void addRecovery(Replica source, long visibleLength, Replica finalized) {
        Replica earlier = findVisibleReplica(source, 0);
        Replica base = earlier == null ? source : earlier;
        Replica visible = new Replica(
                base.blockId(),
                base.generationStamp(),
                Math.min(Math.min(base.length(), visibleLength), finalized.length()),
                base.state(),
                base.volumeIndex());
        recoveriesByBlockId.putLast(finalized.blockId(), new Recovery(visible, finalized));
        if (recoveriesByBlockId.size() > MAX_ENTRY_COUNT) {
            recoveriesByBlockId.pollFirstEntry();
        }
    }

    /** Returns what {@code listed} was before its recovery, if that had a stamp of at least {@code minStamp}, or null. */
    synchronized @Nullable Replica findVisibleReplica(Replica listed, long minStamp) {
        Recovery recovery = recoveriesByBlockId.get(listed.blockId());
        return recovery != null
                        && recovery.finalized().equals(listed)
                        && recovery.visible().generationStamp() >= minStamp
                ? recovery.visible()
                : null;
    }
}

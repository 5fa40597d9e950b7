package org.keelfs.storage.volume;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.keelfs.core.runtime.Clock;
import org.keelfs.storage.replica.Replica;

/** One volume's replicas that were found corrupt or missing, and when each is checked again. Thread-safe. */
final class SuspectReplicas {
    private static final int MAX_SUSPECT_COUNT = 65_536;
    private static final int MAX_DOUBLING_COUNT = 8;
    private static final long MIN_DELAY_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long MAX_DELAY_NANOS = Duration.ofMinutes(10).toNanos();

    /** For this long after a file has disappeared, the node does not claim that it lacks the replica. */
    private static final long UNCERTAIN_NANOS = Duration.ofMinutes(10).toNanos();

    /**
     * A replica as it was last listed, and its file.
     *
     * @param damagedOffset the block offset at which the last verification failed, which the next one reads first
     */
    record Suspect(Replica replica, ReplicaName name, long foundNanos, long dueNanos, long damagedOffset) {
        boolean isMissing() {
            return name.kind() != ReplicaName.Kind.CORRUPT;
        }
    }

    private final Clock clock;

    /** The suspects whose file exists but cannot be read. The node never claims that it lacks those. */
    private final Set<Long> unreadableBlockIds = new HashSet<>();

    private final Map<Long, Suspect> suspectsByBlockId = new LinkedHashMap<>();

    SuspectReplicas(Clock clock) {
        this.clock = clock;
    }

    /** Beyond the limit, a replica is checked only after the volume's next scan. */
    synchronized void addSuspect(Replica replica, ReplicaName name) {
        addSuspect(replica, name, MIN_DELAY_NANOS);
    }

    /** Adds a replica whose file cannot be read. Each of the {@code scanCount} scans since its first check timed the volume out doubles the delay. */
    synchronized void addUnreadableSuspect(Replica replica, ReplicaName name, int scanCount) {
        unreadableBlockIds.add(replica.blockId());
        addSuspect(
                replica,
                name,
                scanCount == 0 ? MIN_DELAY_NANOS : MAX_DELAY_NANOS << Math.min(scanCount - 1, MAX_DOUBLING_COUNT));
    }

    private void addSuspect(Replica replica, ReplicaName name, long delayNanos) {
        long nowNanos = clock.nowNanos();
        if (suspectsByBlockId.size() < MAX_SUSPECT_COUNT) {
            suspectsByBlockId.put(replica.blockId(), new Suspect(replica, name, nowNanos, nowNanos + delayNanos, 0));
        }
    }

    synchronized void removeSuspect(long blockId) {
        suspectsByBlockId.remove(blockId);
        unreadableBlockIds.remove(blockId);
    }

    synchronized boolean containsSuspect(Suspect suspect) {
        return suspect.equals(suspectsByBlockId.get(suspect.replica().blockId()));
    }

    synchronized boolean isMissing(long blockId) {
        Suspect suspect = suspectsByBlockId.get(blockId);
        return suspect != null && suspect.isMissing();
    }

    synchronized boolean isUnreadable(long blockId) {
        return unreadableBlockIds.contains(blockId);
    }

    /** Returns whether an unreadable file may have the name of a copy. Such a file can be neither renamed nor replaced. */
    synchronized boolean blocksCopy(long blockId, long generationStamp) {
        Suspect suspect = suspectsByBlockId.get(blockId);
        return suspect != null
                && unreadableBlockIds.contains(blockId)
                && suspect.name().kind() == ReplicaName.Kind.FINALIZED
                && suspect.name().generationStamp() == generationStamp;
    }

    synchronized boolean isRecentlyMissing(long blockId) {
        Suspect suspect = suspectsByBlockId.get(blockId);
        return suspect != null
                && suspect.isMissing()
                && (unreadableBlockIds.contains(blockId) || clock.nowNanos() - suspect.foundNanos() < UNCERTAIN_NANOS);
    }

    synchronized List<Suspect> listDueSuspects() {
        long nowNanos = clock.nowNanos();
        return suspectsByBlockId.values().stream()
                .filter(suspect -> nowNanos - suspect.dueNanos() >= 0)
                .toList();
    }

    /** The delay is a quarter of the damage's age, because reading a bad sector can block a disk for seconds. */
    synchronized void postponeCheck(Suspect suspect, long damagedOffset) {
        long nowNanos = clock.nowNanos();
        long delayNanos = Math.clamp((nowNanos - suspect.foundNanos()) / 4, MIN_DELAY_NANOS, MAX_DELAY_NANOS);
        suspectsByBlockId.replace(
                suspect.replica().blockId(),
                suspect,
                new Suspect(
                        suspect.replica(), suspect.name(), suspect.foundNanos(), nowNanos + delayNanos, damagedOffset));
    }
}

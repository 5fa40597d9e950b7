package org.keelfs.storage.volume;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.runtime.Clock;
import org.keelfs.storage.replica.TrashedReplica;

/**
 * One volume's deleted replicas, as files named {@code DELETIONTIME-REPLICANAME}. Thread-safe. Files with other
 * names are left alone.
 */
final class Trash {
    private static final Pattern NAME_PATTERN = Pattern.compile("([0-9]{1,18})-(.*)");

    record Entry(int volumeIndex, long deletedAtMillis, ReplicaName name, Path file) {
        TrashedReplica toReplica() {
            return new TrashedReplica(name.toReplica(volumeIndex), deletedAtMillis, String.valueOf(file.getFileName()));
        }
    }

    private final Disk disk;
    private final Clock clock;
    private final int volumeIndex;
    private final Path directory;
    private final long retentionMillis;
    private final long startWallMillis;
    private final long startNanos;

    /** Held while files leave the trash, which can take long and must not delay {@link #addFile}. */
    private final LockTable removalLock = new LockTable();

    private long usedBytes;
    private long oldestDeletionMillis = Long.MAX_VALUE;

    Trash(Disk disk, Clock clock, int volumeIndex, Path directory, Duration retention) {
        this.volumeIndex = volumeIndex;
        this.disk = disk;
        this.clock = clock;
        this.directory = directory;
        this.retentionMillis = retention.toMillis();
        startWallMillis = clock.wallTimeMillis();
        startNanos = clock.nowNanos();
    }

    /** Accounts for the entries that earlier processes left. */
    void loadEntries() throws IOException {
        for (Entry entry : listEntries()) {
            recordEntry(entry.deletedAtMillis(), entry.name().length());
        }
    }

    synchronized long getUsedBytes() {
        return usedBytes;
    }

    /** Returns the file's new path. */
    Path addFile(Path file, ReplicaName name) throws IOException {
        // An entry that a backward jump of the wall clock had dated would expire when the clock is corrected.
        long nowMillis = Math.max(0, Math.max(clock.wallTimeMillis(), startWallMillis + getUptimeMillis()));
        Path trashFile = directory.resolve(nowMillis + "-" + name);
        disk.rename(file, trashFile);
        recordEntry(nowMillis, name.length());
        return trashFile;
    }

    void restoreEntry(Entry entry, Path target) throws IOException {
        try (var _ = removalLock.acquire(volumeIndex)) {
            disk.rename(entry.file(), target);
            disk.syncDirectory(target.resolveSibling(""));
            disk.syncDirectory(directory);
            releaseEntry(entry);
        }
    }

    /** Returns the entries, oldest first. */
    List<Entry> listEntries() throws IOException {
        List<Entry> entries = new ArrayList<>();
        for (String fileName : disk.list(directory)) {
            Entry entry = parseEntry(fileName);
            if (entry != null) {
                entries.add(entry);
            }
        }
        entries.sort(Comparator.comparingLong(Entry::deletedAtMillis));
        return entries;
    }

    /** Returns null if {@code fileName} is not the name of an entry. */
    @Nullable
    Entry parseEntry(String fileName) {
        Matcher matcher = NAME_PATTERN.matcher(fileName);
        ReplicaName name = matcher.matches() ? ReplicaName.parse(matcher.group(2)) : null;
        return name == null
                ? null
                : new Entry(volumeIndex, Long.parseLong(matcher.group(1)), name, directory.resolve(fileName));
    }

    /**
     * Deletes the expired entries, and further ones, oldest first, until {@code neededBytes} and {@code neededInodeCount} are
     * freed. Returns the number of deleted entries.
     */
    long purgeEntries(long neededBytes, long neededInodeCount) throws IOException {
        long expiryMillis = getExpiryMillis();
        try (var _ = removalLock.acquire(volumeIndex)) {
            if (!beginPurge(expiryMillis, neededBytes > 0 || neededInodeCount > 0)) {
                return 0;
            }
            long freedBytes = 0;
            long deletedCount = 0;
            for (Entry entry : listEntries()) {
                if (entry.deletedAtMillis() > expiryMillis
                        && freedBytes >= neededBytes
                        && deletedCount >= neededInodeCount) {
                    recordEntry(entry.deletedAtMillis(), 0);
                    break;
                }
                freedBytes += disk.getSize(entry.file());
                disk.delete(entry.file());
                releaseEntry(entry);
                deletedCount++;
            }
            return deletedCount;
        }
    }

    /**
     * Returns the latest deletion time that has expired, or -1. The wall clock may have been ahead since the start, so nothing
     * expires before the volume has been in service for the retention. That costs no space, which is freed on demand.
     */
    private long getExpiryMillis() {
        long uptimeMillis = getUptimeMillis();
        return uptimeMillis < retentionMillis
                ? -1
                : Math.min(clock.wallTimeMillis(), startWallMillis + uptimeMillis) - retentionMillis;
    }

    private long getUptimeMillis() {
        return (clock.nowNanos() - startNanos) / 1_000_000;
    }

    /** Listing a large trash is costly, so entries may outlive their retention by a hundredth of it. */
    private synchronized boolean beginPurge(long expiryMillis, boolean needsSpace) {
        if (!needsSpace && oldestDeletionMillis > expiryMillis - retentionMillis / 100) {
            return false;
        }
        oldestDeletionMillis = Long.MAX_VALUE;
        return true;
    }

    private synchronized void recordEntry(long deletedAtMillis, long length) {
        oldestDeletionMillis = Math.min(oldestDeletionMillis, deletedAtMillis);
        usedBytes += length;
    }

    private synchronized void releaseEntry(Entry entry) {
        usedBytes -= entry.name().length();
    }
}

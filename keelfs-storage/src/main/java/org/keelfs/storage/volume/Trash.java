package org.keelfs.storage.volume;

import com.google.common.collect.MinMaxPriorityQueue;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.disk.Disk;
import org.keelfs.core.runtime.Clock;
import org.keelfs.storage.replica.TrashedReplica;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One volume's deleted replicas, as files named {@code DELETIONTIME-REPLICANAME}. Thread-safe. Files with other
 * names are left alone.
 */
final class Trash {
    private static final Logger LOG = LoggerFactory.getLogger(Trash.class);
    private static final int MAX_SKIPPED_COUNT = 10_000;
    private static final Pattern NAME_PATTERN = Pattern.compile("([0-9]{1,18})-(.*)");

    private static final Comparator<Entry> OLDEST_FIRST =
            Comparator.comparingLong(Entry::deletedAtMillis).thenComparing(Entry::file);

    private static final int MIN_QUEUE_SIZE = 1000;

    /** A listing queues one in this many entries, which bounds both the memory and the names read for each purged entry. */
    private static final int ENTRIES_PER_QUEUED_ENTRY = 100;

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

    /** The oldest entries of the latest listing. Guarded by {@link #removalLock}. */
    private Queue<Entry> oldestEntries = new ArrayDeque<>();

    /** Guarded by {@link #removalLock}. */
    private final Set<Path> skippedFiles = new HashSet<>();

    private long usedBytes;

    /** It can be too high until the next listing. */
    private long entryCount;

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
        visitEntries(entry -> addUsage(1, entry.name().length()));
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
        addUsage(1, name.length());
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

    /** Passes each entry to {@code visitor}, in any order. A trash can have more entries than fit in the heap. */
    void visitEntries(Consumer<Entry> visitor) throws IOException {
        disk.visitNames(directory, fileName -> {
            Entry entry = parseEntry(fileName);
            if (entry != null) {
                visitor.accept(entry);
            }
        });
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
            long freedBytes = 0;
            long deletedCount = 0;
            while (true) {
                boolean needsSpace = freedBytes < neededBytes || deletedCount < neededInodeCount;
                if (oldestEntries.isEmpty() && (needsSpace || (expiryMillis >= 0 && getEntryCount() > 0))) {
                    queueOldestEntries();
                }
                Entry entry = oldestEntries.peek();
                if (entry == null || (!needsSpace && entry.deletedAtMillis() > expiryMillis)) {
                    return deletedCount;
                }
                try {
                    // The entry may have been restored since the listing.
                    if (disk.exists(entry.file())) {
                        long byteCount = disk.getSize(entry.file());
                        disk.delete(entry.file());
                        releaseEntry(entry);
                        freedBytes += byteCount;
                        deletedCount++;
                    }
                } catch (IOException e) {
                    skipEntry(entry, e);
                }
                oldestEntries.remove();
            }
        }
    }

    /** Leaves an entry that cannot be deleted until the next scan. Throws {@code error} if so many fail that the volume must be at fault. */
    private void skipEntry(Entry entry, IOException error) throws IOException {
        if (skippedFiles.size() == MAX_SKIPPED_COUNT) {
            throw error;
        }
        LOG.warn("Cannot purge '{}': {}", entry.file(), error.toString());
        skippedFiles.add(entry.file());
        releaseEntry(entry);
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

    private void queueOldestEntries() throws IOException {
        long expectedCount = getEntryCount();
        Queue<Entry> entries = MinMaxPriorityQueue.orderedBy(OLDEST_FIRST)
                .maximumSize((int) Math.max(MIN_QUEUE_SIZE, expectedCount / ENTRIES_PER_QUEUED_ENTRY))
                .create();
        LongAdder listedCount = new LongAdder();
        visitEntries(entry -> {
            if (!skippedFiles.contains(entry.file())) {
                entries.offer(entry);
                listedCount.increment();
            }
        });
        addUsage(listedCount.sum() - expectedCount, 0);
        oldestEntries = entries;
    }

    private synchronized long getEntryCount() {
        return entryCount;
    }

    private synchronized void addUsage(long addedEntryCount, long addedBytes) {
        entryCount += addedEntryCount;
        usedBytes += addedBytes;
    }

    private void releaseEntry(Entry entry) {
        addUsage(-1, -entry.name().length());
    }
}

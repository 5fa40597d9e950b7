package org.keelfs.metadata.namespace.location;

import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.runtime.Clock;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.LocatedBlocks;

/**
 * The block lists of large, closed files that were opened just now. Replies share their {@link LocatedBlock}s, so each is
 * located, signed and encoded once for all of them (journal/0401). Thread-safe.
 *
 * <p>An edit of the file invalidates its entry at once. A change of the replicas shows after at most {@link
 * #LIFETIME_NANOS}, which to a client is the same as a reply that took that long to arrive.
 */
final class LocationCache {
    /** Shorter lists are cheap to build, and spreading their readers over the replicas matters more. */
    static final int MIN_BLOCK_COUNT = 64;

    private static final long LIFETIME_NANOS = Duration.ofMillis(250).toNanos();

    /** About 50 MB, with the encodings. */
    private static final int MAX_CACHED_BLOCK_COUNT = 100_000;

    /**
     * One file's blocks, ordered for a client on no storage node's host.
     *
     * @param version every edit up to this one was applied before the list was built
     * @param indexesByHost for each IP address, the blocks that have a replica there which is not listed first
     */
    record Entry(long version, LocatedBlocks located, Map<String, IntList> indexesByHost) {}

    /** One file's entry. Its lock lets one thread build the entry while the others that need it wait. */
    private static final class Slot {
        @Nullable
        Entry entry;
    }

    /** The entries that expire together. */
    private record Generation(long startNanos, Map<Long, Slot> slotsByFileId, AtomicInteger blockCount) {
        Generation(long startNanos) {
            this(startNanos, new ConcurrentHashMap<>(), new AtomicInteger());
        }
    }

    private final Clock clock;

    /** Threads race on its replacement without harm: a lost entry is built again. */
    private volatile Generation generation;

    LocationCache(Clock clock) {
        this.clock = clock;
        generation = new Generation(clock.nowNanos());
    }

    /**
     * Returns the file's entry, or null if it is not worth one: at its first open, or if the cache is full.
     *
     * @param fileVersion the last edit that changed the file
     * @param builder creates the entry, or returns null if a block has no location
     */
    @Nullable
    Entry findEntry(long fileId, long fileVersion, Supplier<@Nullable Entry> builder) {
        Generation current = getGeneration();
        Slot slot = current.slotsByFileId().putIfAbsent(fileId, new Slot());
        if (slot == null) {
            return null;
        }
        synchronized (slot) {
            if (slot.entry == null || slot.entry.version() < fileVersion) {
                slot.entry = current.blockCount().get() < MAX_CACHED_BLOCK_COUNT ? builder.get() : null;
                if (slot.entry != null) {
                    current.blockCount().addAndGet(slot.entry.located().blocks().size());
                }
            }
            return slot.entry;
        }
    }

    private Generation getGeneration() {
        long nowNanos = clock.nowNanos();
        Generation current = generation;
        if (nowNanos - current.startNanos() >= LIFETIME_NANOS) {
            current = new Generation(nowNanos);
            generation = current;
        }
        return current;
    }
}

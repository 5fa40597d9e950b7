package org.keelfs.metadata.namespace.location;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.runtime.Clock;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.api.NodeLocation;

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
     * @param indexesByHost for each host, the blocks that have a replica there which is not listed first
     */
    record Entry(long version, LocatedBlocks located, Map<String, IntList> indexesByHost) {}

    /** The entries that expire together. */
    private record Generation(
            long startNanos, Set<Long> openedFileIds, Map<Long, Entry> entriesByFileId, AtomicInteger blockCount) {
        Generation(long startNanos) {
            this(startNanos, ConcurrentHashMap.newKeySet(), new ConcurrentHashMap<>(), new AtomicInteger());
        }
    }

    private final Clock clock;

    /** Threads race on its replacement without harm: a lost entry is built again. */
    private volatile Generation generation;

    LocationCache(Clock clock) {
        this.clock = clock;
        generation = new Generation(clock.nowNanos());
    }

    /** Returns the entry of a file that was last changed by the edit {@code fileVersion}, or null. */
    @Nullable
    Entry findEntry(long fileId, long fileVersion) {
        Entry entry = getGeneration().entriesByFileId().get(fileId);
        return entry != null && entry.version() >= fileVersion ? entry : null;
    }

    /** Records an open that found no entry. Returns whether to store one, which is worthwhile from the second open on. */
    boolean admitFile(long fileId) {
        Generation current = getGeneration();
        return !current.openedFileIds().add(fileId) && current.blockCount().get() < MAX_CACHED_BLOCK_COUNT;
    }

    /** Stores {@code located}, in which every block has a location. */
    Entry putEntry(long fileId, long version, LocatedBlocks located) {
        List<LocatedBlock> sharedBlocks = new ArrayList<>(located.blocks().size());
        Map<String, IntList> indexesByHost = new HashMap<>();
        for (LocatedBlock block : located.blocks()) {
            for (NodeLocation node : block.nodes()) {
                if (!node.host().equals(block.nodes().getFirst().host())) {
                    indexesByHost
                            .computeIfAbsent(node.host(), _ -> new IntArrayList())
                            .add(sharedBlocks.size());
                }
            }
            sharedBlocks.add(block.toShared());
        }
        Entry entry = new Entry(version, located.withBlocks(sharedBlocks), indexesByHost);
        Generation current = getGeneration();
        if (current.entriesByFileId().put(fileId, entry) == null) {
            current.blockCount().addAndGet(sharedBlocks.size());
        }
        return entry;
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

package org.keelfs.hdfs.reader;

import com.google.common.base.Suppliers;
import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;
import org.keelfs.metadata.namespace.location.ReaderKey;

/**
 * The readers whose status was evicted, so that their read cannot be checked. It omits none, and takes at most about 70 MB (I14). The
 * newest evictions are known by client and path, in generations of Bloom filters. Of older ones only the client is known. Thread-safe.
 */
final class EvictedStatuses implements RecordTable.EvictionListener {
    private static final int GENERATION_COUNT = 4;
    private static final int KEYS_PER_CLIENT = 32;
    private static final double FALSE_POSITIVE_RATE = 1e-4;

    private static final class Generation {
        final LongSet clients = new LongOpenHashSet();
        final BloomFilter<Long> keyHashes;
        int keyCount;

        Generation(int capacity) {
            keyHashes = createFilter(capacity);
        }
    }

    private final int generationCapacity;
    private final Deque<Generation> generations = new ArrayDeque<>();
    private final Supplier<BloomFilter<Long>> earlierClients;
    private boolean hasDroppedGeneration;

    /** The keys that have been cleared since their last eviction. To lose one only costs another refusal. */
    private final LongLinkedOpenHashSet clearedKeyHashes = new LongLinkedOpenHashSet();

    EvictedStatuses(int generationCapacity) {
        this.generationCapacity = generationCapacity;
        earlierClients = Suppliers.memoize(() -> createFilter(generationCapacity));
    }

    @Override
    public synchronized void onEviction(long client, long keyHash) {
        Generation newest = generations.peekLast();
        if (newest == null
                || newest.keyCount == generationCapacity
                || newest.clients.size() > generationCapacity / KEYS_PER_CLIENT) {
            newest = startGeneration();
        }
        newest.clients.add(client);
        newest.keyHashes.put(keyHash);
        newest.keyCount++;
        clearedKeyHashes.remove(keyHash);
    }

    /** Returns whether a status of {@code key} may have been evicted since the last call for that key. */
    synchronized boolean clearEviction(ReaderKey key) {
        long keyHash = RecordTable.hashKey(key);
        if (!mayContain(key.client(), keyHash)) {
            return false;
        }
        boolean evicted = clearedKeyHashes.addAndMoveToLast(keyHash);
        if (clearedKeyHashes.size() > ReaderKey.MAX_ENTRY_COUNT) {
            clearedKeyHashes.removeFirstLong();
        }
        return evicted;
    }

    private boolean mayContain(long client, long keyHash) {
        for (Generation generation : generations) {
            if (generation.clients.contains(client) && generation.keyHashes.mightContain(keyHash)) {
                return true;
            }
        }
        return hasDroppedGeneration && earlierClients.get().mightContain(client);
    }

    private Generation startGeneration() {
        if (generations.size() == GENERATION_COUNT) {
            generations
                    .removeFirst()
                    .clients
                    .forEach((long client) -> earlierClients.get().put(client));
            hasDroppedGeneration = true;
        }
        generations.addLast(new Generation(generationCapacity));
        return generations.getLast();
    }

    private static BloomFilter<Long> createFilter(int capacity) {
        return BloomFilter.create(Funnels.longFunnel(), capacity, FALSE_POSITIVE_RATE);
    }
}

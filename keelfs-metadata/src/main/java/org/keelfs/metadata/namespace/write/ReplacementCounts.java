package org.keelfs.metadata.namespace.write;

import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;

/**
 * Counts the replacement members that writers have requested, by the generation stamp of their last working pipeline.
 * Hadoop's client repeats a failing setup, and copies the block each time, until it gets no replacement. Apply thread only.
 */
final class ReplacementCounts {
    private static final int MAX_REPLACEMENT_COUNT = 16;
    private static final int MAX_ENTRY_COUNT = 65_536;

    private final Long2IntLinkedOpenHashMap countsByStamp = new Long2IntLinkedOpenHashMap(0);

    boolean isExhausted(long generationStamp) {
        return countsByStamp.get(generationStamp) >= MAX_REPLACEMENT_COUNT;
    }

    void countReplacement(long generationStamp) {
        countsByStamp.addTo(generationStamp, 1);
        if (countsByStamp.size() > MAX_ENTRY_COUNT) {
            countsByStamp.removeFirstInt();
        }
    }
}

package org.keelfs.hdfs.transfer;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The block ids that were added last. Thread-safe. */
final class RecentBlockIds {
    private static final int MAX_BLOCK_COUNT = 1024;

    private final SequencedSet<Long> blockIds = new LinkedHashSet<>();

    synchronized void addBlock(long blockId) {
        blockIds.addLast(blockId);
        if (blockIds.size() > MAX_BLOCK_COUNT) {
            blockIds.removeFirst();
        }
    }

    synchronized boolean containsBlock(long blockId) {
        return blockIds.contains(blockId);
    }
}

package org.keelfs.hdfs.transfer;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The latest blocks with acknowledged bytes whose pipeline recovery found no replica on this node. Thread-safe. */
final class MissingReplicas {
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

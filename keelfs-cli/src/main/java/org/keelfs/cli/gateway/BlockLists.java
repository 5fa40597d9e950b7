package org.keelfs.cli.gateway;

import com.google.common.util.concurrent.Striped;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfoWithStorage;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;

/**
 * Bounds the heap of block lists. A download keeps every block of its file, and Hadoop decodes 2 KB for each, most of it
 * copies of the same nodes. Thread-safe.
 */
final class BlockLists {
    private static final Semaphore DECODE_PERMITS = new Semaphore(8, true);

    /** The reply for an open file can wait for a silent storage node, which must not delay other files. */
    private static final Striped<Semaphore> OPEN_FILE_PERMITS = Striped.lazyWeakSemaphore(1 << 16, 8);

    private BlockLists() {}

    static LocatedBlocks fetchBlocks(ClientProtocol server, String path, long offset, long length) throws IOException {
        // A router holds the request for an unreported block. This one waits without a permit.
        boolean open =
                server.getBlockLocations(path, offset, Math.min(length, 1)).isUnderConstruction();
        Semaphore permits = open ? OPEN_FILE_PERMITS.get(path) : DECODE_PERMITS;
        permits.acquireUninterruptibly();
        try {
            LocatedBlocks blocks = server.getBlockLocations(path, offset, length);
            deduplicateNodes(blocks.getLocatedBlocks());
            return blocks;
        } finally {
            permits.release();
        }
    }

    private static void deduplicateNodes(List<LocatedBlock> blocks) {
        Map<DatanodeInfoWithStorage, DatanodeInfoWithStorage> sharedNodes = new HashMap<>();
        for (LocatedBlock block : blocks) {
            DatanodeInfoWithStorage[] nodes = block.getLocations();
            for (int index = 0; index < nodes.length; index++) {
                nodes[index] = sharedNodes.computeIfAbsent(nodes[index], node -> node);
            }
            block.updateCachedStorageInfo();
        }
    }
}

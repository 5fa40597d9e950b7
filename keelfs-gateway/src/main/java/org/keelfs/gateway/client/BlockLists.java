package org.keelfs.gateway.client;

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
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;

/**
 * Bounds the heap of block lists. A download keeps every block of its file, and Hadoop decodes 2 KB for each, most of it
 * copies of the same nodes. Thread-safe.
 */
public final class BlockLists {
    /** The {@code length} bytes of a file from {@code offset}. */
    public record ByteRange(long offset, long length) {}

    /** The bytes that a thread reads from a stream, while it does. */
    public static final ScopedValue<ByteRange> CURRENT_READ = ScopedValue.newInstance();

    /** Lies beyond the end of every file. */
    private static final ByteRange EMPTY_RANGE = new ByteRange(GetBlockLocations.WHOLE_FILE_PREFETCH_LENGTH, 1);

    private static final Semaphore DECODE_PERMITS = new Semaphore(8, true);

    /** The reply for an open file can wait for a silent storage node, which must not delay other files. */
    private static final Striped<Semaphore> OPEN_FILE_PERMITS = Striped.lazyWeakSemaphore(1 << 16, 8);

    /** Bound while a thread requests the whole block list of a closed file. */
    private static final ScopedValue<Semaphore> CURRENT_PERMITS = ScopedValue.newInstance();

    private BlockLists() {}

    /**
     * Makes several calls of {@code retryingServer}, whose attempts must run {@link #sendAttempt}. They cannot share an
     * attempt, because a router gives a slow call's reply only to a retry with the same call id.
     */
    static LocatedBlocks fetchBlocks(ClientProtocol retryingServer, String path, long offset, long length)
            throws IOException {
        if (awaitNeededBlocks(retryingServer, path, offset, length).isUnderConstruction()) {
            // The permit covers the retries, because a router keeps the reply of a slow call only briefly.
            return fetchWithPermit(OPEN_FILE_PERMITS.get(path), retryingServer, path, offset, length);
        }
        return ScopedValue.where(CURRENT_PERMITS, DECODE_PERMITS)
                .call(() -> retryingServer.getBlockLocations(path, offset, length));
    }

    /**
     * Waits, without a permit, for the unreported blocks that the caller needs. A stream's open needs none, and the server grants it
     * at once. A stream that opens its file again during a read needs the blocks of that read.
     */
    private static LocatedBlocks awaitNeededBlocks(ClientProtocol server, String path, long offset, long length)
            throws IOException {
        if (offset != 0 || length != GetBlockLocations.WHOLE_FILE_PREFETCH_LENGTH) {
            return server.getBlockLocations(path, offset, Math.min(length, 1));
        }
        ByteRange range = CURRENT_READ.orElse(EMPTY_RANGE);
        LocatedBlocks located = server.getBlockLocations(path, range.offset(), range.length());
        // The server holds a request only if every block of its range is unreported.
        for (LocatedBlock block : located.getLocatedBlocks()) {
            if (block.getLocations().length == 0) {
                var _ = server.getBlockLocations(path, block.getStartOffset(), 1);
            }
        }
        return located;
    }

    /** Sends one attempt to {@code server}. The permits that all closed files share are not held between attempts. */
    static LocatedBlocks sendAttempt(ClientProtocol server, String path, long offset, long length) throws IOException {
        if (!CURRENT_PERMITS.isBound()) {
            return server.getBlockLocations(path, offset, length);
        }
        return fetchWithPermit(CURRENT_PERMITS.get(), server, path, offset, length);
    }

    private static LocatedBlocks fetchWithPermit(
            Semaphore permits, ClientProtocol server, String path, long offset, long length) throws IOException {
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

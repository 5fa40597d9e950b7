package org.keelfs.hdfs.reader;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentMap;
import org.keelfs.metadata.api.BlockTokenSource;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.LocatedBlocks;
import org.keelfs.metadata.namespace.location.ReaderLocations;

/**
 * A stream that lacks some of its file's blocks fetches them by path, and compares nothing. This grants such a later range only
 * if the client has opened no other file at that path. Thread-safe.
 */
final class OpenedStreams {
    private static final long SEVERAL_FILES = -1;

    /**
     * The opens of one path by one client.
     *
     * @param fileId the opened file, or {@link #SEVERAL_FILES}
     * @param rangeRefused whether a later range could not be attributed to a file
     */
    private record Opens(long fileId, boolean rangeRefused) {}

    private final ConcurrentMap<ReaderKey, Opens> opensByKey = ReaderKey.createTable();

    /** After a refusal, an open gets every block, so that a stream of the new file needs no later range. */
    boolean needsWholeFile(ReaderKey key, GetBlockLocations request) {
        Opens opens = request.offset() == 0 && request.mayHavePrefetchLength() ? opensByKey.get(key) : null;
        return opens != null && opens.rangeRefused();
    }

    /**
     * Without a token, Hadoop's stream opens the file again and compares its blocks. That also restores an entry that a failover or
     * an eviction has lost. {@code getFileBlockLocations} needs no tokens.
     */
    LocatedBlocks filterJavaReply(ReaderKey key, GetBlockLocations request, LocatedBlocks located) {
        if (request.offset() == 0) {
            if (request.length() < located.fileLength()) {
                recordOpen(key, located);
            }
            return located;
        }
        if (located.blocks().isEmpty() || grantRange(key, located, /* grantsUnknown= */ false)) {
            return located;
        }
        // A positional read keeps all blocks of its range. It renews placeholder tokens without counting a failure.
        List<LocatedBlock> blocks = new ArrayList<>();
        for (LocatedBlock block : located.blocks()) {
            BlockTokenSource tokens = blocks.isEmpty() ? BlockTokenSource.NONE : ReaderLocations.PLACEHOLDER_TOKENS;
            blocks.add(new LocatedBlock(block.block(), block.offset(), block.nodes(), tokens));
        }
        return located.withBlocks(blocks, null);
    }

    /** libhdfs3 fetches a later range after any failed read, and never opens the file again. */
    void checkLibhdfs3Read(ReaderKey key, GetBlockLocations request, LocatedBlocks located) throws ClientException {
        if (request.offset() == 0) {
            recordOpen(key, located);
        } else if (!grantRange(key, located, /* grantsUnknown= */ true)) {
            throw ReportedLengths.createChangedError(request);
        }
    }

    private void recordOpen(ReaderKey key, LocatedBlocks located) {
        opensByKey.merge(
                key,
                new Opens(located.fileId(), false),
                (earlier, later) -> earlier.fileId() == later.fileId()
                        ? earlier
                        : new Opens(SEVERAL_FILES, earlier.rangeRefused()));
    }

    private boolean grantRange(ReaderKey key, LocatedBlocks located, boolean grantsUnknown) {
        Opens opens = opensByKey.computeIfPresent(
                key,
                (_, earlier) -> earlier.fileId() == located.fileId() ? earlier : new Opens(earlier.fileId(), true));
        return opens == null ? grantsUnknown : opens.fileId() == located.fileId();
    }
}

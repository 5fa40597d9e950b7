package org.keelfs.metadata.namespace;

import java.util.LinkedHashMap;
import org.keelfs.metadata.api.CallContext;

/**
 * The streams whose opening reply ended before an unreported block. Such a stream asks for its other blocks by path,
 * and does not notice if the path names another file by then. Belongs to the apply thread; see
 * journal/0170-streams-that-ask-again.md.
 */
final class PartialOpens {
    private static final int MAX_ENTRY_COUNT = 100_000;

    /** Paths with the same hash share an entry, which only makes a stream open its file again. */
    private record StreamKey(long clientIdHigh, long clientIdLow, int pathHash) {
        StreamKey(CallContext context, String path) {
            this(context.clientIdHigh(), context.clientIdLow(), path.hashCode());
        }
    }

    private final FileBlocks blocks;

    /** The file's last block at the open, which an overwrite and any truncation delete; oldest entry first. */
    private final LinkedHashMap<StreamKey, Long> lastBlockIdsByStream = new LinkedHashMap<>();

    PartialOpens(FileBlocks blocks) {
        this.blocks = blocks;
    }

    void addOpen(CallContext context, String path, int file) {
        lastBlockIdsByStream.putIfAbsent(new StreamKey(context, path), blocks.getLastBlock(file));
        if (lastBlockIdsByStream.size() > MAX_ENTRY_COUNT) {
            lastBlockIdsByStream.pollFirstEntry();
        }
    }

    /** Returns whether the client has a partial open of {@code path} whose bytes {@code file} does not have. */
    boolean isReplaced(CallContext context, String path, int file) {
        Long lastBlockId = lastBlockIdsByStream.get(new StreamKey(context, path));
        return lastBlockId != null && blocks.findOwner(lastBlockId) != file;
    }
}

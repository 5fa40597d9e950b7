package org.keelfs.metadata.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The locations of consecutive blocks of one file.
 *
 * @param fileLength the file's length in bytes, without its last block while that is open
 * @param lastBlock the file's last block, whether or not {@code blocks} reaches it
 * @param sharedList if present, a list as long as {@code blocks} that has the same instance at most indexes
 * @param truncateMarker changes whenever the file's first block stays and the file loses bytes; 0 if it has only grown
 * @param historyId changes with each restore, which can shorten any file; 0 before the first
 */
public record LocatedBlocks(
        long fileId,
        long fileLength,
        boolean underConstruction,
        List<LocatedBlock> blocks,
        @Nullable LocatedBlock lastBlock,
        boolean lastBlockComplete,
        @Nullable SharedBlockList sharedList,
        long truncateMarker,
        int historyId) {
    /** Is encoded as a response without locations, which hdfs-native, unlike any exception, reports as a missing file. */
    public static final LocatedBlocks ABSENT = new LocatedBlocks(0, 0, false, List.of(), null, false);

    public LocatedBlocks(
            long fileId,
            long fileLength,
            boolean underConstruction,
            List<LocatedBlock> blocks,
            @Nullable LocatedBlock lastBlock,
            boolean lastBlockComplete) {
        this(fileId, fileLength, underConstruction, blocks, lastBlock, lastBlockComplete, null, 0, 0);
    }

    public LocatedBlocks withBlocks(List<LocatedBlock> newBlocks, @Nullable SharedBlockList newSharedList) {
        return new LocatedBlocks(
                fileId,
                fileLength,
                underConstruction,
                newBlocks,
                lastBlock,
                lastBlockComplete,
                newSharedList,
                truncateMarker,
                historyId);
    }

    public LocatedBlocks withLastBlock(LocatedBlock newLastBlock) {
        return new LocatedBlocks(
                fileId,
                fileLength,
                underConstruction,
                blocks,
                newLastBlock,
                lastBlockComplete,
                sharedList,
                truncateMarker,
                historyId);
    }

    /** Presents the file as closed. */
    public LocatedBlocks withoutLease() {
        return new LocatedBlocks(
                fileId, fileLength, false, blocks, lastBlock, lastBlockComplete, sharedList, truncateMarker, historyId);
    }

    /** Presents {@code newLastBlock} as closed, so that it counts toward the file's length. */
    public LocatedBlocks withCompletedLastBlock(List<LocatedBlock> newBlocks, LocatedBlock newLastBlock) {
        long newFileLength = newLastBlock.offset() + newLastBlock.block().length();
        return new LocatedBlocks(
                fileId,
                newFileLength,
                underConstruction,
                newBlocks,
                newLastBlock,
                true,
                null,
                truncateMarker,
                historyId);
    }
}

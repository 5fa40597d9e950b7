package org.keelfs.metadata.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The locations of consecutive blocks of one file.
 *
 * @param fileLength the file's length in bytes, without its last block while that is open
 * @param lastBlock the file's last block, whether or not {@code blocks} reaches it
 * @param sharedList if present, a list as long as {@code blocks} that has the same instance at most indexes
 * @param mayAppendWithoutNewStamp whether a writer can have extended a finalized replica of {@code lastBlock} under its stamp
 */
public record LocatedBlocks(
        long fileId,
        long fileLength,
        boolean underConstruction,
        List<LocatedBlock> blocks,
        @Nullable LocatedBlock lastBlock,
        boolean lastBlockComplete,
        @Nullable SharedBlockList sharedList,
        boolean mayAppendWithoutNewStamp) {
    public LocatedBlocks(
            long fileId,
            long fileLength,
            boolean underConstruction,
            List<LocatedBlock> blocks,
            @Nullable LocatedBlock lastBlock,
            boolean lastBlockComplete) {
        this(fileId, fileLength, underConstruction, blocks, lastBlock, lastBlockComplete, null, underConstruction);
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
                mayAppendWithoutNewStamp);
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
                mayAppendWithoutNewStamp);
    }
}

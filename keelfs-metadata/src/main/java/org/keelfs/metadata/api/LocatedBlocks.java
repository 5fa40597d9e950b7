package org.keelfs.metadata.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The locations of consecutive blocks of one file.
 *
 * @param fileLength the file's length in bytes, without its last block while that is open
 * @param lastBlock the file's last block, whether or not {@code blocks} reaches it
 */
public record LocatedBlocks(
        long fileLength,
        boolean underConstruction,
        List<LocatedBlock> blocks,
        @Nullable LocatedBlock lastBlock,
        boolean lastBlockComplete) {
    public LocatedBlocks withBlocks(List<LocatedBlock> newBlocks) {
        return new LocatedBlocks(fileLength, underConstruction, newBlocks, lastBlock, lastBlockComplete);
    }
}

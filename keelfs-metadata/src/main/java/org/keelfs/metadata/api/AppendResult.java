package org.keelfs.metadata.api;

import org.jspecify.annotations.Nullable;

/**
 * A file that was reopened for writing.
 *
 * @param lastBlock the last block, unless the file has none or the block is full
 */
public record AppendResult(@Nullable LocatedBlock lastBlock, FileStatus status) {}

package org.keelfs.metadata.namespace;

/** The {@code detail} in the outcome of an append. It is 0 before feature version 3. */
public final class AppendedFile {
    public static final int NO_REOPENED_BLOCK = 1;

    private AppendedFile() {}

    /** Returns {@link #NO_REOPENED_BLOCK}, or a negative number with the low bits of the open block's generation stamp. */
    public static int encodeDetail(FileBlocks blocks, int file) {
        long blockId = blocks.findOpenBlock(file);
        return blockId == 0
                ? NO_REOPENED_BLOCK
                : (int) blocks.getVersion(blockId).generation() | Integer.MIN_VALUE;
    }
}

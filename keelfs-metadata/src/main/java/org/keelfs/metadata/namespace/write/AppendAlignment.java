package org.keelfs.metadata.namespace.write;

import com.google.common.math.LongMath;

/**
 * Decides whether Hadoop's client can continue a file's last block. Before version 3.5 it derives its position in that block from the
 * file's length, which is wrong behind a short block. It then sends chunks of the wrong size until one ends at a chunk boundary, and
 * fails at the block's end if none has. An append in a new block is always right. No request tells the versions apart.
 */
final class AppendAlignment {
    /** The default of {@code dfs.bytes-per-checksum}. */
    private static final int CHUNK_BYTES = 512;

    /** Covers the chunks of the wrong size, and a first packet of the wrong size. */
    private static final int MIN_FREE_BYTES = CHUNK_BYTES * CHUNK_BYTES;

    /** How many blocks a file may have beyond those that its length needs, before appends avoid new ones. */
    private static final int SPARE_BLOCK_COUNT = 32;

    private AppendAlignment() {}

    /** The last block, which is not full, starts at {@code blockOffset} and ends at {@code fileLength}. */
    static boolean canReopenBlock(long blockOffset, long fileLength, long blockSize, int blockCount) {
        if (blockOffset % blockSize == 0) {
            return true;
        }
        long freeBytes = blockSize - (fileLength - blockOffset);
        if (fileLength % blockSize == 0 || freeBytes < Math.min(MIN_FREE_BYTES, blockSize / 2)) {
            return false;
        }
        // A wrong chunk reaches a boundary exactly if this holds, unless a flush ends at one before. Otherwise the
        // new block's offset has a further factor of 2, so that at most nine appends start a block for this reason.
        return blockOffset % CHUNK_BYTES == 0
                || (blockCount > fileLength / blockSize + SPARE_BLOCK_COUNT
                        && blockOffset % LongMath.gcd(fileLength, CHUNK_BYTES) == 0);
    }
}

package org.keelfs.core;

/**
 * A block id is a block table slot (low 32 bits) and that slot's reuse count (high 31 bits), so a lookup is an array
 * index and no id is issued twice.
 */
public final class BlockId {
    private BlockId() {}

    public static long of(int slot, int reuseCount) {
        return (long) reuseCount << 32 | Integer.toUnsignedLong(slot);
    }

    public static int getSlot(long blockId) {
        return (int) blockId;
    }

    public static int getReuseCount(long blockId) {
        return (int) (blockId >>> 32);
    }
}

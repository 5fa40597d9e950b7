package org.keelfs.bench.dataset;

import it.unimi.dsi.fastutil.HashCommon;

/** A random function of an index: one independent stream for each seed and purpose. */
public final class SeededHash {
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private final long offset;

    public SeededHash(long seed, String purpose) {
        offset = HashCommon.murmurHash3(seed * GOLDEN_RATIO + purpose.hashCode());
    }

    public long getLong(long index) {
        return HashCommon.murmurHash3(offset + index * GOLDEN_RATIO);
    }

    /** Returns a uniform value in {@code [0, bound)}. */
    public int getInt(long index, int bound) {
        return (int) Math.unsignedMultiplyHigh(getLong(index), bound);
    }

    /** Returns a Lomax-distributed (heavy-tailed) weight with the given shape, at most {@code max}. */
    double getHeavyTailedWeight(long index, double shape, double max) {
        double uniform = ((getLong(index) >>> 11) + 1) * 0x1.0p-53;
        return Math.min(max, StrictMath.pow(uniform, -1 / shape) - 1);
    }
}

package org.keelfs.bench.dataset;

import it.unimi.dsi.fastutil.HashCommon;

/** Pseudo-random bytes that are a function of a key and an offset, so that no one has to store them. */
public record GeneratedContents(long key) {
    /** Returns the contents of a dataset block. They depend on the stamp, so that a stale replica reads differently. */
    public static GeneratedContents ofBlock(long blockId, long generationStamp) {
        return new GeneratedContents(HashCommon.murmurHash3(blockId) + HashCommon.mix(generationStamp));
    }

    public byte[] getBytes(long offset, int byteCount) {
        byte[] bytes = new byte[byteCount];
        long word = 0;
        for (int index = 0; index < byteCount; index++) {
            long position = offset + index;
            if (index == 0 || (position & 7) == 0) {
                word = HashCommon.murmurHash3(key + (position >>> 3));
            }
            bytes[index] = (byte) (word >>> ((position & 7) * Byte.SIZE));
        }
        return bytes;
    }
}

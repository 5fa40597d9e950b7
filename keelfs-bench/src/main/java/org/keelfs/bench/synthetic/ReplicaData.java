package org.keelfs.bench.synthetic;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.keelfs.bench.dataset.GeneratedContents;
import org.keelfs.storage.replica.ReplicaException;

/**
 * The immutable bytes of a replica. Bytes that equal the block's generated contents take no memory, so copies of dataset
 * blocks are free; up to 1 MiB of other bytes are stored.
 *
 * @param stored all bytes, or null if they are the generated ones
 */
record ReplicaData(GeneratedContents generated, long length, byte @Nullable [] stored) {
    private static final int MAX_STORED_BYTES = 1 << 20;

    static ReplicaData createGenerated(long blockId, long generationStamp, long length) {
        return new ReplicaData(GeneratedContents.ofBlock(blockId, generationStamp), length, null);
    }

    byte[] getBytes(long offset, int byteCount) {
        return stored == null
                ? generated.getBytes(offset, byteCount)
                : Arrays.copyOfRange(stored, (int) offset, (int) offset + byteCount);
    }

    ReplicaData append(byte[] bytes) throws ReplicaException {
        long newLength = length + bytes.length;
        if (stored == null && Arrays.equals(bytes, generated.getBytes(length, bytes.length))) {
            return new ReplicaData(generated, newLength, null);
        }
        if (newLength > MAX_STORED_BYTES) {
            throw new ReplicaException(
                    ReplicaException.Reason.NO_SPACE,
                    "a synthetic replica stores at most " + MAX_STORED_BYTES + " bytes, got " + newLength);
        }
        byte[] joined = Arrays.copyOf(getBytes(0, (int) length), (int) newLength);
        System.arraycopy(bytes, 0, joined, (int) length, bytes.length);
        return new ReplicaData(generated, newLength, joined);
    }

    ReplicaData truncate(long newLength) {
        return new ReplicaData(generated, newLength, stored);
    }
}

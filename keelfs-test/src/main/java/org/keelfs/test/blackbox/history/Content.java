package org.keelfs.test.blackbox.history;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;

/**
 * The bytes of a file, as slices of a fixed pool of random bytes. A history therefore describes each
 * write by an offset and a length, and each read by its checksums.
 */
public final class Content {
    /** The block size of every file in the workload. */
    public static final int BLOCK_BYTES = 64 * 1024;

    public static final int POOL_BYTES = 8 * 1024 * 1024;
    public static final Content EMPTY = new Content(List.of());
    private static final byte[] POOL = new byte[POOL_BYTES];

    static {
        new Random(1).nextBytes(POOL);
    }

    private record Slice(int poolOffset, int length) {}

    private final List<Slice> slices;

    private Content(List<Slice> slices) {
        this.slices = slices;
    }

    public static void writeSlice(OutputStream output, int poolOffset, int length) throws IOException {
        output.write(POOL, poolOffset, length);
    }

    /** Returns the checksum of each block of {@code bytes}. */
    public static List<Integer> computeChecksums(byte[] bytes) {
        List<Integer> checksums = new ArrayList<>();
        for (int offset = 0; offset < bytes.length; offset += BLOCK_BYTES) {
            CRC32C checksum = new CRC32C();
            checksum.update(bytes, offset, Math.min(BLOCK_BYTES, bytes.length - offset));
            checksums.add((int) checksum.getValue());
        }
        return checksums;
    }

    public int getLength() {
        return slices.stream().mapToInt(Slice::length).sum();
    }

    public Content append(int poolOffset, int length) {
        List<Slice> extended = new ArrayList<>(slices);
        extended.add(new Slice(poolOffset, length));
        return new Content(extended);
    }

    /** Returns the first {@code length} bytes, or all of them if there are fewer. */
    public Content truncate(int length) {
        List<Slice> prefix = new ArrayList<>();
        int remaining = length;
        for (Slice slice : slices) {
            if (remaining > 0) {
                prefix.add(new Slice(slice.poolOffset, Math.min(slice.length, remaining)));
            }
            remaining -= slice.length;
        }
        return new Content(prefix);
    }

    public byte[] toBytes() {
        byte[] bytes = new byte[getLength()];
        int offset = 0;
        for (Slice slice : slices) {
            System.arraycopy(POOL, slice.poolOffset, bytes, offset, slice.length);
            offset += slice.length;
        }
        return bytes;
    }
}

package org.keelfs.test.blackbox.checker;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.apache.hadoop.io.DataOutputBuffer;
import org.apache.hadoop.io.MD5Hash;
import org.keelfs.test.blackbox.history.WholeFile;

/** Computes Hadoop's file checksums from a file's bytes. */
final class FileChecksums {
    private static final int CHUNK_BYTES = 512;

    /** Hadoop digests the whole {@link DataOutputBuffer} of block digests, which starts at this size and doubles. */
    private static final int MIN_BUFFER_BYTES = 32;

    private FileChecksums() {}

    /** Returns, in hexadecimal, the checksum of the first {@code length} bytes by Hadoop's {@code algorithmName}. */
    static String computeChecksum(WholeFile file, int length, String algorithmName) {
        Supplier<Checksum> crcFactory = algorithmName.endsWith("CRC32C") ? CRC32C::new : CRC32::new;
        int digestBytes = Math.ceilDiv(length, file.blockBytes()) * MD5Hash.MD5_LEN;
        ByteBuffer digests =
                ByteBuffer.allocate(Math.max(MIN_BUFFER_BYTES, Integer.highestOneBit(2 * digestBytes - 1)));
        Checksum fileCrc = crcFactory.get();
        for (int offset = 0; offset < length; offset += file.blockBytes()) {
            byte[] block = file.getBytes(offset, Math.min(file.blockBytes(), length - offset));
            fileCrc.update(block);
            digests.put(computeBlockDigest(block, crcFactory.get()));
        }
        return algorithmName.startsWith("COMPOSITE")
                ? HexFormat.of().toHexDigits((int) fileCrc.getValue())
                : MD5Hash.digest(digests.array()).toString();
    }

    private static byte[] computeBlockDigest(byte[] block, Checksum crc) {
        ByteBuffer crcs = ByteBuffer.allocate(Math.ceilDiv(block.length, CHUNK_BYTES) * Integer.BYTES);
        for (int offset = 0; offset < block.length; offset += CHUNK_BYTES) {
            crc.reset();
            crc.update(block, offset, Math.min(CHUNK_BYTES, block.length - offset));
            crcs.putInt((int) crc.getValue());
        }
        return MD5Hash.digest(crcs.array()).getDigest();
    }
}

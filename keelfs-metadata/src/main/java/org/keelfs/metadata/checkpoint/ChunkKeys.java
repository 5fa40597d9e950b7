package org.keelfs.metadata.checkpoint;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/**
 * A chunk's key is derived from its contents: 128 bits of SHA-256, a hyphen and the CRC32C, in hexadecimal. The hash
 * lets checkpoints share chunks; the CRC verifies a chunk at memory speed.
 */
final class ChunkKeys {
    private static final int HASH_BYTES = 16;

    private ChunkKeys() {}

    static String computeKey(ByteBuffer contents) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update(contents.duplicate());
            return HexFormat.of().formatHex(digest.digest(), 0, HASH_BYTES) + "-"
                    + computeChecksum(contents.duplicate());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("SHA-256 is unavailable", e);
        }
    }

    /** Returns whether the remainder of {@code contents}, which it consumes, has the checksum in {@code key}. */
    static boolean matches(String key, ByteBuffer contents) {
        return key.endsWith(computeChecksum(contents));
    }

    private static String computeChecksum(ByteBuffer contents) {
        CRC32C checksum = new CRC32C();
        checksum.update(contents);
        return HexFormat.of().toHexDigits((int) checksum.getValue());
    }
}

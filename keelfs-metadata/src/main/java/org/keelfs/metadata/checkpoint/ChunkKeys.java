package org.keelfs.metadata.checkpoint;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * A chunk's key is {@code [tTABLE-][z-]HASH-CRC}: the index of the only table whose lines it holds, a mark if it is
 * compressed, and 128 bits of SHA-256 and the CRC32C of the stored bytes, all in hexadecimal. The hash lets checkpoints
 * share chunks; the CRC verifies a chunk at memory speed. Release 0.1.0 writes no table index, and reads only the CRC.
 */
final class ChunkKeys {
    /** The table index of a chunk that holds sections, or lines of any table. */
    static final int NO_TABLE = -1;

    private static final int HASH_BYTES = 16;
    private static final String TABLE_MARK = "t";
    private static final String COMPRESSION_MARK = "z-";
    private static final Pattern KEY_PATTERN = Pattern.compile("(t[0-9a-f]{2}-)?(z-)?[0-9a-f]{32}-[0-9a-f]{8}");

    private ChunkKeys() {}

    static boolean isKey(String name) {
        return KEY_PATTERN.matcher(name).matches();
    }

    static String computeKey(int tableIndex, boolean compressed, ByteBuffer contents) {
        String prefix =
                (tableIndex == NO_TABLE ? "" : TABLE_MARK + HexFormat.of().toHexDigits((byte) tableIndex) + "-")
                        + (compressed ? COMPRESSION_MARK : "");
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update(contents.duplicate());
            return prefix + HexFormat.of().formatHex(digest.digest(), 0, HASH_BYTES) + "-"
                    + computeChecksum(contents.duplicate());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("SHA-256 is unavailable", e);
        }
    }

    static int getTableIndex(String key) {
        return key.startsWith(TABLE_MARK) ? HexFormat.fromHexDigits(key, 1, 3) : NO_TABLE;
    }

    static boolean isCompressed(String key) {
        return key.contains(COMPRESSION_MARK);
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

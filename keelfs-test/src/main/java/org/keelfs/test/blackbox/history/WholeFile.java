package org.keelfs.test.blackbox.history;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.SplittableRandom;
import org.keelfs.test.blackbox.history.Request.Kind;

/**
 * A file that is written once as {@link #STAGING_NAME} in a directory of its own, renamed to {@link #FINAL_NAME}, and
 * never changed. Its bytes follow from its directory, so every answer about it has one right value.
 */
public record WholeFile(String directory, int length, int blockBytes) {
    public static final String STAGING_NAME = "/staging";
    public static final String FINAL_NAME = "/file";

    /** A prime, so that no two blocks of a file are equal. */
    private static final int PERIOD_BYTES = Content.POOL_BYTES - 15;

    /** Returns the file that {@code put} writes. */
    public static WholeFile ofPut(Request put) {
        return new WholeFile(put.subject(), put.length(), put.blockBytes());
    }

    public Request createRequest(Kind kind, String name, int argument, int byteCount) {
        return new Request(kind, directory, name, "", argument, byteCount, blockBytes);
    }

    public void writeRange(OutputStream output, int offset, int byteCount) throws IOException {
        int poolOffset = (new SplittableRandom(directory.hashCode()).nextInt(PERIOD_BYTES) + offset) % PERIOD_BYTES;
        for (int remaining = byteCount; remaining > 0; poolOffset = 0) {
            int sliceBytes = Math.min(remaining, PERIOD_BYTES - poolOffset);
            Content.writeSlice(output, poolOffset, sliceBytes);
            remaining -= sliceBytes;
        }
    }

    public byte[] getBytes(int offset, int byteCount) {
        ByteArrayOutputStream output = new ByteArrayOutputStream(byteCount);
        try {
            writeRange(output, offset, byteCount);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return output.toByteArray();
    }
}

package org.keelfs.test.blackbox.history;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * What a call returned. Components that the call does not return are empty or zero.
 *
 * @param text the result of a namespace read, a file checksum, block ranges, or the exception
 * @param length the length of the file that was read or recovered
 * @param checksums the CRC32C of each {@link Content#BLOCK_BYTES} that were read, or of all bytes read from a {@link WholeFile}
 */
public record Reply(Outcome outcome, String text, int length, List<Integer> checksums, List<Block> blocks) {
    public static final Reply OK = ofText(Outcome.OK, "");
    public static final String RETRYABLE_ERROR = "org.apache.hadoop.ipc.RetriableException";

    /** What a reply says about the effect of its call. */
    public enum Outcome {
        OK,
        /** The call was evaluated and its precondition was false, for example the path was absent. */
        REJECTED,
        /** The call was not evaluated, so it must have no effect. */
        REFUSED,
        /** The call failed. It may have taken effect, or may do so later. */
        UNKNOWN
    }

    /** One version of a block. */
    public record Block(long id, long generation, long length) {}

    public static Reply ofText(Outcome outcome, String text) {
        return new Reply(outcome, text, 0, List.of(), List.of());
    }

    public static Reply ofFile(int length, List<Integer> checksums) {
        return new Reply(Outcome.OK, "", length, checksums, List.of());
    }

    public static Reply ofBytes(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return ofFile(bytes.length, List.of((int) checksum.getValue()));
    }

    /** Like {@link #ofBytes}, for the rest of {@code input}. */
    public static Reply ofStream(InputStream input) throws IOException {
        CRC32C checksum = new CRC32C();
        long length = input.transferTo(new CheckedOutputStream(OutputStream.nullOutputStream(), checksum));
        return ofFile(Math.toIntExact(length), List.of((int) checksum.getValue()));
    }

    public static Reply ofBlocks(List<Block> blocks) {
        return new Reply(Outcome.OK, "", 0, List.of(), blocks);
    }
}

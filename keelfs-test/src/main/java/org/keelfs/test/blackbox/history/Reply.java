package org.keelfs.test.blackbox.history;

import java.util.List;

/**
 * What a call returned. Components that the call does not return are empty or zero.
 *
 * @param text the result of a namespace read, or the exception
 * @param length the length of the file that was read or recovered
 * @param checksums the CRC32C of each {@link Content#BLOCK_BYTES} that were read
 */
public record Reply(Outcome outcome, String text, int length, List<Integer> checksums, List<Block> blocks) {
    public static final Reply OK = ofText(Outcome.OK, "");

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

    public static Reply ofBlocks(List<Block> blocks) {
        return new Reply(Outcome.OK, "", 0, List.of(), blocks);
    }
}

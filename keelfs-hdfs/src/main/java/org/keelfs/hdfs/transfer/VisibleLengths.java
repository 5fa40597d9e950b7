package org.keelfs.hdfs.transfer;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.keelfs.hdfs.transfer.MemberLength.Kind;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.api.NodeLocation;

/**
 * Decides how a reader learns the length of an open block. That length includes every acknowledged byte, and none that a
 * recovery can drop. A reader sends the located block to its nodes in turn, and takes the first length that it gets.
 */
public final class VisibleLengths {
    private VisibleLengths() {}

    /** Returns the length that the server has decided, if the block of a reader's request carries one in {@code numBytes}. */
    public static OptionalLong decodeDecidedLength(long numBytes) {
        return numBytes < 0 ? OptionalLong.of(~numBytes) : OptionalLong.empty();
    }

    /** Returns {@code block} as a reader must get it. {@code answers} are those of its nodes, in their order. */
    static LocatedBlock applyAnswers(LocatedBlock block, List<MemberLength> answers) {
        long recordedLength = block.block().length();
        long[] acknowledgedLengths = getSortedLengths(answers, Kind.ACKNOWLEDGED);
        long[] storedLengths = getSortedLengths(answers, Kind.STORED);
        List<NodeLocation> nodes = IntStream.range(0, answers.size())
                .boxed()
                .sorted(Comparator.comparing(
                        answers::get,
                        Comparator.comparing(MemberLength::kind)
                                .thenComparingLong(answer -> answer.kind() == Kind.STORED ? -answer.length() : 0)))
                .map(block.nodes()::get)
                .toList();
        if (recordedLength == 0
                && answers.stream().anyMatch(MemberLength::fanOut)
                && !survivesRecovery(answers, acknowledgedLengths[0])) {
            return removeLocations(block);
        }
        if (recordedLength == 0 && acknowledgedLengths.length > 1) {
            // HBase's log records no length, and each of its members acknowledges without the others.
            return replaceLocations(block, ~acknowledgedLengths[0], nodes);
        }
        if (storedLengths.length == 0 || answers.stream().anyMatch(MemberLength::canAnswerReader)) {
            return replaceLocations(block, recordedLength, nodes);
        }
        OptionalLong length = findSafeLength(answers, storedLengths, recordedLength);

        return length.isPresent() ? replaceLocations(block, ~length.getAsLong(), nodes) : removeLocations(block);
    }

    /** Like {@link #applyAnswers}, but the block has the length that a reader would learn. Empty if that is unknown. */
    static Optional<LocatedBlock> resolveLength(LocatedBlock block, List<MemberLength> answers) {
        LocatedBlock amended = applyAnswers(block, answers);
        long recordedLength = block.block().length();
        LongStream memberLengths = answers.stream()
                .filter(MemberLength::canAnswerReader)
                .sorted(Comparator.comparing(MemberLength::kind))
                .mapToLong(answer -> answer.kind() == Kind.UNSUPPORTED ? recordedLength : answer.length());
        return LongStream.concat(decodeDecidedLength(amended.block().length()).stream(), memberLengths)
                .filter(length -> length >= recordedLength && !amended.nodes().isEmpty())
                .mapToObj(length -> replaceLocations(block, length, amended.nodes()))
                .findFirst();
    }

    /** The second shortest replica has every acknowledged byte even if one disk is old. */
    private static OptionalLong findSafeLength(List<MemberLength> answers, long[] storedLengths, long recordedLength) {
        int requiredCount = Math.min(2, answers.size());
        if (storedLengths.length < requiredCount) {
            return OptionalLong.empty();
        }
        long length = storedLengths[requiredCount - 1];

        if (length == 0 && storedLengths[storedLengths.length - 1] > 0) {
            // A member that has lost its replica answers 0 too, and some writers flush without recording a length.
            return OptionalLong.empty();
        }
        return length == recordedLength || (length > recordedLength && survivesRecovery(answers, length))
                ? OptionalLong.of(length)
                : OptionalLong.empty();
    }

    /**
     * A recovery of restarted members keeps the longest of at least two replicas, so at most one of them may be shorter than
     * {@code length} or unknown. A silent member may not have restarted, and a recovery can then rely on it alone.
     */
    private static boolean survivesRecovery(List<MemberLength> answers, long length) {
        long shorterCount = answers.stream()
                .filter(answer -> answer.kind() != Kind.UNSUPPORTED && answer.length() < length)
                .count();
        return length == 0 || (shorterCount <= 1 && !answers.contains(MemberLength.NO_ANSWER));
    }

    /** Without locations Hadoop's client asks again and then fails, unless the length is 0. */
    private static LocatedBlock removeLocations(LocatedBlock block) {
        return replaceLocations(block, Math.max(1, block.block().length()), List.of());
    }

    private static long[] getSortedLengths(List<MemberLength> answers, Kind kind) {
        return answers.stream()
                .filter(answer -> answer.kind() == kind)
                .mapToLong(MemberLength::length)
                .sorted()
                .toArray();
    }

    private static LocatedBlock replaceLocations(LocatedBlock block, long numBytes, List<NodeLocation> nodes) {
        BlockVersion version =
                new BlockVersion(block.block().blockId(), block.block().generation(), numBytes);
        return new LocatedBlock(version, block.offset(), nodes, block.tokenSource());
    }
}

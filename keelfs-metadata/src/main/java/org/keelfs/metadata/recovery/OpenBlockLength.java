package org.keelfs.metadata.recovery;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.recovery.MemberAnswer.Kind;

/**
 * The rule for the length of an open block. Recovery, readers, {@code fsync} and the monitor of idle blocks all use it. It
 * reads only its arguments.
 *
 * <p>A byte is acknowledged only when every member has it, and all replicas from the committed stamp on are prefixes of
 * one byte sequence. So one complete replica decides. Without one, any member may be the only one that has the
 * acknowledged bytes. A restarted member has the synced bytes, unless its disk is old, which only a second member reveals.
 */
public final class OpenBlockLength {
    private OpenBlockLength() {}

    /**
     * Decides the length of {@code block}.
     *
     * @param answers one for each pipeline member, and one for each other holder that was asked
     * @param syncsOnFlush whether a recorded length survives a power loss
     */
    public static LengthDecision decideLength(OpenBlock block, List<MemberAnswer> answers, boolean syncsOnFlush) {
        long length = getLongestLength(answers);
        if (!isConclusive(block, answers)) {
            if (answers.stream().anyMatch(answer -> !answer.hasAnswered() && answer.kind() != Kind.LOST)) {
                return new LengthDecision.Wait();
            }
            String lossRisk = findLossRisk(block, answers, length, syncsOnFlush);
            if (lossRisk != null) {
                return new LengthDecision.LossRisk(lossRisk);
            }
        }
        if (length == 0 && block.savedLength() == 0 && block.mayAppendWithoutNewStamp()) {
            // Rust can commit a stamp that no member has. A new block has had one writer, so stale replicas are
            // prefixes too.
            Predicate<MemberAnswer> isStaleMember = answer -> answer.inPipeline() && answer.kind() == Kind.STALE;
            long staleLength = answers.stream()
                    .filter(isStaleMember)
                    .mapToLong(MemberAnswer::length)
                    .max()
                    .orElse(0);
            if (staleLength > 0) {
                List<Integer> holders =
                        selectNodes(answers, isStaleMember.and(answer -> answer.length() == staleLength));
                return new LengthDecision.Length(staleLength, holders, OptionalLong.empty(), List.of());
            }
        }
        OptionalLong visibleLength = findVisibleLength(block, answers, length);
        return new LengthDecision.Length(
                length,
                selectHolders(answers, length),
                visibleLength,
                visibleLength.isPresent() ? List.of() : selectExtensionTargets(block, answers, length));
    }

    /** Returns whether the nodes in {@code answers} lack bytes that a node outside the pipeline may have. */
    static boolean lacksReplica(OpenBlock block, List<MemberAnswer> answers) {
        return !isConclusive(block, answers)
                && (answers.stream().noneMatch(MemberAnswer::isUsable)
                        || getLongestLength(answers) < block.recordedLength());
    }

    /** Returns the length of the longest usable replica, or 0. */
    static long getLongestLength(List<MemberAnswer> answers) {
        return answers.stream().mapToLong(MemberAnswer::getUsableLength).max().orElse(0);
    }

    /** Returns the nodes whose usable replica has exactly {@code length} bytes; none if that is 0. */
    static List<Integer> selectHolders(List<MemberAnswer> answers, long length) {
        return selectNodes(answers, answer -> length > 0 && answer.getUsableLength() == length);
    }

    /** Returns whether the answers decide without those of the other members. */
    private static boolean isConclusive(OpenBlock block, List<MemberAnswer> answers) {
        return answers.stream().anyMatch(MemberAnswer::isComplete) || isUnwritten(block, answers);
    }

    /** Returns whether a member has never had a replica, so that the pipeline cannot have acknowledged a byte. */
    private static boolean isUnwritten(OpenBlock block, List<MemberAnswer> answers) {
        return block.recordedLength() == 0
                && getLongestLength(answers) == 0
                && answers.stream().noneMatch(answer -> answer.kind() == Kind.CORRUPT)
                && answers.stream().anyMatch(answer -> answer.kind() == Kind.UNWRITTEN);
    }

    /** Returns why the block may have more than {@code length} saved bytes, or null. No replica is known to be complete. */
    private static @Nullable String findLossRisk(
            OpenBlock block, List<MemberAnswer> answers, long length, boolean syncsOnFlush) {
        // An hflush records a length too. A power loss explains a shorter replica only on a member that has all its
        // volumes.
        boolean mayHaveLostFlush =
                !syncsOnFlush && countMembers(answers, OpenBlockLength::showsEveryVolume) >= block.getWitnessCount();
        if (length < (mayHaveLostFlush ? block.savedLength() : block.recordedLength())) {
            return "the writer recorded " + block.recordedLength() + " bytes, but the longest usable replica has "
                    + length;
        }
        // A lost member can return, and a corrupt replica be reinstated, with bytes that a commit makes stale (I2).
        long answerCount = countMembers(answers, MemberAnswer::hasAnswered);
        if (answerCount < block.getWitnessCount()) {
            return answerCount == 0
                    ? "every pipeline member is lost"
                    : "the only member that answered may have an old disk";
        }
        // Only members count, because a holder that an append left out says nothing about the appended bytes.
        if (countMembers(answers, MemberAnswer::isUsable) < 2
                && answers.stream().anyMatch(answer -> answer.kind() == Kind.CORRUPT && answer.length() > length)) {
            return "a corrupt replica may have more than the " + length + " usable bytes";
        }
        return null;
    }

    private static boolean showsEveryVolume(MemberAnswer answer) {
        return answer.hasAnswered() && answer.kind() != Kind.CORRUPT && answer.kind() != Kind.EMPTY_WITHOUT_VOLUME;
    }

    /** Returns the part of the longest replica's {@code length} that a reader may see. */
    private static OptionalLong findVisibleLength(OpenBlock block, List<MemberAnswer> answers, long length) {
        OptionalLong acknowledgedLength = answers.stream()
                .filter(MemberAnswer::isAcknowledged)
                .mapToLong(MemberAnswer::length)
                .min();
        if (acknowledgedLength.isPresent()) {
            boolean isFanOut = block.recordedLength() == 0
                    && answers.stream().anyMatch(answer -> answer.kind() == Kind.ACKNOWLEDGED_ALONE);
            return !isFanOut || survivesRecovery(answers, acknowledgedLength.getAsLong())
                    ? acknowledgedLength
                    : OptionalLong.empty();
        }
        if (isUnwritten(block, answers)) {
            return OptionalLong.of(0);
        }
        // Unlike a recovery, a reader makes no replica stale, so a lost member's bytes can still decide a later
        // recovery.
        long witnessCount = countMembers(answers, MemberAnswer::isWitness);
        boolean isLongestOfAll = answers.stream().allMatch(MemberAnswer::hasAnswered)
                && witnessCount >= (length == 0 ? block.members().length : block.getWitnessCount());
        boolean isDurable = length == block.recordedLength()
                || (length > block.recordedLength() && survivesRecovery(answers, length));
        return isLongestOfAll && isDurable ? OptionalLong.of(length) : OptionalLong.empty();
    }

    /**
     * A recovery of restarted members keeps the longest of at least two replicas, so at most one member may have less than
     * {@code length}. A member that does not answer may not have restarted, and a recovery can then rely on it alone, as it can on a complete one.
     */
    private static boolean survivesRecovery(List<MemberAnswer> answers, long length) {
        return length == 0
                || (answers.stream().allMatch(MemberAnswer::hasAnswered)
                        && answers.stream().noneMatch(answer -> answer.isComplete() && answer.length() < length)
                        && countMembers(answers, answer -> answer.getUsableLength() < length) <= 1);
    }

    /** An open replica or a missing one can be replaced by a copy of the longest. A finalized one cannot. */
    private static List<Integer> selectExtensionTargets(OpenBlock block, List<MemberAnswer> answers, long length) {
        boolean lacksOnlyCopies = length > block.recordedLength()
                && answers.stream().allMatch(answer -> answer.hasAnswered() && !answer.isAcknowledged());
        return selectNodes(
                answers,
                answer -> lacksOnlyCopies
                        && answer.length() < length
                        && (answer.kind() == Kind.STORED || answer.isEmpty()));
    }

    private static long countMembers(List<MemberAnswer> answers, Predicate<MemberAnswer> condition) {
        return answers.stream()
                .filter(MemberAnswer::inPipeline)
                .filter(condition)
                .count();
    }

    private static List<Integer> selectNodes(List<MemberAnswer> answers, Predicate<MemberAnswer> condition) {
        return answers.stream().filter(condition).map(MemberAnswer::nodeIndex).toList();
    }
}

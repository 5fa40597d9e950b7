package org.keelfs.metadata.restore;

import static java.util.Objects.requireNonNullElse;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides the stamp and length of a block that was open at the backup. It does no I/O.
 *
 * <p>No later incarnation writes the block, so every replica from the committed stamp on starts with the same acknowledged bytes.
 * Beyond them, replicas with different stamps can differ: one has an unacknowledged tail, and another a later append. The block
 * therefore takes the stamp of one replica, and afterwards accepts no other stamp.
 *
 * @param committedStamp the block's stamp in the backup
 * @param savedLength the length before the last writer's pipeline was set up
 * @param recordedLength the length that the writer had recorded, at least {@code savedLength}
 * @param memberCount the size of the pipeline in the backup
 * @param prefixesAreMarked whether every node that has copied the block since the backup has marked its prefix copies
 */
record SealRule(
        long committedStamp, long savedLength, long recordedLength, int memberCount, boolean prefixesAreMarked) {
    /**
     * An intact replica, or the verified prefix of a corrupt one.
     *
     * @param member whether its node was in the pipeline
     * @param possiblyPrefix whether it can be such a prefix, or a copy of the block after a truncate or another restore. It then
     *     proves only its own bytes.
     */
    record Candidate(
            int nodeIndex, long stamp, long length, boolean finalized, boolean member, boolean possiblyPrefix) {}

    /**
     * The version to seal, which is only safe if {@code lossRisk} is null.
     *
     * @param holders the nodes whose replica has this version
     */
    record Decision(
            long stamp,
            long length,
            List<Integer> holders,
            @Nullable String lossRisk) {}

    /** {@code unseenReason} is why a replica that is not among {@code candidates} may exist, or null if none can. */
    Decision decideVersion(List<Candidate> candidates, @Nullable String unseenReason) {
        // A block that was never appended to has had one writer, so a replica with an older stamp is a prefix of it
        // too.
        List<Candidate> usable = candidates.stream()
                .filter(candidate -> candidate.length() >= Math.max(1, savedLength))
                .filter(candidate -> candidate.stamp() >= committedStamp || savedLength == 0)
                .toList();
        Candidate bestWhole = usable.stream()
                .filter(candidate -> !candidate.possiblyPrefix())
                .max(getRanking(recordedLength))
                .orElse(null);
        Candidate best = usable.stream()
                .filter(candidate -> candidate.possiblyPrefix() || candidate.equals(bestWhole))
                .max(getRanking(Long.MAX_VALUE))
                .orElse(null);
        String lossRisk = findLossRisk(best, bestWhole, candidates, unseenReason);
        if (best == null) {
            return new Decision(committedStamp, savedLength, List.of(), lossRisk);
        }
        List<Integer> holders = candidates.stream()
                .filter(candidate -> candidate.stamp() == best.stamp() && candidate.length() == best.length())
                .map(Candidate::nodeIndex)
                .toList();
        return new Decision(best.stamp(), best.length(), holders, lossRisk);
    }

    /**
     * Returns the nodes whose replica a copy of {@code decision} can replace, up to {@code replication}. A
     * later stamp is not replaced, because a newer backup may need it.
     */
    static int[] selectCopyTargets(Decision decision, List<Candidate> candidates, int replication) {
        return candidates.stream()
                .filter(candidate -> !decision.holders().isEmpty()
                        && !decision.holders().contains(candidate.nodeIndex())
                        && candidate.stamp() <= decision.stamp())
                .limit(Math.max(0, replication - decision.holders().size()))
                .mapToInt(Candidate::nodeIndex)
                .toArray();
    }

    /** Orders replicas from the worst to the best: by their bytes up to {@code neededLength}, and then by stamp. */
    private Comparator<Candidate> getRanking(long neededLength) {
        return Comparator.<Candidate, Boolean>comparing(candidate -> candidate.stamp() >= committedStamp)
                .thenComparingLong(candidate -> Math.min(candidate.length(), neededLength))
                .thenComparingLong(Candidate::stamp)
                .thenComparingLong(Candidate::length);
    }

    private @Nullable String findLossRisk(
            @Nullable Candidate best,
            @Nullable Candidate bestWhole,
            List<Candidate> candidates,
            @Nullable String unseenReason) {
        long length = best == null ? 0 : best.length();
        if (length < recordedLength) {
            return "the backup records " + recordedLength + " bytes, but the longest usable replica has " + length;
        }
        if (best != null && best.stamp() < committedStamp) {
            return "no replica has the backup's generation stamp " + committedStamp + " or a later one";
        }
        // Only a replica with every acknowledged byte gets a new stamp, or is finalized by its writer.
        boolean isComplete = bestWhole != null
                && (prefixesAreMarked || unseenReason == null)
                && (bestWhole.stamp() > committedStamp
                        || (bestWhole.stamp() == committedStamp
                                && bestWhole.finalized()
                                && bestWhole.length() > savedLength));
        // Every member had those bytes, and a second one reveals an old disk.
        long intactMemberCount = candidates.stream()
                .filter(candidate ->
                        candidate.member() && !candidate.possiblyPrefix() && candidate.stamp() >= committedStamp)
                .count();
        if ((bestWhole == null ? 0 : bestWhole.length()) >= recordedLength
                && (isComplete || intactMemberCount >= Math.min(unseenReason == null ? 1 : 2, memberCount))) {
            return null;
        }
        // A block whose writer never reached a node looks like one whose replicas have expired.
        String reason = best != null && best.possiblyPrefix()
                ? "its longest replica is a copy that a truncate or a restore may have shortened"
                : "no pipeline member has a replica, in its trash either";
        return "it was open at the backup, " + length + " of its bytes are known, and "
                + requireNonNullElse(unseenReason, reason);
    }
}

package org.keelfs.metadata.admin;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.keelfs.journal.client.JournalStatus;
import org.keelfs.journal.client.JournalStatus.NodeState;
import org.keelfs.metadata.admin.proto.Blocker;
import org.keelfs.metadata.safemode.SafeModeStatus;

/** Recognizes the conditions that stop service until an operator acts, and states each one's cause and remedy. */
public final class Blockers {
    private static final String UNLOADABLE_CHECKPOINTS = "unloadable_checkpoints";
    private static final String UNVERIFIED_JOURNAL = "unverified_journal";
    private static final String LOST_JOURNAL = "lost_journal";
    private static final String FOREIGN_NAMESPACE = "foreign_namespace";
    private static final String FOREIGN_JOURNAL = "foreign_journal";
    private static final String UNRECOVERABLE_BLOCKS = "unrecoverable_blocks";

    public static final List<String> NAMES = List.of(
            UNLOADABLE_CHECKPOINTS,
            UNVERIFIED_JOURNAL,
            LOST_JOURNAL,
            FOREIGN_NAMESPACE,
            FOREIGN_JOURNAL,
            UNRECOVERABLE_BLOCKS);

    private Blockers() {}

    /** {@code loadFailure} is why no checkpoint could be loaded, if so. */
    public static List<Blocker> findBlockers(
            SafeModeStatus safeMode, JournalStatus journal, Optional<String> loadFailure) {
        return Stream.of(
                        loadFailure.map(Blockers::describeLoadFailure),
                        findUnverifiedJournal(journal),
                        findLostJournal(journal),
                        journal.identityConflict().map(Blockers::describeForeignJournal),
                        findForeignNamespace(safeMode))
                .flatMap(Optional::stream)
                .toList();
    }

    /** Returns whether {@code blocker} also appears briefly while all nodes start at once. */
    public static boolean canEndByItself(Blocker blocker) {
        return List.of(UNVERIFIED_JOURNAL, LOST_JOURNAL, UNRECOVERABLE_BLOCKS).contains(blocker.getName());
    }

    /** {@code lossRisks} holds, by block id, why recovery leaves each block open. */
    public static Optional<Blocker> findUnrecoverableBlocks(SortedMap<Long, String> lossRisks) {
        return Optional.ofNullable(lossRisks.firstEntry())
                .map(
                        first -> createBlocker(
                                UNRECOVERABLE_BLOCKS,
                                lossRisks.size()
                                        + " files stay open, because closing them could lose saved bytes. For block "
                                        + first.getKey() + ", " + first.getValue() + ".",
                                "'keelfs admin fsck --block " + first.getKey()
                                        + "' names the file. Bring back its storage nodes or their disks. If they are gone, run 'keelfs admin declare-lost --blocks', or delete the file."));
    }

    private static Blocker describeLoadFailure(String failure) {
        return createBlocker(
                UNLOADABLE_CHECKPOINTS,
                "No checkpoint can be loaded, and the edit log does not reach back to its first record (" + failure
                        + ").",
                "If another server is active, keep it running and run 'keelfs admin checkpoint'. Otherwise start every journal node; if none has an intact copy, use 'keelfs backup restore'.");
    }

    private static Blocker describeForeignJournal(String conflict) {
        return createBlocker(
                FOREIGN_JOURNAL,
                conflict + ".",
                "Start the journal nodes on their original directories, or use 'keelfs backup restore'. If the new journal is intended, start this server with an empty directory.");
    }

    private static Optional<Blocker> findUnverifiedJournal(JournalStatus journal) {
        int majority = journal.nodes().size() / 2 + 1;
        int votingCount = listNodes(journal, NodeState.VOTING).size();
        List<String> unverified = listNodes(journal, NodeState.UNVERIFIED);
        List<String> unreachable = listNodes(journal, NodeState.UNREACHABLE);
        if (votingCount >= majority || votingCount + unverified.size() < majority || unreachable.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(
                createBlocker(
                        UNVERIFIED_JOURNAL,
                        "No server can be elected: an old, copied or damaged disk cannot be ruled out on "
                                + String.join(", ", unverified)
                                + " while " + String.join(", ", unreachable)
                                + " is missing. A metadata server that has lost its directory verifies no node. The servers verify a restarted node only if all of them run, and not after a torn write.",
                        "Start the missing journal nodes, and every metadata server. If one is gone, and no running journal node or metadata server is on a copy of an old disk, run 'keelfs admin trust-journal'."));
    }

    private static Optional<Blocker> findLostJournal(JournalStatus journal) {
        List<String> recovering = listNodes(journal, NodeState.RECOVERING);
        if (2 * recovering.size() < journal.nodes().size()) {
            return Optional.empty();
        }
        return Optional.of(
                createBlocker(
                        LOST_JOURNAL,
                        "No server can be elected: " + String.join(", ", recovering)
                                + " have empty, damaged or old directories.",
                        "Start them on their current directories. Otherwise run 'keelfs backup create', with --committed-only if it fails, and then 'keelfs backup restore'."));
    }

    private static Optional<Blocker> findForeignNamespace(SafeModeStatus safeMode) {
        if (safeMode.foreignNodeCount() == 0) {
            return Optional.empty();
        }
        return Optional.of(
                createBlocker(
                        FOREIGN_NAMESPACE,
                        "This namespace is newly formatted, but " + safeMode.foreignNodeCount()
                                + " storage nodes hold the blocks of another, and are refused.",
                        "Start the journal nodes on their original directories, or use 'keelfs backup restore'. If the new namespace is intended, give those storage nodes new volumes, or run 'keelfs admin safemode leave'."));
    }

    private static List<String> listNodes(JournalStatus journal, NodeState state) {
        return journal.nodes().stream()
                .filter(node -> node.state() == state)
                .map(node -> "journal-" + node.index())
                .toList();
    }

    private static Blocker createBlocker(String name, String cause, String remedy) {
        return Blocker.newBuilder()
                .setName(name)
                .setCause(cause)
                .setRemedy(remedy)
                .build();
    }
}

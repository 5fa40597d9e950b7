package org.keelfs.metadata.admin;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import org.keelfs.metadata.admin.proto.ActionResult;
import org.keelfs.metadata.admin.proto.RestoreAppendedRequest;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.block.ReplicaScanner;
import org.keelfs.metadata.block.Verdict;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.namespace.FileBlocks;
import org.keelfs.metadata.namespace.write.BlockReplacer;
import org.keelfs.metadata.replication.ClusterView;

/**
 * One run of {@code admin restore-appended}. After a restore of old metadata, a block that was appended to since has no
 * current replica, but its bytes are the start of the newer ones. Apply thread only; the end of the epoch fails the call.
 */
final class AppendedBlockRestore {
    /** Even if all are on one node, its orders finish within their timeout. */
    private static final int MAX_RUNNING_COUNT = 8;

    private static final int MAX_LISTED_BLOCK_COUNT = 1000;

    private record Source(long blockId, long stamp) {}

    private final ClusterView cluster;
    private final EditLog editLog;
    private final BlockReplacer replacer;
    private final List<RosterNode> skippedNodes;
    private final Reply<ActionResult> reply;
    private final Queue<Map.Entry<Source, Set<Integer>>> waitingSources = new ArrayDeque<>();
    private final LongSortedSet blockIds = new LongAVLTreeSet();

    /** The blocks with a replica of a skipped incarnation that the operator has not named. */
    private final LongSortedSet unverifiedBlockIds = new LongAVLTreeSet();

    /** The readable blocks that lack replicas. Repair cannot use the nodes with newer replicas until such a block has a new id. */
    private final Queue<Long> underReplicatedBlockIds = new ArrayDeque<>();

    private final LongSortedSet renumberedBlockIds = new LongAVLTreeSet();

    /** The unreadable blocks for which {@link #mustAwaitReports} was true. */
    private final LongSortedSet deferredBlockIds = new LongAVLTreeSet();

    private int runningCount;
    private int deferredCount;

    AppendedBlockRestore(
            ClusterView cluster,
            EditLog editLog,
            BlockReplacer replacer,
            List<RosterNode> skippedNodes,
            Reply<ActionResult> reply) {
        this.cluster = cluster;
        this.editLog = editLog;
        this.replacer = replacer;
        this.skippedNodes = skippedNodes;
        this.reply = reply;
    }

    void start(Operator operator, RestoreAppendedRequest request) throws ClientException {
        if (cluster.safeMode().getStatus().rollbackEvidence() != null) {
            throw new ClientException(
                    ErrorKind.INVALID_ARGUMENT, "run 'keelfs admin safemode override-rollback' first");
        }
        editLog.append(RepairOperations.createRecord(cluster, operator, "restore-appended"));
        ReplicaScanner scanner = new ReplicaScanner(cluster.runtime(), cluster.blocks(), cluster.locations());
        cluster.runtime().getWorkerPool("admin", 1).execute(() -> {
            List<ClassifiedReplica> replicas = scanner.findAppendedReplicas();
            LongSortedSet candidateBlockIds = findBlocksWithUnknownReplicas(scanner);
            cluster.applyLoop().execute(() -> {
                if (editLog.isOpen()) {
                    queueSources(selectSources(replicas, Set.copyOf(request.getBlockIdsList())));
                    candidateBlockIds
                            .longStream()
                            .filter(this::isUnderReplicated)
                            .forEach(underReplicatedBlockIds::add);
                    startCopies();
                }
            });
        });
    }

    /** Includes a block that was recovered since the restore, whose stamp is above those of its unknown replicas. Thread-safe. */
    private LongSortedSet findBlocksWithUnknownReplicas(ReplicaScanner scanner) {
        LongSortedSet foundBlockIds = new LongAVLTreeSet();
        scanner.visitReplicasNotCurrent(classified -> {
            if (classified.verdict() == Verdict.UNKNOWN
                    && cluster.blocks().exists(classified.replica().blockId())) {
                foundBlockIds.add(classified.replica().blockId());
            }
        });
        return foundBlockIds;
    }

    /** A skipped incarnation may have started from an earlier backup, and appended other bytes to a shorter replica. */
    private List<ClassifiedReplica> selectSources(List<ClassifiedReplica> replicas, Set<Long> namedBlockIds) {
        List<ClassifiedReplica> sources = new ArrayList<>();
        for (ClassifiedReplica classified : replicas) {
            long blockId = classified.replica().blockId();
            if (namedBlockIds.contains(blockId)
                    || cluster.blocks()
                            .getStampCounter()
                            .isIssued(classified.replica().stamp())
                    || cluster.blocks()
                            .getStampCounter()
                            .isOfEndedIncarnation(classified.replica().stamp())) {
                sources.add(classified);
            } else {
                unverifiedBlockIds.add(blockId);
            }
        }
        return sources;
    }

    /** An older stamp is tried later, and only if its block still needs it. */
    private void queueSources(List<ClassifiedReplica> replicas) {
        replicas.stream()
                .filter(classified -> replacer.isUnreadable(classified.replica().blockId()))
                .collect(groupingBy(
                        classified -> new Source(
                                classified.replica().blockId(),
                                classified.replica().stamp()),
                        mapping(ClassifiedReplica::nodeIndex, toSet())))
                .entrySet()
                .stream()
                .sorted(Map.Entry.comparingByKey(
                        Comparator.comparingLong(Source::stamp).reversed()))
                .forEach(waitingSources::add);
        waitingSources.forEach(entry -> blockIds.add(entry.getKey().blockId()));
    }

    private boolean isUnderReplicated(long blockId) {
        return replacer.isClosed(blockId)
                && !replacer.isUnreadable(blockId)
                && cluster.locations().getCurrentNodes(blockId).length
                        < cluster.blocks().getReplication(blockId);
    }

    private void startCopies() {
        while (runningCount < MAX_RUNNING_COUNT && !waitingSources.isEmpty()) {
            Map.Entry<Source, Set<Integer>> entry = waitingSources.remove();
            Source source = entry.getKey();
            int[] nodeIndexes =
                    entry.getValue().stream().mapToInt(Integer::intValue).toArray();
            if (mustAwaitReports(source.blockId(), nodeIndexes.length)) {
                deferredBlockIds.add(source.blockId());
            } else if (replacer.tryReplaceBlock(source.blockId(), source.stamp(), nodeIndexes, this::finishCopy)) {
                runningCount++;
            }
        }
        while (runningCount < MAX_RUNNING_COUNT && !underReplicatedBlockIds.isEmpty()) {
            long blockId = underReplicatedBlockIds.remove();
            if (cluster.accounting().hasUnaccountedVolume()) {
                // A new id would make the unreported replicas obsolete (I8).
                deferredCount++;
            } else if (isUnderReplicated(blockId) && replacer.tryRenumberBlock(blockId, this::finishCopy)) {
                renumberedBlockIds.add(blockId);
                runningCount++;
            }
        }
        if (runningCount == 0) {
            sendReply();
        }
    }

    /** A new id makes the unreported replicas obsolete. Like an append, that needs the minimum replica count. */
    private boolean mustAwaitReports(long blockId, int sourceCount) {
        return replacer.isUnreadable(blockId)
                && cluster.accounting().hasUnaccountedVolume()
                && sourceCount
                        < FileBlocks.computeMinReplicaCount(cluster.blocks().getReplication(blockId));
    }

    private void finishCopy() {
        runningCount--;
        startCopies();
    }

    private void sendReply() {
        deferredBlockIds.removeIf((long blockId) -> !replacer.isUnreadable(blockId));
        blockIds.removeAll(deferredBlockIds);
        long[] failedIds = blockIds.longStream().filter(replacer::isUnreadable).toArray();
        long renumberedCount = renumberedBlockIds
                .longStream()
                .filter(blockId -> !replacer.isClosed(blockId))
                .count();
        String summary = "Restored " + (blockIds.size() + renumberedCount - failedIds.length) + " appended blocks";
        if (deferredCount > 0) {
            summary += " (run it again for " + deferredCount
                    + " readable blocks, once every volume has reported or is declared lost)";
        }
        long[] unverifiedIds =
                unverifiedBlockIds.longStream().filter(replacer::isUnreadable).toArray();
        if (failedIds.length == 0
                && unverifiedIds.length == 0
                && deferredBlockIds.isEmpty()
                && skippedNodes.isEmpty()) {
            reply.succeed(RepairOperations.createResult(summary));
            return;
        }
        summary += failedIds.length == 0
                ? "."
                : ", but no node could copy " + failedIds.length + " others. See 'keelfs admin fsck --block "
                        + failedIds[0] + "' and the logs of its nodes.";
        if (!deferredBlockIds.isEmpty()) {
            summary +=
                    " " + deferredBlockIds.size() + " blocks have too few sources. Run it again once every volume has"
                            + " reported or is declared lost.";
        }
        if (unverifiedIds.length > 0) {
            summary += " " + unverifiedIds.length
                    + " blocks have only replicas that were changed after another restore. They"
                    + " start with this backup's bytes, unless that restore was of an older backup and clients then"
                    + " appended to those files. To accept them, run 'keelfs admin restore-appended --block "
                    + Arrays.stream(unverifiedIds)
                            .limit(MAX_LISTED_BLOCK_COUNT)
                            .mapToObj(Long::toString)
                            .collect(Collectors.joining(","))
                    + "'.";
        }
        reply.fail(new ClientException(ErrorKind.IO, summary + RepairOperations.describeSkippedNodes(skippedNodes)));
    }
}

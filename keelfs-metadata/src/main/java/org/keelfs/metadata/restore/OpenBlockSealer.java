package org.keelfs.metadata.restore;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.MeasurePrefixOrder;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.core.order.proto.SealOrder;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.lease.proto.Lease;
import org.keelfs.metadata.membership.RosterVolume;
import org.keelfs.metadata.namespace.FileBlocks;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.proto.CloseEdit;
import org.keelfs.metadata.namespace.proto.FinishRecoveryEdit;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.order.OrderGroup;
import org.keelfs.metadata.order.OrderSender;
import org.keelfs.metadata.recovery.BlockRecovery;
import org.keelfs.metadata.replication.ClusterView;
import org.keelfs.metadata.table.RowBudget;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes the files that were open at the backup. The holders of a file's open block state their replicas, and {@link SealRule}
 * chooses among them. No replica gets shorter or a new stamp, so every other backup still finds its bytes. Apply thread only.
 */
final class OpenBlockSealer {
    private static final Logger LOG = LoggerFactory.getLogger(OpenBlockSealer.class);

    /** Each block's holders read their whole replicas. */
    private static final int MAX_RUNNING_COUNT = 64;

    /** Bounds the records that one task of the apply thread appends. */
    private static final int MAX_FILES_PER_PASS = 4096;

    /** Bounds the leases or blocks that one task examines. The next one continues behind them. */
    private static final int MAX_CHECKS_PER_PASS = 4 * MAX_FILES_PER_PASS;

    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);

    private final RestoredBlocks restored;
    private final ClusterView cluster;
    private final OrderSender orders;
    private final BlockRecovery recovery;
    private final NamespaceState namespace;
    private final Consumer<NamespaceEdit.Builder> editAppender;
    private final TrashRestorer trash;
    private final Queue<Long> waitingBlockIds = new ArrayDeque<>();

    /** When each block that an attempt has left open is tried again. */
    private final Long2LongLinkedOpenHashMap retryNanosByBlockId = new Long2LongLinkedOpenHashMap();

    /** The blocks that are tried again as soon as safe mode ends. */
    private final LongSet blockIdsAwaitingCopy = new LongOpenHashSet();

    private int runningCount;
    private int lastPassInode;
    /** Every file up to this inode has had an attempt in {@code triedIncarnation}. */
    private int lastTriedInode;

    private int triedIncarnation;

    OpenBlockSealer(
            RestoredBlocks restored,
            OrderSender orders,
            BlockRecovery recovery,
            NamespaceState namespace,
            Consumer<NamespaceEdit.Builder> editAppender,
            TrashRestorer trash) {
        this.restored = restored;
        this.orders = orders;
        this.recovery = recovery;
        this.namespace = namespace;
        this.editAppender = editAppender;
        this.trash = trash;
        cluster = restored.cluster();
    }

    /** Returns the number of files that have been open since the backup. A large number includes deleted files that are not freed yet. */
    int countOpenFiles() {
        int restoredCount = cluster.leases().getRestoredCount();
        if (restoredCount == 0 || restoredCount > MAX_FILES_PER_PASS) {
            return restoredCount;
        }
        return (int) Arrays.stream(cluster.leases().getRecoveringInodes())
                .mapToObj(inode -> cluster.leases().findLease((int) inode))
                .filter(lease -> lease != null && isOpenSinceBackup(lease))
                .count();
    }

    /** Returns whether a file has not had its first attempt, and can have it now. It also returns true until its search has ended. */
    boolean hasUntriedFile() {
        if (!trash.isComplete()) {
            return false;
        }
        int incarnation = cluster.blocks().getStampCounter().getIncarnation();
        if (incarnation != triedIncarnation) {
            triedIncarnation = incarnation;
            lastTriedInode = 0;
        }
        try (RowBudget budget = RowBudget.openPage()) {
            for (int count = 0; count < MAX_CHECKS_PER_PASS && !budget.isExhausted(); count++) {
                Lease lease = cluster.leases().findNextLease(lastTriedInode);
                if (lease == null) {
                    return false;
                }
                if (isOpenSinceBackup(lease) && !retryNanosByBlockId.containsKey(findOpenBlock(lease))) {
                    return true;
                }
                lastTriedInode = lease.getInode();
            }
        }
        return true;
    }

    /** Continues to discard the state of blocks that have been deleted. */
    void dropDeletedBlocks() {
        for (int count = Math.min(retryNanosByBlockId.size(), MAX_CHECKS_PER_PASS); count > 0; count--) {
            long blockId = retryNanosByBlockId.firstLongKey();
            retryNanosByBlockId.getAndMoveToLast(blockId);
            if (restored.findSealRule(blockId) == null) {
                dropBlock(blockId);
            }
        }
    }

    /** Starts the next attempts that are due, once no volume can hold a replica that is unknown or in its trash. */
    void startPass() {
        if (runningCount > 0 || cluster.leases().getRestoredCount() == 0 || !trash.isComplete()) {
            return;
        }
        try (RowBudget budget = RowBudget.openPage()) {
            int dueCount = 0;
            for (int count = 0;
                    count < MAX_CHECKS_PER_PASS && dueCount < MAX_FILES_PER_PASS && !budget.isExhausted();
                    count++) {
                Lease lease = cluster.leases().findNextLease(lastPassInode);
                lastPassInode = lease == null ? 0 : lease.getInode();
                if (lease == null) {
                    break;
                }
                if (isOpenSinceBackup(lease) && isDue(findOpenBlock(lease))) {
                    dueCount++;
                    queueOrCloseFile(lease);
                }
            }
        }
        startAttempts();
    }

    private boolean isOpenSinceBackup(Lease lease) {
        return lease.getRestored() && namespace.isReachable(lease.getInode());
    }

    private void queueOrCloseFile(Lease lease) {
        long blockId = findOpenBlock(lease);
        if (blockId == 0) {
            editAppender.accept(
                    NamespaceEdit.newBuilder().setClose(CloseEdit.newBuilder().setInode(lease.getInode())));
        } else {
            waitingBlockIds.add(blockId);
        }
    }

    private boolean isDue(long blockId) {
        return !retryNanosByBlockId.containsKey(blockId)
                || restored.getNowNanos() - retryNanosByBlockId.get(blockId) >= 0
                || (!cluster.safeMode().isOn() && blockIdsAwaitingCopy.remove(blockId))
                || recovery.isLossAccepted(blockId);
    }

    private void startAttempts() {
        while (runningCount < MAX_RUNNING_COUNT && !waitingBlockIds.isEmpty()) {
            long blockId = waitingBlockIds.remove();
            int[] holders = restored.getReplicas(blockId).stream()
                    .filter(classified ->
                            restored.isOfThisHistory(classified.replica().stamp()))
                    .mapToInt(ClassifiedReplica::nodeIndex)
                    .distinct()
                    .toArray();
            runningCount++;
            if (holders.length == 0) {
                finishAttempt(blockId, Map.of(), List.of());
                // An attempt visits the whole roster, so one task must not make thousands.
                cluster.applyLoop().execute(() -> {
                    runningCount--;
                    if (restored.editLog().isOpen()) {
                        startAttempts();
                    }
                });
            } else {
                sendSealOrders(blockId, holders);
            }
        }
    }

    private void sendSealOrders(long blockId, int[] holders) {
        Map<Integer, OrderResult> resultsByNode = new TreeMap<>();
        List<SealRule.Candidate> verifiedPrefixes = new ArrayList<>();
        OrderGroup.sendToAll(
                holders,
                (nodeIndex, onResult) -> {
                    ClassifiedReplica reported = restored.findReplica(blockId, nodeIndex);
                    boolean isCorrupt = reported != null && !restored.isUsable(reported.replica());
                    Order.Builder order = isCorrupt
                            ? Order.newBuilder()
                                    .setMeasurePrefix(
                                            MeasurePrefixOrder.newBuilder().setBlockId(blockId))
                            : Order.newBuilder().setSeal(SealOrder.newBuilder().setBlockId(blockId));
                    orders.sendOrder(nodeIndex, order, result -> {
                        if (isCorrupt && result.getOutcome() == Outcome.OUTCOME_DONE) {
                            verifiedPrefixes.add(restored.createCandidate(
                                    nodeIndex,
                                    result.toBuilder().setPossiblyPrefix(true).build()));
                        } else {
                            resultsByNode.put(nodeIndex, result);
                        }
                        onResult.accept(result);
                    });
                },
                _ -> restored.awaitReports(() -> areReported(resultsByNode), () -> {
                    runningCount--;
                    finishAttempt(blockId, resultsByNode, verifiedPrefixes);
                    startAttempts();
                }));
    }

    private boolean areReported(Map<Integer, OrderResult> resultsByNode) {
        return resultsByNode.entrySet().stream()
                .allMatch(entry -> entry.getValue().getOutcome() != Outcome.OUTCOME_DONE
                        || restored.isReported(entry.getKey(), entry.getValue().getReplica()));
    }

    private void finishAttempt(
            long blockId, Map<Integer, OrderResult> resultsByNode, List<SealRule.Candidate> verifiedPrefixes) {
        SealRule rule = restored.findSealRule(blockId);
        if (!canClose(blockId) || rule == null) {
            return;
        }
        retryNanosByBlockId.put(blockId, restored.getNowNanos() + RETRY_INTERVAL.toNanos());
        List<SealRule.Candidate> candidates = new ArrayList<>();
        for (Map.Entry<Integer, OrderResult> entry : resultsByNode.entrySet()) {
            OrderResult result = entry.getValue();
            if (result.getOutcome() == Outcome.OUTCOME_UNKNOWN || result.getOutcome() == Outcome.OUTCOME_REFUSED) {
                return;
            }
            if (result.getOutcome() == Outcome.OUTCOME_DONE) {
                candidates.add(restored.createCandidate(entry.getKey(), result));
            }
        }
        String unseenReason = findUnseenReason(blockId, candidates);
        SealRule.Decision decision = rule.decideVersion(candidates, unseenReason);
        if (decision.lossRisk() != null) {
            // A chosen prefix is salvaged once the block is sealed.
            candidates.addAll(verifiedPrefixes);
            decision = rule.decideVersion(candidates, unseenReason);
        }
        LOG.debug("Block {} with {} and the replicas {}: {}", blockId, rule, candidates, decision);
        long keptLength = decision.holders().isEmpty() ? 0 : decision.length();
        if (decision.lossRisk() != null && !recovery.isLossAccepted(blockId, keptLength)) {
            recovery.recordLossRisk(blockId, decision.lossRisk(), keptLength);
            return;
        }
        int replication = cluster.blocks().getReplication(blockId);
        int missingCount = FileBlocks.computeMinReplicaCount(replication)
                - decision.holders().size();
        int[] targets = SealRule.selectCopyTargets(decision, candidates, replication);
        if (missingCount <= 0 || targets.length == 0 || recovery.isLossAccepted(blockId, keptLength)) {
            closeBlock(blockId, decision, decision.holders());
        } else if (cluster.safeMode().isOn()) {
            blockIdsAwaitingCopy.add(blockId);
        } else {
            copyAndClose(blockId, decision, targets);
        }
    }

    /** The close makes the replicas of {@code targets} stale, which must not leave saved bytes on one disk (I5). */
    private void copyAndClose(long blockId, SealRule.Decision decision, int[] targets) {
        ReplicaVersion version = OrderProtocol.createVersion(blockId, decision.stamp(), decision.length()).toBuilder()
                .setSealed(true)
                .build();
        runningCount++;
        OrderGroup.sendToAll(
                targets,
                (nodeIndex, onResult) ->
                        orders.sendCopyOrder(nodeIndex, "", decision.holders().getFirst(), version, onResult),
                copiedNodes -> restored.awaitReports(
                        () -> Arrays.stream(copiedNodes).allMatch(nodeIndex -> restored.isReported(nodeIndex, version)),
                        () -> {
                            runningCount--;
                            boolean canClose = canClose(blockId);
                            if (canClose && copiedNodes.length == 0) {
                                recovery.recordLossRisk(
                                        blockId, "no other node could copy its longest replica", decision.length());
                            } else if (canClose) {
                                closeBlock(
                                        blockId,
                                        decision,
                                        Stream.concat(
                                                        decision.holders().stream(),
                                                        Arrays.stream(copiedNodes)
                                                                .boxed())
                                                .toList());
                            }
                            startAttempts();
                        }));
    }

    private boolean canClose(long blockId) {
        if (restored.findSealRule(blockId) == null
                || !namespace.isReachable(cluster.blocks().getOwner(blockId))) {
            dropBlock(blockId);
            return false;
        }
        return trash.isComplete() && !cluster.safeMode().getStatus().needsOperator();
    }

    private void closeBlock(long blockId, SealRule.Decision decision, List<Integer> holders) {
        editAppender.accept(NamespaceEdit.newBuilder()
                .setFinishRecovery(FinishRecoveryEdit.newBuilder()
                        .setInode(cluster.blocks().getOwner(blockId))
                        .setGeneration(decision.stamp())
                        .setLastLength(decision.length())
                        .addAllMembers(holders)
                        .setPinsStamp(!holders.isEmpty())));
        dropBlock(blockId);
    }

    /** Returns why the block may have a replica that is not among {@code candidates}, or null. */
    private @Nullable String findUnseenReason(long blockId, List<SealRule.Candidate> candidates) {
        for (ClassifiedReplica classified : restored.getReplicas(blockId)) {
            if (candidates.stream().noneMatch(candidate -> candidate.nodeIndex() == classified.nodeIndex())) {
                return "the replica on "
                        + cluster.roster().getNode(classified.nodeIndex()).name() + " is unusable";
            }
        }
        if (trash.hasFailed(blockId)) {
            return "a replica cannot be restored from the trash";
        }
        return cluster.roster().getNodes().stream()
                .filter(node -> cluster.roster().hasVolume(node, RosterVolume::isLost))
                .findFirst()
                .map(node -> "a lost volume of " + node.name() + " may have more")
                .orElse(null);
    }

    private void dropBlock(long blockId) {
        retryNanosByBlockId.remove(blockId);
        blockIdsAwaitingCopy.remove(blockId);
        recovery.cancelRecovery(blockId);
    }

    private long findOpenBlock(Lease lease) {
        return namespace.getFileBlocks().findOpenBlock(lease.getInode());
    }
}

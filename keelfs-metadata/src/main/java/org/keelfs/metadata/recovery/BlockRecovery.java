package org.keelfs.metadata.recovery;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.keelfs.metadata.order.OrderSender;
import org.keelfs.metadata.placement.BlockPlacement;
import org.keelfs.metadata.replication.ClusterView;

/**
 * Recovers the open blocks of writers that have gone, with at most one attempt per block. Active server only; every
 * method and callback runs on the apply thread.
 */
public final class BlockRecovery implements AutoCloseable {
    /** Enough to keep a node's workers busy, and far below the number of fences that it remembers. */
    private static final int MAX_ATTEMPT_COUNT_PER_NODE = 32;

    private final ClusterView cluster;
    private final RecoveryContext context;
    private final NodeSessions sessions;
    private final MemberLengths lengths;
    private final Long2ObjectMap<RecoveryAttempt> attemptsByBlockId = new Long2ObjectOpenHashMap<>();
    private final SortedMap<Long, String> lossRisksByBlockId = new TreeMap<>();
    private final LongSet lossAcceptedBlockIds = new LongOpenHashSet();

    public BlockRecovery(ClusterView cluster, OrderSender orderSender, BlockPlacement placement, boolean syncOnFlush) {
        this.cluster = cluster;
        sessions = new NodeSessions(cluster);
        context = new RecoveryContext(
                cluster,
                orderSender,
                placement,
                new AnswerClassifier(cluster, sessions, syncOnFlush),
                new FenceSender(
                        orderSender, cluster.liveness(), cluster.runtime().getClock()),
                new NodePermits(cluster.applyLoop(), MAX_ATTEMPT_COUNT_PER_NODE));
        lengths = new MemberLengths(new MemberOrders(cluster, orderSender, sessions), context.classifier());
    }

    /**
     * Starts an attempt, cancelling the block's running one. {@code callback} runs once, never within this call, unless
     * the attempt is cancelled. The attempt has no timeout of its own: it resends lost orders, and waits for a member
     * that may hold the only complete replica until that member answers or is declared lost.
     */
    public void recoverBlock(RecoveryRequest request, Consumer<RecoveryOutcome> callback) {
        cancelAttempt(request.blockId());
        RecoveryAttempt attempt = new RecoveryAttempt(
                context,
                OpenBlock.describe(cluster, request.blockId()),
                request.recoveryStamp(),
                isLossAccepted(request.blockId()),
                outcome -> {
                    recordOutcome(request.blockId(), outcome);
                    callback.accept(outcome);
                });
        attemptsByBlockId.put(request.blockId(), attempt);
        attempt.start();
    }

    public MemberLengths getLengths() {
        return lengths;
    }

    public NodeSessions getSessions() {
        return sessions;
    }

    /** Returns the blocks that stay open because closing them could lose saved bytes, each with the reason. */
    public SortedMap<Long, String> getLossRisks() {
        return Collections.unmodifiableSortedMap(lossRisksByBlockId);
    }

    /** Adds a block to {@link #getLossRisks}, until {@link #cancelRecovery}. */
    public void recordLossRisk(long blockId, String reason) {
        lossRisksByBlockId.put(blockId, reason);
    }

    /** Returns whether an operator has let the block close with the replicas that are left. */
    public boolean isLossAccepted(long blockId) {
        return lossAcceptedBlockIds.contains(blockId);
    }

    /** Returns the number of attempts that wait for a busy node before they send their first order. */
    public int getQueuedAttemptCount() {
        return context.permits().getWaitingCount();
    }

    /** Lets each block of {@link #getLossRisks} close with the replicas that are left, and counts them. */
    public int acceptLosses() {
        int blockCount = lossRisksByBlockId.size();
        lossAcceptedBlockIds.addAll(lossRisksByBlockId.keySet());
        lossRisksByBlockId.clear();
        return blockCount;
    }

    /** Abandons the block's attempt, if there is one, and discards the state of its earlier ones. */
    public void cancelRecovery(long blockId) {
        lossRisksByBlockId.remove(blockId);
        lossAcceptedBlockIds.remove(blockId);
        cancelAttempt(blockId);
    }

    private void recordOutcome(long blockId, RecoveryOutcome outcome) {
        attemptsByBlockId.remove(blockId);
        switch (outcome) {
            case RecoveryOutcome.Undecidable(String reason) -> recordLossRisk(blockId, reason);
            case RecoveryOutcome.Failed _ -> lossRisksByBlockId.remove(blockId);
            default -> cancelRecovery(blockId);
        }
    }

    private void cancelAttempt(long blockId) {
        RecoveryAttempt attempt = attemptsByBlockId.remove(blockId);
        if (attempt != null) {
            attempt.cancel();
        }
    }

    @Override
    public void close() {
        attemptsByBlockId.values().forEach(RecoveryAttempt::cancel);
        attemptsByBlockId.clear();
        lengths.close();
        sessions.close();
    }
}

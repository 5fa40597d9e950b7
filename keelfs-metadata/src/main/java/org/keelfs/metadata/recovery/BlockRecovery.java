package org.keelfs.metadata.recovery;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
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
    private final Long2ObjectMap<MeasuredBlock> undecidableBlocksById = new Long2ObjectOpenHashMap<>();
    private final Map<Long, LossPreview> knownPreviewsByBlockId = new HashMap<>();

    /** By block id, the length that an operator has confirmed. */
    private final Long2LongMap acceptedLengthsByBlockId = new Long2LongOpenHashMap();

    public BlockRecovery(ClusterView cluster, OrderSender orderSender, BlockPlacement placement, boolean syncOnFlush) {
        this.cluster = cluster;
        sessions = new NodeSessions(cluster);
        context = new RecoveryContext(
                cluster,
                orderSender,
                new MemberOrders(cluster, orderSender),
                placement,
                new AnswerClassifier(cluster, sessions, syncOnFlush),
                new FenceSender(
                        orderSender, cluster.liveness(), cluster.runtime().getClock()),
                new NodePermits(cluster.applyLoop(), MAX_ATTEMPT_COUNT_PER_NODE));
        lengths = new MemberLengths(context.memberOrders(), context.classifier());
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
                isLossAccepted(request.blockId())
                        ? OptionalLong.of(acceptedLengthsByBlockId.get(request.blockId()))
                        : OptionalLong.empty(),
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

    /** Adds an open block that another class decides to {@link #getLossRisks}, until {@link #cancelRecovery}. */
    public void recordLossRisk(long blockId, String reason, long keptLength) {
        acceptedLengthsByBlockId.remove(blockId);
        lossRisksByBlockId.put(blockId, reason);
        knownPreviewsByBlockId.put(blockId, new LossPreview(OpenBlock.describe(cluster, blockId), keptLength));
    }

    /** Returns whether an operator has let the block close with the replicas that are left. */
    public boolean isLossAccepted(long blockId) {
        return acceptedLengthsByBlockId.containsKey(blockId);
    }

    /** Returns whether an operator has let the block close at {@code keptLength}. */
    public boolean isLossAccepted(long blockId, long keptLength) {
        return isLossAccepted(blockId) && keptLength >= acceptedLengthsByBlockId.get(blockId);
    }

    /** Returns the number of attempts that wait for a busy node before they send their first order. */
    public int getQueuedAttemptCount() {
        return context.permits().getWaitingCount();
    }

    /**
     * Passes what {@link #acceptLosses} would keep of each undecidable block to {@code callback}, in the order of their ids. That can
     * happen within this call.
     */
    public void previewLosses(Consumer<List<LossPreview>> callback) {
        List<MeasuredBlock> blocks = List.copyOf(undecidableBlocksById.values());
        SortedMap<Long, LossPreview> previewsByBlockId = new TreeMap<>(knownPreviewsByBlockId);
        int previewCount = previewsByBlockId.size() + blocks.size();
        if (blocks.isEmpty()) {
            callback.accept(List.copyOf(previewsByBlockId.values()));
        }
        for (MeasuredBlock measured : blocks) {
            long blockId = measured.block().blockId();
            PrefixSearch.findKeptPrefix(context.memberOrders(), measured, kept -> {
                previewsByBlockId.put(blockId, new LossPreview(measured.block(), kept.length()));
                if (previewsByBlockId.size() == previewCount) {
                    callback.accept(List.copyOf(previewsByBlockId.values()));
                }
            });
        }
    }

    /**
     * Lets those blocks of {@link #getLossRisks} that are in {@code keptLengthsByBlockId} close with what is left, but not below that
     * length, and counts them.
     */
    public int acceptLosses(Map<Long, Long> keptLengthsByBlockId) {
        int riskCount = lossRisksByBlockId.size();
        keptLengthsByBlockId.forEach((blockId, keptLength) -> {
            if (lossRisksByBlockId.containsKey(blockId)) {
                acceptedLengthsByBlockId.put(blockId.longValue(), keptLength.longValue());
                clearLossRisk(blockId);
            }
        });
        return riskCount - lossRisksByBlockId.size();
    }

    /** Abandons the block's attempt, if there is one, and discards the state of its earlier ones. */
    public void cancelRecovery(long blockId) {
        clearLossRisk(blockId);
        acceptedLengthsByBlockId.remove(blockId);
        cancelAttempt(blockId);
    }

    private void recordOutcome(long blockId, RecoveryOutcome outcome) {
        RecoveryAttempt attempt = attemptsByBlockId.remove(blockId);
        switch (outcome) {
            case RecoveryOutcome.Undecidable(String reason, MeasuredBlock measured) -> {
                // An attempt that began before the operator's command does not revoke it.
                if (attempt.isLossAccepted() || !isLossAccepted(blockId)) {
                    acceptedLengthsByBlockId.remove(blockId);
                    undecidableBlocksById.put(blockId, measured);
                    lossRisksByBlockId.put(blockId, reason);
                }
            }
            case RecoveryOutcome.Failed _ -> clearLossRisk(blockId);
            default -> cancelRecovery(blockId);
        }
    }

    private void clearLossRisk(long blockId) {
        lossRisksByBlockId.remove(blockId);
        undecidableBlocksById.remove(blockId);
        knownPreviewsByBlockId.remove(blockId);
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

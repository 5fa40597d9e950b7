package org.keelfs.metadata.recovery;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.Consumer;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.membership.Roster;
import org.keelfs.metadata.order.OrderSender;
import org.keelfs.metadata.placement.BlockPlacement;

/**
 * Recovers the open blocks of writers that have gone, with at most one attempt per block. Active server only; every
 * method and callback runs on the apply thread.
 */
public final class BlockRecovery implements AutoCloseable {
    private final EventLoop applyLoop;
    private final OrderSender orderSender;
    private final Roster roster;
    private final BlockPlacement placement;
    private final Long2ObjectMap<RecoveryAttempt> attemptsByBlockId = new Long2ObjectOpenHashMap<>();
    private final LongSet failedBlockIds = new LongOpenHashSet();
    private final LongSet trustedBlockIds = new LongOpenHashSet();

    public BlockRecovery(EventLoop applyLoop, OrderSender orderSender, Roster roster, BlockPlacement placement) {
        this.placement = placement;
        this.applyLoop = applyLoop;
        this.orderSender = orderSender;
        this.roster = roster;
    }

    /**
     * Starts an attempt, cancelling the block's running one. {@code callback} runs once, never within this call, unless
     * the attempt is cancelled. The attempt has no timeout of its own: it resends lost orders, and waits for a member
     * that may hold the only complete replica until that member answers or is declared lost.
     */
    public void recoverBlock(
            RecoveryRequest request, List<ClassifiedReplica> reportedReplicas, Consumer<RecoveryOutcome> callback) {
        cancelAttempt(request.blockId());
        RecoveryAttempt attempt = new RecoveryAttempt(
                applyLoop,
                orderSender,
                roster,
                placement,
                request,
                reportedReplicas,
                trustedBlockIds.contains(request.blockId()),
                outcome -> {
                    attemptsByBlockId.remove(request.blockId());
                    if (outcome instanceof RecoveryOutcome.Failed) {
                        failedBlockIds.add(request.blockId());
                    } else {
                        failedBlockIds.remove(request.blockId());
                        trustedBlockIds.remove(request.blockId());
                    }
                    callback.accept(outcome);
                });
        attemptsByBlockId.put(request.blockId(), attempt);
        attempt.start();
    }

    /** Returns the number of blocks that {@link #trustSingleMembers} would affect. */
    public int getFailedBlockCount() {
        return failedBlockIds.size();
    }

    /** Lets each block whose recovery has failed close on the evidence of one restarted member, and counts them. */
    public int trustSingleMembers() {
        int blockCount = failedBlockIds.size();
        trustedBlockIds.addAll(failedBlockIds);
        failedBlockIds.clear();
        return blockCount;
    }

    /** Abandons the block's attempt, if there is one, and discards the state of its earlier ones. */
    public void cancelRecovery(long blockId) {
        failedBlockIds.remove(blockId);
        trustedBlockIds.remove(blockId);
        cancelAttempt(blockId);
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
    }
}

package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.BlockId;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.metadata.block.BlockListener;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.block.ReceiptListener;
import org.keelfs.metadata.membership.VolumeAccounting;
import org.keelfs.metadata.safemode.SafeModeStatus;
import org.keelfs.metadata.table.TableMemory;

/**
 * What this server has seen happen to closed blocks, in any role, so that a promoted standby knows it too. It is soft
 * state: after a restart only the proven deficit counts.
 *
 * <p>A block's <b>witnessed count</b> is the number of replicas that it is known to be due: those it had before a loss,
 * its target when it was closed, or what it had plus a raise of its target. The witnessed deficit is that count minus its
 * current replicas, so a finished copy needs no bookkeeping.
 *
 * <p>An <b>awaited node</b> has probably stored a replica whose incremental report has not arrived. Nothing is copied on its account
 * (I8).
 *
 * <p>{@link #getWitnessedCount} and the two calls about current replicas are thread-safe; the rest runs on the apply thread.
 */
public final class RepairEvidence implements BlockListener, ReceiptListener, AutoCloseable {
    private static final int MAX_WITNESSED_COUNT = 255;
    private static final int[] NO_NODES = {};
    private static final Duration SWEEP_INTERVAL = Duration.ofMillis(20);
    private static final int MAX_BLOCKS_PER_SWEEP = 200;

    private record AwaitedReceipts(int[] nodeIndexes, long sinceNanos) {}

    private final ClusterView cluster;
    private final BlockTable blocks;
    private final MemorySegment witnessedCounts;
    private final AtomicBoolean lossWitnessed = new AtomicBoolean();

    /** Oldest first. */
    private final Long2ObjectLinkedOpenHashMap<AwaitedReceipts> receiptsByBlockId =
            new Long2ObjectLinkedOpenHashMap<>();

    /** The members of the closes that were replayed during startup, until they are awaited. Least recently visited first. */
    private final Long2ObjectLinkedOpenHashMap<int[]> replayedMembersByBlockId = new Long2ObjectLinkedOpenHashMap<>();

    private @Nullable Cancellable sweepTimer;

    /** Starts listening. Call it before any other receipt listener of this package is added. */
    public RepairEvidence(ClusterView cluster, TableMemory memory) {
        this.cluster = cluster;
        blocks = cluster.blocks();
        witnessedCounts = memory.reserve(Integer.MAX_VALUE);
        blocks.addListener(this);
        cluster.locations().addReceiptListener(this);
    }

    @Override
    public void onBlockClosed(long blockId, int[] memberNodeIndexes) {
        if (isWitnessing()) {
            setWitnessedCount(blockId, blocks.getReplication(blockId));
            replayedMembersByBlockId.remove(blockId);
            setAwaitedNodes(blockId, memberNodeIndexes, cluster.nowNanos());
        } else {
            setWitnessedCount(blockId, 0);
            receiptsByBlockId.remove(blockId);
            replayedMembersByBlockId.put(blockId, memberNodeIndexes);
            if (sweepTimer == null) {
                sweepTimer = cluster.applyLoop().scheduleRepeating(SWEEP_INTERVAL, this::sweepReplayedMembers);
            }
        }
    }

    @Override
    public void onReplicationChanged(long blockId, int oldReplication, int newReplication) {
        if (newReplication < oldReplication) {
            setWitnessedCount(blockId, Math.min(getWitnessedCount(blockId), newReplication));
        } else if (isWitnessing()) {
            int knownCount =
                    Math.max(getWitnessedCount(blockId), cluster.locations().getCurrentNodes(blockId).length);
            setWitnessedCount(blockId, Math.min(knownCount, oldReplication) + newReplication - oldReplication);
        }
    }

    @Override
    public void onBlockDeleted(long blockId) {
        replayedMembersByBlockId.remove(blockId);
        receiptsByBlockId.remove(blockId);
    }

    @Override
    public void onCurrentReplicaLost(long blockId, int volumeIndex) {
        int remainingCount = cluster.locations().getCurrentNodes(blockId).length;
        if (cluster.isClosed(blockId) && remainingCount < blocks.getReplication(blockId)) {
            setWitnessedCount(blockId, Math.max(getWitnessedCount(blockId), remainingCount + 1));
            lossWitnessed.setRelease(true);
        }
    }

    /** A trim proves that the block had its target, possibly on a node that this server has not heard from. */
    @Override
    public void onCurrentReplicaRemoved(long blockId) {
        int remainingCount = cluster.locations().getCurrentNodes(blockId).length;
        if (cluster.isClosed(blockId) && remainingCount < blocks.getReplication(blockId)) {
            setWitnessedCount(blockId, Math.min(getWitnessedCount(blockId), remainingCount));
            lossWitnessed.setRelease(true);
        }
    }

    @Override
    public void onReplicaChanged(long blockId) {
        int[] _ = getAwaitedNodes(blockId);
    }

    @Override
    public void close() {
        stopSweep();
        blocks.removeListener(this);
        cluster.locations().removeReceiptListener(this);
    }

    int getWitnessedCount(long blockId) {
        return Byte.toUnsignedInt(witnessedCounts.get(ValueLayout.JAVA_BYTE, BlockId.getSlot(blockId)));
    }

    /** Returns the number of blocks for which some node's incremental report is, or may become, awaited. */
    int getTrackedBlockCount() {
        return receiptsByBlockId.size() + replayedMembersByBlockId.size();
    }

    /** Returns whether a block has fallen below its target since the last call. */
    boolean pollLossWitnessed() {
        return lossWitnessed.getAndSet(false);
    }

    /** Returns the block's awaited nodes, after dropping those that have reported or are lost. */
    int[] getAwaitedNodes(long blockId) {
        awaitReplayedMembers(blockId);
        AwaitedReceipts receipts = receiptsByBlockId.get(blockId);
        return receipts == null ? NO_NODES : setAwaitedNodes(blockId, receipts.nodeIndexes(), receipts.sinceNanos());
    }

    void addAwaitedNode(long blockId, int nodeIndex) {
        IntArrayList nodeIndexes = new IntArrayList(getAwaitedNodes(blockId));
        nodeIndexes.add(nodeIndex);
        receiptsByBlockId.remove(blockId);
        setAwaitedNodes(blockId, nodeIndexes.toIntArray(), cluster.nowNanos());
    }

    /** Records that the node has said that it has no current replica. */
    void removeAwaitedNode(long blockId, int nodeIndex) {
        int[] others = Arrays.stream(getAwaitedNodes(blockId))
                .filter(other -> other != nodeIndex)
                .toArray();
        receiptsByBlockId.remove(blockId);
        setAwaitedNodes(blockId, others, cluster.nowNanos());
    }

    /** Returns up to {@code maxCount} blocks that have awaited incremental reports for {@code age}, and restarts their wait. */
    LongList pollOverdueBlocks(Duration age, int maxCount) {
        long nowNanos = cluster.nowNanos();
        LongList blockIds = new LongArrayList();
        while (!receiptsByBlockId.isEmpty() && blockIds.size() < maxCount) {
            long blockId = receiptsByBlockId.firstLongKey();
            if (nowNanos - receiptsByBlockId.get(blockId).sinceNanos() < age.toNanos()) {
                break;
            }
            setAwaitedNodes(blockId, receiptsByBlockId.removeFirst().nodeIndexes(), nowNanos);
            blockIds.add(blockId);
        }
        return blockIds;
    }

    /** A record that is replayed during startup can be old, and its block repaired on a node that has not reported. */
    private boolean isWitnessing() {
        return cluster.safeMode().getStartupPhase() == SafeModeStatus.StartupPhase.FINISHED;
    }

    /**
     * A snapshot can be older than a replayed close even if it is applied later, so a member is awaited once it has reported.
     * Until then it is unaccounted for, and the proven deficit allows for it.
     */
    private void awaitReplayedMembers(long blockId) {
        int[] members = replayedMembersByBlockId.remove(blockId);
        if (members == null) {
            return;
        }
        AwaitedReceipts receipts = receiptsByBlockId.get(blockId);
        IntArrayList awaitedNodes = new IntArrayList(receipts == null ? NO_NODES : receipts.nodeIndexes());
        IntArrayList unreportedNodes = new IntArrayList();
        for (int nodeIndex : members) {
            if (hasReportedVolume(nodeIndex)) {
                awaitedNodes.add(nodeIndex);
            } else if (!cluster.roster().isLost(nodeIndex)) {
                unreportedNodes.add(nodeIndex);
            }
        }
        if (!unreportedNodes.isEmpty()) {
            replayedMembersByBlockId.put(blockId, unreportedNodes.toIntArray());
        }
        setAwaitedNodes(
                blockId, awaitedNodes.toIntArray(), receipts == null ? cluster.nowNanos() : receipts.sinceNanos());
    }

    /** Nothing else visits a healthy block, so its entry would stay until the block is deleted. */
    private void sweepReplayedMembers() {
        for (int count = Math.min(MAX_BLOCKS_PER_SWEEP, replayedMembersByBlockId.size()); count > 0; count--) {
            awaitReplayedMembers(replayedMembersByBlockId.firstLongKey());
        }
        if (replayedMembersByBlockId.isEmpty()) {
            replayedMembersByBlockId.trim();
            stopSweep();
        }
    }

    private void stopSweep() {
        if (sweepTimer != null) {
            sweepTimer.cancel();
            sweepTimer = null;
        }
    }

    private boolean hasReportedVolume(int nodeIndex) {
        return cluster.roster()
                .getNode(nodeIndex)
                .volumeIndexes()
                .intStream()
                .anyMatch(volumeIndex ->
                        cluster.accounting().getReportState(volumeIndex) != VolumeAccounting.ReportState.UNREPORTED);
    }

    private int[] setAwaitedNodes(long blockId, int[] candidates, long sinceNanos) {
        IntList currentNodes = IntList.of(cluster.locations().getCurrentNodes(blockId));
        IntArrayList awaitedNodes = new IntArrayList(0);
        if (cluster.isClosed(blockId)) {
            for (int nodeIndex : candidates) {
                if (!currentNodes.contains(nodeIndex) && !cluster.roster().isLost(nodeIndex)) {
                    awaitedNodes.add(nodeIndex);
                }
            }
        }
        if (awaitedNodes.isEmpty()) {
            receiptsByBlockId.remove(blockId);
            return NO_NODES;
        }
        int[] nodeIndexes = awaitedNodes.toIntArray();
        receiptsByBlockId.put(blockId, new AwaitedReceipts(nodeIndexes, sinceNanos));
        return nodeIndexes;
    }

    /** Writes only a change, so that pages of blocks with no history are never touched. */
    private void setWitnessedCount(long blockId, int count) {
        if (getWitnessedCount(blockId) != count) {
            witnessedCounts.set(
                    ValueLayout.JAVA_BYTE, BlockId.getSlot(blockId), (byte) Math.min(count, MAX_WITNESSED_COUNT));
        }
    }
}

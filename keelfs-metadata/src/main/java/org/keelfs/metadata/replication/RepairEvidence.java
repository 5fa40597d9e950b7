package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.BlockId;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.metadata.block.BlockListener;
import org.keelfs.metadata.block.BlockReportListener;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.block.DistinctIntList;
import org.keelfs.metadata.membership.RosterListener;
import org.keelfs.metadata.membership.VolumeAccounting;
import org.keelfs.metadata.proto.CopyTargets;
import org.keelfs.metadata.proto.HolderDigests;
import org.keelfs.metadata.safemode.SafeModeStatus;
import org.keelfs.metadata.table.TableMemory;

/**
 * What this server has seen happen to blocks, in any role, so that a promoted standby knows it too. It is soft state.
 *
 * <p>An <b>awaited node</b> has probably stored a replica that it has not reported yet. Nothing is copied on its account
 * (I8).
 *
 * <p>The queries about open blocks and the two calls about replicas are thread-safe; the rest runs on the apply thread.
 */
public final class RepairEvidence implements BlockListener, BlockReportListener, RosterListener, AutoCloseable {
    private static final Duration SWEEP_INTERVAL = Duration.ofMillis(20);
    private static final int MAX_BLOCKS_PER_SWEEP = 200;

    /** Only a standby lets an awaited node reach this age, because the active server polls for overdue ones. */
    private static final Duration SWEEP_AGE = Duration.ofSeconds(30);

    /** A closed block as an append found it. */
    private record ReopenedBlock(ReplicaVersion version, IntList awaitedNodes) {}

    private final ClusterView cluster;
    private final BlockTable blocks;

    /** The open blocks that have lost a replica. */
    private final SlotSet slotsWithLostReplica;

    /** The open blocks whose pipeline was chosen after this server's start. */
    private final SlotSet slotsOpenedAfterStart;

    private final PendingDeletions pendingDeletions;
    private final ReplicaBoundTracker bounds;

    /** The closed blocks whose journaled holder digest may differ from the computed one. */
    private final SlotSet outdatedSlots;

    private final AtomicBoolean lossWitnessed = new AtomicBoolean();
    private final Map<Long, ReopenedBlock> reopenedBlocksById = new HashMap<>();

    /** The nodes whose replica an append without a new stamp has outdated before its report. A seal can make it current again. */
    private final BlockNodeQueue shorterReplicas;

    private final QueuedSlots queuedSlots;
    private final BlockNodeQueue awaitedNodes;

    /** The members of the closes that were replayed during startup, until they are awaited. */
    private final BlockNodeQueue replayedMembers;

    private @Nullable Cancellable sweepTimer;
    private boolean active;

    /** Starts listening. Call it before any other report listener of this package is added. */
    public RepairEvidence(ClusterView cluster, TableMemory memory) {
        this.cluster = cluster;
        blocks = cluster.blocks();
        slotsWithLostReplica = new SlotSet(memory);
        slotsOpenedAfterStart = new SlotSet(memory);
        pendingDeletions = new PendingDeletions(cluster);
        outdatedSlots = new SlotSet(memory);
        queuedSlots = new QueuedSlots(memory);
        awaitedNodes = new BlockNodeQueue(memory, "awaited-nodes");
        replayedMembers = new BlockNodeQueue(memory, "replayed-members");
        shorterReplicas = new BlockNodeQueue(memory, "shorter-replicas");
        bounds = new ReplicaBoundTracker(cluster, memory);
        blocks.addListener(bounds);
        cluster.roster().addListener(bounds);
        blocks.addListener(this);
        cluster.roster().addListener(this);
        cluster.locations().addBlockReportListener(this);
    }

    @Override
    public void onBlockReopening(long blockId) {
        reopenedBlocksById.put(
                blockId, new ReopenedBlock(cluster.getVersion(blockId), new IntArrayList(getAwaitedNodes(blockId))));
    }

    @Override
    public void onPipelineChanged(long blockId, int[] memberNodeIndexes) {
        saveForUndo(blockId);
        if (isStarted()) {
            slotsOpenedAfterStart.add(BlockId.getSlot(blockId));
        }
    }

    @Override
    public void onBlockClosed(long blockId, int[] memberNodeIndexes) {
        saveForUndo(blockId);
        forgetBlock(blockId);
        boolean started = isStarted();
        IntPredicate isResolved = started ? createResolvedFilter(blockId) : _ -> false;
        for (int nodeIndex : memberNodeIndexes) {
            if (!isResolved.test(nodeIndex)) {
                addNode(started ? awaitedNodes : replayedMembers, blockId, nodeIndex);
            }
        }
        ReopenedBlock reopened = reopenedBlocksById.remove(blockId);
        if (reopened != null && reopened.version().equals(cluster.getVersion(blockId))) {
            // An append that changes neither stamp nor length leaves the replicas outside its pipeline current.
            reopened.awaitedNodes().forEach((int nodeIndex) -> addAwaitedNode(blockId, nodeIndex));
        } else if (reopened != null && reopened.version().getGenerationStamp() == blocks.getStamp(blockId)) {
            reopened.awaitedNodes().forEach((int nodeIndex) -> addShorterReplica(blockId, nodeIndex));
        } else {
            // No seal can make a replica with an earlier stamp current.
            shorterReplicas.removeBlock(blockId);
        }
        if (blocks.isSealed(blockId)) {
            onPrefixSealed(blockId);
        }
    }

    @Override
    public void onPrefixSealed(long blockId) {
        Arrays.stream(shorterReplicas.getNodes(blockId)).forEach(nodeIndex -> addAwaitedNode(blockId, nodeIndex));
        shorterReplicas.removeBlock(blockId);
    }

    @Override
    public void onBlockDeleted(long blockId) {
        reopenedBlocksById.remove(blockId);
        shorterReplicas.removeBlock(blockId);
        saveForUndo(blockId);
        forgetBlock(blockId);
    }

    @Override
    public void onCurrentReplicaLost(long blockId) {
        if (!blocks.exists(blockId)) {
            return;
        }
        if (blocks.isOpen(blockId)) {
            slotsWithLostReplica.add(BlockId.getSlot(blockId));
            lossWitnessed.setRelease(true);
        } else if (!lossWitnessed.getAcquire() && countReplicas(blockId) < blocks.getReplication(blockId)) {
            lossWitnessed.setRelease(true);
        }
    }

    /** The active server follows its own copies in {@link CopyScheduler}. */
    @Override
    public void onCopyTargetsChanged(CopyTargets targets) {
        if (!active) {
            targets.getFailedList().forEach(target -> removeAwaitedNode(target.getBlockId(), target.getNodeIndex()));
            targets.getOrderedList().forEach(target -> removeAwaitedNodes(target.getBlockId()));
        }
    }

    @Override
    public void onHolderDigestsChanged(HolderDigests digests) {
        for (int index = 0; index < digests.getBlockIdsCount() && !active; index++) {
            removeAwaitedNodes(digests.getBlockIds(index));
        }
    }

    @Override
    public void onReplicaChanged(long blockId) {
        int[] _ = getAwaitedNodes(blockId);
        if (shorterReplicas.size() > 0) {
            int[] _ = getNodesWithShorterReplica(blockId);
        }
    }

    @Override
    public void close() {
        stopSweep();
        blocks.removeListener(bounds);
        blocks.removeListener(this);
        cluster.locations().removeBlockReportListener(this);
    }

    /** Returns the nodes whose replica of the block a delete order may still remove. Thread-safe. */
    public IntList getDeletingNodes(long blockId) {
        return pendingDeletions.getNodes(blockId);
    }

    /** Returns whether a node has probably stored a replica of the closed block that it has not reported yet. */
    public boolean hasAwaitedNode(long blockId) {
        cluster.applyLoop().assertInEventLoop();
        return getAwaitedNodes(blockId).length > 0;
    }

    PendingDeletions getPendingDeletions() {
        return pendingDeletions;
    }

    SlotSet getOutdatedSlots() {
        return outdatedSlots;
    }

    void setActive(boolean active) {
        this.active = active;
        bounds.setActive(active);
    }

    ReplicaBoundTracker getBounds() {
        return bounds;
    }

    QueuedSlots getQueuedSlots() {
        return queuedSlots;
    }

    boolean wasOpenedBeforeStart(long blockId) {
        return !slotsOpenedAfterStart.contains(BlockId.getSlot(blockId)) && !hasLostReplicaWhileOpen(blockId);
    }

    boolean hasLostReplicaWhileOpen(long blockId) {
        return slotsWithLostReplica.contains(BlockId.getSlot(blockId));
    }

    /** Returns the number of replicas whose report is, or may become, awaited. */
    int getTrackedReplicaCount() {
        return awaitedNodes.size() + replayedMembers.size();
    }

    /** Returns whether the node may hold a replica of a closed block that it has not reported. */
    boolean isAwaited(int nodeIndex) {
        return awaitedNodes.containsNode(nodeIndex) || replayedMembers.containsNode(nodeIndex);
    }

    /** Returns whether a block has fallen below its target since the last call. */
    boolean pollLossWitnessed() {
        return lossWitnessed.getAndSet(false);
    }

    /** Returns the block's awaited nodes, after dropping those that have reported or are lost. */
    int[] getAwaitedNodes(long blockId) {
        awaitReplayedMembers(blockId);
        int[] nodeIndexes = awaitedNodes.getNodes(blockId);
        if (nodeIndexes.length == 0) {
            return nodeIndexes;
        }
        awaitedNodes.removeIf(blockId, createResolvedFilter(blockId));
        return awaitedNodes.getNodes(blockId);
    }

    /** The wait for a replica of an open block begins at its close, if the append has changed nothing. */
    void addAwaitedNode(long blockId, int nodeIndex) {
        if (blocks.exists(blockId) && blocks.isOpen(blockId)) {
            reopenedBlocksById
                    .computeIfAbsent(blockId, _ -> new ReopenedBlock(cluster.getVersion(blockId), new IntArrayList()))
                    .awaitedNodes()
                    .add(nodeIndex);
        } else if (!createResolvedFilter(blockId).test(nodeIndex)) {
            addNode(awaitedNodes, blockId, nodeIndex);
        }
    }

    /** Records that the node has probably stored a shorter replica with the block's stamp. */
    void addShorterReplica(long blockId, int nodeIndex) {
        if (!hasReportedFinalizedReplica(blockId, nodeIndex)) {
            shorterReplicas.addLast(blockId, nodeIndex, cluster.nowNanos());
        }
    }

    /** Returns the nodes that may have an unreported shorter replica, after dropping those that have reported it or are lost. */
    int[] getNodesWithShorterReplica(long blockId) {
        shorterReplicas.removeIf(
                blockId, nodeIndex -> hasReportedFinalizedReplica(blockId, nodeIndex) || isLost(nodeIndex));
        return shorterReplicas.getNodes(blockId);
    }

    /** Records that the node has said that it has no replica at all. */
    void removeShorterReplica(long blockId, int nodeIndex) {
        shorterReplicas.removeIf(blockId, other -> other == nodeIndex);
    }

    boolean hasUnreportedShorterReplica(long blockId) {
        return shorterReplicas.getNodes(blockId).length > 0;
    }

    /** Records that the node has said that it has no current replica. */
    void removeAwaitedNode(long blockId, int nodeIndex) {
        awaitedNodes.removeIf(blockId, other -> other == nodeIndex);
        replayedMembers.removeIf(blockId, other -> other == nodeIndex);
    }

    /** Returns up to {@code maxCount} blocks that have awaited a node for {@code age}, and restarts their wait. */
    LongList pollOverdueBlocks(Duration age, int maxCount) {
        return pollOverdueBlocks(awaitedNodes, this::getAwaitedNodes, age, maxCount);
    }

    /** Like {@link #pollOverdueBlocks(Duration, int)}, for the unreported shorter replicas. */
    LongList pollBlocksWithShorterReplica(Duration age, int maxCount) {
        return pollOverdueBlocks(shorterReplicas, this::getNodesWithShorterReplica, age, maxCount);
    }

    private LongList pollOverdueBlocks(
            BlockNodeQueue queue, LongFunction<int[]> remainingNodes, Duration age, int maxCount) {
        long nowNanos = cluster.nowNanos();
        LongList blockIds = new LongArrayList();
        while (queue.size() > 0
                && blockIds.size() < maxCount
                && nowNanos - queue.getFirstInsertionNanos() >= age.toNanos()) {
            long blockId = queue.getFirstBlockId();
            for (int nodeIndex : remainingNodes.apply(blockId)) {
                queue.addLast(blockId, nodeIndex, nowNanos);
            }
            blockIds.add(blockId);
        }
        return blockIds;
    }

    /**
     * Another server's digest makes these entries needless: it names the nodes that are still awaited, and after a promotion the
     * barrier settles them.
     */
    private void removeAwaitedNodes(long blockId) {
        awaitedNodes.removeBlock(blockId);
        replayedMembers.removeBlock(blockId);
    }

    /** Returns whether the startup safe mode has ended. */
    private boolean isStarted() {
        return cluster.safeMode().getStartupPhase() == SafeModeStatus.StartupPhase.FINISHED;
    }

    /** Returns the number of current replicas that count toward the block's target. */
    private int countReplicas(long blockId) {
        int count = 0;
        for (int nodeIndex : cluster.locations().getCurrentNodes(blockId)) {
            count += BlockAssessment.isLeaving(cluster.roster().getNode(nodeIndex)) ? 0 : 1;
        }
        return count;
    }

    /**
     * A full report can be older than a replayed close even if it is applied later, so a member is awaited once it has
     * reported. Until then it is unaccounted for, and may hold one of the unreported replicas.
     */
    private void awaitReplayedMembers(long blockId) {
        int[] members = replayedMembers.getNodes(blockId);
        if (members.length == 0) {
            return;
        }
        replayedMembers.removeBlock(blockId);
        IntPredicate isResolved = createResolvedFilter(blockId);
        for (int nodeIndex : members) {
            if (!isResolved.test(nodeIndex)) {
                addNode(hasReportedVolume(nodeIndex) ? awaitedNodes : replayedMembers, blockId, nodeIndex);
            }
        }
    }

    private void addNode(BlockNodeQueue queue, long blockId, int nodeIndex) {
        queue.addLast(blockId, nodeIndex, cluster.nowNanos());
        if (sweepTimer == null) {
            sweepTimer = cluster.applyLoop().scheduleRepeating(SWEEP_INTERVAL, this::sweepResolvedNodes);
        }
    }

    /** The entries of a full report cause no event, so their nodes would stay awaited until the block is deleted. */
    private void sweepResolvedNodes() {
        for (int count = Math.min(MAX_BLOCKS_PER_SWEEP, replayedMembers.size());
                count > 0 && replayedMembers.size() > 0;
                count--) {
            awaitReplayedMembers(replayedMembers.getFirstBlockId());
        }
        LongList _ = pollOverdueBlocks(SWEEP_AGE, MAX_BLOCKS_PER_SWEEP);
        if (getTrackedReplicaCount() == 0) {
            stopSweep();
        }
    }

    private void stopSweep() {
        if (sweepTimer != null) {
            sweepTimer.cancel();
            sweepTimer = null;
        }
    }

    private boolean hasReportedFinalizedReplica(long blockId, int nodeIndex) {
        return cluster.locations().getReplicas(blockId).stream()
                .anyMatch(classified -> classified.nodeIndex() == nodeIndex
                        && classified.replica().isFinalized());
    }

    private boolean hasReportedVolume(int nodeIndex) {
        return cluster.roster()
                .hasVolume(
                        cluster.roster().getNode(nodeIndex),
                        volume -> cluster.accounting().getReportState(volume.index())
                                != VolumeAccounting.ReportState.UNREPORTED);
    }

    /** Returns the test for a node from which no report about the block is due. */
    private IntPredicate createResolvedFilter(long blockId) {
        if (!cluster.isClosed(blockId)) {
            return _ -> true;
        }
        IntList currentNodes =
                DistinctIntList.copyOf(IntList.of(cluster.locations().getCurrentNodes(blockId)));
        return nodeIndex -> currentNodes.contains(nodeIndex) || isLost(nodeIndex);
    }

    private boolean isLost(int nodeIndex) {
        return cluster.roster().isLost(nodeIndex) && !isStreaming(nodeIndex);
    }

    /** A lost node gets new replicas as soon as one volume is streaming, which is before its return is journaled. */
    private boolean isStreaming(int nodeIndex) {
        return !cluster.liveness().isSilent(nodeIndex)
                && cluster.roster()
                        .hasVolume(
                                cluster.roster().getNode(nodeIndex),
                                volume -> cluster.accounting().getReportState(volume.index())
                                        == VolumeAccounting.ReportState.STREAMING);
    }

    /** As after a reload, an undone block keeps its awaited nodes. */
    private void saveForUndo(long blockId) {
        if (blocks.getUndoLog().isRecording()) {
            int[] awaited = awaitedNodes.getNodes(blockId);
            int[] replayed = replayedMembers.getNodes(blockId);

            blocks.getUndoLog().addAction(() -> {
                forgetBlock(blockId);
                Arrays.stream(awaited).forEach(nodeIndex -> addNode(awaitedNodes, blockId, nodeIndex));
                Arrays.stream(replayed).forEach(nodeIndex -> addNode(replayedMembers, blockId, nodeIndex));
            });
        }
    }

    private void forgetBlock(long blockId) {
        removeAwaitedNodes(blockId);
        slotsOpenedAfterStart.remove(BlockId.getSlot(blockId));
        slotsWithLostReplica.remove(BlockId.getSlot(blockId));
    }
}

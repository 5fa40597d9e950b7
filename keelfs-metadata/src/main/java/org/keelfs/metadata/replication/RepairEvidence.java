package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.BlockId;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.metadata.block.BlockListener;
import org.keelfs.metadata.block.BlockReportListener;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.membership.RosterListener;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.membership.VolumeAccounting;
import org.keelfs.metadata.proto.CopyTargets;
import org.keelfs.metadata.proto.ServiceState;
import org.keelfs.metadata.safemode.SafeModeStatus;
import org.keelfs.metadata.table.TableMemory;

/**
 * What this server has seen happen to blocks, in any role, so that a promoted standby knows it too. It is soft state:
 * after a restart only the proven deficit counts.
 *
 * <p>A closed block's <b>witnessed count</b> is the number of replicas that it is known to be due: those it had before a
 * loss, its target when it was closed, or what it had plus a raise of its target. The witnessed deficit is that count
 * minus its counted replicas, so a finished copy needs no bookkeeping.
 *
 * <p>An <b>awaited node</b> has probably stored a replica that it has not reported yet. Nothing is copied on its account
 * (I8).
 *
 * <p>{@link #getWitnessedCount}, {@link #hasLostReplicaWhileOpen} and the two calls about current replicas are
 * thread-safe; the rest runs on the apply thread.
 */
public final class RepairEvidence implements BlockListener, BlockReportListener, RosterListener, AutoCloseable {
    private static final int MAX_WITNESSED_COUNT = 254;

    /** Takes the place of the witnessed count of an open block that has lost a replica. */
    private static final byte LOST_WHILE_OPEN = -1;

    /** The same for any other open block whose pipeline was chosen after this server's start. */
    private static final byte OPENED_AFTER_START = 1;

    private static final Duration SWEEP_INTERVAL = Duration.ofMillis(20);
    private static final int MAX_BLOCKS_PER_SWEEP = 200;

    /** Only a standby lets an awaited node reach this age, because the active server polls for overdue ones. */
    private static final Duration SWEEP_AGE = Duration.ofSeconds(30);

    /** A closed block as an append found it. Nothing was known of {@code unknownCount} of its replicas. */
    private record ReopenedBlock(ReplicaVersion version, int unknownCount, int[] awaitedNodes) {}

    private final ClusterView cluster;
    private final BlockTable blocks;
    private final MemorySegment witnessedCounts;

    private final PendingDeletions pendingDeletions;
    private final UnreportedCopies unreportedCopies;
    private final AtomicBoolean lossWitnessed = new AtomicBoolean();
    private final Map<Long, ReopenedBlock> reopenedBlocksById = new HashMap<>();
    private final QueuedSlots queuedSlots;
    private final BlockNodeQueue awaitedNodes;

    /** The members of the closes that were replayed during startup, and unreported copy targets, until they are awaited. */
    private final BlockNodeQueue replayedMembers;

    private @Nullable Cancellable sweepTimer;

    /** Starts listening. Call it before any other report listener of this package is added. */
    public RepairEvidence(ClusterView cluster, TableMemory memory) {
        this.cluster = cluster;
        blocks = cluster.blocks();
        witnessedCounts = memory.reserve(Integer.MAX_VALUE);
        pendingDeletions = new PendingDeletions(cluster);
        unreportedCopies = new UnreportedCopies(cluster, memory);
        cluster.roster().addListener(unreportedCopies);
        queuedSlots = new QueuedSlots(memory);
        awaitedNodes = new BlockNodeQueue(memory, "awaited-nodes");
        replayedMembers = new BlockNodeQueue(memory, "replayed-members");
        blocks.addListener(this);
        cluster.roster().addListener(this);
        cluster.locations().addBlockReportListener(this);
    }

    @Override
    public void onBlockReopening(long blockId) {
        int knownCount = Math.max(getWitnessedCount(blockId), countReplicas(blockId));
        int unknownCount = Math.max(0, blocks.getReplication(blockId) - knownCount);
        reopenedBlocksById.put(
                blockId, new ReopenedBlock(cluster.getVersion(blockId), unknownCount, getAwaitedNodes(blockId)));
    }

    @Override
    public void onPipelineChanged(long blockId, int[] memberNodeIndexes) {
        saveForUndo(blockId);
        if (isWitnessing() && !hasLostReplicaWhileOpen(blockId)) {
            setWitnessedCount(blockId, OPENED_AFTER_START);
        }
    }

    @Override
    public void onBlockClosed(long blockId, int[] memberNodeIndexes) {
        saveForUndo(blockId);
        removeNodes(blockId);

        boolean witnessing = isWitnessing();
        // A pipeline from a checkpoint may belong to an empty append, which leaves the replicas outside it current.
        int maxCount = wasOpenedBeforeStart(blockId) && !reopenedBlocksById.containsKey(blockId)
                ? memberNodeIndexes.length
                : Integer.MAX_VALUE;
        setWitnessedCount(blockId, witnessing ? Math.min(blocks.getReplication(blockId), maxCount) : 0);
        IntPredicate isResolved = witnessing ? createResolvedFilter(blockId) : _ -> false;
        for (int nodeIndex : memberNodeIndexes) {
            if (!isResolved.test(nodeIndex)) {
                addNode(witnessing ? awaitedNodes : replayedMembers, blockId, nodeIndex);
            }
        }
        restoreEvidenceIfUnchanged(blockId);
    }

    /** An append that changes neither stamp nor length leaves the replicas outside its pipeline current. */
    private void restoreEvidenceIfUnchanged(long blockId) {
        ReopenedBlock reopened = reopenedBlocksById.remove(blockId);
        if (reopened != null && reopened.version().equals(cluster.getVersion(blockId))) {
            setWitnessedCount(blockId, Math.max(0, getWitnessedCount(blockId) - reopened.unknownCount()));
            Arrays.stream(reopened.awaitedNodes()).forEach(nodeIndex -> addAwaitedNode(blockId, nodeIndex));
            unreportedCopies.recordEdit(blockId, blocks.getReplication(blockId) - countReplicas(blockId));
        } else {
            unreportedCopies.recordClose(blockId);
        }
    }

    @Override
    public void onReplicationChanged(long blockId, int oldReplication, int newReplication) {
        saveForUndo(blockId);
        if (blocks.isOpen(blockId)) {
            return;
        }
        int replicaCount = countReplicas(blockId);
        unreportedCopies.recordEdit(blockId, oldReplication - replicaCount);
        // No row records a lowering from before version 3, or an untrimmed copy.
        int loweredReplication = blocks.getLoweredReplication(blockId);
        int earlierReplication =
                loweredReplication > 0 || blocks.isOnlyOnOriginalMembers(blockId) ? loweredReplication : newReplication;
        int unreportedCount = Math.max(
                oldReplication - Math.max(getWitnessedCount(blockId), replicaCount),
                Math.min(earlierReplication - replicaCount, cluster.accounting().getUnaccountedNodeCount()));
        if (newReplication < oldReplication) {
            setWitnessedCount(blockId, Math.min(getWitnessedCount(blockId), newReplication));
        } else if (isWitnessing()) {
            setWitnessedCount(
                    blockId,
                    Math.max(Math.min(getWitnessedCount(blockId), oldReplication), newReplication - unreportedCount));
        }
    }

    @Override
    public void onBlockDeleted(long blockId) {
        reopenedBlocksById.remove(blockId);
        saveForUndo(blockId);
        removeNodes(blockId);
        setWitnessedCount(blockId, 0);
    }

    /** The replica of a decommissioned node has been replaced already, possibly on a node that has not reported. */
    @Override
    public void onCurrentReplicaLost(long blockId, int volumeIndex) {
        if (!blocks.exists(blockId)) {
            return;
        }
        if (blocks.isOpen(blockId)) {
            witnessedCounts.set(ValueLayout.JAVA_BYTE, BlockId.getSlot(blockId), LOST_WHILE_OPEN);
            lossWitnessed.setRelease(true);
            return;
        }
        int remainingCount = countReplicas(blockId);
        if (remainingCount < blocks.getReplication(blockId)) {
            RosterNode node = cluster.roster().getNode(cluster.roster().getNodeIndexOfVolume(volumeIndex));
            unreportedCopies.recordLoss(blockId, volumeIndex, blocks.getReplication(blockId) - remainingCount - 1);
            if (node.serviceState() != ServiceState.DECOMMISSIONED) {
                setWitnessedCount(blockId, Math.max(getWitnessedCount(blockId), remainingCount + 1));
            }
            lossWitnessed.setRelease(true);
        }
    }

    /**
     * Another server's trim proves that the block had its target, possibly on a node that this one has not heard from. Any
     * other removal is a loss.
     */
    @Override
    public void onCurrentReplicaRemoved(long blockId, int volumeIndex) {
        int nodeIndex = cluster.roster().getNodeIndexOfVolume(volumeIndex);
        if (blocks.exists(blockId)
                && (blocks.isOpen(blockId)
                        || (!unreportedCopies.mayBeTrimmedByAnotherServer(blockId, nodeIndex)
                                && !IntList.of(cluster.locations().getCurrentNodes(blockId))
                                        .contains(nodeIndex)))) {
            onCurrentReplicaLost(blockId, volumeIndex);
            return;
        }
        int remainingCount = countReplicas(blockId);
        if (cluster.isClosed(blockId) && remainingCount < blocks.getReplication(blockId)) {
            unreportedCopies.recordTrim(blockId, volumeIndex, blocks.getReplication(blockId) - remainingCount - 1);
            setWitnessedCount(blockId, Math.min(getWitnessedCount(blockId), remainingCount));
            lossWitnessed.setRelease(true);
        }
    }

    /** The active server follows its own copies in {@link CopyScheduler}. */
    @Override
    public void onCopyTargetsChanged(CopyTargets targets) {
        if (!unreportedCopies.isActive()) {
            targets.getFailedList().forEach(target -> removeAwaitedNode(target.getBlockId(), target.getNodeIndex()));
            targets.getOrderedList().forEach(target -> awaitCopy(target.getBlockId(), target.getNodeIndex()));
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

    UnreportedCopies getUnreportedCopies() {
        return unreportedCopies;
    }

    QueuedSlots getQueuedSlots() {
        return queuedSlots;
    }

    int getWitnessedCount(long blockId) {
        return Byte.toUnsignedInt(witnessedCounts.get(ValueLayout.JAVA_BYTE, BlockId.getSlot(blockId)));
    }

    boolean wasOpenedBeforeStart(long blockId) {
        return getWitnessedCount(blockId) == 0;
    }

    boolean hasLostReplicaWhileOpen(long blockId) {
        return (byte) getWitnessedCount(blockId) == LOST_WHILE_OPEN;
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

    void addAwaitedNode(long blockId, int nodeIndex) {
        if (!createResolvedFilter(blockId).test(nodeIndex)) {
            addNode(awaitedNodes, blockId, nodeIndex);
        }
    }

    /** Records that the node has said that it has no current replica. */
    void removeAwaitedNode(long blockId, int nodeIndex) {
        awaitedNodes.removeIf(blockId, other -> other == nodeIndex);
    }

    /** Returns up to {@code maxCount} blocks that have awaited a node for {@code age}, and restarts their wait. */
    LongList pollOverdueBlocks(Duration age, int maxCount) {
        long nowNanos = cluster.nowNanos();
        LongList blockIds = new LongArrayList();
        while (awaitedNodes.size() > 0
                && blockIds.size() < maxCount
                && nowNanos - awaitedNodes.getFirstInsertionNanos() >= age.toNanos()) {
            long blockId = awaitedNodes.getFirstBlockId();
            for (int nodeIndex : getAwaitedNodes(blockId)) {
                awaitedNodes.addLast(blockId, nodeIndex, nowNanos);
            }
            blockIds.add(blockId);
        }
        return blockIds;
    }

    private void awaitCopy(long blockId, int nodeIndex) {
        if (!cluster.isClosed(blockId) || (getWitnessedCount(blockId) == 0 && !isWitnessing())) {
            return;
        }
        if (!hasReportedVolume(nodeIndex)) {
            addNode(replayedMembers, blockId, nodeIndex);
        } else if (!IntList.of(cluster.locations().getCurrentNodes(blockId)).contains(nodeIndex)) {
            addAwaitedNode(blockId, nodeIndex);
        } else if (cluster.accounting().hasUnaccountedVolume()) {
            // The report has overtaken the log, so the witnessed count may have taken the copy for an unreported
            // replica.
            setWitnessedCount(blockId, Math.max(0, getWitnessedCount(blockId) - 1));
        }
    }

    /** A record that is replayed during startup can be old, and its block repaired on a node that has not reported. */
    private boolean isWitnessing() {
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
     * reported. Until then it is unaccounted for, and the proven deficit allows for it.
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
        IntList currentNodes = IntList.of(cluster.locations().getCurrentNodes(blockId));
        return nodeIndex ->
                currentNodes.contains(nodeIndex) || (cluster.roster().isLost(nodeIndex) && !isStreaming(nodeIndex));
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

    /** As after a reload, an undone block keeps its awaited nodes and has only its proven deficit. */
    private void saveForUndo(long blockId) {
        if (blocks.getUndoLog().isRecording()) {
            int[] awaited = awaitedNodes.getNodes(blockId);
            int[] replayed = replayedMembers.getNodes(blockId);
            blocks.getUndoLog().addAction(() -> {
                removeNodes(blockId);
                setWitnessedCount(blockId, 0);
                Arrays.stream(awaited).forEach(nodeIndex -> addNode(awaitedNodes, blockId, nodeIndex));
                Arrays.stream(replayed).forEach(nodeIndex -> addNode(replayedMembers, blockId, nodeIndex));
            });
        }
    }

    private void removeNodes(long blockId) {
        awaitedNodes.removeBlock(blockId);
        replayedMembers.removeBlock(blockId);
    }

    /** Writes only a change, so that pages of blocks with no history are never touched. */
    private void setWitnessedCount(long blockId, int count) {
        if (getWitnessedCount(blockId) != count) {
            witnessedCounts.set(
                    ValueLayout.JAVA_BYTE, BlockId.getSlot(blockId), (byte) Math.min(count, MAX_WITNESSED_COUNT));
        }
    }
}

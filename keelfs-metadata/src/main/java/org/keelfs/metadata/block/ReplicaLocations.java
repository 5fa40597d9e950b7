package org.keelfs.metadata.block;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.keelfs.core.BlockId;
import org.keelfs.core.report.proto.ReplicaStatus;

/**
 * Answers where a block's replicas are and what each is worth. This is soft state, rebuilt from reports: a replica that
 * is missing here is unknown, not lost (I8).
 *
 * <p>Thread-safe. Report threads change the map at any time, so two calls can disagree, also on the apply thread. Every
 * method accepts any {@code blockId}.
 */
public final class ReplicaLocations {
    private final BlockTable blocks;
    private final BlockRows rows;
    private final ReplicaMap map;
    private final IntUnaryOperator nodeIndexByVolume;
    private final List<ReceiptListener> receiptListeners = new CopyOnWriteArrayList<>();

    public ReplicaLocations(BlockTable blocks, IntUnaryOperator nodeIndexByVolume) {
        this.blocks = blocks;
        this.nodeIndexByVolume = nodeIndexByVolume;
        rows = blocks.getRows();
        map = blocks.getReplicaMap();
    }

    public void addReceiptListener(ReceiptListener listener) {
        receiptListeners.add(listener);
    }

    public void removeReceiptListener(ReceiptListener listener) {
        receiptListeners.remove(listener);
    }

    /** Calls {@code notification} with each receipt listener. Called on the apply thread. */
    public void notifyReceiptListeners(Consumer<ReceiptListener> notification) {
        receiptListeners.forEach(notification);
    }

    /** Returns how many of {@link BlockTable#getExpectedBlockCount} have a current replica. */
    public long getCoveredBlockCount() {
        return map.getCoveredBlockCount();
    }

    /** Returns the distinct nodes that have reported a current replica. */
    public int[] getCurrentNodes(long blockId) {
        IntArrayList indexes = new IntArrayList(ReplicaMap.INLINE_COUNT);
        collectCurrentVolumes(blockId, indexes);
        int[] nodeIndexes = indexes.elements();
        int nodeCount = 0;
        for (int position = 0; position < indexes.size(); position++) {
            int nodeIndex = nodeIndexByVolume.applyAsInt(nodeIndexes[position]);
            if (!contains(nodeIndexes, nodeCount, nodeIndex)) {
                nodeIndexes[nodeCount++] = nodeIndex;
            }
        }
        return nodeCount == nodeIndexes.length ? nodeIndexes : Arrays.copyOf(nodeIndexes, nodeCount);
    }

    /**
     * Replaces the content of {@code volumeIndexes} with the volumes that hold a current replica. For a closed block
     * with no more than three replicas, all current, it neither locks nor allocates, so it suits a scan.
     */
    public void collectCurrentVolumes(long blockId, IntArrayList volumeIndexes) {
        volumeIndexes.clear();
        int slot = getMapSlot(blockId);
        long word = map.getWord(slot);
        if ((word & (ReplicaMap.OVERFLOW | ReplicaMap.LOCKED)) == 0
                && rows.getState(slot) == BlockRows.CLOSED
                && rows.getBlockId(slot) == blockId) {
            for (; word != 0; word >>>= ReplicaMap.VOLUME_BITS) {
                volumeIndexes.add(ReplicaMap.getInlineVolume(word, 0));
            }
            return;
        }
        for (JudgedReplica judged : getReplicas(blockId)) {
            if (judged.verdict() == Verdict.CURRENT) {
                volumeIndexes.add(judged.replica().volumeIndex());
            }
        }
    }

    /** Returns the number of nodes with a current, finalized replica of this stamp and length, open block or not. */
    public int countFinalizedNodes(long blockId, long stamp, long length) {
        IntArrayList nodeIndexes = new IntArrayList(ReplicaMap.INLINE_COUNT);
        for (JudgedReplica judged : getReplicas(blockId)) {
            Replica replica = judged.replica();
            if (judged.verdict() == Verdict.CURRENT
                    && replica.isFinalized()
                    && replica.stamp() == stamp
                    && replica.length() == length
                    && !nodeIndexes.contains(judged.nodeIndex())) {
                nodeIndexes.add(judged.nodeIndex());
            }
        }
        return nodeIndexes.size();
    }

    /** Returns every reported replica of the block, which may be deleted or unknown. */
    public List<JudgedReplica> getReplicas(long blockId) {
        List<JudgedReplica> replicas = getReplicasAt(getMapSlot(blockId));
        replicas.removeIf(judged -> judged.replica().blockId() != blockId);
        return replicas;
    }

    /** Returns a mutable list of the reported replicas of every block that has, had or will have {@code slot}. */
    public List<JudgedReplica> getReplicasAt(int slot) {
        List<JudgedReplica> replicas = new ArrayList<>(ReplicaMap.INLINE_COUNT + 1);
        long word = map.lock(slot);
        try {
            for (Replica replica : map.readReplicas(slot, word)) {
                replicas.add(new JudgedReplica(
                        replica, nodeIndexByVolume.applyAsInt(replica.volumeIndex()), judgeReplica(slot, replica)));
            }
        } finally {
            map.unlock(slot, word);
        }
        return replicas;
    }

    /**
     * Returns the first irregular slot in {@code [fromSlot, toSlot)}, or -1. Every slot with a replica that is not
     * current, other than a finalized replica of an open block, is irregular; so is one with more than three replicas.
     * Skipping 95 million regular slots takes about a millisecond.
     */
    public int findIrregularSlot(int fromSlot, int toSlot) {
        return map.findIrregularSlot(fromSlot, toSlot);
    }

    /** Returns the block's slot, or the unused slot 0 for an id that no block can have. */
    int getMapSlot(long blockId) {
        int slot = BlockId.getSlot(blockId);
        return slot >= 0 && slot < rows.getCapacity() ? slot : 0;
    }

    /** The verdict table. The caller holds the lock of {@code slot}. */
    Verdict judgeReplica(int slot, Replica replica) {
        long blockId = replica.blockId();
        int state = rows.getState(slot);
        if (state == BlockRows.UNUSED
                || blockId < 0
                || BlockId.getReuseCount(blockId) > rows.getReuseCount(slot)
                || !blocks.getStampCounter().isIssued(replica.stamp())) {
            return Verdict.UNKNOWN;
        }
        if (state == BlockRows.DELETED || blockId != rows.getBlockId(slot)) {
            return Verdict.OBSOLETE;
        }
        if (replica.status() == ReplicaStatus.REPLICA_STATUS_CORRUPT) {
            return Verdict.CORRUPT;
        }
        boolean current = state == BlockRows.CLOSED
                ? replica.isFinalized() && rows.matches(slot, blockId, replica.stamp(), replica.length())
                : isInPipeline(replica);
        return current ? Verdict.CURRENT : Verdict.STALE;
    }

    private boolean isInPipeline(Replica replica) {
        int[] members = blocks.getMembers(replica.blockId());
        return replica.stamp() >= blocks.getStamp(replica.blockId())
                && replica.stamp() <= blocks.getLastIssuedStamp(replica.blockId())
                && contains(members, members.length, nodeIndexByVolume.applyAsInt(replica.volumeIndex()));
    }

    private static boolean contains(int[] values, int valueCount, int value) {
        for (int index = 0; index < valueCount; index++) {
            if (values[index] == value) {
                return true;
            }
        }
        return false;
    }
}

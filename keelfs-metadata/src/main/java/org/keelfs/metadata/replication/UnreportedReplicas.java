package org.keelfs.metadata.replication;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.BlockId;
import org.keelfs.core.report.proto.ReplicaStatus;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.block.Replica;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.proto.ServiceState;
import org.keelfs.metadata.table.TableMemory;

/**
 * How many replicas of a closed block can exist without this server's knowledge (I8): the block's {@link BlockTable#getReplicaBound
 * replica bound} minus its {@link KnownHolders}. That difference rises when a known holder loses its replica, although no unreported
 * replica has appeared. So a server saves it first, as the block's <b>limit</b>, from which {@link ReplicaBoundWriter} computes
 * the new bound. A limit is soft state, and only falls until another server changes the block.
 *
 * <p>The difference is too low if the replica map has a replica that the bound excludes. So every bound is journaled with the block's
 * <b>removed nodes</b>, and their replicas count as unconfirmed until this server has those nodes' current reports. Thread-safe.
 */
final class UnreportedReplicas {
    private static final VarHandle WORD = JAVA_INT.arrayElementVarHandle().withInvokeExactBehavior();
    private static final BitSet NO_NODES = new BitSet(0);
    private static final int LIMIT_BITS = 5;
    private static final int LIMIT_MASK = (1 << (LIMIT_BITS - 1)) - 1;

    /** Set if the limit already includes an unconfirmed holder that is still in the replica map (journal/2750). */
    private static final int INCLUDES_UNCONFIRMED = LIMIT_MASK + 1;

    private static final int STATE_MASK = (1 << Short.SIZE) - 1;
    private static final int STATES_PER_WORD = Integer.SIZE / Short.SIZE;

    /** Nodes share the bits of a mask of removed nodes. That can delay a repair, and causes no copy. */
    private static final int NODE_MASK_BITS = Short.SIZE - LIMIT_BITS;

    /** The mask of removed nodes for a removal that this server has not seen. */
    static final int ALL_NODES_MASK = (1 << NODE_MASK_BITS) - 1;

    private final ClusterView cluster;

    /** 16 bits for each slot: the mask of removed nodes, {@link #INCLUDES_UNCONFIRMED}, and the limit + 1, or 0 for none. */
    private final MemorySegment states;

    /** The slots whose journaled bound may differ from the computed one. */
    private final SlotSet outdatedSlots;

    /** Null unless this server is active. */
    private volatile @Nullable BitSet answeredNodes;

    /** The nodes that have both answered and reported in this epoch. */
    private volatile BitSet confirmedNodes = NO_NODES;

    private int incarnation;

    UnreportedReplicas(ClusterView cluster, TableMemory memory) {
        this.cluster = cluster;
        states = memory.reserve((long) Short.BYTES << 31);
        outdatedSlots = new SlotSet(memory);
    }

    /** Sets snapshots of the nodes that have answered the barrier of this server's epoch, and of those that have also reported. */
    void setAnsweredNodes(BitSet newAnsweredNodes, BitSet newConfirmedNodes) {
        answeredNodes = newAnsweredNodes;
        confirmedNodes = newConfirmedNodes;
    }

    void endEpoch() {
        answeredNodes = null;
        confirmedNodes = NO_NODES;
    }

    boolean isActive() {
        return answeredNodes != null;
    }

    SlotSet getOutdatedSlots() {
        return outdatedSlots;
    }

    /** Returns the most unreported replicas that the block can have beside {@code holders}, or {@link BlockTable#UNKNOWN_BOUND}. */
    int countReplicas(long blockId, KnownHolders holders) {
        int bound = cluster.blocks().getReplicaBound(blockId);
        int state = getState(blockId);
        int limit = (state & LIMIT_MASK) - 1;
        int difference = bound == BlockTable.UNKNOWN_BOUND
                ? bound
                : Math.max(0, bound - holders.getBoundedNodes().size());
        // The other unconfirmed holders may have been bounded ones when the limit was saved.
        int addedCount = Math.max(0, holders.getUnconfirmedCount() - ((state & INCLUDES_UNCONFIRMED) == 0 ? 0 : 1));
        return limit < 0 ? difference : Math.min(limit + addedCount + holders.getUnconfirmedCorruptCount(), difference);
    }

    /** Saves {@code limit}, unless the block has a lower one. */
    void lowerLimit(long blockId, int limit) {
        lowerLimit(blockId, limit, /* includesUnconfirmed= */ false);
    }

    private void lowerLimit(long blockId, int limit, boolean includesUnconfirmed) {
        int slot = BlockId.getSlot(blockId);
        int limitBits = (limit + 1) | (includesUnconfirmed ? INCLUDES_UNCONFIRMED : 0);
        int state;
        do {
            state = getState(blockId);
            int savedLimit = (state & LIMIT_MASK) == 0 ? LIMIT_MASK : (state & LIMIT_MASK) - 1;
            if (limit >= LIMIT_MASK || limit > savedLimit || (limit == savedLimit && !includesUnconfirmed)) {
                return;
            }
        } while (!replaceState(slot, state, (state & ~(LIMIT_MASK | INCLUDES_UNCONFIRMED)) | limitBits));
    }

    /** Forgets the limit, because the block may have a replica of which this server learns nothing else. */
    void clearLimit(long blockId) {
        updateState(blockId, ~(LIMIT_MASK | INCLUDES_UNCONFIRMED), 0);
    }

    /** Forgets all about the block's earlier version. */
    void clearState(long blockId) {
        updateState(blockId, 0, 0);
    }

    /** Records that the block's bound may exclude a replica that {@code nodeIndex} has had. */
    void addRemovedNode(long blockId, int nodeIndex) {
        addRemovedNodes(blockId, getNodeMask(nodeIndex));
    }

    /** Like {@link #addRemovedNode}, for a result of {@link #getRemovedNodeMask} on any server. */
    void addRemovedNodes(long blockId, int nodeMask) {
        updateState(blockId, STATE_MASK, (nodeMask & ALL_NODES_MASK) << LIMIT_BITS);
    }

    int getRemovedNodeMask(long blockId) {
        return getState(blockId) >>> LIMIT_BITS;
    }

    /** Returns whether the block's bound may exclude a replica that the replica map has for {@code nodeIndex}. */
    boolean isRemovalPossible(long blockId, int nodeIndex) {
        return !confirmedNodes.get(nodeIndex) && (getRemovedNodeMask(blockId) & getNodeMask(nodeIndex)) != 0;
    }

    /** Forgets every limit if a restore has invalidated the bounds since the last call. Called on the apply thread. */
    void clearLimitsAfterRestore() {
        int newIncarnation = cluster.blocks().getStampCounter().getIncarnation();
        for (long index = 0;
                incarnation != newIncarnation
                        && index * STATES_PER_WORD < cluster.blocks().getSlotCount();
                index++) {
            if ((int) WORD.getVolatile(states, 0L, index) != 0) {
                WORD.setVolatile(states, 0L, index, 0);
            }
        }
        incarnation = newIncarnation;
    }

    /**
     * Saves the limit before {@code removed}, one of {@code replicas}, stops being a current or repairable replica. The slot is
     * locked, so this must not read the replica map.
     */
    void recordRemoval(Replica removed, List<Replica> replicas) {
        BitSet answered = answeredNodes;
        long blockId = removed.blockId();
        if (answered != null) {
            saveLimit(removed, replicas, answered);
            outdatedSlots.add(BlockId.getSlot(blockId));
            return;
        }
        // Only a declared loss has a position in the log, so a standby cannot order other removals against the bound.
        if (cluster.roster().getVolume(removed.volumeIndex()).isLost()) {
            saveLimit(removed, replicas, NO_NODES);
        } else {
            updateState(blockId, ~INCLUDES_UNCONFIRMED, 0);
        }
    }

    private void saveLimit(Replica removed, List<Replica> replicas, BitSet answered) {
        long blockId = removed.blockId();
        KnownHolders holders = new KnownHolders(cluster, this);
        holders.reset(blockId, answered);
        for (Replica replica : replicas) {
            holders.addReplica(replica.volumeIndex(), replica.status() == ReplicaStatus.REPLICA_STATUS_CORRUPT);
        }
        int count = countReplicas(blockId, holders);
        int removedNode = cluster.roster().getNodeIndexOfVolume(removed.volumeIndex());
        boolean keepsUnconfirmed = holders.getUnconfirmedCount() > (isRemovalPossible(blockId, removedNode) ? 1 : 0);
        updateState(blockId, ~INCLUDES_UNCONFIRMED, 0);
        lowerLimit(
                blockId, count == BlockTable.UNKNOWN_BOUND ? presumeLimit(removed, holders) : count, keepsUnconfirmed);
        addRemovedNode(blockId, removedNode);
    }

    /** A block without a bound is presumed to have had no more than its target when it loses a replica that it needs. */
    private int presumeLimit(Replica removed, KnownHolders holders) {
        int removedNode = cluster.roster().getNodeIndexOfVolume(removed.volumeIndex());
        int missingCount = cluster.blocks().getReplication(removed.blockId());
        for (int nodeIndex : holders.getBoundedNodes()) {
            RosterNode node = cluster.roster().getNode(nodeIndex);
            boolean isNeeded = nodeIndex == removedNode
                    ? node.serviceState() != ServiceState.DECOMMISSIONED
                    : !BlockAssessment.isLeaving(node);
            missingCount -= isNeeded ? 1 : 0;
        }
        return missingCount < 0 ? BlockTable.UNKNOWN_BOUND : missingCount;
    }

    private int getState(long blockId) {
        int slot = BlockId.getSlot(blockId);
        return (int) WORD.getVolatile(states, 0L, (long) slot / STATES_PER_WORD) >>> getShift(slot) & STATE_MASK;
    }

    /** Writes only a change, so that the pages of unchanged blocks take no memory. */
    private void updateState(long blockId, int keptBits, int addedBits) {
        int state;
        int newState;
        do {
            state = getState(blockId);
            newState = (state & keptBits) | addedBits;
        } while (state != newState && !replaceState(BlockId.getSlot(blockId), state, newState));
    }

    private boolean replaceState(int slot, int oldState, int newState) {
        long index = slot / STATES_PER_WORD;
        int otherStates = (int) WORD.getVolatile(states, 0L, index) & ~(STATE_MASK << getShift(slot));
        return (boolean) WORD.compareAndSet(
                states, 0L, index, otherStates | oldState << getShift(slot), otherStates | newState << getShift(slot));
    }

    private static int getShift(int slot) {
        return slot % STATES_PER_WORD * Short.SIZE;
    }

    private static int getNodeMask(int nodeIndex) {
        return 1 << (nodeIndex % NODE_MASK_BITS);
    }
}

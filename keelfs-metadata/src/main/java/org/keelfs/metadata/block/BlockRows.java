package org.keelfs.metadata.block;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import org.keelfs.core.BlockId;
import org.keelfs.core.report.ReplicaDigest;
import org.keelfs.core.report.proto.ReplicaStatus;
import org.keelfs.metadata.table.RowTable;
import org.keelfs.metadata.table.TableMemory;

/**
 * The layout of the block table. A deleted block keeps its id, stamp and length until its slot is reused.
 *
 * <pre>
 * offset  bytes  field
 *      0      8  stamp &lt;&lt; 8 | pinned stamp &lt;&lt; 7 | shorter replicas &lt;&lt; 4 | seal &lt;&lt; 3 | declared lost &lt;&lt; 2 | state
 *      8      8  replication &lt;&lt; 48 | length
 *     16      4  reuse count
 *     20      4  next slot: in the file, or in the free list
 *     24      4  owner: the file's inode slot
 *     28      4  {@link HolderDigest}, or what an earlier feature version has written:
 *                4: 1 &lt;&lt; 31 | incarnation &lt;&lt; 17 | replica bound
 *                3: original members only &lt;&lt; 16 | the highest replication from which the block was lowered
 * </pre>
 */
final class BlockRows {
    static final int UNUSED = 0;
    static final int OPEN = 1;
    static final int CLOSED = 2;
    static final int DELETED = 3;
    static final long MAX_LENGTH = (1L << 48) - 1;
    static final int ROW_BYTES = 32;

    /** A reuse count holds the incarnation above this many bits. A slot that exhausts them is retired. */
    static final int REUSE_BITS = 24;

    private static final long MAX_ROW_COUNT = 2_000_000_000L;
    private static final int STAMP_OFFSET = 0;
    private static final int LENGTH_OFFSET = 8;
    private static final int REUSE_COUNT_OFFSET = 16;
    private static final int NEXT_SLOT_OFFSET = 20;
    private static final int OWNER_OFFSET = 24;
    private static final int BOUND_OFFSET = 28;
    private static final int STAMP_SHIFT = 8;
    private static final int REPLICATION_SHIFT = 48;
    private static final int STATE_MASK = 3;
    private static final int DECLARED_LOST = 4;
    private static final int SEAL = 8;
    private static final int SHORTER_REPLICAS = 16;
    private static final int PINNED_STAMP = 128;
    private static final int STAMP_FLAGS = SEAL | SHORTER_REPLICAS | PINNED_STAMP;
    private static final int ORIGINAL_MEMBERS_ONLY = 1 << 16;
    private static final int HAS_BOUND = 1 << 31;
    private static final int BOUND_INCARNATION_SHIFT = 17;
    private static final int COUNT_MASK = 0xffff;

    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private final RowTable table;
    private final MemorySegment segment;

    BlockRows(TableMemory memory) {
        table = new RowTable(memory, "blocks", ROW_BYTES, MAX_ROW_COUNT);
        segment = table.getReadOnlySegment();
    }

    RowTable getTable() {
        return table;
    }

    int getCapacity() {
        return (int) table.getRowCapacity();
    }

    int getState(int slot) {
        return (int) table.getLong(slot, STAMP_OFFSET) & STATE_MASK;
    }

    /** Returns whether the block counts toward safe mode's threshold: it is closed and not declared lost. */
    boolean isExpected(int slot) {
        return hasExpectedState(table.getLong(slot, STAMP_OFFSET));
    }

    /** Returns whether the block {@link #isExpected} with this version. A stamp identifies its block (I6). */
    boolean isExpectedWith(int slot, long stamp, long length) {
        return (table.getLong(slot, STAMP_OFFSET) & ~STAMP_FLAGS) == (stamp << STAMP_SHIFT | CLOSED)
                && getLength(slot) == length;
    }

    long getBlockId(int slot) {
        return BlockId.of(slot, getReuseCount(slot));
    }

    int getReuseCount(int slot) {
        return table.getInt(slot, REUSE_COUNT_OFFSET);
    }

    /** Returns the incarnation that allocated the block's id. */
    int getCreatingIncarnation(int slot) {
        return getReuseCount(slot) >>> REUSE_BITS;
    }

    long getStamp(int slot) {
        return table.getLong(slot, STAMP_OFFSET) >>> STAMP_SHIFT;
    }

    long getLength(int slot) {
        return table.getLong(slot, LENGTH_OFFSET) & MAX_LENGTH;
    }

    int getReplication(int slot) {
        return (int) (table.getLong(slot, LENGTH_OFFSET) >>> REPLICATION_SHIFT);
    }

    int getHolderDigest(int slot) {
        int field = table.getInt(slot, BOUND_OFFSET);
        return HolderDigest.isDigest(field) ? field : HolderDigest.UNKNOWN;
    }

    /** Writes only a change, so that the next checkpoint has no more lines than necessary. */
    void setHolderDigest(int slot, int digest) {
        if (table.getInt(slot, BOUND_OFFSET) != digest) {
            table.putInt(slot, BOUND_OFFSET, digest);
        }
    }

    /** Returns whether nodes outside the holder digest can have a shorter replica with the block's stamp. */
    boolean hasShorterReplicasFlag(int slot) {
        return (table.getLong(slot, STAMP_OFFSET) & SHORTER_REPLICAS) != 0;
    }

    void setShorterReplicasFlag(int slot) {
        table.putLong(slot, STAMP_OFFSET, table.getLong(slot, STAMP_OFFSET) | SHORTER_REPLICAS);
    }

    /** Returns the bound that {@code incarnation} has set, or {@link BlockTable#UNKNOWN_BOUND}. */
    int getReplicaBound(int slot, int incarnation) {
        int field = table.getInt(slot, BOUND_OFFSET);
        return (field & ~COUNT_MASK) == (HAS_BOUND | incarnation << BOUND_INCARNATION_SHIFT)
                ? field & COUNT_MASK
                : BlockTable.UNKNOWN_BOUND;
    }

    /** Replaces the fields of feature version 3. A {@code bound} above 65,535 is stored as unknown. */
    void setReplicaBound(int slot, int incarnation, long bound) {
        int field = bound > COUNT_MASK ? 0 : HAS_BOUND | incarnation << BOUND_INCARNATION_SHIFT | (int) bound;
        if (table.getInt(slot, BOUND_OFFSET) != field) {
            table.putInt(slot, BOUND_OFFSET, field);
        }
    }

    boolean hasOriginalMembersFlag(int slot) {
        return (table.getInt(slot, BOUND_OFFSET) & ORIGINAL_MEMBERS_ONLY) != 0;
    }

    int getNextSlot(int slot) {
        return table.getInt(slot, NEXT_SLOT_OFFSET);
    }

    int getOwner(int slot) {
        return table.getInt(slot, OWNER_OFFSET);
    }

    /**
     * Returns the {@link ReplicaDigest} hash of the replica that the row describes. This method and the three that follow bypass
     * {@link RowTable}'s accessors, which a metadata server does not inline, because a sweep or a scan calls them for every slot.
     */
    long computeHash(int slot) {
        long position = (long) slot * ROW_BYTES;
        return ReplicaDigest.computeHash(
                BlockId.of(slot, (int) segment.get(LONG, position + REUSE_COUNT_OFFSET)),
                segment.get(LONG, position + STAMP_OFFSET) >>> STAMP_SHIFT,
                segment.get(LONG, position + LENGTH_OFFSET) & MAX_LENGTH);
    }

    boolean isExpectedInScan(int slot) {
        return hasExpectedState(segment.get(LONG, (long) slot * ROW_BYTES + STAMP_OFFSET));
    }

    int getReplicationInScan(int slot) {
        return (int) (segment.get(LONG, (long) slot * ROW_BYTES + LENGTH_OFFSET) >>> REPLICATION_SHIFT);
    }

    /** Returns the field that holds the {@link HolderDigest}, whatever it contains. */
    int getDigestFieldInScan(int slot) {
        return (int) (segment.get(LONG, (long) slot * ROW_BYTES + OWNER_OFFSET) >>> Integer.SIZE);
    }

    private static boolean hasExpectedState(long stampField) {
        return (stampField & (STATE_MASK | DECLARED_LOST)) == CLOSED;
    }

    /** Returns whether the slot has been used and has exactly this id, stamp and length. */
    boolean matches(int slot, long blockId, long stamp, long length) {
        return getStamp(slot) == stamp && stamp != 0 && getLength(slot) == length && getBlockId(slot) == blockId;
    }

    /** Returns whether {@code replica} is finalized with the slot's id, stamp and length. */
    boolean describes(int slot, Replica replica) {
        return replica.isFinalized() && matches(slot, replica.blockId(), replica.stamp(), replica.length());
    }

    /** Returns the replica on {@code volumeIndex} that the slot describes. */
    Replica createReplica(int slot, int volumeIndex) {
        return new Replica(
                volumeIndex, getBlockId(slot), getStamp(slot), getLength(slot), ReplicaStatus.REPLICA_STATUS_FINALIZED);
    }

    boolean hasSealFlag(int slot) {
        return (table.getLong(slot, STAMP_OFFSET) & SEAL) != 0;
    }

    void setSealFlag(int slot) {
        table.putLong(slot, STAMP_OFFSET, table.getLong(slot, STAMP_OFFSET) | SEAL);
    }

    boolean hasPinnedStamp(int slot) {
        return (table.getLong(slot, STAMP_OFFSET) & PINNED_STAMP) != 0;
    }

    void pinStamp(int slot) {
        table.putLong(slot, STAMP_OFFSET, table.getLong(slot, STAMP_OFFSET) | PINNED_STAMP);
    }

    /** Also withdraws a declaration of loss. A new {@code stamp} clears the other flags. */
    void setVersion(int slot, int state, long stamp, long length) {
        long flags = getStamp(slot) == stamp ? table.getLong(slot, STAMP_OFFSET) & STAMP_FLAGS : 0;
        table.putLong(slot, STAMP_OFFSET, stamp << STAMP_SHIFT | flags | state);
        setLength(slot, length);
    }

    void setLength(int slot, long length) {
        table.putLong(slot, LENGTH_OFFSET, (long) getReplication(slot) << REPLICATION_SHIFT | length);
    }

    void setDeclaredLost(int slot) {
        table.putLong(slot, STAMP_OFFSET, table.getLong(slot, STAMP_OFFSET) | DECLARED_LOST);
    }

    void setReplication(int slot, int replication) {
        table.putLong(slot, LENGTH_OFFSET, (long) replication << REPLICATION_SHIFT | getLength(slot));
    }

    void setReuseCount(int slot, int reuseCount) {
        table.putInt(slot, REUSE_COUNT_OFFSET, reuseCount);
    }

    void setNextSlot(int slot, int nextSlot) {
        table.putInt(slot, NEXT_SLOT_OFFSET, nextSlot);
    }

    void setOwner(int slot, int ownerInodeSlot) {
        table.putInt(slot, OWNER_OFFSET, ownerInodeSlot);
    }
}

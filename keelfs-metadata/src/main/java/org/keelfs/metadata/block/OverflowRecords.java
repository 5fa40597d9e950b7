package org.keelfs.metadata.block;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import org.keelfs.core.report.proto.ReplicaStatus;
import org.keelfs.metadata.table.TableMemory;

/**
 * The off-heap replica lists of the slots whose replicas do not fit into their word. A record is a sequence of entries,
 * padded with zeros. A replica that the slot's row describes has status code 0, and only the first field.
 *
 * <pre>
 * offset  bytes  field
 *      0      4  status code &lt;&lt; 20 | volume index + 1
 *      4      8  block id
 *     12      8  stamp
 *     20      8  length
 * </pre>
 *
 * <p>A writer holds the slot's lock. A reader that does not can get wrong values, but stays within the record.
 */
final class OverflowRecords {
    private static final int SHORT_ENTRY_BYTES = 4;
    private static final int FULL_ENTRY_BYTES = 28;
    private static final int BLOCK_ID_OFFSET = 4;
    private static final int STAMP_OFFSET = 12;
    private static final int LENGTH_OFFSET = 20;
    private static final ReplicaStatus[] STATUSES = ReplicaStatus.values();

    private final BlockRows rows;
    private final OverflowAllocator allocator;
    private final MemorySegment memory;

    OverflowRecords(TableMemory tableMemory, BlockRows rows) {
        this.rows = rows;
        allocator = new OverflowAllocator(tableMemory);
        memory = allocator.getMemory();
    }

    long getUsedBytes() {
        return allocator.getUsedBytes();
    }

    /** Returns the handle of an empty record. It has room for the block's target, so that reports need not move it. */
    long allocateRecord(int slot, int matchingCount, int otherCount) {
        long byteCount = (long) matchingCount * SHORT_ENTRY_BYTES + (long) otherCount * FULL_ENTRY_BYTES;
        return allocator.allocateRecord(
                slot, Math.max(byteCount, (long) rows.getReplication(slot) * SHORT_ENTRY_BYTES));
    }

    void freeRecord(int slot, long handle) {
        allocator.freeRecord(slot, handle);
    }

    /** Fills an empty record. */
    void writeReplicas(int slot, long handle, List<Replica> replicas) {
        long position = OverflowAllocator.getPosition(handle);
        for (Replica replica : replicas) {
            int statusCode = rows.describes(slot, replica) ? 0 : Arrays.binarySearch(STATUSES, replica.status()) + 1;
            int header = statusCode << ReplicaMap.VOLUME_BITS | (replica.volumeIndex() + 1);
            memory.set(JAVA_INT, position, header);
            if (statusCode != 0) {
                memory.set(JAVA_LONG_UNALIGNED, position + BLOCK_ID_OFFSET, replica.blockId());
                memory.set(JAVA_LONG_UNALIGNED, position + STAMP_OFFSET, replica.stamp());
                memory.set(JAVA_LONG_UNALIGNED, position + LENGTH_OFFSET, replica.length());
            }
            position += getEntryBytes(header);
        }
    }

    void readReplicas(int slot, long handle, List<Replica> replicas) {
        long position = OverflowAllocator.getPosition(handle);
        long endPosition = position + OverflowAllocator.getByteCount(handle);
        for (int header; (header = readHeader(position, endPosition)) != 0; position += getEntryBytes(header)) {
            int volumeIndex = (header & ReplicaMap.VOLUME_MASK) - 1;
            int statusCode = Math.min(header >>> ReplicaMap.VOLUME_BITS, STATUSES.length);
            replicas.add(
                    statusCode == 0
                            ? rows.createReplica(slot, volumeIndex)
                            : new Replica(
                                    volumeIndex,
                                    memory.get(JAVA_LONG_UNALIGNED, position + BLOCK_ID_OFFSET),
                                    memory.get(JAVA_LONG_UNALIGNED, position + STAMP_OFFSET),
                                    memory.get(JAVA_LONG_UNALIGNED, position + LENGTH_OFFSET),
                                    STATUSES[statusCode - 1]));
        }
    }

    /** Adds the volumes of the replicas that the row describes to {@code volumeIndexes}. */
    void collectMatchingVolumes(long handle, IntArrayList volumeIndexes) {
        long position = OverflowAllocator.getPosition(handle);
        long endPosition = position + OverflowAllocator.getByteCount(handle);
        for (int header; (header = readHeader(position, endPosition)) != 0; position += getEntryBytes(header)) {
            if (getEntryBytes(header) == SHORT_ENTRY_BYTES) {
                volumeIndexes.add(header - 1);
            }
        }
    }

    /**
     * Searches a record of short entries. Returns the position of the volume's entry, or else of the first unused one, or
     * -1 if the record is full.
     */
    long findShortEntry(long handle, int volumeIndex) {
        long position = OverflowAllocator.getPosition(handle);
        for (long endPosition = position + OverflowAllocator.getByteCount(handle);
                position < endPosition;
                position += SHORT_ENTRY_BYTES) {
            int header = memory.get(JAVA_INT, position);
            if (header == 0 || header == volumeIndex + 1) {
                return position;
            }
        }
        return -1;
    }

    /** Returns whether the entry was unused. It takes one store, so a reader sees the record before or after it. */
    boolean putShortEntry(long position, int volumeIndex) {
        boolean wasUnused = memory.get(JAVA_INT, position) == 0;
        memory.set(JAVA_INT, position, volumeIndex + 1);
        return wasUnused;
    }

    /** Returns 0 unless a whole entry starts at {@code position}. */
    private int readHeader(long position, long endPosition) {
        int header = position < endPosition ? memory.get(JAVA_INT, position) : 0;
        return position + getEntryBytes(header) <= endPosition ? header : 0;
    }

    private static int getEntryBytes(int header) {
        return header >>> ReplicaMap.VOLUME_BITS == 0 ? SHORT_ENTRY_BYTES : FULL_ENTRY_BYTES;
    }
}

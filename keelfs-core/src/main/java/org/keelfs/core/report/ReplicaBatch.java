package org.keelfs.core.report;

import org.keelfs.core.report.proto.ReplicaStatus;

/** The entries of one full report chunk, as reusable primitive columns. Not thread-safe. */
public final class ReplicaBatch {
    /** The most entries in a chunk. */
    public static final int CAPACITY = 4096;

    private static final ReplicaStatus[] STATUSES = ReplicaStatus.values();

    final long[] blockIds = new long[CAPACITY];
    final long[] stamps = new long[CAPACITY];
    final long[] lengths = new long[CAPACITY];
    final long[] statusNumbers = new long[CAPACITY];
    int size;

    /** Appends an entry. Any order is valid, and slot order encodes best. */
    public void add(long blockId, long stamp, long length, ReplicaStatus status) {
        if (status == ReplicaStatus.REPLICA_STATUS_REMOVED) {
            throw new IllegalArgumentException("a full report cannot hold a removed replica, got blockId " + blockId);
        }
        blockIds[size] = blockId;
        stamps[size] = stamp;
        lengths[size] = length;
        statusNumbers[size++] = status.getNumber();
    }

    public void clear() {
        size = 0;
    }

    public int size() {
        return size;
    }

    public boolean isFull() {
        return size == CAPACITY;
    }

    public long getBlockId(int index) {
        return blockIds[index];
    }

    public long getStamp(int index) {
        return stamps[index];
    }

    public long getLength(int index) {
        return lengths[index];
    }

    public ReplicaStatus getStatus(int index) {
        return STATUSES[(int) statusNumbers[index]];
    }

    /** Adds every entry to {@code digest}. */
    public void addTo(ReplicaDigest digest) {
        for (int index = 0; index < size; index++) {
            digest.add(blockIds[index], stamps[index], lengths[index], getStatus(index));
        }
    }
}

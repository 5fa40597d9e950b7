package org.keelfs.metadata.retry;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.keelfs.metadata.proto.CallIdentity;
import org.keelfs.metadata.table.HashIndex;
import org.keelfs.metadata.table.RowTable;
import org.keelfs.metadata.table.TableMemory;

/**
 * A ring of rows with a hash index on their key: a client id (16 bytes) and a call id (4). The index's chain field (4)
 * and the owner's payload follow. Row 0 holds the number of rows ever added.
 *
 * <p>Rows with the same key differ in their request hash or connection id. These are in a second table, which stays
 * unwritten while they are 0.
 */
final class CallRing {
    private static final int CLIENT_ID_HIGH = 0;
    private static final int CLIENT_ID_LOW = 8;
    static final int CALL_ID = 16;
    static final int PAYLOAD = 24;

    private static final int NEXT = 20;
    private static final int REQUEST_HASH = 0;
    private static final int CONNECTION_ID = 4;

    private final RowTable rows;
    private final RowTable origins;
    private final HashIndex index;

    CallRing(TableMemory memory, String name, int payloadBytes) {
        rows = new RowTable(memory, name, PAYLOAD + payloadBytes, RetryCache.MAX_CAPACITY + 1L);
        origins = new RowTable(memory, name + "-origins", Long.BYTES, rows.getRowCapacity());
        index = new HashIndex(memory, rows, NEXT, this::hashRow);
    }

    RowTable getRows() {
        return rows;
    }

    List<RowTable> getTables() {
        return List.of(rows, index.getTable(), origins);
    }

    /** Returns the first row with the client id of {@code call} and {@code callId} that passes {@code filter}, or 0. */
    int findRow(CallIdentity call, int callId, IntPredicate filter) {
        int row = index.getFirstCandidate(hashKey(call.getClientIdHigh(), call.getClientIdLow(), callId));
        while (row != 0 && (rows.getInt(row, CALL_ID) != callId || !hasClientId(row, call) || !filter.test(row))) {
            row = index.getNextCandidate(row);
        }
        return row;
    }

    boolean hasClientId(int row, CallIdentity call) {
        return rows.getLong(row, CLIENT_ID_HIGH) == call.getClientIdHigh()
                && rows.getLong(row, CLIENT_ID_LOW) == call.getClientIdLow();
    }

    long getAddedCount() {
        return rows.getLong(0, 0);
    }

    /** Returns how many rows have been added after {@code row}. */
    int getAge(int capacity, int row) {
        return Math.floorMod(getAddedCount() - row, capacity);
    }

    int getRequestHash(int row) {
        return origins.getInt(row, REQUEST_HASH);
    }

    int getConnectionId(int row) {
        return origins.getInt(row, CONNECTION_ID);
    }

    CallIdentity getIdentity(int row) {
        return CallIdentity.newBuilder()
                .setClientIdHigh(rows.getLong(row, CLIENT_ID_HIGH))
                .setClientIdLow(rows.getLong(row, CLIENT_ID_LOW))
                .setCallId(rows.getInt(row, CALL_ID))
                .setRequestHash(getRequestHash(row))
                .setConnectionId(getConnectionId(row))
                .build();
    }

    void setOrigin(int row, int requestHash, int connectionId) {
        if (getRequestHash(row) != requestHash || getConnectionId(row) != connectionId) {
            origins.putInt(row, REQUEST_HASH, requestHash);
            origins.putInt(row, CONNECTION_ID, connectionId);
        }
    }

    /** Returns the row that the next addition overwrites, or 0 while the ring is not full. */
    int getEvictionCandidate(int capacity) {
        long addedCount = getAddedCount();
        return addedCount < capacity ? 0 : (int) (addedCount % capacity) + 1;
    }

    /** Adds a key, evicting the oldest one if the ring is full, and returns its row. */
    int addRow(int capacity, long clientIdHigh, long clientIdLow, int callId) {
        long addedCount = getAddedCount();
        int row = (int) (addedCount % capacity) + 1;
        if (addedCount >= capacity) {
            index.removeRow(row);
        }
        rows.putLong(0, 0, addedCount + 1);
        rows.putLong(row, CLIENT_ID_HIGH, clientIdHigh);
        rows.putLong(row, CLIENT_ID_LOW, clientIdLow);
        rows.putInt(row, CALL_ID, callId);
        index.addRow(row);
        return row;
    }

    /** Brings what adding {@code calls} reads into the processor's cache. */
    void prefetchAdditions(int capacity, List<CallIdentity> calls) {
        IntArrayList hashes = new IntArrayList(2 * calls.size());
        long addedCount = getAddedCount();
        for (CallIdentity call : calls) {
            hashes.add(hashKey(call.getClientIdHigh(), call.getClientIdLow(), call.getCallId()));
            hashes.add(hashRow((int) (addedCount++ % capacity) + 1));
        }
        index.prefetchBuckets(hashes);
    }

    private int hashRow(int row) {
        return hashKey(rows.getLong(row, CLIENT_ID_HIGH), rows.getLong(row, CLIENT_ID_LOW), rows.getInt(row, CALL_ID));
    }

    static int hashKey(long clientIdHigh, long clientIdLow, int callId) {
        return (int) hashKeyToLong(clientIdHigh, clientIdLow, callId);
    }

    static long hashKeyToLong(long clientIdHigh, long clientIdLow, int callId) {
        return HashCommon.murmurHash3(
                HashCommon.murmurHash3(clientIdHigh + HashCommon.murmurHash3(clientIdLow)) + callId);
    }
}

package org.keelfs.metadata.namespace;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import org.keelfs.metadata.namespace.proto.PartialOpenEdit;
import org.keelfs.metadata.table.HashIndex;
import org.keelfs.metadata.table.RowTable;
import org.keelfs.metadata.table.TableMemory;

/**
 * The durable record of which file version a client has opened at a path, if its stream can ask for more blocks by that path.
 * Clients, paths and versions are 64-bit hashes.
 *
 * <p>A row is complete: it accounts for every such open of its client and path. The rows form a ring. The client of an evicted
 * row enters a Bloom filter and gets no new row, because that row would omit the evicted open. Apply thread only.
 */
public final class PartialOpenTable {
    /** The version of a client and path without a row. */
    public static final long NO_VERSION = 0;

    /** The version of a client that has opened more than one version at a path. */
    public static final long SEVERAL_VERSIONS = -1;

    public static final int MAX_CAPACITY = 1 << 20;

    private static final int CLIENT = 0;
    private static final int PATH = 8;
    private static final int VERSION = 16;
    private static final int NEXT = 24;
    private static final int ROW_BYTES = 32;

    /** The fields of row 0. */
    private static final int ADDED_COUNT = 0;

    private static final int CAPACITY = 8;

    /** With 3 bits for each client, one lookup in 10,000 is a false positive once a million clients have been evicted. */
    private static final int FILTER_WORD_COUNT = 1 << 20;

    private static final int FILTER_BITS_PER_CLIENT = 3;

    private final RowTable rows;
    private final HashIndex index;
    private final RowTable evictedClients;

    PartialOpenTable(TableMemory memory) {
        rows = new RowTable(memory, "partial-opens", ROW_BYTES, MAX_CAPACITY + 1L);
        index = new HashIndex(memory, rows, NEXT, row -> hashKey(rows.getLong(row, CLIENT), rows.getLong(row, PATH)));
        evictedClients = new RowTable(memory, "partial-opens-evicted", Long.BYTES, FILTER_WORD_COUNT);
    }

    /** Returns the version that accounts for the opens of both {@code first} and {@code second}. */
    public static long mergeVersions(long first, long second) {
        if (first == NO_VERSION || second == NO_VERSION) {
            return first == NO_VERSION ? second : first;
        }
        return first == second ? first : SEVERAL_VERSIONS;
    }

    List<RowTable> getTables() {
        return List.of(rows, index.getTable(), evictedClients);
    }

    /** Returns the opened version, {@link #NO_VERSION} or {@link #SEVERAL_VERSIONS}. */
    public long findVersion(long client, long path) {
        int row = findRow(client, path);
        return row == 0 ? NO_VERSION : rows.getLong(row, VERSION);
    }

    /** Returns true if a row of {@code client} has been evicted, and rarely for another client. */
    public boolean mayHaveEvicted(long client) {
        for (int bitIndex = 0; bitIndex < FILTER_BITS_PER_CLIENT; bitIndex++) {
            long bit = getFilterBit(client, bitIndex);
            if ((evictedClients.getLong(bit / Long.SIZE, 0) & 1L << bit) == 0) {
                return false;
            }
        }
        return true;
    }

    void apply(PartialOpenEdit edit) {
        int row = findRow(edit.getClient(), edit.getPath());
        if (row != 0) {
            rows.putLong(row, VERSION, mergeVersions(rows.getLong(row, VERSION), edit.getVersion()));
        } else if (!mayHaveEvicted(edit.getClient())) {
            addRow(edit);
        }
    }

    private void addRow(PartialOpenEdit edit) {
        long addedCount = rows.getLong(0, ADDED_COUNT);
        if (addedCount == 0) {
            rows.putLong(0, CAPACITY, Math.clamp(edit.getCapacity(), 1, rows.getRowCapacity() - 1));
        }
        long capacity = rows.getLong(0, CAPACITY);
        int row = (int) (addedCount % capacity) + 1;
        if (addedCount >= capacity) {
            evictRow(row);
        }
        rows.putLong(0, ADDED_COUNT, addedCount + 1);
        rows.putLong(row, CLIENT, edit.getClient());
        rows.putLong(row, PATH, edit.getPath());
        rows.putLong(row, VERSION, edit.getVersion());
        index.addRow(row);
    }

    private void evictRow(int row) {
        index.removeRow(row);
        for (int bitIndex = 0; bitIndex < FILTER_BITS_PER_CLIENT; bitIndex++) {
            long bit = getFilterBit(rows.getLong(row, CLIENT), bitIndex);
            evictedClients.putLong(bit / Long.SIZE, 0, evictedClients.getLong(bit / Long.SIZE, 0) | 1L << bit);
        }
    }

    private int findRow(long client, long path) {
        int row = index.getFirstCandidate(hashKey(client, path));
        while (row != 0 && (rows.getLong(row, CLIENT) != client || rows.getLong(row, PATH) != path)) {
            row = index.getNextCandidate(row);
        }
        return row;
    }

    private long getFilterBit(long client, int bitIndex) {
        return Math.floorMod(HashCommon.murmurHash3(client + bitIndex), evictedClients.getRowCapacity() * Long.SIZE);
    }

    private static int hashKey(long client, long path) {
        return (int) HashCommon.murmurHash3(client + path);
    }
}

package org.keelfs.metadata.retry;

import java.util.List;
import org.keelfs.metadata.proto.CallIdentity;
import org.keelfs.metadata.table.HashIndex;
import org.keelfs.metadata.table.RowTable;
import org.keelfs.metadata.table.TableMemory;

/**
 * For each client id and request hash, the newest outcome that has a {@code bound_router_id}. Its rows parallel those of the
 * outcomes, so a binding lasts until its outcome is evicted.
 */
final class RouterBindings {
    private static final int NEXT = 0;

    /** The row is indexed unless this is 0. */
    private static final int ROUTER_ID = 4;

    private static final int KEY_HASH = 8;
    private static final int ROW_BYTES = 12;

    private final CallRing outcomes;
    private final RowTable rows;
    private final HashIndex index;

    RouterBindings(TableMemory memory, CallRing outcomes) {
        this.outcomes = outcomes;
        rows = new RowTable(
                memory, "retry-routers", ROW_BYTES, outcomes.getRows().getRowCapacity());
        index = new HashIndex(memory, rows, NEXT, row -> rows.getInt(row, KEY_HASH));
    }

    List<RowTable> getTables() {
        return List.of(rows, index.getTable());
    }

    /** Makes {@code row}, which holds the outcome of {@code call}, the binding of that call's client and request. */
    void bindRequest(int row, CallIdentity call) {
        int hash = hashKey(call);
        removeBinding(findRow(call, hash));
        removeBinding(row);
        rows.putInt(row, ROUTER_ID, call.getBoundRouterId());
        rows.putInt(row, KEY_HASH, hash);
        index.addRow(row);
    }

    /** Does nothing unless {@code row} holds a binding. */
    void removeBinding(int row) {
        if (rows.getInt(row, ROUTER_ID) != 0) {
            index.removeRow(row);
            rows.putInt(row, ROUTER_ID, 0);
        }
    }

    /** Returns the row that binds the client and request of {@code call} to another router than {@code routerId}, or 0. */
    int findRowOfOtherRouter(CallIdentity call, int routerId) {
        int row = findRow(call, hashKey(call));
        return row != 0 && rows.getInt(row, ROUTER_ID) != routerId ? row : 0;
    }

    private int findRow(CallIdentity call, int hash) {
        int row = index.getFirstCandidate(hash);
        while (row != 0
                && (rows.getInt(row, KEY_HASH) != hash
                        || !outcomes.hasClientId(row, call)
                        || outcomes.getRequestHash(row) != call.getRequestHash())) {
            row = index.getNextCandidate(row);
        }
        return row;
    }

    private static int hashKey(CallIdentity call) {
        return CallRing.hashKey(call.getClientIdHigh(), call.getClientIdLow(), call.getRequestHash());
    }
}

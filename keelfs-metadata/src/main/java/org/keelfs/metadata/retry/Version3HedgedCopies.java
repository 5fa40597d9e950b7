package org.keelfs.metadata.retry;

import java.util.List;
import org.keelfs.metadata.proto.CallIdentity;
import org.keelfs.metadata.table.HashIndex;
import org.keelfs.metadata.table.RowTable;
import org.keelfs.metadata.table.TableMemory;

/**
 * The tables in which feature version 3 paired the copies of a hedged call. No call reads them. Records keep them consistent with the
 * outcomes, because the previous release does read them after a rollback.
 *
 * <p>It has a row for each outcome, and indexes the originals by client id, request hash and range of call ids.
 */
final class Version3HedgedCopies {
    /** Other threads of the client can take call ids between those of the copies. */
    private static final int MAX_CALL_ID_DISTANCE = 64;

    private static final int NEXT = 0;

    /** A bit for each router that has delivered this original or a copy of it. The row is indexed unless it is 0. */
    private static final int ROUTER_MASK = 4;

    private static final int ORIGINAL_CALL_ID_OFFSET = 8;
    private static final int KEY_HASH = 12;
    private static final int ROW_BYTES = 16;

    private final CallRing outcomes;
    private final RowTable rows;
    private final HashIndex index;

    Version3HedgedCopies(TableMemory memory, CallRing outcomes) {
        this.outcomes = outcomes;
        rows = new RowTable(
                memory, "retry-copies", ROW_BYTES, outcomes.getRows().getRowCapacity());
        index = new HashIndex(memory, rows, NEXT, row -> rows.getInt(row, KEY_HASH));
    }

    List<RowTable> getTables() {
        return List.of(rows, index.getTable());
    }

    /** Notes that {@code row} of the outcomes now belongs to {@code call}. */
    void replaceRow(int row, CallIdentity call) {
        if (rows.getInt(row, ROUTER_MASK) != 0) {
            index.removeRow(row);
            rows.putInt(row, ROUTER_MASK, 0);
        }
        int offset = call.getOriginalCallIdOffset();
        if (getOriginalOffset(row) != offset) {
            rows.putInt(row, ORIGINAL_CALL_ID_OFFSET, offset);
        }
        if (offset != 0) {
            int originalRow =
                    outcomes.findRow(call, call.getCallId() + offset, candidate -> lacksCopy(candidate, call));
            if (originalRow != 0) {
                rows.putInt(originalRow, ROUTER_MASK, rows.getInt(originalRow, ROUTER_MASK) | getRouterBit(call));
            }
        } else if (call.getRouterId() != 0) {
            rows.putInt(row, ROUTER_MASK, getRouterBit(call));
            rows.putInt(row, KEY_HASH, hashKey(call));
            index.addRow(row);
        }
    }

    /** Returns the {@code original_call_id_offset} of the call in {@code row}. */
    private int getOriginalOffset(int row) {
        return rows.getInt(row, ORIGINAL_CALL_ID_OFFSET);
    }

    private boolean lacksCopy(int row, CallIdentity call) {
        int routerMask = rows.getInt(row, ROUTER_MASK);
        return routerMask != 0
                && (routerMask & getRouterBit(call)) == 0
                && outcomes.hasClientId(row, call)
                && outcomes.getRequestHash(row) == call.getRequestHash();
    }

    private static int getRouterBit(CallIdentity call) {
        return 1 << call.getRouterId();
    }

    private static int hashKey(CallIdentity call) {
        return CallRing.hashKey(
                call.getClientIdHigh() + call.getRequestHash(),
                call.getClientIdLow(),
                call.getCallId() / MAX_CALL_ID_DISTANCE);
    }
}

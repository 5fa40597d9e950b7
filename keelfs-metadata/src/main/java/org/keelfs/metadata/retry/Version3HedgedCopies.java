package org.keelfs.metadata.retry;

import java.util.List;
import java.util.function.IntUnaryOperator;
import org.keelfs.metadata.proto.CallIdentity;
import org.keelfs.metadata.table.HashIndex;
import org.keelfs.metadata.table.RowTable;
import org.keelfs.metadata.table.TableMemory;

/**
 * How feature version 3 recognizes the copies of a hedged call: by an equal request through another router, with a close call id.
 * {@link RouterBindings} replaces it. Its index becomes empty once the outcomes from before finalization are evicted.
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

    boolean isEmpty() {
        return index.isEmpty();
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
            rows.putInt(row, KEY_HASH, hashKey(call, 0));
            index.addRow(row);
        }
    }

    /** Returns the {@code original_call_id_offset} of the call in {@code row}. */
    int getOriginalOffset(int row) {
        return rows.getInt(row, ORIGINAL_CALL_ID_OFFSET);
    }

    /** Returns the call id offset of the nearest original that has no copy from the router of {@code call}, or 0. */
    int findOriginalOffset(CallIdentity call) {
        return findOffset(call, Math::abs);
    }

    /** Like {@link #findOriginalOffset}, but prefers the lowest call id, which leaves an original for every later copy. */
    int findOldestOriginalOffset(CallIdentity call) {
        return findOffset(call, IntUnaryOperator.identity());
    }

    private int findOffset(CallIdentity call, IntUnaryOperator rankOfOffset) {
        int bestOffset = 0;
        int minRank = Integer.MAX_VALUE;
        for (int rangeOffset = -1; rangeOffset <= 1; rangeOffset++) {
            int hash = hashKey(call, rangeOffset);
            for (int row = index.getFirstCandidate(hash); row != 0; row = index.getNextCandidate(row)) {
                if (rows.getInt(row, KEY_HASH) == hash && lacksCopy(row, call)) {
                    int offset = outcomes.getRows().getInt(row, CallRing.CALL_ID) - call.getCallId();
                    if (Math.abs(offset) <= MAX_CALL_ID_DISTANCE && rankOfOffset.applyAsInt(offset) < minRank) {
                        bestOffset = offset;
                        minRank = rankOfOffset.applyAsInt(offset);
                    }
                }
            }
        }
        return bestOffset;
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

    private static int hashKey(CallIdentity call, int rangeOffset) {
        return CallRing.hashKey(
                call.getClientIdHigh() + call.getRequestHash(),
                call.getClientIdLow(),
                call.getCallId() / MAX_CALL_ID_DISTANCE + rangeOffset);
    }
}

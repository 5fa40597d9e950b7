package org.keelfs.metadata.retry;

import static org.keelfs.metadata.retry.CallRing.CALL_ID;
import static org.keelfs.metadata.retry.CallRing.CLIENT_ID_HIGH;
import static org.keelfs.metadata.retry.CallRing.CLIENT_ID_LOW;
import static org.keelfs.metadata.retry.CallRing.PAYLOAD;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.proto.CallIdentity;
import org.keelfs.metadata.table.RowTable;
import org.keelfs.metadata.table.TableMemory;

/**
 * The outcomes of the most recent changes. It is bounded by count and never by time (I2).
 *
 * <p>A call that is not in the cache either never ran or was evicted. To tell which, an eviction raises a mark for its
 * client: the highest call id evicted. A client's call ids increase, so a call above the mark never ran. The marks are
 * a second ring of the same capacity. Belongs to the apply thread.
 */
public final class RetryCache {
    public static final int MAX_CAPACITY = 1 << 27;

    private static final int OUTCOME_ID = PAYLOAD;
    private static final int OUTCOME_VALUE = PAYLOAD + 8;
    private static final int OUTCOME_EDIT_TYPE = PAYLOAD + 16;
    private static final int OUTCOME_DETAIL = PAYLOAD + 20;
    private static final int OUTCOME_BYTES = 24;
    private static final int HIGHEST_EVICTED_CALL_ID = PAYLOAD;

    /** The capacity, in row 0 of the outcomes after the ring's own field. */
    private static final int CAPACITY = 8;

    private final CallRing outcomeRing;
    private final CallRing markRing;
    private final RowTable outcomes;
    private final RowTable marks;

    public RetryCache(TableMemory memory) {
        outcomeRing = new CallRing(memory, "retry-outcomes", OUTCOME_BYTES);
        markRing = new CallRing(memory, "retry-marks", Long.BYTES);
        outcomes = outcomeRing.getRows();
        marks = markRing.getRows();
    }

    public List<RowTable> getTables() {
        return Stream.concat(outcomeRing.getTables().stream(), markRing.getTables().stream())
                .toList();
    }

    /** Sets the number of outcomes to keep, once, before the first one is added. */
    public void setCapacity(int capacity) {
        outcomes.putInt(0, CAPACITY, capacity);
    }

    /** Stores a call's outcome, in place of any that it has. */
    public void putOutcome(long clientIdHigh, long clientIdLow, int callId, CallOutcome outcome) {
        int row = outcomeRing.findRow(clientIdHigh, clientIdLow, callId);
        if (row == 0) {
            int capacity = outcomes.getInt(0, CAPACITY);
            int evictedRow = outcomeRing.getEvictionCandidate(capacity);
            if (evictedRow != 0) {
                raiseMark(evictedRow, capacity);
            }
            row = outcomeRing.addRow(capacity, clientIdHigh, clientIdLow, callId);
        }
        outcomes.putLong(row, OUTCOME_ID, outcome.id());
        outcomes.putLong(row, OUTCOME_VALUE, outcome.value());
        outcomes.putInt(row, OUTCOME_EDIT_TYPE, outcome.editType());
        outcomes.putInt(row, OUTCOME_DETAIL, outcome.detail());
    }

    /** Brings what {@link #putOutcome} reads for {@code calls} into the processor's cache. */
    public void prefetchOutcomes(List<CallIdentity> calls) {
        int capacity = outcomes.getInt(0, CAPACITY);
        if (capacity > 0) {
            outcomeRing.prefetchAdditions(capacity, calls);
        }
    }

    public @Nullable CallOutcome findOutcome(long clientIdHigh, long clientIdLow, int callId) {
        int row = outcomeRing.findRow(clientIdHigh, clientIdLow, callId);
        if (row == 0) {
            return null;
        }
        return new CallOutcome(
                outcomes.getInt(row, OUTCOME_EDIT_TYPE),
                outcomes.getLong(row, OUTCOME_ID),
                outcomes.getLong(row, OUTCOME_VALUE),
                outcomes.getInt(row, OUTCOME_DETAIL));
    }

    /** Returns whether a call that has no outcome in the cache may have taken effect all the same. */
    public boolean mayBeEvicted(long clientIdHigh, long clientIdLow, int callId) {
        int row = markRing.findRow(clientIdHigh, clientIdLow, 0);
        return row != 0 && !isLater(callId, marks.getInt(row, HIGHEST_EVICTED_CALL_ID));
    }

    private void raiseMark(int evictedRow, int capacity) {
        long clientIdHigh = outcomes.getLong(evictedRow, CLIENT_ID_HIGH);
        long clientIdLow = outcomes.getLong(evictedRow, CLIENT_ID_LOW);
        int callId = outcomes.getInt(evictedRow, CALL_ID);
        int row = markRing.findRow(clientIdHigh, clientIdLow, 0);
        if (row == 0) {
            marks.putInt(markRing.addRow(capacity, clientIdHigh, clientIdLow, 0), HIGHEST_EVICTED_CALL_ID, callId);
        } else if (isLater(callId, marks.getInt(row, HIGHEST_EVICTED_CALL_ID))) {
            marks.putInt(row, HIGHEST_EVICTED_CALL_ID, callId);
        }
    }

    /** Compares in 31-bit serial number arithmetic, because call ids wrap to 0 after {@code Integer.MAX_VALUE}. */
    private static boolean isLater(int callId, int otherCallId) {
        return (callId - otherCallId) << 1 > 0;
    }
}

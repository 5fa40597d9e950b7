package org.keelfs.metadata.retry;

import static org.keelfs.metadata.retry.CallRing.CALL_ID;
import static org.keelfs.metadata.retry.CallRing.PAYLOAD;

import java.util.List;
import java.util.function.IntPredicate;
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
 * a second ring of the same capacity, and {@link EvictedClients} has the clients whose marks it has evicted. Belongs to the apply thread.
 *
 * <p>Call ids have 31 bits and wrap. So the cache compares <em>sequence numbers</em>, which do not: the one that a call id
 * denotes is the first at or above {@link #MAX_CALL_AGE} before the client's newest change.
 *
 * <p>Client ids are not unique: the Go client has only 2^31. So an outcome applies only to a call with its request hash and
 * connection id, and a mark only to one with its connection id. An unknown value matches any.
 */
public final class RetryCache {
    public static final int MAX_CAPACITY = 1 << 27;

    /** By how many call ids a retry may precede its client's newest change. An older one passes for a new call. */
    static final int MAX_CALL_AGE = 1 << 28;

    private static final int CALL_ID_BITS = 31;
    private static final int EDIT_TYPE_BITS = 8;
    private static final int NEWEST_CHANGE_SHIFT = 16;
    private static final int NO_MARK = -1;

    /** No call has this connection id, so a row with it is never found. */
    private static final int MOVED_CONNECTION_ID = -1;

    private static final int OUTCOME_ID = PAYLOAD;
    private static final int OUTCOME_VALUE = PAYLOAD + 8;
    /** The edit type, and above it how often the call id had wrapped. */
    private static final int OUTCOME_EDIT_TYPE = PAYLOAD + 16;

    private static final int OUTCOME_DETAIL = PAYLOAD + 20;
    private static final int OUTCOME_BYTES = 24;
    private static final int HIGHEST_EVICTED_CALL_ID = PAYLOAD;
    /** The high bits of the sequence number of the newest change, or 0 if it is close to the mark or not known. */
    private static final int NEWEST_CHANGE = PAYLOAD + 4;

    /** The capacity, in row 0 of the outcomes after the ring's own field. */
    private static final int CAPACITY = 8;

    private final CallRing outcomeRing;
    private final CallRing markRing;
    private final RowTable outcomes;
    private final RowTable marks;
    private final Version3HedgedCopies hedgedCopies;
    private final EvictedClients evictedClients;
    private final RouterBindings routerBindings;

    public RetryCache(TableMemory memory) {
        outcomeRing = new CallRing(memory, "retry-outcomes", OUTCOME_BYTES);
        markRing = new CallRing(memory, "retry-marks", Long.BYTES);
        outcomes = outcomeRing.getRows();
        marks = markRing.getRows();
        hedgedCopies = new Version3HedgedCopies(memory, outcomeRing);
        evictedClients = new EvictedClients(memory);
        routerBindings = new RouterBindings(memory, outcomeRing);
    }

    public List<RowTable> getTables() {
        return Stream.of(
                        outcomeRing.getTables(),
                        markRing.getTables(),
                        hedgedCopies.getTables(),
                        List.of(evictedClients.getTable()),
                        routerBindings.getTables())
                .flatMap(List::stream)
                .toList();
    }

    /** Sets the number of outcomes to keep, once, before the first one is added. */
    public void setCapacity(int capacity) {
        outcomes.putInt(0, CAPACITY, capacity);
    }

    /** Stores a call's outcome, in place of any that it has. */
    public void putOutcome(CallIdentity call, CallOutcome outcome) {
        int row = findOutcomeRow(call);
        if (row == 0) {
            int capacity = outcomes.getInt(0, CAPACITY);
            int evictedRow = outcomeRing.getEvictionCandidate(capacity);
            if (evictedRow != 0) {
                raiseMark(evictedRow, isVersion3(call));
                routerBindings.removeBinding(evictedRow);
            }
            row = outcomeRing.addRow(capacity, call.getClientIdHigh(), call.getClientIdLow(), call.getCallId());
        }
        outcomeRing.setOrigin(row, call.getRequestHash(), call.getConnectionId());
        hedgedCopies.replaceRow(row, call);
        if (call.getBoundRouterId() != 0) {
            routerBindings.bindRequest(row, call);
        }
        outcomes.putLong(row, OUTCOME_ID, outcome.id());
        outcomes.putLong(row, OUTCOME_VALUE, outcome.value());
        outcomes.putInt(row, OUTCOME_EDIT_TYPE, recordNewestChange(call) << EDIT_TYPE_BITS | outcome.editType());
        outcomes.putInt(row, OUTCOME_DETAIL, outcome.detail());
    }

    /** Brings what {@link #putOutcome} reads for {@code calls} into the processor's cache. */
    public void prefetchOutcomes(List<CallIdentity> calls) {
        int capacity = outcomes.getInt(0, CAPACITY);
        if (capacity > 0) {
            outcomeRing.prefetchAdditions(capacity, calls);
        }
    }

    public @Nullable CallOutcome findOutcome(CallIdentity call) {
        int row = findOutcomeRow(call);
        if (row == 0 || isFromEarlierWrap(row, findMarkRow(call))) {
            return null;
        }
        return readOutcome(row);
    }

    public int getCapacity() {
        return outcomes.getInt(0, CAPACITY);
    }

    /** Returns the outcome in {@code row}, from 1 to the capacity. An unused row has edit type 0. */
    public CallOutcome readOutcome(int row) {
        return new CallOutcome(
                outcomes.getInt(row, OUTCOME_EDIT_TYPE) & ((1 << EDIT_TYPE_BITS) - 1),
                outcomes.getLong(row, OUTCOME_ID),
                outcomes.getLong(row, OUTCOME_VALUE),
                outcomes.getInt(row, OUTCOME_DETAIL));
    }

    /** Returns whether a call that has no outcome in the cache may have taken effect all the same. */
    public boolean mayBeEvicted(CallIdentity call) {
        IntPredicate coversCall = row -> mayBeEqual(markRing.getConnectionId(row), call.getConnectionId())
                && getSequenceNumber(row, call.getCallId()) <= getMark(row);
        return markRing.findRow(call, 0, coversCall) != 0;
    }

    /** Returns whether the client may have had a mark that is gone, so that any of its repeated calls may have taken effect. */
    public boolean mayHaveEvictedMark(CallIdentity call) {
        return getMark(findMarkRow(call)) == NO_MARK && evictedClients.mayContainClient(getCapacity(), call);
    }

    /** Returns whether any outcome of the client of {@code call} has been evicted, and its mark has not. */
    public boolean hasMark(CallIdentity call) {
        return getMark(findMarkRow(call)) != NO_MARK;
    }

    /** Returns the number of outcomes that were ever added. A record raises it by at most 1. */
    public long getPosition() {
        return outcomeRing.getAddedCount();
    }

    /**
     * Returns whether an outcome from around {@code position} may have been evicted. Half of the capacity is the margin for an
     * attempt that has arrived after its duplicate ran.
     */
    public boolean mayHaveEvictedSince(long position) {
        return getPosition() - position > getCapacity() / 2;
    }

    /** Returns the last outcome of the client's equal requests if that came through another router than {@code routerId}, or null. */
    public @Nullable CallOutcome findOutcomeOfOtherRouter(CallIdentity call, int routerId) {
        int row = routerBindings.findRowOfOtherRouter(call, routerId);
        return row == 0 ? null : readOutcome(row);
    }

    /** Returns whether the same request has an outcome under the same call id, which seems to have wrapped since. */
    public boolean hasOutcomeBeforeWrap(CallIdentity call) {
        int row = findOutcomeRow(call);
        return row != 0 && outcomeRing.getRequestHash(row) != 0 && isFromEarlierWrap(row, findMarkRow(call));
    }

    private int findOutcomeRow(CallIdentity call) {
        return outcomeRing.findRow(
                call,
                call.getCallId(),
                row -> mayBeEqual(outcomeRing.getRequestHash(row), call.getRequestHash())
                        && mayBeEqual(outcomeRing.getConnectionId(row), call.getConnectionId()));
    }

    private int findMarkRow(CallIdentity call) {
        return markRing.findRow(call, 0, row -> markRing.getConnectionId(row) == call.getConnectionId());
    }

    private static boolean mayBeEqual(int storedValue, int value) {
        return storedValue == value || storedValue == 0 || value == 0;
    }

    /** Only a record of feature version 3 has a request hash. */
    private static boolean isVersion3(CallIdentity call) {
        return call.getRequestHash() != 0;
    }

    private void raiseMark(int evictedRow, boolean version3) {
        CallIdentity call = outcomeRing.getIdentity(evictedRow);
        int row = findMarkRow(call);
        if (isFromEarlierWrap(evictedRow, row) || getSequenceNumber(row, call.getCallId()) <= getMark(row)) {
            return;
        }
        if (row == 0) {
            row = addMarkRow(call, version3);
        } else if (version3 && markRing.getAge(getCapacity(), row) > getCapacity() / 2) {
            // The mark moves to the head of the ring, so that only an idle client loses it.
            int newestChange = marks.getInt(row, NEWEST_CHANGE);
            resetMarkRow(row, MOVED_CONNECTION_ID);
            row = addMarkRow(call, version3);
            marks.putInt(row, NEWEST_CHANGE, newestChange);
        }
        marks.putInt(row, HIGHEST_EVICTED_CALL_ID, call.getCallId());
    }

    /** Notes a client's change, and returns how often its call id has wrapped. */
    private int recordNewestChange(CallIdentity call) {
        int row = findMarkRow(call);
        long sequenceNumber = getSequenceNumber(row, call.getCallId());
        // Most clients never get this far, and need no row before their first eviction.
        if (sequenceNumber > MAX_CALL_AGE && sequenceNumber > getNewestChange(row)) {
            long mark = getMark(row);
            row = row == 0 ? addMarkRow(call, isVersion3(call)) : row;
            marks.putInt(row, NEWEST_CHANGE, (int) (sequenceNumber >>> NEWEST_CHANGE_SHIFT));
            if (mark < getNewestChange(row) - MAX_CALL_AGE) {
                marks.putInt(row, HIGHEST_EVICTED_CALL_ID, NO_MARK);
            }
        }
        return (int) (sequenceNumber >>> CALL_ID_BITS);
    }

    private int addMarkRow(CallIdentity call, boolean version3) {
        int evictedRow = markRing.getEvictionCandidate(getCapacity());
        if (version3 && getMark(evictedRow) != NO_MARK) {
            evictedClients.addClient(getCapacity(), markRing.getIdentity(evictedRow));
        }
        int row = markRing.addRow(getCapacity(), call.getClientIdHigh(), call.getClientIdLow(), 0);
        resetMarkRow(row, call.getConnectionId());
        return row;
    }

    private void resetMarkRow(int row, int connectionId) {
        markRing.setOrigin(row, 0, connectionId);
        marks.putInt(row, HIGHEST_EVICTED_CALL_ID, NO_MARK);
        marks.putInt(row, NEWEST_CHANGE, 0);
    }

    private boolean isFromEarlierWrap(int outcomeRow, int markRow) {
        return outcomes.getInt(outcomeRow, OUTCOME_EDIT_TYPE) >>> EDIT_TYPE_BITS
                < getSequenceNumber(markRow, outcomes.getInt(outcomeRow, CALL_ID)) >>> CALL_ID_BITS;
    }

    /** Returns the sequence number of the client's highest evicted call, or {@link #NO_MARK}. */
    private long getMark(int markRow) {
        int callId = markRow == 0 ? NO_MARK : marks.getInt(markRow, HIGHEST_EVICTED_CALL_ID);
        return callId == NO_MARK ? NO_MARK : getSequenceNumber(markRow, callId);
    }

    private long getSequenceNumber(int markRow, int callId) {
        long oldest = Math.max(0, getNewestChange(markRow) - MAX_CALL_AGE);
        return oldest + ((callId - oldest) & Integer.MAX_VALUE);
    }

    private long getNewestChange(int markRow) {
        if (markRow == 0) {
            return 0;
        }
        long newestChange = Integer.toUnsignedLong(marks.getInt(markRow, NEWEST_CHANGE)) << NEWEST_CHANGE_SHIFT;
        return newestChange != 0 ? newestChange : marks.getInt(markRow, HIGHEST_EVICTED_CALL_ID);
    }
}

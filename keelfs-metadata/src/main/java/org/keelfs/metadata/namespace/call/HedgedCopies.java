package org.keelfs.metadata.namespace.call;

import it.unimi.dsi.fastutil.ints.Int2IntArrayMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.keelfs.metadata.api.AttemptNumbers;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.CallOrigin;

/**
 * Recognizes the copies of a call that Hadoop 3.3's hedging provider sends to every router, each under its own call id. Two
 * file systems of one JVM can send the same, so a presumed copy must get only a true answer or a retryable error.
 */
final class HedgedCopies {
    private static final int MAX_REQUEST_COUNT = 1 << 15;

    /** Other threads of the client can take call ids between those of the copies. */
    private static final int MAX_CALL_ID_DISTANCE = 64;

    private record Request(long clientIdHigh, long clientIdLow, int requestHash) {}

    private record Copies(int originalCallId, Int2IntMap callIdsByRouter) {}

    private final SequencedMap<Request, Copies> copiesByRequest = new LinkedHashMap<>();

    /** Notes that the call is evaluated, and returns the call id of its first evaluated copy, which is usually its own. */
    int findOriginalCallId(CallContext context) {
        CallOrigin origin = context.origin();
        int callId = context.callId();
        if (origin.routerId() == 0 || AttemptNumbers.getClientRetryCount(context.retryCount()) != 0) {
            return callId;
        }
        Request request = new Request(context.clientIdHigh(), context.clientIdLow(), origin.requestHash());
        Copies copies = copiesByRequest.get(request);
        if (copies == null
                || Math.abs(callId - copies.originalCallId()) > MAX_CALL_ID_DISTANCE
                || copies.callIdsByRouter().getOrDefault(origin.routerId(), callId) != callId) {
            copies = new Copies(callId, new Int2IntArrayMap(1));
            copiesByRequest.putLast(request, copies);
            if (copiesByRequest.size() > MAX_REQUEST_COUNT) {
                copiesByRequest.pollFirstEntry();
            }
        }
        copies.callIdsByRouter().put(origin.routerId(), callId);
        return copies.originalCallId();
    }
}

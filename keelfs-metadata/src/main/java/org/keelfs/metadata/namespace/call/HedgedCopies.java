package org.keelfs.metadata.namespace.call;

import it.unimi.dsi.fastutil.ints.Int2IntArrayMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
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

    private record Request(long clientIdHigh, long clientIdLow, int requestHash, long callId) {
        static final Comparator<Request> ORDER = Comparator.comparingInt(Request::requestHash)
                .thenComparingLong(Request::clientIdHigh)
                .thenComparingLong(Request::clientIdLow)
                .thenComparingLong(Request::callId);

        Request withCallIdOffset(int offset) {
            return new Request(clientIdHigh, clientIdLow, requestHash, callId + offset);
        }
    }

    private record Copies(int originalCallId, Int2IntMap callIdsByRouter) {}

    /** Has an entry for each original, because a client can repeat a request before the earlier copies arrive. */
    private final NavigableMap<Request, Copies> copiesByRequest = new TreeMap<>(Request.ORDER);

    private final Queue<Request> evictionQueue = new ArrayDeque<>();

    /** Notes that the call is evaluated, and returns the call id of its first evaluated copy, which is usually its own. */
    int findOriginalCallId(CallContext context) {
        CallOrigin origin = context.origin();
        int callId = context.callId();
        if (origin.routerId() == 0 || AttemptNumbers.getClientRetryCount(context.retryCount()) != 0) {
            return callId;
        }
        Request request = new Request(context.clientIdHigh(), context.clientIdLow(), origin.requestHash(), callId);
        Copies copies = findCopies(request, origin.routerId());
        if (copies == null) {
            copies = new Copies(callId, new Int2IntArrayMap(1));
            copiesByRequest.put(request, copies);
            evictionQueue.add(request);
            if (evictionQueue.size() > MAX_REQUEST_COUNT) {
                copiesByRequest.remove(evictionQueue.remove());
            }
        }
        copies.callIdsByRouter().put(origin.routerId(), callId);
        return copies.originalCallId();
    }

    /** Returns the entry that lists {@code request}, or else the nearest by call id without a copy from {@code routerId}. */
    private @Nullable Copies findCopies(Request request, int routerId) {
        Collection<Copies> candidates = copiesByRequest
                .subMap(
                        request.withCallIdOffset(-MAX_CALL_ID_DISTANCE),
                        true,
                        request.withCallIdOffset(MAX_CALL_ID_DISTANCE),
                        true)
                .values();
        Copies nearest = null;
        long minDistance = Long.MAX_VALUE;
        for (Copies copies : candidates) {
            long distance = Math.abs(request.callId() - copies.originalCallId());
            if (copies.callIdsByRouter().containsKey(routerId)) {
                if (copies.callIdsByRouter().get(routerId) == request.callId()) {
                    return copies;
                }
            } else if (distance <= minDistance) {
                nearest = copies;
                minDistance = distance;
            }
        }
        return nearest;
    }
}

package org.keelfs.metadata.namespace.call;

import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.proto.CallIdentity;
import org.keelfs.metadata.retry.CallOutcome;
import org.keelfs.metadata.retry.RetryCache;

/** Pairs a hedged copy with an original of feature version 3, whose records bind no request to a router. */
final class Version3CopyPairing {
    private static final int REFUSED_CALL_CAPACITY = 1 << 15;

    private final RetryCache cache;

    /** The first attempts that were refused, whose router is in no record. */
    private @Nullable RetryCache refusedCalls;

    Version3CopyPairing(RetryCache cache) {
        this.cache = cache;
    }

    /** Returns the {@code original_call_id_offset} of {@code routed}, which has a {@code router_id}. */
    int pairCall(CallIdentity routed) {
        int offset = cache.findOriginalOffset(routed);
        if (offset == 0 && refusedCalls != null) {
            offset = refusedCalls.findOldestOriginalOffset(routed);
            if (offset != 0) {
                recordPairing(refusedCalls, routed, offset);
            }
        }
        return offset;
    }

    void recordRefusal(CallIdentity routed) {
        if (routed.getRouterId() == 0 || cache.findOutcome(routed) != null) {
            return;
        }
        if (refusedCalls == null) {
            refusedCalls = RetryCache.createOnHeap(REFUSED_CALL_CAPACITY);
        }
        recordPairing(refusedCalls, routed, refusedCalls.findOriginalOffset(routed));
    }

    /** After this, the original at {@code offset} matches no other call from the router of {@code routed}. */
    private static void recordPairing(RetryCache calls, CallIdentity routed, int offset) {
        if (calls.findOutcome(routed) == null) {
            calls.putOutcome(routed.toBuilder().setOriginalCallIdOffset(offset).build(), new CallOutcome(0, 0, 0, 0));
        }
    }
}

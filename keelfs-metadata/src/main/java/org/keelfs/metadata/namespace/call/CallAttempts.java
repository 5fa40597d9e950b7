package org.keelfs.metadata.namespace.call;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.AttemptNumbers;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.CallOrigin;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.proto.CallIdentity;
import org.keelfs.metadata.retry.CallOutcome;
import org.keelfs.metadata.retry.RetryCache;

/**
 * Lets one attempt of a change take effect at most (I4), and none after the client has had its answer.
 *
 * <p>Any attempt can have a delayed duplicate, because a hedging client sends even its first one to every router. So an
 * answer without an edit is journaled as a <em>fence</em>, which holds the client's retry count. Only a higher count proves
 * that the client has not accepted that answer. Other attempts are still evaluated, because a router repeats a call whose
 * answer it has lost, but they may append no edit. For a client that sends no count, the fence of an answer holds -1 and
 * covers every attempt, and that of a refusal holds 0 and covers each router's first attempt.
 */
public final class CallAttempts {
    private static final int MAX_REFUSAL_COUNT = 1 << 15;

    /**
     * The last attempt of a call that got a retryable error. All earlier ones are fenced or have ended.
     *
     * @param earlierAttemptsEnded whether every earlier attempt was refused on the same connection
     */
    private record Refusal(long sessionId, int retryCount, boolean earlierAttemptsEnded) {
        /** A router drops an attempt when the next one arrives on the same connection. */
        boolean isSupersededBy(long nextSessionId, int nextRetryCount) {
            return sessionId != 0 && sessionId == nextSessionId && nextRetryCount <= retryCount + 1;
        }
    }

    private final RetryCache cache;
    private final EditWriter edits;
    private final SequencedMap<CallIdentity, Refusal> refusals = new LinkedHashMap<>();

    /** The retry counts of the fences that are journaled after the start-up safe mode. */
    private final SequencedMap<CallIdentity, Integer> deferredFences = new LinkedHashMap<>();

    public CallAttempts(RetryCache cache, EditWriter edits) {
        this.cache = cache;
        this.edits = edits;
    }

    /** Returns the outcome of an earlier attempt that took effect, or null if the call may be evaluated. */
    public @Nullable CallOutcome findEarlierOutcome(Call call) throws ClientException {
        appendDeferredFences();
        CallContext context = call.getContext();
        CallIdentity identity = context.createIdentity();
        CallOutcome outcome = cache.findOutcome(identity);
        boolean sentBefore = AttemptNumbers.mayHaveDuplicate(context.retryCount());
        if (outcome == null) {
            if (mayHaveLostOutcome(context, identity)) {
                throw new ClientException(
                        ErrorKind.IO,
                        "Call " + context.callId() + " is older than the retry cache, and may have taken effect");
            }
            return null;
        }
        if (isFence(outcome)) {
            if (context.retryCount() >= 0 && getRetryCount(call) < getFencedRetryCount(outcome)) {
                throw new ClientException(
                        ErrorKind.IO,
                        "Attempt " + outcome.detail() + " of call " + context.callId() + " is answered already");
            }
            return null;
        }
        if (!sentBefore && context.origin().connectionId() != 0) {
            // The outcome is another client's and has no connection id, or the router has superseded this attempt.
            throw new ClientException(
                    ErrorKind.IO,
                    "Another client with the same client id has used call id " + context.callId()
                            + ". Nothing has changed: repeat the call with a new client");
        }
        return outcome;
    }

    private boolean mayHaveLostOutcome(CallContext context, CallIdentity identity) {
        return cache.mayBeEvicted(identity)
                || (AttemptNumbers.mayHaveDuplicate(context.retryCount())
                        && (cache.hasOutcomeBeforeWrap(identity) || cache.mayHaveEvictedMark(identity)))
                || (isDelayed(context) && cache.mayHaveEvictedMark(identity));
    }

    /** Returns whether the attempt has waited at its router for so long that the outcome of a duplicate may have been evicted. */
    private boolean isDelayed(CallContext context) {
        long position = context.origin().arrivalPosition();
        return position != CallOrigin.NO_POSITION && cache.mayHaveEvictedSince(position);
    }

    /**
     * Hadoop 3.3's hedging provider sends a call to every router, each time under another call id and with retry count 0. So a
     * client's equal requests are bound to one router, and an attempt with that count has no effect through any other. It is
     * refused if its answer could contradict the original's. A client that counts its retries moves the binding with the next one.
     */
    public void fenceHedgedCopy(Call call) throws ClientException {
        CallContext context = call.getContext();
        if (context.origin().routerId() == 0 || getRetryCount(call) != 0) {
            return;
        }
        CallIdentity identity = context.createIdentity();
        CallOutcome original =
                cache.findOutcomeOfOtherRouter(identity, context.origin().routerId());
        if (original != null) {
            fenceCopy(call, identity, original);
        } else if (isDelayed(context) && cache.hasMark(identity)) {
            // The binding may have been evicted with its outcome.
            call.setOutcomeUnknown(true);
            throw createFencedError(call);
        }
    }

    private void fenceCopy(Call call, CallIdentity identity, CallOutcome original) throws ClientException {
        appendFence(call, identity, 0);
        if (!isFence(original)) {
            // The copy can also be the retry of an original whose answer was lost.
            call.setOutcomeUnknown(true);
            if (!(call.getRequest() instanceof ClientRequest.Mkdirs)) {
                throw createFencedError(call);
            }
        }
    }

    /** Returns the error for a fenced attempt that would have had an effect. */
    public static ClientException createFencedError(Call call) {
        return new ClientException(
                ErrorKind.RETRIABLE,
                AttemptNumbers.FENCED_MESSAGE_PREFIX + "call "
                        + call.getContext().callId() + " or a duplicate of it is answered already");
    }

    /** Returns whether the client may have had an answer to {@code call} that rules out any effect. */
    public boolean isFenced(Call call) {
        CallOutcome outcome = cache.findOutcome(call.getContext().createIdentity());
        if (outcome == null || !isFence(outcome)) {
            return false;
        }
        int attemptNumber = call.getContext().retryCount();
        return attemptNumber >= 0
                ? getRetryCount(call) <= getFencedRetryCount(outcome)
                : outcome.detail() < 0 || !AttemptNumbers.mayHaveDuplicate(attemptNumber);
    }

    /** Called before a change gets a result, or an error that is not retryable. */
    public void fenceAnswer(Call call) {
        CallIdentity identity = call.getContext().createBindingIdentity();
        appendFence(call, identity, getRetryCount(call));
    }

    /**
     * Called before a change gets a retryable error. The client may give up after any of them. A failover loses a deferred
     * fence, so an error that would depend on one leaves the outcome unknown.
     */
    public void fenceRefusal(Call call) {
        CallContext context = call.getContext();
        int retryCount = getRetryCount(call);
        boolean deferred = !edits.isStartupComplete();
        if (retryCount > 0 || (retryCount == 0 && deferred)) {
            CallIdentity identity = context.createIdentity();
            long sessionId = context.origin().sessionId();
            Refusal previous = refusals.get(identity);
            boolean consecutive = previous != null && previous.isSupersededBy(sessionId, retryCount);
            boolean earlierAttemptsEnded =
                    retryCount == 0 || (previous != null && consecutive && previous.earlierAttemptsEnded());
            refusals.putLast(identity, new Refusal(sessionId, retryCount, earlierAttemptsEnded));
            if (refusals.size() > MAX_REFUSAL_COUNT) {
                refusals.pollFirstEntry();
            }
            if (retryCount > 0 && (!consecutive || deferred)) {
                appendFence(call, identity, retryCount - 1);
            }
            call.setOutcomeUnknown(deferred && !earlierAttemptsEnded);
        } else if (retryCount < 0 && context.origin().connectionId() == 0) {
            // Without a connection id, another router may have sent its first attempt.
            appendFence(call, context.createIdentity(), 0);
            call.setOutcomeUnknown(deferred);
        }
    }

    private void appendFence(Call call, CallIdentity identity, int retryCount) {
        CallContext context = call.getContext();
        // A fence in place of a lost outcome would let the next retry run.
        if (!context.hasCallIdentity()
                || (cache.findOutcome(identity) == null && mayHaveLostOutcome(context, identity))) {
            return;
        }
        if (edits.isStartupComplete()) {
            appendFenceIfNeeded(identity, retryCount);
            return;
        }
        if (deferredFences.isEmpty()) {
            edits.runAfterStartup(this::appendDeferredFences);
        }
        deferredFences.merge(identity, retryCount, BinaryOperator.maxBy(Integer::compareUnsigned));
        if (deferredFences.size() > MAX_REFUSAL_COUNT) {
            deferredFences.pollFirstEntry();
        }
    }

    private void appendDeferredFences() {
        if (!deferredFences.isEmpty() && edits.isStartupComplete()) {
            deferredFences.forEach(this::appendFenceIfNeeded);
            deferredFences.clear();
        }
    }

    /** Appends nothing if the call has taken effect, or if an existing fence covers as many attempts. */
    private void appendFenceIfNeeded(CallIdentity identity, int retryCount) {
        CallOutcome outcome = cache.findOutcome(identity);
        boolean needed = outcome == null
                ? !cache.mayBeEvicted(identity) && !cache.hasOutcomeBeforeWrap(identity)
                : isFence(outcome) && Integer.compareUnsigned(retryCount, getFencedRetryCount(outcome)) > 0;
        if (needed) {
            edits.appendFence(identity, retryCount);
        }
    }

    private static int getRetryCount(Call call) {
        return AttemptNumbers.getClientRetryCount(call.getContext().retryCount());
    }

    private static int getFencedRetryCount(CallOutcome fence) {
        return AttemptNumbers.getClientRetryCount(fence.detail());
    }

    private static boolean isFence(CallOutcome outcome) {
        return outcome.editType() == NamespaceEdit.FENCE_CALL_FIELD_NUMBER;
    }
}

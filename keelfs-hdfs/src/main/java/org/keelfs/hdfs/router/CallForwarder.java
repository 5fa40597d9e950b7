package org.keelfs.hdfs.router;

import static org.keelfs.hdfs.router.ServerSelector.NONE;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelfs.hdfs.rpc.RpcCall;
import org.keelfs.metadata.api.AttemptNumbers;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.proto.ServiceState;
import org.keelfs.metadata.api.proto.ServiceState.SafeModePhase;

/**
 * Decides when each call is sent, held, repeated or refused. It does no I/O, and belongs to one thread. {@link RedirectPolicy} and
 * {@link SessionDrainer} decide when a client moves to another router.
 *
 * <p>A repeat keeps the call's client id and call id, so the retry cache makes it take effect once (I4). Only the response
 * to the last attempt reaches the client, and the server has fenced all earlier attempts before it sends that response.
 */
final class CallForwarder {
    /** The links to the servers. No method calls the forwarder before it returns. */
    interface Servers {
        void openSession(int serverIndex, Session session);

        /** Makes the server drop the session's calls. */
        void closeSession(int serverIndex, Session session);

        /** Sends {@code call} with its current attempt number. */
        void sendCall(int serverIndex, RoutedCall call);
    }

    /** How often {@link #checkCalls} must run. */
    static final Duration CHECK_INTERVAL = Duration.ofMillis(25);
    /** Below the 120 s after which Java and Rust clients give up by default. */
    static final Duration MAX_HOLD = Duration.ofSeconds(30);
    /** The limit for a call that the server refuses outside safe mode, such as the open of an absent node's block. */
    static final Duration MAX_REFUSED_HOLD = Duration.ofSeconds(5);
    /** How long a response waits for the retry of a detached call. */
    static final Duration STORED_RESPONSE_LIFETIME = Duration.ofSeconds(2);

    /** Bounds the load that refused calls put on a server whose state does not change. */
    private static final int MAX_REPEATS_PER_CHECK = 64;

    private final LongSupplier nanoClock;
    private final Servers servers;
    private final ServerSelector selector;
    private final int ownServerIndex;
    private final RedirectPolicy redirects;
    private final SessionDrainer drainer = new SessionDrainer(this::refuseWhileStopping);
    private final Long2ObjectMap<Session> sessionsById = new Long2ObjectLinkedOpenHashMap<>();
    /** The calls that are not in flight, in the order of {@link RoutedCall#holdStartNanos}. */
    private final SequencedSet<RoutedCall> heldCalls = new LinkedHashSet<>();

    private int activeIndex = NONE;
    private @Nullable ServiceState activeState;
    private long activeStateStartNanos;
    private int callCount;

    /** {@code ownServerIndex} is the server at whose address the router listens, or {@link ServerSelector#NONE}. */
    CallForwarder(LongSupplier nanoClock, Servers servers, ServerSelector selector, int ownServerIndex) {
        this.nanoClock = nanoClock;
        this.servers = servers;
        this.selector = selector;
        this.ownServerIndex = ownServerIndex;
        redirects = new RedirectPolicy(selector, ownServerIndex);
    }

    boolean hasSessionWithoutCall() {
        return sessionsById.values().stream().anyMatch(session -> session.firstCallId < 0);
    }

    int getCallCount() {
        return callCount;
    }

    @Nullable
    Session findSession(long sessionId) {
        return sessionsById.get(sessionId);
    }

    /** Opens the session on standbys too, so that a failover does not wait for thousands of them. */
    void addSession(Session session) {
        sessionsById.put(session.id, session);
        selector.streamLinkedServers().forEach(serverIndex -> openSession(serverIndex, session));
    }

    /** Drops the calls of a client that has left, here and on the servers (I14). */
    void removeSession(Session session) {
        sessionsById.remove(session.id);
        List.copyOf(session.callsById.values()).forEach(this::removeCall);
        session.openServers.stream().forEach(serverIndex -> servers.closeSession(serverIndex, session));
        session.account.close();
    }

    /** Takes a call, for whose request the caller has reserved memory. */
    void addCall(RoutedCall call) {
        RoutedCall padded = call.session.paddedCall;
        call.session.paddedCall = null;
        if (padded != null && call.session.callsById.containsValue(padded)) {
            // No other response can pass the started one. A client with several threads is not dfsadmin, and retries.
            refuseCall(padded, ErrorKind.RETRIABLE, RpcCall.UNKNOWN_OUTCOME + "It is in progress");
        }
        call.session.awaitingRetry &= call.retryCount == 0;
        RoutedCall earlier = call.session.callsById.get(call.callId);
        if (earlier != null && earlier.detached && call.retryCount == earlier.retryCount + 1) {
            call.session.account.release(call.request.length);
            attachRetry(earlier);
            return;
        }
        if (earlier != null) {
            removeCall(earlier);
        }
        if (call.session.firstCallId < 0) {
            call.session.firstCallId = call.callId;
        }
        call.arrivalNanos = nanoClock.getAsLong();
        if (call.kind == RoutedCall.Kind.CHANGE) {
            call.dueNanos = call.session.backlogClock.estimateDueNanos(call.arrivalNanos);
            call.ageMillis = computeAgeMillis(call, call.arrivalNanos);
        }
        call.session.callsById.put(call.callId, call);
        callCount++;
        if (drainer.isAwaitingIdleClient(call.session, call.arrivalNanos)) {
            refuseWhileStopping(call);
        } else if (drainer.isDraining()) {
            holdCall(call);
        } else {
            sendOrHold(call);
        }
    }

    /**
     * A Java client pings when it has heard nothing for a part of its timeout. A retryable error for one call restarts that
     * timeout for the whole connection. The call itself continues, and its retry is attached to it, so a short timeout
     * detects a dead router without ever repeating the work of a slow call. {@code dfsadmin} and {@code haadmin} retry nothing,
     * so their timeout is restarted with a few bytes of the response.
     */
    void handlePing(Session session) {
        RoutedCall newest = null;
        for (RoutedCall call : session.callsById.values()) {
            if (!call.detached && call.isRetriedByClient()) {
                newest = call;
            }
        }
        if (newest != null) {
            newest.detached = true;
            newest.detachNanos = nanoClock.getAsLong();
            sendError(
                    newest,
                    ErrorKind.RETRIABLE,
                    "It is in progress" + (newest.refusalMessage == null ? "" : ". " + newest.refusalMessage));
        } else if (session.callsById.size() == 1) {
            RoutedCall call = session.callsById.get(session.callsById.firstIntKey());
            if (call.kind == RoutedCall.Kind.ADMIN || call.kind == RoutedCall.Kind.SERVER_STATUS) {
                session.paddedCall = call;
                session.client.sendPadding();
            }
        }
    }

    /** Returns the call that a response answers, or null if it answers an attempt that has been superseded. */
    @Nullable
    RoutedCall findAnsweredCall(int serverIndex, Session session, int callId, int attemptNumber) {
        RoutedCall call = session.callsById.get(callId);
        return call != null && call.serverIndex == serverIndex && call.attemptNumber == attemptNumber ? call : null;
    }

    /** Takes the final response of {@code call}, and returns whether the caller must write it to the client now. */
    boolean acceptResponse(RoutedCall call, int responseBytes, Supplier<byte[]> response) {
        call.session.served = true;
        if (call.detached && call.session.account.tryReserve(responseBytes)) {
            call.response = response.get();
            holdCall(call);
        } else {
            removeCall(call);
        }
        return !call.detached;
    }

    /** Takes a server's refusal of {@code call}, whose {@code kind} is STANDBY or RETRIABLE. */
    void handleRefusal(RoutedCall call, ErrorKind kind, String serverMessage) {
        holdCall(call);
        // A deposed server also refuses calls that it has run, and its successor may commit those.
        boolean outcomeUnknown = serverMessage.startsWith(RpcCall.UNKNOWN_OUTCOME);
        call.outcomeUnknown |= outcomeUnknown;
        if (kind == ErrorKind.RETRIABLE && !serverMessage.equals(RpcCall.DEPOSED_MESSAGE)) {
            String message = serverMessage.substring(outcomeUnknown ? RpcCall.UNKNOWN_OUTCOME.length() : 0);
            if (call.refusalMessage == null) {
                call.firstRefusalNanos = nanoClock.getAsLong();
            }
            call.refusalMessage = message;
            if (call.retryCount >= 0 && message.startsWith(AttemptNumbers.FENCED_MESSAGE_PREFIX)) {
                refuseCall(call, redirects.chooseFencedErrorKind(call, nanoClock.getAsLong()), message);
            } else if (getSafeModePhase() == SafeModePhase.INDEFINITE && !call.isInBoundedWait()) {
                refuseCall(call, kind, message);
            }
        }
    }

    /**
     * Takes a server's refusal of the credential of {@code call}. A long job gets new tokens while its busy connection keeps the
     * first, so the connection is closed, and a Java client whose credential used to be valid retries on a new one. Rust would hang at
     * the close.
     */
    void handleEndedCredential(RoutedCall call, String message) {
        Session session = call.session;
        holdCall(call);
        boolean retried = session.served && !session.isRustClient() && call.isRetriedByClient();
        refuseCall(call, retried ? ErrorKind.RETRIABLE : ErrorKind.INVALID_TOKEN, message);
        if (!session.isRustClient()) {
            session.client.closeWhenWritten();
        }
    }

    /** Takes a server's announcement, or null if its link has closed. */
    void updateServer(int serverIndex, @Nullable ServiceState state) {
        boolean wasLinked = selector.findState(serverIndex) != null;
        selector.setState(serverIndex, state);
        if (state != null && !wasLinked) {
            sessionsById.values().forEach(session -> openSession(serverIndex, session));
        } else if (state == null && wasLinked) {
            sessionsById.values().forEach(session -> handleSessionClosed(serverIndex, session));
        }
        followActiveServer();
    }

    /** Holds the calls that a server has dropped without an answer. */
    void handleSessionClosed(int serverIndex, Session session) {
        session.openServers.clear(serverIndex);
        withdrawCalls(session, call -> call.serverIndex == serverIndex);
    }

    /** From now on, sends clients to another router as soon as that is safe. */
    void startDraining() {
        drainer.startDraining(sessionsById.values(), nanoClock.getAsLong());
    }

    /** Ends the connections of a stopping router. */
    void closeSessions() {
        List.copyOf(sessionsById.values()).forEach(drainer::closeSession);
    }

    /** Refuses the calls that have waited too long, and repeats some that were refused. */
    void checkCalls() {
        long nowNanos = nanoClock.getAsLong();
        redirects.updateCutOffTime();
        if (redirects.isRedirecting()) {
            redirectCalls(nowNanos);
        }
        if (drainer.isDraining()) {
            sessionsById.values().forEach(session -> drainer.drainSession(session, nowNanos));
        }
        if (heldCalls.isEmpty()) {
            return;
        }
        int repeatCount = 0;
        for (RoutedCall call : heldCalls.toArray(RoutedCall[]::new)) {
            if (call.detached) {
                if (nowNanos - Math.max(call.holdStartNanos, call.detachNanos) >= STORED_RESPONSE_LIFETIME.toNanos()) {
                    removeCall(call);
                }
            } else if (hasExpired(call, nowNanos)) {
                expireCall(call);
            } else if (activeIndex != NONE
                    && nowNanos - call.holdStartNanos >= CHECK_INTERVAL.toNanos() / 2
                    && repeatCount++ < MAX_REPEATS_PER_CHECK) {
                repeatCall(call);
            }
        }
    }

    private void followActiveServer() {
        int newIndex = selector.findActiveServer();
        ServiceState newState = selector.findState(newIndex);
        if (newIndex == activeIndex && Objects.equals(newState, activeState)) {
            return;
        }
        activeIndex = newIndex;
        activeState = newState;
        activeStateStartNanos = nanoClock.getAsLong();
        if (newIndex == NONE) {
            // A server that hands over still answers the calls that it has run.
            return;
        }
        for (Session session : sessionsById.values()) {
            withdrawCalls(session, call -> call.serverIndex != chooseServer(call));
        }
        for (RoutedCall call : heldCalls.toArray(RoutedCall[]::new)) {
            if (!call.detached) {
                repeatCall(call);
            }
        }
    }

    private void attachRetry(RoutedCall call) {
        call.detached = false;
        call.retryCount++;
        byte[] response = call.response;
        if (response != null) {
            removeCall(call);
            call.session.client.sendStoredResponse(response);
        } else if (!call.isInFlight() && activeStateStartNanos - call.holdStartNanos >= 0) {
            repeatCall(call);
        }
    }

    private void withdrawCalls(Session session, Predicate<RoutedCall> filter) {
        for (RoutedCall call : session.callsById.values()) {
            if (call.isInFlight() && filter.test(call)) {
                call.outcomeUnknown = true;
                holdCall(call);
            }
        }
    }

    private void repeatCall(RoutedCall call) {
        heldCalls.remove(call);
        long nowNanos = nanoClock.getAsLong();
        boolean isChange = call.kind == RoutedCall.Kind.CHANGE;
        call.session.backlogClock.recordResend(isChange ? call.dueNanos : call.arrivalNanos, isChange, nowNanos);
        if (isChange) {
            call.ageMillis = computeAgeMillis(call, nowNanos);
        }
        sendOrHold(call);
    }

    private static int computeAgeMillis(RoutedCall call, long nowNanos) {
        return Ints.saturatedCast(TimeUnit.NANOSECONDS.toMillis(nowNanos - call.dueNanos));
    }

    private void sendOrHold(RoutedCall call) {
        int serverIndex = chooseServer(call);
        if (serverIndex == NONE || (drainer.isDraining() && call.canRedirect())) {
            holdCall(call);
        } else if (selector.findState(serverIndex) == null) {
            refuseCall(call, ErrorKind.IO, "The metadata server at this address does not answer");
        } else if (call.sendCount > AttemptNumbers.MAX_REPEAT_COUNT) {
            expireCall(call);
        } else {
            openSession(serverIndex, call.session);
            call.serverIndex = serverIndex;
            if (call.sendCount == 0 && call.hasUnknownDelay()) {
                // The server checks a repeat against the clients whose outcomes it has evicted.
                call.sendCount = 1;
            }
            call.attemptNumber = AttemptNumbers.createRoutedNumber(call.retryCount, call.sendCount++);
            servers.sendCall(serverIndex, call);
        }
    }

    private int chooseServer(RoutedCall call) {
        return call.kind == RoutedCall.Kind.SERVER_STATUS && ownServerIndex != NONE ? ownServerIndex : activeIndex;
    }

    private void openSession(int serverIndex, Session session) {
        if (!session.openServers.get(serverIndex)) {
            session.openServers.set(serverIndex);
            servers.openSession(serverIndex, session);
        }
    }

    private void holdCall(RoutedCall call) {
        call.serverIndex = NONE;
        call.holdStartNanos = nanoClock.getAsLong();
        heldCalls.add(call);
    }

    private @Nullable SafeModePhase getSafeModePhase() {
        return activeState == null ? null : activeState.getSafeMode();
    }

    private boolean hasExpired(RoutedCall call, long nowNanos) {
        if (call.isInBoundedWait()) {
            return activeIndex == NONE && nowNanos - call.holdStartNanos >= MAX_HOLD.toNanos();
        }
        return nowNanos - call.arrivalNanos >= MAX_HOLD.minus(CHECK_INTERVAL).toNanos()
                || (call.refusalMessage != null
                        && getSafeModePhase() == SafeModePhase.OFF
                        && Math.min(nowNanos - call.firstRefusalNanos, nowNanos - activeStateStartNanos)
                                >= MAX_REFUSED_HOLD.toNanos());
    }

    private void expireCall(RoutedCall call) {
        if (activeIndex != NONE && call.refusalMessage != null) {
            refuseCall(call, ErrorKind.RETRIABLE, call.refusalMessage);
        } else {
            refuseCall(
                    call,
                    redirects.chooseErrorKind(call),
                    "No metadata server has served the call within " + MAX_HOLD.toSeconds() + " s");
        }
    }

    private void redirectCalls(long nowNanos) {
        for (Session session : sessionsById.values()) {
            for (RoutedCall call : List.copyOf(session.callsById.values())) {
                if (redirects.isRedirectDue(call, nowNanos)) {
                    redirects.recordRedirect(session);
                    refuseCall(
                            call,
                            redirects.chooseErrorKind(call),
                            "This router cannot reach the active metadata server");
                }
            }
        }
    }

    private void refuseWhileStopping(RoutedCall call) {
        refuseCall(call, ErrorKind.STANDBY, SessionDrainer.STOPPING_MESSAGE);
    }

    private void refuseCall(RoutedCall call, ErrorKind kind, String message) {
        removeCall(call);
        if (!call.detached) {
            sendError(call, kind, message);
        }
    }

    private static void sendError(RoutedCall call, ErrorKind kind, String message) {
        boolean mayTakeEffect = call.detached || call.mayTakeEffect();
        call.session.client.sendError(call, kind, (mayTakeEffect ? RpcCall.UNKNOWN_OUTCOME : "") + message);
    }

    private void removeCall(RoutedCall call) {
        if (!call.isInFlight()) {
            heldCalls.remove(call);
        }
        if (drainer.isDraining()) {
            call.session.lastAnswerNanos = nanoClock.getAsLong();
        }
        callCount--;
        call.session.callsById.remove(call.callId);
        call.session.account.release(call.request.length);
        if (call.response != null) {
            call.session.account.release(call.response.length);
        }
    }
}

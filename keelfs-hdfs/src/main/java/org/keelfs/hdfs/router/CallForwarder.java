package org.keelfs.hdfs.router;

import static org.keelfs.hdfs.router.ServerSelector.NONE;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelfs.hdfs.rpc.RpcCall;
import org.keelfs.metadata.api.AttemptNumbers;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.proto.ServiceState;
import org.keelfs.metadata.api.proto.ServiceState.SafeModePhase;

/**
 * Decides when each call is sent, held, repeated or refused. It does no I/O, and belongs to one thread.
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
    /** Longer than a standby takes to notice a failure, and than a link takes to be replaced by a relayed one. */
    static final Duration REDIRECT_DELAY = Duration.ofMillis(1250);
    /** The Go client skips an address for 5 s after a refusal, and fails a call if that leaves it none. */
    static final Duration GO_REDIRECT_DELAY = Duration.ofMillis(5500);
    /** The Rust client tries each address once, so two routers together hold its call for {@link #MAX_HOLD}. */
    static final Duration FIRST_ATTEMPT_REDIRECT_DELAY = MAX_HOLD.dividedBy(2);
    /** How long a response waits for the retry of a detached call. */
    static final Duration STORED_RESPONSE_LIFETIME = Duration.ofSeconds(2);
    /** How long a stopping router waits for a client to stop sending. */
    private static final Duration MAX_DRAIN_HOLD = Duration.ofMillis(200);
    /** How long a stopping router waits for a pause in a Rust client's calls. */
    private static final Duration MAX_IDLE_WAIT = Duration.ofMillis(700);

    /**
     * The calls of a Rust client that are refused in advance, relative to its next call id. The likeliest are repeated, because a
     * refused thread can make further calls before the client has read the rest.
     */
    private static final int[] CROSSING_CALL_OFFSETS = IntStream.concat(
                    IntStream.of(32, 8, 8).flatMap(count -> IntStream.range(0, count)), IntStream.of(3, 2, 1, 0))
            .toArray();

    /** Bounds the load that refused calls put on a server whose state does not change. */
    private static final int MAX_REPEATS_PER_CHECK = 64;

    private static final String STOPPING_MESSAGE = "This router is stopping";

    private final LongSupplier nanoClock;
    private final Servers servers;
    private final ServerSelector selector;
    private final int ownServerIndex;
    private final Long2ObjectMap<Session> sessionsById = new Long2ObjectLinkedOpenHashMap<>();
    /** The calls that are not in flight, in the order of {@link RoutedCall#holdStartNanos}. */
    private final SequencedSet<RoutedCall> heldCalls = new LinkedHashSet<>();

    private int activeIndex = NONE;
    private @Nullable ServiceState activeState;
    private long activeStateStartNanos;
    private long cutOffCheckCount;
    private long cutOffNumber;
    private int callCount;
    private boolean draining;
    private long drainStartNanos;

    /** {@code ownServerIndex} is the server at whose address the router listens, or {@link ServerSelector#NONE}. */
    CallForwarder(LongSupplier nanoClock, Servers servers, ServerSelector selector, int ownServerIndex) {
        this.nanoClock = nanoClock;
        this.servers = servers;
        this.selector = selector;
        this.ownServerIndex = ownServerIndex;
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
        call.session.callsById.put(call.callId, call);
        callCount++;
        if (isAwaitingIdleClient(call.session)) {
            refuseCall(call, ErrorKind.STANDBY, STOPPING_MESSAGE);
        } else if (draining) {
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
            if (getSafeModePhase() == SafeModePhase.INDEFINITE
                    || (call.retryCount >= 0 && message.startsWith(AttemptNumbers.FENCED_MESSAGE_PREFIX))) {
                refuseCall(call, kind, message);
            }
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
        draining = true;
        drainStartNanos = nanoClock.getAsLong();
        sessionsById.values().forEach(session -> session.lastAnswerNanos = drainStartNanos);
    }

    /** Ends the connections of a stopping router. */
    void closeSessions() {
        List.copyOf(sessionsById.values()).forEach(this::closeSession);
    }

    /** Refuses the calls that have waited too long, and repeats some that were refused. */
    void checkCalls() {
        cutOffCheckCount = selector.isCutOff() ? cutOffCheckCount + 1 : 0;
        if (cutOffCheckCount == 1) {
            cutOffNumber++;
        }
        if (CHECK_INTERVAL.multipliedBy(cutOffCheckCount).compareTo(REDIRECT_DELAY) >= 0) {
            redirectCalls();
        }
        if (draining) {
            sessionsById.values().forEach(this::drainSession);
        }
        if (heldCalls.isEmpty()) {
            return;
        }
        long nowNanos = nanoClock.getAsLong();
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

    /**
     * The Rust client keeps sending reads to an address that refuses them, and loses a call that it starts just before it reads
     * the end of the connection. So the connection is closed while none of the client's threads is active. If that moment does
     * not come, it is closed together with the refusals, once all of the threads wait for them.
     */
    private void drainSession(Session session) {
        List<RoutedCall> calls = findRedirectableCalls(session);
        long nowNanos = nanoClock.getAsLong();
        if (session.callsById.isEmpty()) {
            if (session.isRustClient() && nowNanos - session.lastAnswerNanos >= CHECK_INTERVAL.toNanos()) {
                closeSession(session);
            }
        } else if (!calls.isEmpty()
                && (nowNanos - calls.getLast().arrivalNanos >= CHECK_INTERVAL.toNanos()
                        || nowNanos - calls.getFirst().arrivalNanos >= MAX_DRAIN_HOLD.toNanos())) {
            if (calls.size() == session.callsById.size()) {
                closeSession(session);
            } else {
                calls.forEach(call -> refuseCall(call, ErrorKind.STANDBY, STOPPING_MESSAGE));
            }
        }
    }

    private boolean isAwaitingIdleClient(Session session) {
        return draining && session.isRustClient() && nanoClock.getAsLong() - drainStartNanos < MAX_IDLE_WAIT.toNanos();
    }

    /**
     * The Rust client's call ids are consecutive, and it ignores a response to an unknown one. So the calls that may be on their
     * way are refused in advance.
     */
    private void closeSession(Session session) {
        if (session.isRustClient()) {
            for (int offset : CROSSING_CALL_OFFSETS) {
                sendError(
                        new RoutedCall(session, session.nextRustCallId + offset, 0, RoutedCall.Kind.QUERY, new byte[0]),
                        ErrorKind.STANDBY,
                        STOPPING_MESSAGE);
            }
        }
        findRedirectableCalls(session).forEach(call -> refuseCall(call, ErrorKind.STANDBY, STOPPING_MESSAGE));
        session.client.closeWhenWritten();
        session.nextRustCallId = -1;
    }

    private static List<RoutedCall> findRedirectableCalls(Session session) {
        return session.callsById.values().stream()
                .filter(call -> !call.isInFlight() && call.canRedirect())
                .toList();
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
        sendOrHold(call);
    }

    private void sendOrHold(RoutedCall call) {
        int serverIndex = chooseServer(call);
        if (serverIndex == NONE || (draining && call.canRedirect())) {
            holdCall(call);
        } else if (selector.findState(serverIndex) == null) {
            refuseCall(call, ErrorKind.IO, "The metadata server at this address does not answer");
        } else if (call.sendCount > AttemptNumbers.MAX_REPEAT_COUNT) {
            expireCall(call);
        } else {
            openSession(serverIndex, call.session);
            call.serverIndex = serverIndex;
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
            redirectCall(call, "No metadata server has served the call within " + MAX_HOLD.toSeconds() + " s");
        }
    }

    private void redirectCalls() {
        for (Session session : sessionsById.values()) {
            for (RoutedCall call : List.copyOf(session.callsById.values())) {
                if (call.kind != RoutedCall.Kind.SERVER_STATUS && call.canRedirect() && isRedirectDue(call)) {
                    session.redirectedCutOffNumber = cutOffNumber;
                    redirectCall(call, "This router cannot reach the active metadata server");
                }
            }
        }
    }

    /**
     * A router cannot tell whether the others are cut off too. It therefore refuses a call only when the client would survive
     * the same refusal at each of its addresses.
     */
    private boolean isRedirectDue(RoutedCall call) {
        if (call.retryCount > 0) {
            // Only the Java client counts retries, and it cycles through its addresses for minutes.
            return true;
        }
        if (ownServerIndex == NONE) {
            // The clients of a client machine's router may have no other address.
            return false;
        }
        long ageNanos = nanoClock.getAsLong() - call.arrivalNanos;
        if (call.retryCountOmitted) {
            return ageNanos >= GO_REDIRECT_DELAY.toNanos() || redirectsGoAtOnce();
        }
        // The Rust client returns with every read until a change has succeeded elsewhere, so it waits only once.
        return call.session.redirectedCutOffNumber == cutOffNumber
                || ageNanos >= FIRST_ATTEMPT_REDIRECT_DELAY.toNanos();
    }

    /**
     * The Go client returns to its first address after 5 s, so it reaches a third only if the routers in between refuse it
     * sooner. Its call fails if the later addresses are down. So unless a standby knows of an active server, that is risked only
     * after {@link #MAX_HOLD}.
     */
    private boolean redirectsGoAtOnce() {
        return ownServerIndex > 0
                && ownServerIndex < selector.getServerCount() - 1
                && (selector.findRelay() != NONE
                        || CHECK_INTERVAL.multipliedBy(cutOffCheckCount).compareTo(MAX_HOLD) >= 0);
    }

    private void redirectCall(RoutedCall call, String reason) {
        // After a StandbyException from its only address, the Go client would fail every call for 5 s.
        boolean skipsOnlyAddress = call.retryCountOmitted && (ownServerIndex == NONE || selector.getServerCount() == 1);
        refuseCall(call, call.canRedirect() && !skipsOnlyAddress ? ErrorKind.STANDBY : ErrorKind.RETRIABLE, reason);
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
        if (draining) {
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

package org.keelfs.hdfs.router;

import static org.keelfs.hdfs.router.CallForwarder.CHECK_INTERVAL;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.keelfs.metadata.api.ErrorKind;

/** Moves the clients of a stopping router to another, at a moment when that fails none of their calls. */
final class SessionDrainer {
    static final String STOPPING_MESSAGE = "This router is stopping";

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

    private final Consumer<RoutedCall> redirector;
    private boolean draining;
    private long drainStartNanos;

    /** {@code redirector} ends a call with a {@code StandbyException}. */
    SessionDrainer(Consumer<RoutedCall> redirector) {
        this.redirector = redirector;
    }

    void startDraining(Iterable<Session> sessions, long nowNanos) {
        draining = true;
        drainStartNanos = nowNanos;
        sessions.forEach(session -> session.lastAnswerNanos = nowNanos);
    }

    boolean isDraining() {
        return draining;
    }

    /** Returns whether a new call of {@code session} is refused at once, so that its connection can become idle. */
    boolean isAwaitingIdleClient(Session session, long nowNanos) {
        return draining && session.isRustClient() && nowNanos - drainStartNanos < MAX_IDLE_WAIT.toNanos();
    }

    /**
     * The Rust client keeps sending reads to an address that refuses them, and loses a call that it starts just before it reads
     * the end of the connection. So the connection is closed while none of the client's threads is active. If that moment does
     * not come, it is closed together with the refusals, once all of the threads wait for them.
     */
    void drainSession(Session session, long nowNanos) {
        List<RoutedCall> calls = findRedirectableCalls(session);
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
                calls.forEach(redirector);
            }
        }
    }

    /**
     * The Rust client's call ids are consecutive, and it ignores a response to an unknown one. So the calls that may be on their
     * way are refused in advance.
     */
    void closeSession(Session session) {
        if (session.isRustClient()) {
            for (int offset : CROSSING_CALL_OFFSETS) {
                session.client.sendError(
                        new RoutedCall(session, session.nextRustCallId + offset, 0, RoutedCall.Kind.QUERY, new byte[0]),
                        ErrorKind.STANDBY,
                        STOPPING_MESSAGE);
            }
        }
        findRedirectableCalls(session).forEach(redirector);
        session.client.closeWhenWritten();
        session.nextRustCallId = -1;
    }

    private static List<RoutedCall> findRedirectableCalls(Session session) {
        return session.callsById.values().stream()
                .filter(call -> !call.isInFlight() && call.canRedirect())
                .toList();
    }
}

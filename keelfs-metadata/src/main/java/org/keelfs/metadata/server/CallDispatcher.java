package org.keelfs.metadata.server;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientService;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Reply;

/**
 * Moves client calls to the apply thread, and there runs, holds or refuses each according to the server's role.
 *
 * <p>A client backs off after every refusal, so a server that may be about to become active holds calls instead. The
 * front end bounds the calls in flight on each connection, which bounds both queues and keeps them fair.
 */
final class CallDispatcher implements ClientService {
    /** The calls run between two polls of the journal's connections. */
    private static final int MAX_BATCH_CALL_COUNT = 256;

    private static final Duration HELD_CALL_CHECK_INTERVAL = Duration.ofMillis(2);

    /** What the server can do with a call now. */
    sealed interface Route {
        record Serve(CommitGate handler) implements Route {}

        /** Holds a first attempt or a retry until it is as old as the given time, and then refuses it. */
        record Hold(String reason, Duration firstAttemptTimeout, Duration retryTimeout) implements Route {}
    }

    /** {@code result}, if present, was computed by {@code resultGate}, and is valid only in that gate's epoch. */
    private record QueuedCall<R>(
            CallContext context,
            ClientRequest<R> request,
            Reply<R> reply,
            @Nullable CommitGate resultGate,
            @Nullable R result) {
        void runWith(CommitGate handler) {
            // The client may have retried elsewhere and moved on, so running this attempt now could undo later calls.
            if (reply.isAbandoned()) {
                refuse("The client closed its connection");
            } else if (result != null && resultGate == handler) {
                handler.releaseResult(result, reply);
            } else {
                handler.submit(context, request, reply);
            }
        }

        void refuse(String reason) {
            reply.fail(new ClientException(ErrorKind.STANDBY, reason));
        }
    }

    private record HeldCall(QueuedCall<?> call, long arrivalNanos) {}

    private final EventLoop applyLoop;
    private final Clock clock;
    private final Supplier<Route> router;
    private final Queue<QueuedCall<?>> arrivals = new MpscUnboundedAtomicArrayQueue<>(1024);
    private final AtomicBoolean drainScheduled = new AtomicBoolean();
    private final Queue<HeldCall> heldCalls = new ArrayDeque<>();
    private boolean checkScheduled;

    /** The gate that served the last batch, unless calls have been held since. It can be out of date. */
    private volatile @Nullable CommitGate servingGate;

    CallDispatcher(EventLoop applyLoop, Clock clock, Supplier<Route> router) {
        this.applyLoop = applyLoop;
        this.clock = clock;
        this.router = router;
    }

    @Override
    public <R> void submit(CallContext context, ClientRequest<R> request, Reply<R> reply) {
        CommitGate gate = servingGate;
        R result = gate == null ? null : gate.tryQuery(context, request);
        arrivals.add(new QueuedCall<>(context, request, reply, gate, result));
        scheduleDrain();
    }

    /** Reconsiders the held calls at once. Thread-safe. */
    void scheduleDrain() {
        if (!drainScheduled.getAndSet(true)) {
            applyLoop.execute(this::drainCalls);
        }
    }

    private void drainCalls() {
        drainScheduled.getAndSet(false);
        switch (router.get()) {
            case Route.Serve(CommitGate handler) -> serveBatch(handler);
            case Route.Hold hold -> holdArrivals(hold);
        }
    }

    private void serveBatch(CommitGate handler) {
        if (servingGate != handler) {
            servingGate = handler;
        }
        for (int callCount = 0; callCount < MAX_BATCH_CALL_COUNT; callCount++) {
            QueuedCall<?> call =
                    heldCalls.isEmpty() ? arrivals.poll() : heldCalls.remove().call();
            if (call == null) {
                return;
            }
            call.runWith(handler);
        }
        scheduleDrain();
    }

    private void holdArrivals(Route.Hold hold) {
        servingGate = null;
        long nowNanos = clock.nowNanos();
        for (QueuedCall<?> call = arrivals.poll(); call != null; call = arrivals.poll()) {
            holdOrRefuse(new HeldCall(call, nowNanos), hold, nowNanos);
        }
        if (!checkScheduled && !heldCalls.isEmpty()) {
            checkScheduled = true;
            applyLoop.schedule(HELD_CALL_CHECK_INTERVAL, this::checkHeldCalls);
        }
    }

    private void checkHeldCalls() {
        checkScheduled = false;
        if (router.get() instanceof Route.Hold hold) {
            long nowNanos = clock.nowNanos();
            for (int remainingCount = heldCalls.size(); remainingCount > 0; remainingCount--) {
                holdOrRefuse(heldCalls.remove(), hold, nowNanos);
            }
        }
        scheduleDrain();
    }

    private void holdOrRefuse(HeldCall held, Route.Hold hold, long nowNanos) {
        QueuedCall<?> call = held.call();
        Duration timeout = call.context().retryCount() > 0 ? hold.retryTimeout() : hold.firstAttemptTimeout();
        if (nowNanos - held.arrivalNanos() >= timeout.toNanos() || call.reply().isAbandoned()) {
            call.refuse(hold.reason());
        } else {
            heldCalls.add(held);
        }
    }
}

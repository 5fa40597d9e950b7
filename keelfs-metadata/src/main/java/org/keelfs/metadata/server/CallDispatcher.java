package org.keelfs.metadata.server;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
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
import org.keelfs.metadata.namespace.read.QueryResult;

/**
 * Moves client calls to the apply thread, and there runs, holds or refuses each according to the server's role.
 *
 * <p>A client backs off after every refusal, so a server that may be about to become active holds calls instead. The
 * front end bounds the calls in flight, and so the queues. Users share the apply thread's time through a {@link CallQueue} (I14).
 *
 * <p>The apply thread is the bottleneck, and waking another thread costs it as much as an edit. So the queries that the
 * callers' threads have computed bypass it, and another thread hands out replies.
 */
final class CallDispatcher implements ClientService {
    private static final Duration HELD_CALL_CHECK_INTERVAL = Duration.ofMillis(2);

    /** Scanning every client's held calls at each check would take much of the apply thread away from a replay. */
    private static final int SCANS_PER_TIMEOUT = 20;

    /** Bounds the large results that the apply thread has computed and that count against no user yet. */
    private static final int MAX_UNENCODED_RESULT_COUNT = 64;

    private static final ThreadLocal<ResultBatcher> RESULT_BATCHERS = ThreadLocal.withInitial(ResultBatcher::new);

    /** What the server can do with a call now. */
    sealed interface Route {
        record Serve(CommitGate handler) implements Route {}

        /** Serves the queries that need no commit, and applies {@code hold} to every other call. */
        record ServeQueries(CommitGate handler, Hold hold) implements Route {}

        /** Holds a first attempt or a retry until it is as old as the given time, and then refuses it. */
        record Hold(String reason, Duration firstAttemptTimeout, Duration retryTimeout) implements Route {}
    }

    private record HeldCall(QueuedCall<?> call, long arrivalNanos) {}

    private final EventLoop applyLoop;
    private final Executor replyThread;
    private final Clock clock;
    private final Supplier<Route> router;
    private final Queue<QueuedCall<?>> arrivals = new MpscUnboundedAtomicArrayQueue<>(1024);

    private final AtomicBoolean drainScheduled = new AtomicBoolean();
    private final AtomicInteger unencodedResultCount = new AtomicInteger();
    private final Queue<HeldCall> heldCalls = new ArrayDeque<>();
    private final CallQueue<QueuedCall<?>> callsByUser;
    private boolean checkScheduled;
    private Route.@Nullable Hold scannedHold;
    private long nextScanNanos;

    /** The gate that served the last batch, unless calls have been held since. It can be out of date. */
    private volatile @Nullable CommitGate servingGate;

    CallDispatcher(EventLoop applyLoop, Executor replyThread, Clock clock, Supplier<Route> router) {
        this.replyThread = replyThread;
        this.applyLoop = applyLoop;
        this.clock = clock;
        this.router = router;
        callsByUser = new CallQueue<>(clock::nowNanos);
    }

    @Override
    public <R> void submit(CallContext context, ClientRequest<R> request, Reply<R> reply) {
        CommitGate gate = servingGate;
        QueryResult<R> result = gate == null ? null : gate.tryQuery(context, request);
        QueuedCall<R> call = new QueuedCall<>(context, request, reply, gate, result);
        Executor callerThread = reply.findCallerThread();
        if (gate == null || result == null) {
            arrivals.add(call);
            scheduleDrain();
        } else if (callerThread != null) {
            RESULT_BATCHERS.get().addResult(gate.getConfirmer(), callerThread, call::releaseResult);
        } else {
            gate.getConfirmer().addResult(committedId -> replyThread.execute(() -> call.releaseResult(committedId)));
        }
    }

    /** Reconsiders the waiting calls at once. Call it when the route has changed. Thread-safe. */
    void scheduleDrain() {
        if (!drainScheduled.getAndSet(true)) {
            applyLoop.execute(this::drainCalls);
        }
    }

    private void drainCalls() {
        drainScheduled.getAndSet(false);
        switch (router.get()) {
            case Route.Serve(CommitGate handler) -> serveBatch(handler);
            case Route.ServeQueries(CommitGate handler, Route.Hold hold) -> {
                servingGate = handler;
                holdArrivals(hold);
            }
            case Route.Hold hold -> {
                stopServingQueries();
                holdArrivals(hold);
            }
        }
    }

    private void serveBatch(CommitGate handler) {
        if (servingGate != handler) {
            servingGate = handler;
        }

        for (HeldCall held = heldCalls.poll(); held != null; held = heldCalls.poll()) {
            // The callers' threads work through a backlog of queries in parallel, and within their memory limits.
            if (!held.call().tryResubmit()) {
                enqueueCall(held.call(), held.arrivalNanos());
            }
        }
        long nowNanos = clock.nowNanos();
        for (QueuedCall<?> call = arrivals.poll(); call != null; call = arrivals.poll()) {
            enqueueCall(call, nowNanos);
        }
        if (handler.deferWhileCongested(this::scheduleDrain)) {
            return;
        }
        callsByUser.runSlice(call -> call.runWith(handler));
        if (!callsByUser.isEmpty()) {
            scheduleDrain();
        }
    }

    private void enqueueCall(QueuedCall<?> call, long arrivalNanos) {
        if (call.request instanceof ClientRequest.Query) {
            callsByUser.addQuery(call, call.context, arrivalNanos);
        } else {
            callsByUser.addChange(call, call.context, arrivalNanos);
        }
    }

    private void stopServingQueries() {
        CommitGate gate = servingGate;
        servingGate = null;
        if (gate != null) {
            gate.getConfirmer().returnWaitingResults();
        }
    }

    private void holdArrivals(Route.Hold hold) {
        long nowNanos = clock.nowNanos();
        while (!callsByUser.isEmpty()) {
            callsByUser.runSlice(call -> holdOrRefuse(new HeldCall(call, nowNanos), hold, nowNanos));
        }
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
        long nowNanos = clock.nowNanos();
        if (router.get() instanceof Route.Hold hold && (!hold.equals(scannedHold) || nowNanos - nextScanNanos >= 0)) {
            scannedHold = hold;
            nextScanNanos = nowNanos + hold.firstAttemptTimeout().toNanos() / SCANS_PER_TIMEOUT;
            for (int remainingCount = heldCalls.size(); remainingCount > 0; remainingCount--) {
                holdOrRefuse(heldCalls.remove(), hold, nowNanos);
            }
        }
        scheduleDrain();
    }

    private void holdOrRefuse(HeldCall held, Route.Hold hold, long nowNanos) {
        QueuedCall<?> call = held.call();
        Duration timeout = call.context.retryCount() > 0 ? hold.retryTimeout() : hold.firstAttemptTimeout();
        if (nowNanos - held.arrivalNanos() >= timeout.toNanos() || call.isAbandoned()) {
            call.refuse(hold.reason());
        } else {
            heldCalls.add(held);
        }
    }

    /** As a {@link Reply}, it moves the outcome to the reply thread. */
    private final class QueuedCall<R> implements Reply<R> {
        private final CallContext context;
        private final ClientRequest<R> request;
        private final Reply<R> reply;
        private final @Nullable CommitGate resultGate;

        /** Sends what {@code resultGate} computed, which is valid only in that gate's epoch. */
        private final @Nullable QueryResult<Runnable> result;

        QueuedCall(
                CallContext context,
                ClientRequest<R> request,
                Reply<R> reply,
                @Nullable CommitGate resultGate,
                @Nullable QueryResult<R> result) {
            this.context = context;
            this.request = request;
            this.reply = reply;
            this.resultGate = resultGate;
            this.result =
                    result == null ? null : new QueryResult<>(reply.prepare(result.value()), result.transactionId());
        }

        @Override
        public void succeed(R value) {
            replyThread.execute(() -> reply.succeed(value));
        }

        @Override
        public void fail(ClientException error) {
            replyThread.execute(() -> reply.fail(error));
        }

        @Override
        public boolean isAbandoned() {
            return reply.isAbandoned();
        }

        /** Has a large result encoded at once, so that it counts against its user while it awaits a commit (I14). */
        @Override
        public Runnable prepare(R value) {
            Executor callerThread = canHaveLargeResult() ? reply.findCallerThread() : null;
            if (callerThread == null) {
                return () -> succeed(value);
            }
            AtomicReference<Runnable> sender = new AtomicReference<>();
            unencodedResultCount.incrementAndGet();
            callerThread.execute(() -> {
                unencodedResultCount.decrementAndGet();
                sender.set(isAbandoned() ? this::refuseAbandoned : reply.prepare(value));
            });
            return () -> callerThread.execute(() -> requireNonNull(sender.get()).run());
        }

        /** It names the small queries, so that a new one counts as large. */
        private boolean canHaveLargeResult() {
            return switch (request) {
                case ClientRequest.GetFileInfo stat -> stat.needLocations();
                case ClientRequest.GetContentSummary _,
                        ClientRequest.GetPreferredBlockSize _,
                        ClientRequest.IsFileClosed _,
                        ClientRequest.CheckAccess _,
                        ClientRequest.GetAclStatus _,
                        ClientRequest.RenewLease _,
                        ClientRequest.CheckCredential _,
                        ClientRequest.ReportBadBlocks _,
                        ClientRequest.GetCredential _,
                        ClientRequest.CheckUpload _,
                        ClientRequest.FindCompaction _ -> false;
                default -> request instanceof ClientRequest.Query;
            };
        }

        private boolean lacksResultMemory() {
            return reply.isBackpressured()
                    || (canHaveLargeResult() && unencodedResultCount.get() >= MAX_UNENCODED_RESULT_COUNT);
        }

        private void refuseAbandoned() {
            refuse("The client closed its connection");
        }

        /** Starts a query again on the thread that submitted it. Returns false for a change. */
        boolean tryResubmit() {
            if (!(request instanceof ClientRequest.Query)) {
                return false;
            }
            replyThread.execute(() -> reply.runWhenWritable(() -> submit(context, request, reply)));
            return true;
        }

        /** Sends the result unless it depends on a record after {@code committedId}, and otherwise queues the call. */
        void releaseResult(long committedId) {
            if (result == null || result.transactionId() > committedId) {
                arrivals.add(this);
                scheduleDrain();
            } else {
                result.value().run();
            }
        }

        void runWith(CommitGate handler) {
            // The client may have retried elsewhere and moved on, so running this attempt now could undo later calls.
            if (isAbandoned()) {
                refuseAbandoned();
            } else if (result != null && resultGate == handler) {
                Runnable sender = result.value();
                handler.releaseResult(() -> replyThread.execute(sender));
            } else if (!(lacksResultMemory() && tryResubmit())) {
                handler.submit(context, request, this);
            }
        }

        void refuse(String reason) {
            fail(new ClientException(ErrorKind.STANDBY, reason));
        }
    }
}

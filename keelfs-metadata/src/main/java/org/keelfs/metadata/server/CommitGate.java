package org.keelfs.metadata.server;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.ForwardingReply;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.namespace.location.OpenBlockLocator;
import org.keelfs.metadata.namespace.read.QueryResult;
import org.keelfs.metadata.namespace.service.NamespaceService;

/**
 * Enforces I1 for the client calls of one epoch: a result or an error leaves only after a journal round that began after
 * it was computed. Used on the apply thread.
 */
final class CommitGate {
    /** A commit waits for all earlier records, so a backlog beyond this belongs in the queue that users share fairly. */
    private static final long MAX_UNCOMMITTED_BYTES = 512 << 10;

    private final EditLog editLog;
    private final NamespaceService handler;
    private final OpenBlockLocator openBlocks;
    private final ResultConfirmer confirmer;
    private final Runnable onChangeCommitted;

    /** The calls that the handler has not answered yet. */
    private final Set<GatedReply<?>> heldReplies = new LinkedHashSet<>();

    private int uncommittedReplyCount;

    private boolean awaitingJournal;

    CommitGate(
            EditLog editLog,
            NamespaceService handler,
            OpenBlockLocator openBlocks,
            ResultConfirmer confirmer,
            Runnable onChangeCommitted) {
        this.confirmer = confirmer;
        this.editLog = editLog;
        this.handler = handler;
        this.openBlocks = openBlocks;
        this.onChangeCommitted = onChangeCommitted;
    }

    /** Returns the result of a query that any thread can compute, or null. Thread-safe. */
    <R> @Nullable QueryResult<R> tryQuery(CallContext context, ClientRequest<R> request) {
        QueryResult<R> result = handler.tryQuery(context, request);
        return result == null || OpenBlockLocator.needsLength(request, result.value()) ? null : result;
    }

    /** Returns what releases the results of {@link #tryQuery}. Thread-safe. */
    ResultConfirmer getConfirmer() {
        return confirmer;
    }

    /** Returns whether calls must wait for the journal, and if so runs {@code onCommitted} once it has caught up. */
    boolean deferWhileCongested(Runnable onCommitted) {
        boolean congested = editLog.getUncommittedBytes() > MAX_UNCOMMITTED_BYTES;
        if (congested && !awaitingJournal) {
            awaitingJournal = true;
            editLog.runWhenCommitted(() -> {
                awaitingJournal = false;
                onCommitted.run();
            });
        }
        return congested;
    }

    /** Runs {@code sender} of a result of this gate's {@link #tryQuery}, once every record applied so far has committed. */
    void releaseResult(Runnable sender) {
        uncommittedReplyCount++;
        editLog.runWhenCommitted(() -> {
            uncommittedReplyCount--;
            sender.run();
        });
    }

    <R> void submit(CallContext context, ClientRequest<R> request, Reply<R> reply) {
        GatedReply<R> gatedReply = new GatedReply<>(context, request, reply);
        handler.handle(context, request, gatedReply);
        if (!gatedReply.answered) {
            gatedReply.held = true;
            heldReplies.add(gatedReply);
        }
    }

    /** Sends the calls that the handler still holds to another server, once the handler has stopped. */
    void refuseHeldCalls() {
        confirmer.close();
        for (GatedReply<?> gatedReply : List.copyOf(heldReplies)) {
            gatedReply.answered = true;
            gatedReply.reply.fail(new ClientException(ErrorKind.STANDBY, "This metadata server is no longer active"));
        }
        heldReplies.clear();
    }

    /** Returns whether a call has run whose outcome is still unknown, so that it can be neither answered nor refused. */
    boolean hasUncommittedReplies() {
        return uncommittedReplyCount > 0;
    }

    private final class GatedReply<R> implements Reply<R>, Runnable {
        private final CallContext context;
        private final ClientRequest<R> request;
        private final Reply<R> reply;
        private @Nullable Runnable sender;
        private @Nullable ClientException error;
        private boolean answered;
        private boolean held;

        GatedReply(CallContext context, ClientRequest<R> request, Reply<R> reply) {
            this.context = context;
            this.request = request;
            this.reply = reply;
        }

        @Override
        public void succeed(R value) {
            if (answered || !OpenBlockLocator.needsLength(request, value)) {
                release(value);
                return;
            }
            openBlocks.addLength(context, request, value, new ForwardingReply<>(this) {
                @Override
                public void succeed(R amended) {
                    release(amended);
                }

                @Override
                public void fail(ClientException failure) {
                    delegate.fail(failure);
                }
            });
        }

        private void release(R value) {
            if (!answered) {
                sender = reply.prepare(value);
            }
            awaitCommit();
        }

        @Override
        public void fail(ClientException failure) {
            error = failure;
            awaitCommit();
        }

        @Override
        public boolean isAbandoned() {
            return reply.isAbandoned();
        }

        @Override
        public void run() {
            uncommittedReplyCount--;
            if (error != null) {
                reply.fail(error);
            } else if (sender != null) {
                sender.run();
                if (request instanceof ClientRequest.Change) {
                    onChangeCommitted.run();
                }
            }
        }

        private void awaitCommit() {
            if (answered) {
                return;
            }
            answered = true;
            if (held) {
                heldReplies.remove(this);
            }
            uncommittedReplyCount++;
            editLog.runWhenCommitted(this);
        }
    }
}

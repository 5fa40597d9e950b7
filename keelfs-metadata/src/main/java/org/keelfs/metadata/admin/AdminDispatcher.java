package org.keelfs.metadata.admin;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.editlog.EditLog;

/**
 * Runs this server's operator calls on the apply thread, and releases the active server's replies only after a journal
 * round (I1). Without a majority no round finishes, so it then answers the calls for any role as a standby does. It lives as
 * long as the process. Apart from {@code submit}, call it on the apply thread.
 */
public final class AdminDispatcher implements AdminService {
    /** The operations that change nothing, and that a client may therefore repeat at the next active server. */
    private static final Set<String> QUERY_NAMES = Set.of(
            "status",
            "audit",
            "balancer-status",
            "preview-block-loss",
            "preview-history-discard",
            "fsck",
            "fsck-path",
            "fsck-maintenance",
            "explain-block",
            "snapshot-roots",
            "watches",
            "upgrade-status");

    private record ActiveEpoch(EditLog editLog, AdminHandlers handlers) {}

    private record Call(Operator operator, String operationName, ByteString request, Reply<ByteString> reply) {}

    private final EventLoop applyLoop;
    private final AdminHandlers anyRoleHandlers;
    private final Set<Call> pendingCalls = new LinkedHashSet<>();
    private @Nullable ActiveEpoch activeEpoch;
    private boolean hasQuorum;

    /** {@code anyRoleHandlers} answer on a loading server and on a standby too. */
    public AdminDispatcher(EventLoop applyLoop, AdminHandlers anyRoleHandlers) {
        this.applyLoop = applyLoop;
        this.anyRoleHandlers = anyRoleHandlers;
    }

    /** Starts serving {@code activeHandlers}, on promotion. */
    public void activate(EditLog editLog, AdminHandlers activeHandlers) {
        activeEpoch = new ActiveEpoch(editLog, activeHandlers);
        hasQuorum = true;
    }

    /** Called when the active server loses or regains its journal majority. */
    public void onQuorumChanged(boolean quorumReached) {
        hasQuorum = quorumReached;
        for (Call call : List.copyOf(pendingCalls)) {
            if (!needsRound(call)) {
                pendingCalls.remove(call);
                runCall(call);
            }
        }
    }

    /** Refuses new calls, on demotion. Replies that already wait for a journal round can still be released. */
    public void deactivate() {
        activeEpoch = null;
    }

    /** Fails the calls in progress, once no further journal round of the epoch will finish. */
    public void failPendingCalls() {
        List<Call> calls = List.copyOf(pendingCalls);
        pendingCalls.clear();
        for (Call call : calls) {
            call.reply()
                    .fail(
                            QUERY_NAMES.contains(call.operationName())
                                    ? new ClientException(ErrorKind.STANDBY, "the server was deposed during the call")
                                    : new ClientException(
                                            ErrorKind.IO,
                                            "the server was deposed during the call; 'keelfs admin audit' shows whether an action took effect"));
        }
    }

    @Override
    public <Q extends Message, R extends Message> void submit(
            Operator operator, AdminOperation<Q, R> operation, Q request, Reply<R> reply) {
        submit(operator, operation.name(), request.toByteString(), AdminHandlers.decodeResult(operation, reply));
    }

    void submit(Operator operator, String operationName, ByteString request, Reply<ByteString> reply) {
        applyLoop.execute(() -> runCall(new Call(operator, operationName, request, reply)));
    }

    private void runCall(Call call) {
        Reply<ByteString> reply = activeEpoch != null && hasQuorum ? gateReply(activeEpoch, call) : call.reply();
        try {
            validateOperator(call.operator());
            getHandler(call.operationName()).handle(call.operator(), call.request(), reply);
        } catch (ClientException e) {
            reply.fail(e);
        }
    }

    private boolean needsRound(Call call) {
        return hasQuorum || anyRoleHandlers.find(call.operationName()) == null;
    }

    private static void validateOperator(Operator operator) throws ClientException {
        int length = Math.max(operator.user().length(), operator.reason().length());
        if (length > Operator.MAX_TEXT_LENGTH) {
            throw new ClientException(
                    ErrorKind.INVALID_ARGUMENT,
                    "the user and the reason may have " + Operator.MAX_TEXT_LENGTH + " characters each, got " + length);
        }
    }

    private AdminHandlers.Handler<ByteString, ByteString> getHandler(String operationName) throws ClientException {
        AdminHandlers.Handler<ByteString, ByteString> handler = anyRoleHandlers.find(operationName);
        if (handler != null) {
            return handler;
        }
        if (activeEpoch == null) {
            throw new ClientException(ErrorKind.STANDBY, "only the active server runs '" + operationName + "'");
        }
        if (!hasQuorum) {
            // Its record would commit only when the journal returns, long after the caller has left.
            throw new ClientException(
                    ErrorKind.STANDBY, "this server cannot commit '" + operationName + "' to the journal");
        }
        handler = activeEpoch.handlers().find(operationName);
        if (handler == null) {
            throw new ClientException(ErrorKind.UNSUPPORTED, "this server has no operation '" + operationName + "'");
        }
        return handler;
    }

    private Reply<ByteString> gateReply(ActiveEpoch callEpoch, Call call) {
        Reply<ByteString> reply = call.reply();
        pendingCalls.add(call);
        Consumer<Runnable> release = outcome -> {
            if (activeEpoch == callEpoch) {
                callEpoch.editLog().runWhenCommitted(() -> {
                    if (pendingCalls.remove(call)) {
                        outcome.run();
                    }
                });
            }
        };
        return new CallbackReply<>(
                result -> release.accept(() -> reply.succeed(result)),
                error -> release.accept(() -> reply.fail(error)));
    }
}

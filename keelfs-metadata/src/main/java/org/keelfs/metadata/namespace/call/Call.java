package org.keelfs.metadata.namespace.call;

import java.util.function.Consumer;
import org.keelfs.metadata.api.AttemptNumbers;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.namespace.access.User;

/**
 * A client call in progress. A handler that cannot answer yet changes nothing and arranges for {@link #resume}, which
 * runs the call again from its first check, so no decision outlives the state that it was based on.
 */
public final class Call {
    private final CallContext context;
    private final User user;
    private final ClientRequest<?> request;
    private final Reply<?> reply;
    private final Consumer<Call> runner;
    private boolean answered;
    private boolean outcomeUnknown;

    public <R> Call(CallContext context, User user, ClientRequest<R> request, Reply<R> reply, Consumer<Call> runner) {
        this.context = context;
        this.user = user;
        this.request = request;
        this.reply = reply;
        this.runner = runner;
    }

    public CallContext getContext() {
        return context;
    }

    public User getUser() {
        return user;
    }

    public ClientRequest<?> getRequest() {
        return request;
    }

    public boolean isAnswered() {
        return answered;
    }

    boolean isAbandoned() {
        return reply.isAbandoned();
    }

    /** Sets whether a retryable error says that another attempt can still take effect. */
    void setOutcomeUnknown(boolean outcomeUnknown) {
        this.outcomeUnknown = outcomeUnknown;
    }

    public void resume() {
        runner.accept(this);
    }

    /** Like {@link #resume}, but refuses the call if its client has closed the connection meanwhile. */
    public void resumeUnlessAbandoned() {
        if (isAbandoned()) {
            fail(new ClientException(ErrorKind.STANDBY, "The client closed its connection"));
        } else {
            resume();
        }
    }

    /** Answers the call. {@code typedRequest} is the call's own request, and ties {@code result} to its type. */
    @SuppressWarnings("unchecked")
    public <R> void succeed(ClientRequest<R> typedRequest, R result) {
        if (typedRequest != request) {
            throw new IllegalArgumentException("request " + typedRequest + " is not the call's request " + request);
        }
        answered = true;
        ((Reply<R>) reply).succeed(result);
    }

    public void fail(ClientException error) {
        answered = true;
        reply.fail(
                outcomeUnknown && error.getKind() == ErrorKind.RETRIABLE
                        ? new ClientException(
                                error.getKind(), AttemptNumbers.UNKNOWN_OUTCOME_PREFIX + error.getMessage())
                        : error);
    }
}

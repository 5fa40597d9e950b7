package org.keelfs.hdfs.transfer;

import com.google.common.base.Throwables;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.ForwardingReply;
import org.keelfs.metadata.api.Reply;

/**
 * Passes a result to {@code reply} once {@code amendment} has completed. That keeps the result's class, or fails with a {@link
 * ClientException}. {@code failureHandler} receives a failure of the call itself.
 */
public final class AmendedReply<R> extends ForwardingReply<R> {
    private final Function<Object, CompletableFuture<?>> amendment;
    private final Consumer<ClientException> failureHandler;

    public AmendedReply(
            Reply<R> reply,
            Function<Object, CompletableFuture<?>> amendment,
            Consumer<ClientException> failureHandler) {
        super(reply);
        this.amendment = amendment;
        this.failureHandler = failureHandler;
    }

    public AmendedReply(Reply<R> reply, Function<Object, CompletableFuture<?>> amendment) {
        this(reply, amendment, reply::fail);
    }

    @Override
    @SuppressWarnings("unchecked")
    public void succeed(R result) {
        var _ = amendment.apply(result).whenComplete((value, error) -> {
            if (error == null) {
                delegate.succeed((R) value);
            } else {
                delegate.fail(
                        Throwables.getRootCause(error) instanceof ClientException refusal
                                ? refusal
                                : new ClientException(ErrorKind.IO, error.toString()));
            }
        });
    }

    @Override
    public void fail(ClientException error) {
        failureHandler.accept(error);
    }

    /** A failure handler can submit the call again from another thread. */
    @Override
    public @Nullable Executor findCallerThread() {
        return null;
    }
}

package org.keelfs.hdfs.transfer;

import com.google.common.base.Throwables;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Reply;

/**
 * Passes a result to {@code reply} once {@code amendment} has completed. That keeps the result's class, or fails with a {@link
 * ClientException}. {@code failureHandler} receives a failure of the call itself.
 */
public record AmendedReply<R>(
        Reply<R> reply, Function<Object, CompletableFuture<?>> amendment, Consumer<ClientException> failureHandler)
        implements Reply<R> {
    public AmendedReply(Reply<R> reply, Function<Object, CompletableFuture<?>> amendment) {
        this(reply, amendment, reply::fail);
    }

    @Override
    @SuppressWarnings("unchecked")
    public void succeed(R result) {
        var _ = amendment.apply(result).whenComplete((value, error) -> {
            if (error == null) {
                reply.succeed((R) value);
            } else {
                reply.fail(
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

    @Override
    public boolean isAbandoned() {
        return reply.isAbandoned();
    }

    @Override
    public boolean isBackpressured() {
        return reply.isBackpressured();
    }

    @Override
    public void runWhenWritable(Runnable task) {
        reply.runWhenWritable(task);
    }
}

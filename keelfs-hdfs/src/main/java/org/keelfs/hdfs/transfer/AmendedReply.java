package org.keelfs.hdfs.transfer;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.Reply;

/** Passes a result to {@code reply} once {@code amendment}, which keeps the result's class, has completed. */
record AmendedReply<R>(Reply<R> reply, Function<Object, CompletableFuture<?>> amendment) implements Reply<R> {
    @Override
    @SuppressWarnings("unchecked")
    public void succeed(R result) {
        var _ = amendment.apply(result).thenAccept(value -> reply.succeed((R) value));
    }

    @Override
    public void fail(ClientException error) {
        reply.fail(error);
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

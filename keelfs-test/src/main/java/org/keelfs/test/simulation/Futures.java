package org.keelfs.test.simulation;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.ErrorKind;

/** Control flow for the modelled clients, which cannot block. */
final class Futures {
    static final CompletableFuture<Done> DONE = CompletableFuture.completedFuture(Done.INSTANCE);

    private Futures() {}

    /** Continues with {@code handler} after a refusal. Any other failure, such as a violation, passes through. */
    static <T> CompletableFuture<T> catchRefusal(
            CompletableFuture<T> future, Function<ClientException, CompletableFuture<T>> handler) {
        return future.exceptionallyCompose(failure -> unwrapFailure(failure) instanceof ClientException refusal
                ? handler.apply(refusal)
                : CompletableFuture.failedFuture(failure));
    }

    /** Returns whether {@code future} completes without a refusal. */
    static CompletableFuture<Boolean> awaitSuccess(CompletableFuture<?> future) {
        return catchRefusal(future.thenApply(_ -> true), _ -> CompletableFuture.completedFuture(false));
    }

    static <T> CompletableFuture<T> refuse(String reason) {
        return CompletableFuture.failedFuture(new ClientException(ErrorKind.IO, reason));
    }

    static Throwable unwrapFailure(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }
}

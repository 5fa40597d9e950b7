package org.keelfs.metadata.api;

/** Receives the outcome of one call. Implementations must not block: they may run on the apply thread. */
public interface Reply<R> {
    void succeed(R result);

    void fail(ClientException error);

    /** Returns whether the client can no longer receive the reply, so that a call that has not started need not run. */
    default boolean isAbandoned() {
        return false;
    }
}

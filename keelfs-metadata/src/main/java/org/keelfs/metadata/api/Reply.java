package org.keelfs.metadata.api;

/** Receives the outcome of one call. Implementations must not block: they may run on the apply thread. */
public interface Reply<R> {
    void succeed(R result);

    void fail(ClientException error);
}

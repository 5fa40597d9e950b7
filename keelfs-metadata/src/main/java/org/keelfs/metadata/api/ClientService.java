package org.keelfs.metadata.api;

/** The entry point for client calls. Thread-safe. */
public interface ClientService {
    /**
     * Queues {@code request} without blocking. {@code reply} is called at most once, on any thread,
     * and only after every edit record that the answer depends on has committed.
     */
    <R> void submit(CallContext context, ClientRequest<R> request, Reply<R> reply);

    /** Records in the file audit log, if there is one, that a front end has allowed or denied {@code command} by itself. */
    default void recordCall(CallContext context, String command, boolean allowed) {}
}

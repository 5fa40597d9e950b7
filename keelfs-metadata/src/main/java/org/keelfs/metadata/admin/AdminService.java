package org.keelfs.metadata.admin;

import com.google.protobuf.Message;
import org.keelfs.metadata.api.Reply;

/** The entry point for operator calls. Thread-safe. */
public interface AdminService {
    /** Queues {@code request} without blocking. {@code reply} is called once, on any thread. */
    <Q extends Message, R extends Message> void submit(
            Operator operator, AdminOperation<Q, R> operation, Q request, Reply<R> reply);
}

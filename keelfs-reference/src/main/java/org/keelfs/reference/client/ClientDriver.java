package org.keelfs.reference.client;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;

/** The child process of one {@link ClientKind}. Thread-safe. */
public interface ClientDriver extends Closeable {
    /** Returns a new client, whose operations fail after {@code timeout}. A blocked session blocks no other. */
    ClientSession openSession(Duration timeout) throws IOException;

    /** Kills the process, and with it every unfinished operation. */
    @Override
    void close() throws IOException;
}

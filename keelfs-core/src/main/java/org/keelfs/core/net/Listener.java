package org.keelfs.core.net;

/** A bound port. */
public interface Listener extends AutoCloseable {
    /** Releases the port, so that it can be bound again at once, and closes every accepted connection. */
    @Override
    void close();
}

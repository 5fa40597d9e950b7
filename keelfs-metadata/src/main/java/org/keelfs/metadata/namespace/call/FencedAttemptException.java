package org.keelfs.metadata.namespace.call;

/** Aborts the handler of a fenced attempt at its first edit. A handler must therefore change no state before that edit. */
public final class FencedAttemptException extends RuntimeException {
    private static final long serialVersionUID = 1;

    FencedAttemptException() {
        super(null, null, false, false);
    }
}

package org.keelfs.metadata.api;

/** A refused call. It carries no stack trace, because refusals are ordinary results. */
public final class ClientException extends Exception {
    private static final long serialVersionUID = 1;

    private final ErrorKind kind;

    public ClientException(ErrorKind kind, String message) {
        super(message, null, false, false);
        this.kind = kind;
    }

    public ErrorKind getKind() {
        return kind;
    }
}

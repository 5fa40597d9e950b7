package org.keelfs.cli.client;

import java.io.IOException;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;

/** An operator call that was refused, or that reached no server. */
public final class AdminException extends IOException {
    private static final long serialVersionUID = 1;

    private final ErrorKind kind;

    AdminException(ClientException cause) {
        super(cause.getMessage(), cause);
        kind = cause.getKind();
    }

    /** {@link ErrorKind#RETRIABLE} means that no active server was reached, and that nothing was changed. */
    public ErrorKind getKind() {
        return kind;
    }
}

package org.keelfs.gateway.transfer;

import java.io.IOException;

/** The file of a {@link Download} was replaced or truncated, and the version that it opened can no longer be read. */
public final class FileChangedException extends IOException {
    private static final long serialVersionUID = 1;

    FileChangedException(IOException cause) {
        super(cause.getMessage(), cause);
    }
}

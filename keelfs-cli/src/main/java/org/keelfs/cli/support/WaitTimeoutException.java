package org.keelfs.cli.support;

import java.io.IOException;

/** A condition was not met in time. */
public final class WaitTimeoutException extends IOException {
    private static final long serialVersionUID = 1;

    public WaitTimeoutException(String message) {
        super(message);
    }
}

package org.keelfs.core.token;

import java.io.IOException;

/** A block token is malformed, forged, expired or does not cover the request. */
public final class InvalidTokenException extends IOException {
    private static final long serialVersionUID = 1L;

    public InvalidTokenException(String message) {
        super(message);
    }
}

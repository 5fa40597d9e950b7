package org.keelfs.core.net;

/** A peer sent a message that is invalid, which closes that connection only. */
public final class ProtocolViolationException extends RuntimeException {
    public ProtocolViolationException(String message) {
        super(message);
    }
}

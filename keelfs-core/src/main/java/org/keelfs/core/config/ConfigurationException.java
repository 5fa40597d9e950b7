package org.keelfs.core.config;

/** A setting is missing or invalid. The message is complete, and is shown to the user without a stack trace. */
public final class ConfigurationException extends RuntimeException {
    public ConfigurationException(String message) {
        super(message);
    }

    public ConfigurationException(String message, Throwable cause) {
        super(message, cause);
    }
}

package org.keelfs.metadata.api;

/** The result of a call that returns no value. */
public enum Done {
    INSTANCE
}

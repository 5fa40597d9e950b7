package org.keelfs.metadata.api;

import com.google.protobuf.ByteString;

/**
 * An extended attribute. {@code value} is empty where a call names an attribute without its value.
 *
 * @param name the name without its namespace prefix
 */
public record ExtendedAttribute(Namespace namespace, String name, ByteString value) {
    /** The prefix of an attribute's name, which decides who may use it. */
    public enum Namespace {
        USER,
        TRUSTED,
        SECURITY,
        SYSTEM,
        RAW
    }
}

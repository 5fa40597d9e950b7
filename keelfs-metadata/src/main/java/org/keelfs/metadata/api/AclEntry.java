package org.keelfs.metadata.api;

/**
 * One entry of a POSIX access control list.
 *
 * @param defaultScope whether new children of a directory inherit the entry, rather than it granting access
 * @param name a user or group; empty for the owner, the owning group, the mask and others
 * @param access a combination of 4 (read), 2 (write) and 1 (execute)
 */
public record AclEntry(boolean defaultScope, Type type, String name, int access) {
    /** Whom an entry applies to. Entries are listed in this order. */
    public enum Type {
        USER,
        GROUP,
        MASK,
        OTHER
    }

    /** Returns whether the mask limits this entry: it is a named user's or any group's. */
    public boolean isMasked() {
        return type == Type.GROUP || !name.isEmpty();
    }
}

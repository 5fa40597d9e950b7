package org.keelfs.bench.load;

/** What a client does. Each kind is one call to the metadata server, except {@link #WRITE}, which is three. */
enum OperationKind {
    OPEN,
    /** An open of a file of 1,000 blocks. */
    OPEN_LARGE,
    STAT,
    LIST,
    /** Create, write and close. */
    WRITE,
    RENAME,
    DELETE,
    MKDIR,
    SET_PERMISSION;

    boolean isChange() {
        return compareTo(WRITE) >= 0;
    }
}

package org.keelfs.metadata.namespace.tree;

/** A name in a directory, which may or may not have a child of that name. */
@SuppressWarnings("ArrayRecordComponent")
public record DirectoryEntry(int directory, byte[] name) {}

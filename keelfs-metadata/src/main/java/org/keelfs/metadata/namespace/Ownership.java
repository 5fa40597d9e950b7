package org.keelfs.metadata.namespace;

/** The owner and group of an inode. */
public record Ownership(String owner, String group) {}

package org.keelfs.metadata.namespace;

/** The owner and group of an inode. */
record Ownership(String owner, String group) {}

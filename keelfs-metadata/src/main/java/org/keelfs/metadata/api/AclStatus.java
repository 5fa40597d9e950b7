package org.keelfs.metadata.api;

import java.util.List;

/**
 * An inode's access control list.
 *
 * @param permission the mode, whose group bits are the mask if {@code entries} has access entries
 * @param entries the entries that the mode does not express
 */
public record AclStatus(String owner, String group, int permission, List<AclEntry> entries) {}

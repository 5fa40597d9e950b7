package org.keelfs.metadata.namespace.access;

import java.util.Set;

/** A caller, as permission checks see it. */
public record User(String name, Set<String> groups, boolean superuser) {}

package org.keelfs.metadata.namespace;

import org.keelfs.core.config.Configuration;

/** What the handlers of all calls share. */
record CallSupport(
        Configuration configuration,
        NamespaceState state,
        StorageCluster cluster,
        Permissions permissions,
        PathResolver resolver,
        BlockLocator locator,
        EditWriter edits) {}

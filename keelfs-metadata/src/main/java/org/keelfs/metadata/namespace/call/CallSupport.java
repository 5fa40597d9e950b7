package org.keelfs.metadata.namespace.call;

import org.keelfs.core.config.Configuration;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.access.Permissions;
import org.keelfs.metadata.namespace.cluster.StorageCluster;
import org.keelfs.metadata.namespace.location.BlockLocator;

/** What the handlers of all calls share. */
public record CallSupport(
        Configuration configuration,
        NamespaceState state,
        StorageCluster cluster,
        Permissions permissions,
        PathResolver resolver,
        BlockLocator locator,
        EditWriter edits,
        ServingClock servingClock) {}

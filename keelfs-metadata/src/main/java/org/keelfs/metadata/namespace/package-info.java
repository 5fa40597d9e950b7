/**
 * The durable namespace: files, directories, leases and the retry cache. {@link
 * org.keelfs.metadata.namespace.NamespaceState} applies edit records to it on every server (I3). The subpackages above
 * it serve client calls on the active server. Only the apply thread writes.
 */
@NullMarked
package org.keelfs.metadata.namespace;

import org.jspecify.annotations.NullMarked;

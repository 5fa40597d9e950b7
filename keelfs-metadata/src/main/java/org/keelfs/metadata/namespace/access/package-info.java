/**
 * Users, path resolution and permission checks. They only read, so concurrent queries use them too.
 */
@NullMarked
package org.keelfs.metadata.namespace.access;

import org.jspecify.annotations.NullMarked;

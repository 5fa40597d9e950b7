/**
 * The handlers of calls that only read, and their optimistic execution on network threads.
 */
@NullMarked
package org.keelfs.metadata.namespace.read;

import org.jspecify.annotations.NullMarked;

/**
 * Leases, and the handlers of calls that write, recover or truncate the blocks of a file. Apply thread only.
 */
@NullMarked
package org.keelfs.metadata.namespace.write;

import org.jspecify.annotations.NullMarked;

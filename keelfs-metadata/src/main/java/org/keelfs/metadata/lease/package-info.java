/**
 * Which client may write each open file, which is durable, and when each client last renewed its leases, which only
 * the active server knows. Everything here belongs to the apply thread.
 */
@NullMarked
package org.keelfs.metadata.lease;

import org.jspecify.annotations.NullMarked;

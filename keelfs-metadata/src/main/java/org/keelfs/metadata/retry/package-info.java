/**
 * The durable record of recent changes by call identity, which makes a retried call take effect once and return its
 * first result (I4). Applying an edit record fills it, so it is the same on every server.
 */
@NullMarked
package org.keelfs.metadata.retry;

import org.jspecify.annotations.NullMarked;

/**
 * What client calls know about the storage nodes, and the block locations in their replies.
 */
@NullMarked
package org.keelfs.metadata.namespace.location;

import org.jspecify.annotations.NullMarked;

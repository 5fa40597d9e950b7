/** What follows an accepted restore of older metadata: replicas return from the storage nodes' trash, and the blocks that were open at the backup are sealed. */
@NullMarked
package org.keelfs.metadata.restore;

import org.jspecify.annotations.NullMarked;

/** Measures whether this server's threads run, and whether storage nodes and clients reach it. */
@NullMarked
package org.keelfs.metadata.health;

import org.jspecify.annotations.NullMarked;

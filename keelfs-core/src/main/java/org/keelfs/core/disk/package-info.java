/** Blocking file access with explicit durability, so that a simulator can drop whatever was not synced. */
@NullMarked
package org.keelfs.core.disk;

import org.jspecify.annotations.NullMarked;

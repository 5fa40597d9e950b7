/** The {@code keelfs-bench} command. */
@NullMarked
package org.keelfs.bench;

import org.jspecify.annotations.NullMarked;

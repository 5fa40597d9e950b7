/** Calls into the C library. */
@NullMarked
package org.keelfs.core.libc;

import org.jspecify.annotations.NullMarked;

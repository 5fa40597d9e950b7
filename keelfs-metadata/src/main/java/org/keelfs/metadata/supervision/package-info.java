/** Decides when a hung storage process is killed. */
@NullMarked
package org.keelfs.metadata.supervision;

import org.jspecify.annotations.NullMarked;

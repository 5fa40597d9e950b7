/** The versions that decide which stored formats and messages a node may use. */
@NullMarked
package org.keelfs.core.version;

import org.jspecify.annotations.NullMarked;

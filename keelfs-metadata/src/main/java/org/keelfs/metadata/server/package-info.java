/** Wires the metadata server together, and moves it through loading, standby and active. */
@NullMarked
package org.keelfs.metadata.server;

import org.jspecify.annotations.NullMarked;

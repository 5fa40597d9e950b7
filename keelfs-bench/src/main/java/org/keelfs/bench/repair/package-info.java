/** Measures repair after the loss of a node, with real data on real storage node processes. */
@NullMarked
package org.keelfs.bench.repair;

import org.jspecify.annotations.NullMarked;

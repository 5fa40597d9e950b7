/** Everything that a node takes from its environment: time, threads, randomness, disk and network. Production and the simulator each implement it. */
@NullMarked
package org.keelfs.core.runtime;

import org.jspecify.annotations.NullMarked;

/**
 * A deterministic {@code NodeRuntime} for tests. One thread runs any number of nodes in virtual time, with simulated
 * networks and disks, and one seed decides every delay and every fault outcome. Start with {@link Simulation}.
 */
@NullMarked
package org.keelfs.sim;

import org.jspecify.annotations.NullMarked;

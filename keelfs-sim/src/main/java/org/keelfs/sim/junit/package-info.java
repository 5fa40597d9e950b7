/** JUnit extensions that the tests of all modules share. */
@NullMarked
package org.keelfs.sim.junit;

import org.jspecify.annotations.NullMarked;

/** Checks a recorded run against the promises P1 to P5. It is written from the promises and uses no KeelFS code. */
@NullMarked
package org.keelfs.test.blackbox.checker;

import org.jspecify.annotations.NullMarked;

/** Unmodified Hadoop clients that put a cluster under skewed load and record what they send and receive. */
@NullMarked
package org.keelfs.test.blackbox.workload;

import org.jspecify.annotations.NullMarked;

/** Benchmarks of the trash, quotas, ACLs and the file audit log. */
@NullMarked
package org.keelfs.bench.sharing;

import org.jspecify.annotations.NullMarked;

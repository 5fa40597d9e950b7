/** The router: a stateless process that keeps clients' connections open, holds their calls while no metadata server can serve them, and repeats unanswered calls at the next active server. */
@NullMarked
package org.keelfs.hdfs.router;

import org.jspecify.annotations.NullMarked;

/** The outage matrix: each fault against each kind of client. */
@NullMarked
package org.keelfs.bench.outage;

import org.jspecify.annotations.NullMarked;

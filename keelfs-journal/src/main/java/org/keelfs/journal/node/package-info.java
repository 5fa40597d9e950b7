/** The journal node: it votes, stores batches, serves reads, and catches up from its peers. */
@NullMarked
package org.keelfs.journal.node;

import org.jspecify.annotations.NullMarked;

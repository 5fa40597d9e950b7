/** A metadata server's side of the journal: it tails the log as a standby, runs elections, and appends as the active. */
@NullMarked
package org.keelfs.journal.client;

import org.jspecify.annotations.NullMarked;

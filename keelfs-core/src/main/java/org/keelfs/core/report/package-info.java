/** The heartbeat and block report protocols, with the full report encoding and the digest that both ends compute. */
@NullMarked
package org.keelfs.core.report;

import org.jspecify.annotations.NullMarked;

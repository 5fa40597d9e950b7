/** TCP relays that can cut a metadata server off from the other processes of one machine. */
@NullMarked
package org.keelfs.bench.relay;

import org.jspecify.annotations.NullMarked;

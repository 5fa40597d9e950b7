/** Reads every replica in the background, so that damage is found while other replicas still exist. */
@NullMarked
package org.keelfs.storage.scrub;

import org.jspecify.annotations.NullMarked;

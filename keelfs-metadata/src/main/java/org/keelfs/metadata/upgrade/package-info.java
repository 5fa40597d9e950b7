/** The journaled feature version, and the operator's calls that raise it. */
@NullMarked
package org.keelfs.metadata.upgrade;

import org.jspecify.annotations.NullMarked;

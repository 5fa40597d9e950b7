/** Identifiers that every node kind shares. */
@NullMarked
package org.keelfs.core;

import org.jspecify.annotations.NullMarked;

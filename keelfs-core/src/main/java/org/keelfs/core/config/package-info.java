/** Typed settings, read from one properties file that all nodes of a cluster can share. */
@NullMarked
package org.keelfs.core.config;

import org.jspecify.annotations.NullMarked;

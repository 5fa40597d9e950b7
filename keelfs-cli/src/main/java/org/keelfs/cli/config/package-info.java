/**
 * The configuration file as a whole: the list of all keys, its validation, the rack file, and the configuration that
 * Hadoop clients need.
 */
@NullMarked
package org.keelfs.cli.config;

import org.jspecify.annotations.NullMarked;

/**
 * What all commands share: exit codes and error reporting, JSON and table output, polling and resources.
 */
@NullMarked
package org.keelfs.cli.support;

import org.jspecify.annotations.NullMarked;

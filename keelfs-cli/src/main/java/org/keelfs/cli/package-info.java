/**
 * The keelfs command: its entry point, which assembles the subcommands and turns errors into messages and exit codes.
 */
@NullMarked
package org.keelfs.cli;

import org.jspecify.annotations.NullMarked;

/**
 * The operator commands under keelfs admin. Each is a class that extends AdminSubcommand and is listed in
 * AdminCommand.
 */
@NullMarked
package org.keelfs.cli.admin;

import org.jspecify.annotations.NullMarked;

/** The commands that back the metadata up and restore it. */
@NullMarked
package org.keelfs.cli.backup;

import org.jspecify.annotations.NullMarked;

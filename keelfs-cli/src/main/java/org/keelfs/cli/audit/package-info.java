/** The file audit log: which user called what on which path. */
@NullMarked
package org.keelfs.cli.audit;

import org.jspecify.annotations.NullMarked;

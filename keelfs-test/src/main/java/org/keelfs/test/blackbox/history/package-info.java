/** The record of a black-box run: every client request with its reply, and every injected fault. */
@NullMarked
package org.keelfs.test.blackbox.history;

import org.jspecify.annotations.NullMarked;

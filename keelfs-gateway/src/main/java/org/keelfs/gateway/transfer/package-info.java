/** Uploads and downloads, independent of the front end's protocol. */
@NullMarked
package org.keelfs.gateway.transfer;

import org.jspecify.annotations.NullMarked;

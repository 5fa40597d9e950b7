/** The HTTP gateway: WebHDFS and plain downloads, served through the Hadoop client. */
@NullMarked
package org.keelfs.gateway;

import org.jspecify.annotations.NullMarked;

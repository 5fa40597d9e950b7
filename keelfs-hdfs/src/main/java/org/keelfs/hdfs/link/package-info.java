/** The link between a router and a metadata server, which carries many client connections, and the server's end of it. */
@NullMarked
package org.keelfs.hdfs.link;

import org.jspecify.annotations.NullMarked;

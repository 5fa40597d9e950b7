/** What every front end needs of HTTP: connections, limits, URLs and the handling of a request. */
@NullMarked
package org.keelfs.gateway.http;

import org.jspecify.annotations.NullMarked;

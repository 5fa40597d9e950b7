/** The gateway's readiness and metrics. */
@NullMarked
package org.keelfs.gateway.monitoring;

import org.jspecify.annotations.NullMarked;

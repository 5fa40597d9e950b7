/** The Hadoop clients through which the gateway calls the cluster. */
@NullMarked
package org.keelfs.gateway.client;

import org.jspecify.annotations.NullMarked;

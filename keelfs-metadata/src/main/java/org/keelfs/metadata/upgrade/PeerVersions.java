package org.keelfs.metadata.upgrade;

import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.keelfs.core.net.VersionProbe;

/**
 * The newest feature versions of the processes that the active server cannot always ask itself.
 *
 * @param servers by server index, the version that the journal nodes relay, or {@link VersionProbe#UNKNOWN}
 * @param routers by IP address, the version of the routers that are linked to this server
 */
public record PeerVersions(IntUnaryOperator servers, Supplier<Map<String, Integer>> routers) {}

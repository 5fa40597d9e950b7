package org.keelfs.bench.load;

import java.io.Serializable;
import java.util.Map;
import org.keelfs.bench.fleet.FleetSpec;

/**
 * The clients of one load.
 *
 * @param name distinguishes this load's paths from those of other loads on the same cluster
 * @param clientSettings the Hadoop configuration, including {@code fs.defaultFS}
 * @param activePort the RPC port of the active server, for the light generator, which does not fail over
 * @param readPercent the share of opens that also read and check data
 * @param checksLocations whether a replica elsewhere than the dataset placed it is a violation
 */
public record LoadSpec(
        String name,
        FleetSpec fleet,
        Map<String, String> clientSettings,
        int activePort,
        int clientCount,
        int readPercent,
        boolean checksLocations)
        implements Serializable {}

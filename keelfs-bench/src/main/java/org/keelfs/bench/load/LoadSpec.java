package org.keelfs.bench.load;

import java.io.Serializable;
import java.util.Map;
import org.keelfs.bench.fleet.FleetSpec;

/**
 * The clients of one load.
 *
 * @param name distinguishes this load's paths from those of other loads on the same cluster
 * @param clientSettings the Hadoop configuration, including {@code fs.defaultFS}
 * @param hadoopClientCount how many of the clients are unmodified Hadoop clients; the others are light clients
 * @param checksLocations whether a replica elsewhere than the dataset placed it is a violation
 */
public record LoadSpec(
        String name,
        FleetSpec fleet,
        Map<String, String> clientSettings,
        int clientCount,
        int hadoopClientCount,
        boolean checksLocations)
        implements Serializable {
    /** A load of light clients alone leaves the largest directory out, so that a benchmark can delete it meanwhile. */
    boolean sparesLargeDirectory() {
        return hadoopClientCount == 0;
    }

    LoadSpec withoutHadoopClients() {
        return new LoadSpec(name, fleet, clientSettings, clientCount, 0, checksLocations);
    }

    /** Returns a copy with at most {@code maxClientCount} clients. */
    public LoadSpec withMaxClientCount(int maxClientCount) {
        return new LoadSpec(
                name,
                fleet,
                clientSettings,
                Math.min(clientCount, maxClientCount),
                Math.min(hadoopClientCount, maxClientCount),
                checksLocations);
    }
}

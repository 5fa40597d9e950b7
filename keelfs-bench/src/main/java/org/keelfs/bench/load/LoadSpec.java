package org.keelfs.bench.load;

import java.io.Serializable;
import java.util.List;
import java.util.Map;
import org.keelfs.bench.fleet.FleetSpec;

/**
 * The clients of one load.
 *
 * @param name distinguishes this load's paths from those of other loads on the same cluster
 * @param machineSettings the Hadoop configuration of each client machine; they differ only in a local router's address
 * @param hadoopClientCount how many of the clients are unmodified Hadoop clients; the others are light clients
 * @param checksLocations whether a replica elsewhere than the dataset placed it is a violation
 * @param expectsAbsentNodes whether storage nodes fail, so that clients open no file of replication 1, and wait for unreported blocks
 */
public record LoadSpec(
        String name,
        FleetSpec fleet,
        List<Map<String, String>> machineSettings,
        int clientCount,
        int hadoopClientCount,
        boolean checksLocations,
        boolean expectsAbsentNodes)
        implements Serializable {
    Map<String, String> clientSettings() {
        return machineSettings.getFirst();
    }

    int getMachineIndex(int clientIndex) {
        return clientIndex % machineSettings.size();
    }

    /** Returns a copy whose clients are spread evenly over machines with {@code newSettings}. */
    public LoadSpec withMachineSettings(List<Map<String, String>> newSettings) {
        return new LoadSpec(
                name, fleet, newSettings, clientCount, hadoopClientCount, checksLocations, expectsAbsentNodes);
    }

    public LoadSpec withAbsentNodes(boolean expected) {
        return new LoadSpec(name, fleet, machineSettings, clientCount, hadoopClientCount, checksLocations, expected);
    }

    /** A load of light clients alone leaves the largest directory out, so that a benchmark can delete it meanwhile. */
    boolean sparesLargeDirectory() {
        return hadoopClientCount == 0;
    }

    LoadSpec withoutHadoopClients() {
        return new LoadSpec(name, fleet, machineSettings, clientCount, 0, checksLocations, expectsAbsentNodes);
    }

    /** Returns a copy with at most {@code maxClientCount} clients. */
    public LoadSpec withMaxClientCount(int maxClientCount) {
        return new LoadSpec(
                name,
                fleet,
                machineSettings,
                Math.min(clientCount, maxClientCount),
                Math.min(hadoopClientCount, maxClientCount),
                checksLocations,
                expectsAbsentNodes);
    }
}

package org.keelfs.bench.fleet;

import java.io.Serializable;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.keelfs.bench.dataset.DatasetSpec;
import org.keelfs.core.net.Port;

/**
 * What a storage host needs to run its nodes.
 *
 * @param firstPort the first port of node 0
 * @param settings the configuration of the system under test
 * @param hostNames the machines over which the storage hosts are distributed round-robin
 * @param stateDirectory where the nodes keep their changes across restarts, or null to keep them only in memory
 */
public record FleetSpec(
        DatasetSpec dataset,
        String datasetDirectory,
        int firstPort,
        Map<String, String> settings,
        List<String> hostNames,
        @Nullable String stateDirectory)
        implements Serializable {
    public static final String HOST = "127.0.0.1";
    public static final int PORTS_PER_NODE = Port.NODE_PORT_COUNT;

    /** A fleet on the loopback address. */
    public FleetSpec(DatasetSpec dataset, String datasetDirectory, int firstPort, Map<String, String> settings) {
        this(dataset, datasetDirectory, firstPort, settings, List.of(HOST), null);
    }

    /** Returns the number of storage hosts. If it equals the rack count, each host runs one rack. */
    public int getHostCount() {
        return Math.clamp(hostNames.size(), StorageFleet.getHostCount(dataset.nodeCount()), dataset.nodeCount());
    }

    /** Returns the machine of a node. The index of a storage host is also that of its first node. */
    public String getHostName(int nodeIndex) {
        return hostNames.get(nodeIndex % getHostCount() % hostNames.size());
    }

    public static String getNodeName(int nodeIndex) {
        return "storage-" + nodeIndex;
    }

    public static int getPort(int firstPort, int nodeIndex) {
        return firstPort + nodeIndex * PORTS_PER_NODE;
    }

    public static int getNodeIndex(int firstPort, int port) {
        return (port - firstPort) / PORTS_PER_NODE;
    }

    public static String getRack(DatasetSpec dataset, int nodeIndex) {
        return "/rack-" + nodeIndex % dataset.getRackCount();
    }
}

package org.keelfs.cli.config;

import java.util.List;
import java.util.Optional;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.ConfigKey;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.config.ConfigurationException;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.hdfs.router.RouterSpec;

/** Locates the two ports at which a router serves the clients with a generated configuration. */
public final class ClientPorts {
    public static final ConfigKey<Integer> OFFSET = ConfigKey.ofInt(
            "client.port-offset",
            6,
            0,
            65_000,
            "A router serves Java clients with a generated configuration this far above its first port, and Rust clients on"
                    + " the next port. With 0, or if this is not set and another node has those ports, all clients share the"
                    + " first port.");

    private static final int MAX_PORT = 65_535;

    private ClientPorts() {}

    /** Returns the offset for the metadata servers' routers, or 0 if they have only the shared port. */
    public static int getOffset(Configuration configuration) {
        return getOffset(configuration, configuration.get(ClusterSettings.METADATA_SERVERS));
    }

    /**
     * Returns the offset for the routers at {@code routerAddresses}, or 0 if they have only the shared port.
     *
     * @throws ConfigurationException if {@link #OFFSET} is set, and its ports are not free
     */
    public static int getOffset(Configuration configuration, List<NodeAddress> routerAddresses) {
        int offset = configuration.get(OFFSET);
        if (offset == 0) {
            return 0;
        }
        List<NodePorts> nodes = NodePorts.listAll(configuration, readStorageNodes(configuration));
        for (NodeAddress router : routerAddresses) {
            for (int index = 0; index < RouterSpec.CLIENT_PORT_COUNT; index++) {
                int port = router.port() + offset + index;
                Optional<String> conflict = port > MAX_PORT
                        ? Optional.of("is above " + MAX_PORT)
                        : nodes.stream()
                                .filter(node -> node.contains(router.host(), port))
                                .findFirst()
                                .map(owner -> "belongs to " + owner.describe());
                if (conflict.isPresent()) {
                    if (!configuration.getEntries().containsKey(OFFSET.name())) {
                        return 0;
                    }
                    throw new ConfigurationException("%s: key '%s' (%d) gives the router at %s port %d, which %s"
                            .formatted(
                                    configuration.getLocation(OFFSET.name()),
                                    OFFSET.name(),
                                    offset,
                                    router,
                                    port,
                                    conflict.get()));
                }
            }
        }
        return offset;
    }

    /** Routers and clients need no rack file, so a missing or invalid one must not stop them. */
    private static List<RackFile.Entry> readStorageNodes(Configuration configuration) {
        try {
            return RackFile.read(RackFile.getFile(configuration));
        } catch (ConfigurationException _) {
            return List.of();
        }
    }
}

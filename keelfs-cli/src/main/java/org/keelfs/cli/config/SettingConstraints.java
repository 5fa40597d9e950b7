package org.keelfs.cli.config;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.ConfigKey;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.config.ConfigurationException;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.Port;
import org.keelfs.metadata.membership.MembershipSettings;
import org.keelfs.metadata.namespace.NamespaceSettings;
import org.keelfs.storage.node.StorageNodeSettings;

/** The rules that relate several settings to each other. A violation throws {@link ConfigurationException}. */
final class SettingConstraints {
    private static final int JOURNAL_NODE_PORT_COUNT = Port.PEER.getOffset() + 1;

    private record PortRange(String location, String nodeName, String host, int firstPort, int lastPort) {
        PortRange(String location, String nodeName, NodeAddress address, int portCount) {
            this(
                    location,
                    nodeName,
                    address.host().equalsIgnoreCase("localhost")
                            ? "127.0.0.1"
                            : address.host().toLowerCase(Locale.ROOT),
                    address.port(),
                    address.port() + portCount - 1);
        }

        String describe() {
            return nodeName + " (" + firstPort + " to " + lastPort + ")";
        }
    }

    private SettingConstraints() {}

    static void validate(Configuration configuration) {
        requireOrder(configuration, StorageNodeSettings.HEARTBEAT_INTERVAL, MembershipSettings.SILENCE_TIMEOUT, true);
        requireOrder(configuration, NamespaceSettings.LEASE_SOFT_LIMIT, NamespaceSettings.LEASE_HARD_LIMIT, false);
        validatePorts(configuration, List.of());
    }

    /** Refuses two nodes that would use the same port of one host. Host names are compared without resolving them. */
    static void validatePorts(Configuration configuration, List<RackFile.Entry> storageNodes) {
        List<PortRange> ranges = new ArrayList<>();
        ranges.addAll(listRanges(
                configuration,
                ClusterSettings.METADATA_SERVERS,
                NodeKind.METADATA_SERVER,
                Port.METADATA_SERVER_PORT_COUNT));
        ranges.addAll(listRanges(
                configuration, ClusterSettings.JOURNAL_NODES, NodeKind.JOURNAL_NODE, JOURNAL_NODE_PORT_COUNT));
        storageNodes.forEach(node -> ranges.add(new PortRange(
                RackFile.getFile(configuration).toString(), node.name(), node.address(), Port.NODE_PORT_COUNT)));
        ranges.sort(Comparator.comparing(PortRange::host).thenComparingInt(PortRange::firstPort));
        for (int index = 1; index < ranges.size(); index++) {
            PortRange lower = ranges.get(index - 1);
            PortRange upper = ranges.get(index);
            if (lower.host().equals(upper.host()) && upper.firstPort() <= lower.lastPort()) {
                throw new ConfigurationException(upper.location() + ": the ports of " + lower.describe() + " and "
                        + upper.describe() + " overlap on host " + lower.host());
            }
        }
    }

    private static List<PortRange> listRanges(
            Configuration configuration, ConfigKey<List<NodeAddress>> key, NodeKind kind, int portCount) {
        List<NodeAddress> addresses = configuration.find(key).orElse(List.of());
        return IntStream.range(0, addresses.size())
                .mapToObj(index -> new PortRange(
                        configuration.getLocation(key.name()),
                        kind.getNodeName(index),
                        addresses.get(index),
                        portCount))
                .toList();
    }

    private static void requireOrder(
            Configuration configuration, ConfigKey<Duration> lowerKey, ConfigKey<Duration> upperKey, boolean strict) {
        Duration lower = configuration.get(lowerKey);
        Duration upper = configuration.get(upperKey);
        if (lower.compareTo(upper) > 0 || (strict && lower.equals(upper))) {
            throw new ConfigurationException("%s: key '%s' (%d ms) must be %s '%s' (%d ms)"
                    .formatted(
                            configuration.getLocation(
                                    configuration.getEntries().containsKey(lowerKey.name())
                                            ? lowerKey.name()
                                            : upperKey.name()),
                            lowerKey.name(),
                            lower.toMillis(),
                            strict ? "less than" : "at most",
                            upperKey.name(),
                            upper.toMillis()));
        }
    }
}

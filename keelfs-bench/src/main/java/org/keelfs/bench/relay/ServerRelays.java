package org.keelfs.bench.relay;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.keelfs.bench.process.ChildGroup;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.cluster.PortRange;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.Port;

/**
 * Puts each metadata server of a local cluster behind its own {@link Relay}. The relay takes over the server's
 * configured ports, and the server reaches the journal nodes through it. Only orders bypass it, and an order is not sent
 * before a journal majority has confirmed the server's epoch.
 */
public final class ServerRelays implements AutoCloseable {
    private final PortRange ports;
    private final ChildGroup<Relay> relays;

    /** Starts the relays. The metadata servers of {@code cluster} must not have started. */
    public ServerRelays(LocalCluster cluster, Path logDirectory) throws IOException {
        List<NodeAddress> servers = cluster.getConfiguration().get(ClusterSettings.METADATA_SERVERS);
        List<NodeAddress> journalNodes = cluster.getConfiguration().get(ClusterSettings.JOURNAL_NODES);
        int portsPerServer = Port.METADATA_SERVER_PORT_COUNT + journalNodes.size() * Port.NODE_PORT_COUNT;
        ports = PortRange.reserve(servers.size() * portsPerServer);
        relays = new ChildGroup<>(
                Relay.class,
                NettyRelay.class.getName(),
                servers.size(),
                List.of("-XX:+UseZGC", "-Xmx1g"),
                logDirectory.resolve("relay"));
        relays.runAll((relay, serverIndex) -> {
            Map<Integer, Integer> targetPortsByPort = new HashMap<>();
            NodeAddress configured = servers.get(serverIndex);
            NodeAddress bound = new NodeAddress(configured.host(), ports.getFirstPort() + serverIndex * portsPerServer);
            addRoutes(targetPortsByPort, configured, bound, Port.METADATA_SERVER_PORT_COUNT);
            List<NodeAddress> ownServers = new ArrayList<>(servers);
            ownServers.set(serverIndex, bound);
            List<NodeAddress> ownJournalNodes = new ArrayList<>();
            for (NodeAddress journalNode : journalNodes) {
                NodeAddress relayed = new NodeAddress(bound.host(), bound.port() + targetPortsByPort.size());
                addRoutes(targetPortsByPort, relayed, journalNode, Port.NODE_PORT_COUNT);
                ownJournalNodes.add(relayed);
            }
            relay.listen(targetPortsByPort);
            cluster.setNodeSettings(
                    NodeKind.METADATA_SERVER.getNodeName(serverIndex),
                    Map.of(
                            ClusterSettings.METADATA_SERVERS.name(), formatAddresses(ownServers),
                            ClusterSettings.JOURNAL_NODES.name(), formatAddresses(ownJournalNodes)));
        });
    }

    public Relay getRelay(int serverIndex) {
        return relays.getRemote(serverIndex);
    }

    @Override
    public void close() throws IOException {
        relays.close();
        ports.close();
    }

    private static void addRoutes(
            Map<Integer, Integer> targetPortsByPort, NodeAddress listener, NodeAddress target, int portCount) {
        for (int offset = 0; offset < portCount; offset++) {
            targetPortsByPort.put(listener.port() + offset, target.port() + offset);
        }
    }

    private static String formatAddresses(List<NodeAddress> addresses) {
        return addresses.stream().map(NodeAddress::toString).collect(Collectors.joining(","));
    }
}

package org.keelfs.bench.relay;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.keelfs.bench.process.ChildGroup;
import org.keelfs.cli.cluster.LocalCluster;
import org.keelfs.cli.cluster.PortRange;
import org.keelfs.cli.config.ClientPorts;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.Port;
import org.keelfs.hdfs.router.RouterSpec;

/**
 * Puts each metadata server of a local cluster behind its own {@link Relay}. The relay takes over the server's
 * configured ports, and the server reaches the journal nodes through it. Only orders bypass it, and an order is not sent
 * before a journal majority has confirmed the server's epoch.
 */
public final class ServerRelays implements AutoCloseable {
    private final PortRange ports;
    private final ChildGroup<Relay> relays;

    /** Starts the relays. The metadata servers of {@code cluster} must not have started. {@code machineNodeNames} gives the nodes that share a server's address. */
    public ServerRelays(LocalCluster cluster, IntFunction<List<String>> machineNodeNames, Path logDirectory)
            throws IOException {
        List<NodeAddress> servers = cluster.getConfiguration().get(ClusterSettings.METADATA_SERVERS);
        List<NodeAddress> journalNodes = cluster.getConfiguration().get(ClusterSettings.JOURNAL_NODES);
        int clientPortOffset = ClientPorts.getOffset(cluster.getConfiguration());
        int boundClientPortOffset = Port.METADATA_SERVER_PORT_COUNT + journalNodes.size() * Port.NODE_PORT_COUNT;
        int portsPerServer = boundClientPortOffset + RouterSpec.CLIENT_PORT_COUNT;
        ports = PortRange.reserve(servers.size() * portsPerServer);
        relays = new ChildGroup<>(
                Relay.class,
                NettyRelay.class.getName(),
                servers.size(),
                List.of("-XX:+UseZGC", "-Xmx1g"),
                logDirectory.resolve("relay"));
        relays.runAll((relay, serverIndex) -> {
            NodeAddress configured = servers.get(serverIndex);
            NodeAddress bound = new NodeAddress(configured.host(), ports.getFirstPort() + serverIndex * portsPerServer);
            for (int offset = 0; offset < Port.METADATA_SERVER_PORT_COUNT; offset++) {
                relay.addRoute(getPeer(offset), configured.port() + offset, bound.port() + offset);
            }
            List<NodeAddress> ownServers = new ArrayList<>(servers);
            ownServers.set(serverIndex, bound);
            List<NodeAddress> ownJournalNodes = new ArrayList<>();
            for (NodeAddress journalNode : journalNodes) {
                NodeAddress relayed = new NodeAddress(
                        bound.host(),
                        bound.port() + Port.METADATA_SERVER_PORT_COUNT + ownJournalNodes.size() * Port.NODE_PORT_COUNT);
                for (int offset = 0; offset < Port.NODE_PORT_COUNT; offset++) {
                    relay.addRoute(Relay.Peer.OTHER, relayed.port() + offset, journalNode.port() + offset);
                }
                ownJournalNodes.add(relayed);
            }
            Map<String, String> ownSettings = new HashMap<>(Map.of(
                    ClusterSettings.METADATA_SERVERS.name(), formatAddresses(ownServers),
                    ClusterSettings.JOURNAL_NODES.name(), formatAddresses(ownJournalNodes)));
            if (clientPortOffset != 0) {
                ownSettings.put(ClientPorts.OFFSET.name(), Integer.toString(boundClientPortOffset));
                for (int index = 0; index < RouterSpec.CLIENT_PORT_COUNT; index++) {
                    relay.addRoute(
                            Relay.Peer.CLIENT,
                            configured.port() + clientPortOffset + index,
                            bound.port() + boundClientPortOffset + index);
                }
            }
            machineNodeNames.apply(serverIndex).forEach(name -> cluster.setNodeSettings(name, ownSettings));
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

    private static Relay.Peer getPeer(int portOffset) {
        if (portOffset == Port.HEARTBEAT.getOffset() || portOffset == Port.REPORT.getOffset()) {
            return Relay.Peer.STORAGE_NODE;
        }
        return portOffset == Port.MAIN.getOffset() ? Relay.Peer.CLIENT : Relay.Peer.OTHER;
    }

    private static String formatAddresses(List<NodeAddress> addresses) {
        return addresses.stream().map(NodeAddress::toString).collect(Collectors.joining(","));
    }
}

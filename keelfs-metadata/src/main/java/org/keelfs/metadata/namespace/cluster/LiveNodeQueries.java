package org.keelfs.metadata.namespace.cluster;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.Port;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.metadata.membership.Liveness;
import org.keelfs.metadata.membership.Roster;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.membership.VolumeAccounting;
import org.keelfs.metadata.placement.NodeHealth;
import org.keelfs.metadata.proto.ServiceState;

/** The {@link NodeQueries} of a running, active server. */
public final class LiveNodeQueries implements NodeQueries {
    /** A location, valid for as long as the roster holds the same instance of the node. */
    private record CachedLocation(RosterNode node, NodeLocation location) {}

    private final Roster roster;
    private final Liveness liveness;
    private final VolumeAccounting accounting;
    private final NodeHealth health;

    /** By node index. Threads race on it without harm: an entry is immutable, and a lost one is made again. */
    private volatile @Nullable CachedLocation[] cachedLocations = {};

    public LiveNodeQueries(Roster roster, Liveness liveness, VolumeAccounting accounting, NodeHealth health) {
        this.roster = roster;
        this.liveness = liveness;
        this.accounting = accounting;
        this.health = health;
    }

    @Override
    public int findNode(String name) {
        RosterNode node = roster.findNode(name);
        return node == null ? -1 : node.index();
    }

    @Override
    public NodeLocation getLocation(int nodeIndex) {
        RosterNode node = roster.getNode(nodeIndex);
        @Nullable CachedLocation[] cache = cachedLocations;
        if (nodeIndex >= cache.length) {
            cache = Arrays.copyOf(cache, roster.getNodeCount());
            cachedLocations = cache;
        }
        CachedLocation cached = cache[nodeIndex];
        if (cached == null || cached.node() != node) {
            NodeAddress address = node.address();
            cached = new CachedLocation(
                    node,
                    new NodeLocation(
                            node.name(),
                            address.host(),
                            address.getPort(Port.MAIN),
                            address.getPort(Port.DATANODE_RPC),
                            node.rack()));
            cache[nodeIndex] = cached;
        }
        return cached.location();
    }

    @Override
    public ServiceState getServiceState(int nodeIndex) {
        return roster.getNode(nodeIndex).serviceState();
    }

    @Override
    public boolean isSilent(int nodeIndex) {
        return !liveness.isResponsive(nodeIndex);
    }

    @Override
    public boolean isSuspected(int nodeIndex) {
        return health.findSuspicion(nodeIndex) != null;
    }

    @Override
    public String getIpAddress(int nodeIndex) {
        return health.getIpAddress(nodeIndex);
    }

    @Override
    public long getProcessStartNanos(int nodeIndex) {
        return liveness.getProcessStartNanos(nodeIndex);
    }

    @Override
    public int countReconnectingNodes() {
        if (IntStream.range(0, roster.getNodeCount()).noneMatch(liveness::isResponsive)) {
            // The fault is more likely this server's own network, which a handover or its repair ends.
            return (int) IntStream.range(0, roster.getNodeCount())
                    .filter(nodeIndex -> !roster.isLost(nodeIndex))
                    .count();
        }
        return liveness.countReconnectingNodes(accounting);
    }

    @Override
    public boolean isAnotherRackReconnecting(int[] members, int writableNodeCount) {
        int maxReconnectingCount = 2 * writableNodeCount;
        if (roster.getNodeCount() - writableNodeCount <= maxReconnectingCount) {
            return false;
        }
        BitSet rackIndexes = new BitSet();
        Arrays.stream(members)
                .forEach(nodeIndex -> rackIndexes.set(roster.getNode(nodeIndex).rackIndex()));
        if (rackIndexes.cardinality() == members.length) {
            return false;
        }
        List<RosterNode> nodes = liveness.streamReconnectingNodes(accounting)
                .filter(node -> !roster.isAbsent(node.index()) && !roster.isLost(node.index()))
                .toList();
        return nodes.size() > maxReconnectingCount
                && nodes.stream().anyMatch(node -> !rackIndexes.get(node.rackIndex()));
    }
}

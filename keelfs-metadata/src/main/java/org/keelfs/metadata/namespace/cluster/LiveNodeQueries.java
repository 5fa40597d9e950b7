package org.keelfs.metadata.namespace.cluster;

import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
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
    /** Below the 5 s for which a router repeats a refused call. */
    private static final Duration RECONNECT_TIMEOUT = Duration.ofSeconds(2);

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
    public boolean isAnotherRackReconnecting(int[] members) {
        long startNanos = liveness.getListeningNanos() - RECONNECT_TIMEOUT.toNanos();
        if (!accounting.hasStateChangedAfter(startNanos)) {
            return false;
        }
        BitSet rackIndexes = new BitSet();
        Arrays.stream(members)
                .forEach(nodeIndex -> rackIndexes.set(roster.getNode(nodeIndex).rackIndex()));
        if (rackIndexes.cardinality() == members.length) {
            return false;
        }
        boolean haveMembersReconnected =
                Arrays.stream(members).allMatch(nodeIndex -> accounting.hasStateChangedAfter(nodeIndex, startNanos));
        return roster.getNodes().stream()
                .filter(node -> !rackIndexes.get(node.rackIndex()) && isDisconnected(node))
                .anyMatch(node -> haveMembersReconnected
                        || (accounting.hasStateChangedAfter(node.index(), startNanos)
                                && liveness.isResponsive(node.index())
                                && roster.hasVolume(node, liveness::hasWorkingVolume)));
    }

    /** Returns whether only the lack of a heartbeat or of a report stream keeps new blocks from a node that is not lost. */
    private boolean isDisconnected(RosterNode node) {
        return node.serviceState() == ServiceState.IN_SERVICE
                && !roster.isLost(node.index())
                && !(liveness.isResponsive(node.index())
                        && roster.hasVolume(
                                node,
                                volume -> accounting.getReportState(volume.index())
                                        == VolumeAccounting.ReportState.STREAMING));
    }
}

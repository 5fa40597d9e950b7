package org.keelfs.metadata.placement;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.report.ReportProtocols;
import org.keelfs.core.report.proto.DataPathStatus;
import org.keelfs.metadata.membership.NodeHeartbeat;
import org.keelfs.metadata.membership.Roster;
import org.keelfs.metadata.membership.RosterNode;

/**
 * One evaluation of the responsive nodes against each other. A symptom that most of them share describes the cluster or its
 * observer, and makes none of them a suspect.
 */
final class SuspicionPolicy {
    private static final int SLOW_FACTOR = 5;
    private static final long MAX_HEARTBEAT_DELAY_MILLIS = 1000;

    /** Failures that are reported this soon after a process started may be those of the previous process. */
    private static final long MIN_UPTIME_MILLIS = 2000;

    private final Roster roster;
    private final Int2ObjectMap<NodeHeartbeat> heartbeatsByNode;

    private final long nowNanos;
    private final @Nullable Suspicion[] suspicions;

    /** {@code nowNanos} is the listening time. */
    SuspicionPolicy(Roster roster, Int2ObjectMap<NodeHeartbeat> heartbeatsByNode, long nowNanos) {

        this.roster = roster;
        this.heartbeatsByNode = heartbeatsByNode;

        this.nowNanos = nowNanos;
        this.suspicions = new Suspicion[roster.getNodeCount()];
    }

    /** Returns the suspicions by node index. Of several causes, a node gets the one that is declared first. */
    @Nullable
    Suspicion[] findSuspicions(ClientFailures clientFailures) {
        heartbeatsByNode
                .keySet()
                .intStream()
                .filter(node -> getDataPath(node).getStopping())
                .forEach(node -> suspicions[node] = new Suspicion(Suspicion.Cause.STOPPING, "its process is stopping"));
        suspectMinority(
                Suspicion.Cause.LATE_HEARTBEAT,
                this::isHeartbeatLate,
                node -> "no heartbeat for " + TimeUnit.NANOSECONDS.toMillis(getSilenceNanos(node)) + " ms");
        suspectByLinks(Suspicion.Cause.UNREACHABLE, this::listUnreachablePeers, "no data connection to or from ");
        suspectByDelay(Suspicion.Cause.SLOW_PROCESS, DataPathStatus::getSchedulingDelayMillis, "scheduling delay ");
        suspectByLinks(
                Suspicion.Cause.SLOW_NETWORK, DataPathStatus::getSlowPeersList, "slow data connections to or from ");
        suspectByDelay(Suspicion.Cause.SLOW_DISK, DataPathStatus::getDiskWaitMillis, "disk wait ");
        suspectMinority(
                Suspicion.Cause.SATURATED,
                node -> getDataPath(node).getSaturated(),
                _ -> "at transfer.max-connections or transfer.max-pipelines");
        for (int node = 0; node < suspicions.length; node++) {
            if (suspicions[node] != null || !isEstablished(node)) {
                clientFailures.clearNode(node);
            }
        }
        suspectMinority(
                Suspicion.Cause.CLIENT_FAILURES,
                node -> clientFailures.isSuspected(node, nowNanos),
                _ -> "clients dropped it from their pipelines");
        return suspicions;
    }

    /** Leaves out the failures of an address that its node no longer has. */
    private List<String> listUnreachablePeers(DataPathStatus status) {
        List<String> names = new ArrayList<>();
        for (int index = 0; index < status.getUnreachablePeersCount(); index++) {
            RosterNode peer = roster.findNode(status.getUnreachablePeers(index));
            if (peer != null
                    && (index >= status.getUnreachableAddressesCount()
                            || status.getUnreachableAddresses(index)
                                    .equals(peer.address().toString()))) {
                names.add(peer.name());
            }
        }
        return names;
    }

    private void suspectByLinks(
            Suspicion.Cause cause, Function<DataPathStatus, List<String>> peerNames, String detailPrefix) {
        LinkFailures links = new LinkFailures();
        for (int node : heartbeatsByNode.keySet()) {
            for (String name : peerNames.apply(getDataPath(node))) {
                RosterNode peer = roster.findNode(name);
                if (peer != null
                        && isEstablished(peer.index())

                        // If most nodes have died, none of them is suspected.
                        && !isHeartbeatLate(peer.index())
                        && suspicions[node] == null
                        && suspicions[peer.index()] == null) {
                    links.addLink(node, peer.index());
                }
            }
        }
        Map<Integer, Integer> linkCountsByNode = links.findFaultyNodes();
        suspectMinority(
                cause, linkCountsByNode::containsKey, node -> detailPrefix + linkCountsByNode.get(node) + " nodes");
    }

    private void suspectByDelay(Suspicion.Cause cause, ToIntFunction<DataPathStatus> field, String detailPrefix) {
        IntUnaryOperator millisByNode = node -> field.applyAsInt(getDataPath(node));
        if (heartbeatsByNode
                .keySet()
                .intStream()
                .map(millisByNode)
                .allMatch(millis -> millis < ReportProtocols.MIN_SLOW_MILLIS)) {
            return;
        }
        long medianMillis =
                heartbeatsByNode.keySet().intStream().map(millisByNode).sorted().toArray()[heartbeatsByNode.size() / 2];
        long limitMillis = Math.max(ReportProtocols.MIN_SLOW_MILLIS, SLOW_FACTOR * medianMillis);
        suspectMinority(
                cause,
                node -> millisByNode.applyAsInt(node) >= limitMillis,
                node -> detailPrefix + millisByNode.applyAsInt(node) + " ms, cluster median " + medianMillis + " ms");
    }

    private void suspectMinority(Suspicion.Cause cause, IntPredicate hasSymptom, IntFunction<String> detail) {
        int[] nodes = heartbeatsByNode.keySet().intStream().filter(hasSymptom).toArray();
        for (int node : nodes) {
            if (suspicions[node] == null && nodes.length * 2 <= heartbeatsByNode.size()) {
                suspicions[node] = new Suspicion(cause, detail.apply(node));
            }
        }
    }

    private boolean isHeartbeatLate(int node) {
        long intervalMillis = getDataPath(node).getHeartbeatIntervalMillis();
        return intervalMillis > 0
                && TimeUnit.NANOSECONDS.toMillis(getSilenceNanos(node)) >= intervalMillis + MAX_HEARTBEAT_DELAY_MILLIS;
    }

    private boolean isEstablished(int node) {
        return heartbeatsByNode.containsKey(node)
                && heartbeatsByNode.get(node).message().getUptimeMillis() >= MIN_UPTIME_MILLIS;
    }

    private long getSilenceNanos(int node) {
        return nowNanos - heartbeatsByNode.get(node).receivedNanos();
    }

    private DataPathStatus getDataPath(int node) {
        return heartbeatsByNode.get(node).message().getDataPath();
    }
}

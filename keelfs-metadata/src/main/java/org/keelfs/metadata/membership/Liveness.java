package org.keelfs.metadata.membership;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.report.proto.Heartbeat;
import org.keelfs.metadata.proto.ServiceState;

/**
 * What heartbeats say about each node. The heartbeat thread writes, and any thread reads without a lock (I12).
 *
 * <p>Silence is measured in listening time, which stands still while this server is paused or not yet listening.
 */
public final class Liveness {
    private static final Duration MAX_TIMER_PERIOD = Duration.ofSeconds(10);

    private final Roster roster;
    private final Supplier<Duration> silenceTimeout;
    private final Map<String, NodeHeartbeat> heartbeatsByName = new ConcurrentHashMap<>();

    private final Map<NodeAdmission.Claim, NodeAdmission.Refusal> refusalsByClaim = new ConcurrentHashMap<>();
    private volatile long listeningNanos;

    /**
     * By node index, a listening time before which the node is certainly responsive. Every located block asks, and this
     * stays in the processor's cache.
     */
    private volatile AtomicLongArray responsiveDeadlines = new AtomicLongArray(0);

    public Liveness(Configuration configuration, Roster roster) {
        this.roster = roster;
        silenceTimeout = configuration.watch(MembershipSettings.SILENCE_TIMEOUT);
    }

    /** Returns the time for which this server has been running and listening to heartbeats. */
    public long getListeningNanos() {
        return listeningNanos;
    }

    /** Returns null if this server has not heard from the node. */
    public @Nullable NodeHeartbeat findHeartbeat(int nodeIndex) {
        return findHeartbeat(roster.getNode(nodeIndex).name());
    }

    public @Nullable NodeHeartbeat findHeartbeat(String nodeName) {
        return heartbeatsByName.get(nodeName);
    }

    /** Returns whether this server has listened for the silence timeout without hearing from the node. */
    public boolean isSilent(int nodeIndex) {
        return isOverdue(findHeartbeat(nodeIndex));
    }

    /**
     * Returns whether the node is heartbeating on an open connection. Only such a node gets new blocks, and it is listed
     * before the others. A killed node stops being responsive at once, long before it is silent.
     */
    public boolean isResponsive(int nodeIndex) {
        AtomicLongArray deadlines = responsiveDeadlines;
        if (nodeIndex < deadlines.length() && listeningNanos < deadlines.get(nodeIndex)) {
            return true;
        }
        NodeHeartbeat heartbeat = findHeartbeat(nodeIndex);
        return heartbeat != null && heartbeat.connected() && !isOverdue(heartbeat);
    }

    /** Returns whether the volume's node is not silent, and has the volume scanning or ready. */
    public boolean hasWorkingVolume(RosterVolume volume) {
        NodeHeartbeat heartbeat = findHeartbeat(volume.nodeIndex());
        return heartbeat != null && !isOverdue(heartbeat) && heartbeat.hasWorkingVolume(volume.id());
    }

    /** Returns the listening time at which the node's process started, or Long.MAX_VALUE if that is unknown. */
    public long getProcessStartNanos(int nodeIndex) {
        NodeHeartbeat heartbeat = findHeartbeat(nodeIndex);
        return heartbeat == null
                ? Long.MAX_VALUE
                : heartbeat.receivedNanos()
                        - TimeUnit.MILLISECONDS.toNanos(heartbeat.message().getUptimeMillis());
    }

    /**
     * Returns the number of nodes that may take new blocks again at any moment: they are not silent, but unresponsive or
     * about to report. After a long pause of this server that is all of them, because they have given up their
     * connections. Called on the apply thread.
     */
    public int countReconnectingNodes(VolumeAccounting accounting) {
        return (int) roster.getNodes().stream()
                .filter(node -> node.serviceState() == ServiceState.IN_SERVICE
                        && !isSilent(node.index())
                        && (!isResponsive(node.index()) || isAboutToReport(node, accounting)))
                .count();
    }

    /** Records a heartbeat. Called on the heartbeat thread. */
    public void recordHeartbeat(Heartbeat heartbeat) {
        heartbeatsByName.put(heartbeat.getNodeName(), NodeHeartbeat.of(heartbeat, listeningNanos, true));
        setResponsiveDeadline(
                heartbeat.getNodeName(), listeningNanos + getSilenceTimeout().toNanos());
    }

    /** Records that the connection closed on which {@code lastHeartbeat} arrived, unless a later one has replaced it. */
    void recordDisconnection(Heartbeat lastHeartbeat) {
        setResponsiveDeadline(lastHeartbeat.getNodeName(), 0);
        heartbeatsByName.computeIfPresent(
                lastHeartbeat.getNodeName(),
                (_, heartbeat) -> heartbeat.message() == lastHeartbeat
                        ? NodeHeartbeat.of(lastHeartbeat, heartbeat.receivedNanos(), false)
                        : heartbeat);
    }

    /** Returns the reason for each connected process that this server refuses, sorted. */
    public List<String> getRefusals() {
        return refusalsByClaim.values().stream()
                .map(NodeAdmission.Refusal::reason)
                .sorted()
                .toList();
    }

    /** Returns whether the process with {@code sessionId} was admitted before the roster showed that its node is pinned elsewhere. */
    public boolean isAtUnacceptedAddress(String nodeName, long sessionId) {
        NodeHeartbeat heartbeat = findHeartbeat(nodeName);
        return heartbeat != null
                && heartbeat.message().getSessionId() == sessionId
                && roster.findDisplacedNode(heartbeat.message()) != null;
    }

    /** Returns the address of a connected process that has the node's name, and is refused only for that address. */
    public Optional<NodeAddress> findRequestedAddress(RosterNode node) {
        return refusalsByClaim.values().stream()
                .flatMap(refusal -> Stream.ofNullable(refusal.movedProcess()))
                .filter(heartbeat -> heartbeat.getNodeName().equals(node.name()))
                .map(heartbeat -> new NodeAddress(heartbeat.getHost(), heartbeat.getPort()))
                .findAny();
    }

    Map<NodeAdmission.Claim, NodeAdmission.Refusal> getRefusalsByClaim() {
        return refusalsByClaim;
    }

    /** Returns the period from which the timers that watch silence derive theirs. It is capped, because they outlast a reload that lowers the timeout. */
    public Duration getTimerPeriod() {
        return Comparators.min(getSilenceTimeout(), MAX_TIMER_PERIOD);
    }

    Duration getSilenceTimeout() {
        return silenceTimeout.get();
    }

    Collection<NodeHeartbeat> getHeartbeats() {
        return Collections.unmodifiableCollection(heartbeatsByName.values());
    }

    void setListeningNanos(long listeningNanos) {
        this.listeningNanos = listeningNanos;
    }

    private void setResponsiveDeadline(String nodeName, long deadlineNanos) {
        RosterNode node = roster.findNode(nodeName);
        if (node != null) {
            if (node.index() >= responsiveDeadlines.length()) {
                responsiveDeadlines = new AtomicLongArray(roster.getNodeCount());
            }
            responsiveDeadlines.set(node.index(), deadlineNanos);
        }
    }

    private boolean isAboutToReport(RosterNode node, VolumeAccounting accounting) {
        NodeHeartbeat heartbeat = findHeartbeat(node.name());
        return heartbeat != null
                && roster.streamVolumes(node)
                        .noneMatch(volume ->
                                accounting.getReportState(volume.index()) == VolumeAccounting.ReportState.STREAMING)
                && roster.streamVolumes(node).anyMatch(volume -> heartbeat.hasWorkingVolume(volume.id()));
    }

    private boolean isOverdue(@Nullable NodeHeartbeat heartbeat) {
        return listeningNanos - (heartbeat == null ? 0 : heartbeat.receivedNanos())
                >= getSilenceTimeout().toNanos();
    }
}

package org.keelfs.metadata.placement;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.metadata.membership.Liveness;
import org.keelfs.metadata.membership.NodeHeartbeat;
import org.keelfs.metadata.membership.Roster;
import org.keelfs.metadata.membership.RosterNode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which storage nodes serve clients well, and on which machines they are. It is soft state that every server derives, so a
 * standby takes over with it. The apply thread updates it, and the methods that only read are thread-safe.
 */
public final class NodeHealth implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeHealth.class);
    private static final Duration EVALUATION_INTERVAL = Duration.ofMillis(250);

    /** The arrays are by node index. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
    private record Evaluation(
            @Nullable Suspicion[] suspicions, @Nullable String[] ipAddresses, Set<String> unreachableNames) {}

    private final Roster roster;
    private final Liveness liveness;
    private final ClientFailures clientFailures = new ClientFailures();

    private final EventLoop applyLoop;
    private volatile Evaluation evaluation = new Evaluation(new Suspicion[0], new String[0], Set.of());
    private Cancellable timer = () -> {};

    public NodeHealth(EventLoop applyLoop, Roster roster, Liveness liveness) {
        this.applyLoop = applyLoop;
        this.roster = roster;
        this.liveness = liveness;
    }

    /** Starts to evaluate the nodes. The roster must have been loaded. */
    public void start() {
        timer.cancel();
        timer = applyLoop.scheduleRepeating(EVALUATION_INTERVAL, this::evaluateNodes);
    }

    /** Returns null for a healthy node, and for one that is not {@linkplain Liveness#isResponsive responsive}. */
    public @Nullable Suspicion findSuspicion(int nodeIndex) {
        @Nullable Suspicion[] suspicions = evaluation.suspicions();
        return nodeIndex < suspicions.length ? suspicions[nodeIndex] : null;
    }

    /** Returns whether the node called {@code nodeName} is suspected as UNREACHABLE. */
    public boolean isUnreachable(String nodeName) {
        return evaluation.unreachableNames().contains(nodeName);
    }

    /** Returns the address that a client on the node's machine has. For a node that has not said, it is the rostered host. */
    public String getIpAddress(int nodeIndex) {
        @Nullable String[] ipAddresses = evaluation.ipAddresses();
        String ipAddress = nodeIndex < ipAddresses.length ? ipAddresses[nodeIndex] : null;
        return ipAddress != null
                ? ipAddress
                : roster.getNode(nodeIndex).address().host();
    }

    /** Records that a client could not set up a pipeline of {@code members}. */
    public void recordAbandonedPipeline(int[] members) {
        for (int member : members) {
            clientFailures.recordAbandonedMember(member, liveness.getListeningNanos());
        }
    }

    /** Records that a client wants no new block on {@code excludedNodes}. */
    public void recordExclusions(int[] excludedNodes) {
        for (int nodeIndex : excludedNodes) {
            clientFailures.recordExclusion(nodeIndex, liveness.getListeningNanos());
        }
    }

    /** Records that a client has recovered a pipeline without the members that {@code newMembers} lacks. */
    public void recordPipelineChange(int[] oldMembers, int[] newMembers) {
        for (int member : oldMembers) {
            if (!IntList.of(newMembers).contains(member)) {
                clientFailures.recordFailure(member, liveness.getListeningNanos());
            }
        }
    }

    @Override
    public void close() {
        timer.cancel();
    }

    /** Evaluates the nodes once. */
    public void evaluateNodes() {
        Int2ObjectMap<NodeHeartbeat> heartbeatsByNode = new Int2ObjectOpenHashMap<>(roster.getNodeCount());
        @Nullable String[] ipAddresses = new String[roster.getNodeCount()];
        for (RosterNode node : roster.getNodes()) {
            NodeHeartbeat heartbeat = liveness.findHeartbeat(node.index());
            String ipAddress =
                    heartbeat == null ? "" : heartbeat.message().getDataPath().getIpAddress();
            ipAddresses[node.index()] = ipAddress.isEmpty() ? node.address().host() : ipAddress;
            if (heartbeat != null && liveness.isResponsive(node.index())) {
                heartbeatsByNode.put(node.index(), heartbeat);
            }
        }
        @Nullable
        Suspicion[] suspicions = new SuspicionPolicy(roster, heartbeatsByNode, liveness.getListeningNanos())
                .findSuspicions(clientFailures);
        logChanges(suspicions);
        Set<String> unreachableNames = new HashSet<>();
        for (RosterNode node : roster.getNodes()) {
            Suspicion suspicion = suspicions[node.index()];
            if (suspicion != null && suspicion.cause() == Suspicion.Cause.UNREACHABLE) {
                unreachableNames.add(node.name());
            }
        }
        evaluation = new Evaluation(suspicions, ipAddresses, unreachableNames);
    }

    private void logChanges(@Nullable Suspicion[] suspicions) {
        for (int nodeIndex = 0; nodeIndex < suspicions.length; nodeIndex++) {
            Suspicion suspicion = suspicions[nodeIndex];
            boolean wasSuspected = findSuspicion(nodeIndex) != null;
            if (suspicion != null && !wasSuspected) {
                LOG.info(
                        "Steering clients away from {}: {}",
                        roster.getNode(nodeIndex).name(),
                        suspicion.detail());
            } else if (suspicion == null && wasSuspected && liveness.isResponsive(nodeIndex)) {
                LOG.info("{} is no longer suspected", roster.getNode(nodeIndex).name());
            }
        }
    }
}

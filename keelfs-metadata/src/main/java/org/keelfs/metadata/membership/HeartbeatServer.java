package org.keelfs.metadata.membership;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.member.proto.Membership;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ConnectionHandler;
import org.keelfs.core.net.Listener;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.ProtocolViolationException;
import org.keelfs.core.report.ReportProtocols;
import org.keelfs.core.report.proto.Heartbeat;
import org.keelfs.core.report.proto.HeartbeatReply;
import org.keelfs.core.report.proto.LogPosition;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.version.FeatureVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers heartbeats on a port and a thread that nothing else uses (I12). It needs no loaded state, so it can listen
 * from the start of the process.
 */
public final class HeartbeatServer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(HeartbeatServer.class);
    private static final int TICKS_PER_SILENCE_TIMEOUT = 40;
    private static final int MAX_NAME_LENGTH = 255;

    private record ReplyTemplate(HeartbeatReply reply, Announcement announcement) {}

    private record StartStamp(long sessionId, long stamp) {}

    private final NodeRuntime runtime;
    private final Roster roster;
    private final Liveness liveness;
    private final NodeAdmission admission;
    private final Map<NodeAdmission.Claim, NodeAdmission.Refusal> refusalsByClaim;
    private final ForeignNodes foreignNodes;
    private final EventLoop eventLoop;
    private final Duration tickInterval;
    private final Map<Long, SeenPositions> seenPositionsByNamespace = new ConcurrentHashMap<>();

    private final Map<String, StartStamp> startStampsByNode = new ConcurrentHashMap<>();
    private volatile ReplyTemplate replyTemplate =
            new ReplyTemplate(HeartbeatReply.getDefaultInstance(), Announcement.NONE);
    private volatile FeatureVersion featureVersion = new FeatureVersion();
    private volatile Runnable registrationListener = () -> {};
    private volatile Predicate<String> unreachablePredicate = _ -> false;
    private volatile boolean lacksQuorum;
    private volatile Supplier<Membership> membershipSource = Membership::getDefaultInstance;
    private Listener listener = () -> {};
    private Cancellable tickTimer = () -> {};
    private long lastTickNanos;

    public HeartbeatServer(NodeRuntime runtime, Roster roster, Liveness liveness) {
        this.runtime = runtime;
        this.roster = roster;
        this.liveness = liveness;
        refusalsByClaim = liveness.getRefusalsByClaim();
        admission = new NodeAdmission(runtime.getClock(), roster, liveness);
        foreignNodes = new ForeignNodes(roster);
        eventLoop = runtime.getEventLoop("heartbeat");
        eventLoop.raisePriority();
        tickInterval = liveness.getTimerPeriod().dividedBy(TICKS_PER_SILENCE_TIMEOUT);
    }

    public void listen(NodeAddress address) throws IOException {
        lastTickNanos = runtime.getClock().nowNanos();
        listener = runtime.getNetwork().listen(address, ReportProtocols.HEARTBEAT, List.of(eventLoop), Handler::new);
        tickTimer = eventLoop.scheduleRepeating(tickInterval, this::advanceListeningTime);
    }

    /** Refuses the nodes that do not support {@code version}. */
    public void requireFeatureVersion(FeatureVersion version) {
        featureVersion = version;
    }

    /** Sets the source of the membership that replies announce. It runs on the heartbeat thread. */
    public void setMembershipSource(Supplier<Membership> source) {
        membershipSource = source;
    }

    /** Sets the test, by node name, for a reply's {@code unreachable} field. It runs on the heartbeat thread. */
    public void setUnreachablePredicate(Predicate<String> predicate) {
        unreachablePredicate = predicate;
    }

    /** Sets whether this server, if it is active, reaches a journal majority. Thread-safe. */
    public void setQuorumReached(boolean quorumReached) {
        lacksQuorum = !quorumReached;
    }

    /** Sets the {@code start_stamp} field of replies to the node's process with {@code sessionId}. Thread-safe. */
    public void setStartStamp(String nodeName, long sessionId, long stamp) {
        startStampsByNode.put(nodeName, new StartStamp(sessionId, stamp));
    }

    public ForeignNodes getForeignNodes() {
        return foreignNodes;
    }

    /** Returns what the nodes of this file system have seen. Thread-safe. */
    public SeenPositions getSeenPositions() {
        return seenPositionsByNamespace.getOrDefault(roster.getNamespaceId(), SeenPositions.NONE);
    }

    @Override
    public void close() {
        tickTimer.cancel();
        listener.close();
    }

    /** Sets what later replies say about this server. */
    void setReplyTemplate(HeartbeatReply template, Announcement announcement) {
        replyTemplate = new ReplyTemplate(template, announcement);
    }

    /** Sets what runs, on the heartbeat thread, when a heartbeat brings a new node, address or volume. */
    void setRegistrationListener(Runnable newListener) {
        registrationListener = newListener;
    }

    /** A tick that comes late means that this thread was not running, so it counts for two intervals at most. */
    private void advanceListeningTime() {
        long nowNanos = runtime.getClock().nowNanos();
        long listenedNanos = Math.clamp(nowNanos - lastTickNanos, 0, 2 * tickInterval.toNanos());
        lastTickNanos = nowNanos;
        liveness.setListeningNanos(liveness.getListeningNanos() + listenedNanos);
        admission.removeSilentClaims();
        long oldestNanos =
                liveness.getListeningNanos() - liveness.getSilenceTimeout().toNanos();
        refusalsByClaim.keySet().removeIf(claim -> claim.refusedNanos <= oldestNanos);
    }

    private @Nullable String findIncompatibility(Heartbeat heartbeat) {
        if (roster.isForeignNamespace(heartbeat.getNamespaceId())) {
            return "node " + heartbeat.getNodeName() + " holds data of namespace " + heartbeat.getNamespaceId()
                    + ", but this cluster's namespace is " + roster.getNamespaceId();
        }
        int supportedVersion = FeatureVersion.decodeField(heartbeat.getSupportedVersion());
        return supportedVersion >= featureVersion.getNumber()
                ? null
                : "node " + heartbeat.getNodeName() + " supports only feature version " + supportedVersion
                        + ", but the cluster is at version " + featureVersion.getNumber() + "; upgrade the node";
    }

    private void recordPosition(Heartbeat heartbeat) {
        LogPosition position = heartbeat.getHighestPosition();
        SeenPositions seen = seenPositionsByNamespace.getOrDefault(heartbeat.getNamespaceId(), SeenPositions.NONE);
        seenPositionsByNamespace.put(heartbeat.getNamespaceId(), seen.addPosition(position));
    }

    private static void validateHeartbeat(Heartbeat heartbeat) {
        validateName("node_name", heartbeat.getNodeName());
        validateName("rack", heartbeat.getRack());
        validateName("host", heartbeat.getHost());
        if (heartbeat.getVolumesCount() > ReportProtocols.MAX_VOLUME_COUNT) {
            throw new ProtocolViolationException("a node can have at most " + ReportProtocols.MAX_VOLUME_COUNT
                    + " volumes, got " + heartbeat.getVolumesCount());
        }
        heartbeat.getVolumesList().forEach(volume -> validateName("volume_id", volume.getVolumeId()));
        try {
            NodeAddress _ = new NodeAddress(heartbeat.getHost(), heartbeat.getPort());
        } catch (IllegalArgumentException e) {
            throw new ProtocolViolationException("heartbeat of " + heartbeat.getNodeName() + ": " + e.getMessage());
        }
    }

    private static void validateName(String field, String value) {
        if (value.isBlank() || value.length() > MAX_NAME_LENGTH) {
            throw new ProtocolViolationException(
                    field + " must have 1 to " + MAX_NAME_LENGTH + " characters, got " + value.length());
        }
    }

    private final class Handler implements ConnectionHandler<Heartbeat> {
        private final Connection<HeartbeatReply> connection;
        private final NodeAdmission.Claim claim = new NodeAdmission.Claim();
        private @Nullable Heartbeat lastHeartbeat;
        private Membership sentMembership = Membership.getDefaultInstance();

        Handler(Connection<HeartbeatReply> connection) {
            this.connection = connection;
        }

        @Override
        public void onMessage(Heartbeat heartbeat) {
            validateHeartbeat(heartbeat);
            foreignNodes.recordHeartbeat(heartbeat);
            String incompatibility = findIncompatibility(heartbeat);
            NodeAdmission.Refusal refusal = incompatibility != null
                    ? new NodeAdmission.Refusal(incompatibility, false)
                    : admission.checkHeartbeat(claim, heartbeat);
            if (refusal != null) {
                refuseHeartbeat(heartbeat, refusal);
                return;
            }
            refusalsByClaim.remove(claim);
            roster.pinConfirmedAddress(heartbeat);
            if (heartbeat.getNamespaceId() != 0) {
                recordPosition(heartbeat);
            }
            NodeHeartbeat previous = liveness.findHeartbeat(heartbeat.getNodeName());
            liveness.recordHeartbeat(heartbeat);
            ReplyTemplate template = replyTemplate;
            HeartbeatReply.Builder reply = template.reply().toBuilder();
            template.announcement().offerLastChange(heartbeat.getHighestPosition(), reply);
            Membership membership = membershipSource.get();
            if (!membership.equals(sentMembership)) {
                sentMembership = membership;
                reply.setMembership(membership);
            }
            StartStamp start = startStampsByNode.get(heartbeat.getNodeName());
            if (start != null && start.sessionId() == heartbeat.getSessionId()) {
                reply.setStartStamp(start.stamp());
            }
            connection.send(reply.setUnreachable(unreachablePredicate.test(heartbeat.getNodeName()))
                    .setLacksQuorum(lacksQuorum)
                    .setWallTimeMillis(runtime.getClock().wallTimeMillis())
                    .setSequence(heartbeat.getSequence())
                    .build());
            // Not this connection's previous heartbeat: a delayed one from the node's former process may lie between.
            if (previous == null || !NodeAdmission.hasSameRegistration(previous.message(), heartbeat)) {
                registrationListener.run();
            }
            lastHeartbeat = heartbeat;
        }

        @Override
        public void onClosed(String reason) {
            admission.closeClaim(claim);
            refusalsByClaim.remove(claim);
            recordDisconnection();
        }

        private void refuseHeartbeat(Heartbeat heartbeat, NodeAdmission.Refusal refusal) {
            recordDisconnection();
            claim.refusedNanos = liveness.getListeningNanos();
            NodeAdmission.Refusal previous = refusalsByClaim.put(claim, refusal);
            if (previous == null || !previous.reason().equals(refusal.reason())) {
                LOGGER.warn("Refusing a storage node: {}", refusal.reason());
            }
            // A standby's roster may lack the latest move, so only the active decides for good.
            connection.send(HeartbeatReply.newBuilder()
                    .setSequence(heartbeat.getSequence())
                    .setRefusal(refusal.reason())
                    .setRefusalIsPermanent(
                            refusal.permanent() && replyTemplate.reply().getActive())
                    .build());
        }

        private void recordDisconnection() {
            if (lastHeartbeat != null) {
                liveness.recordDisconnection(lastHeartbeat);
                lastHeartbeat = null;
            }
        }
    }
}

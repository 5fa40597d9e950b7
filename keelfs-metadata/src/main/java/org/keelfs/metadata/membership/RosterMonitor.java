package org.keelfs.metadata.membership;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.report.proto.Heartbeat;
import org.keelfs.core.report.proto.HeartbeatReply;
import org.keelfs.core.report.proto.VolumeStatus;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.block.ReplicaUpdater;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.membership.RosterVolume.Presence;
import org.keelfs.metadata.membership.VolumeAccounting.ReportState;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.proto.NodeRegistration;
import org.keelfs.metadata.proto.RosterEdit;
import org.keelfs.metadata.proto.ServiceState;
import org.keelfs.metadata.proto.VolumeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Journals what happens to storage nodes: registrations, absences, returns and losses. It exists while the server is
 * active, and is used on the apply thread only.
 */
public final class RosterMonitor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RosterMonitor.class);
    private static final int CHECKS_PER_SILENCE_TIMEOUT = 10;
    private static final int MAX_LOGGED_NODE_COUNT = 10;
    /** The nodes that one task checks, so that client calls do not wait for a pass over all of them. */
    private static final int NODES_PER_TASK = 128;

    private static final Duration REGISTRATION_DELAY = Duration.ofMillis(20);

    private final NodeRuntime runtime;
    private final Configuration configuration;
    private final EventLoop applyLoop;
    private final EditLog editLog;
    private final FeatureVersion featureVersion;
    private final Roster roster;
    private final Liveness liveness;
    private final VolumeAccounting accounting;
    private final HeartbeatServer heartbeatServer;
    private final Supplier<Announcement> announcementSource;
    private final AbsenceTimers timers;
    private final RosterListener windowListener = new RosterListener() {
        // Converts a new window's wall time before the wall clock can jump.
        @Override
        public void onRosterChanged() {
            findNodesInMaintenance(_ -> true).forEach(timers::getMaintenanceEndClockMillis);
        }

        // An accepted move registers only the address, and the node's next heartbeat may equal its last one.
        @Override
        public void onNodeRegistered(RosterNode node) {
            scheduleRegistration();
        }
    };
    private final AtomicBoolean registrationScheduled = new AtomicBoolean();

    /** For each volume, the listening time of the last check at which it was streaming, or of the first check. */
    private final LongArrayList lastStreamingNanos = new LongArrayList();

    /**
     * The volumes whose return waited for the holder digests at the last check. A short count ends before the next one, and then the
     * volume is never journaled as a possible holder of every block.
     */
    private final BitSet volumesAwaitingCount = new BitSet();

    private final BitSet silentNodes = new BitSet();
    private Cancellable checkTimer = () -> {};
    private boolean massAbsence;

    private boolean closed;

    public RosterMonitor(
            NodeRuntime runtime,
            Configuration configuration,
            EventLoop applyLoop,
            EditLog editLog,
            FeatureVersion featureVersion,
            Roster roster,
            Liveness liveness,
            VolumeAccounting accounting,
            HeartbeatServer heartbeatServer,
            Supplier<Announcement> announcementSource) {
        this.runtime = runtime;
        this.configuration = configuration;
        this.applyLoop = applyLoop;
        this.editLog = editLog;
        this.featureVersion = featureVersion;
        this.roster = roster;
        this.liveness = liveness;
        this.accounting = accounting;
        this.heartbeatServer = heartbeatServer;
        this.announcementSource = announcementSource;
        timers = new AbsenceTimers(runtime.getClock(), liveness);
    }

    /** Journals the namespace id if there is none, and starts the periodic checks. */
    public void start() {
        timers.startClock(roster.getClockMillis());
        roster.addListener(windowListener);
        if (roster.getNamespaceId() == 0) {
            appendEdit(RosterEdit.newBuilder()
                    .setNamespaceId(runtime.createRandom().nextLong(1, Long.MAX_VALUE)));
        }
        heartbeatServer.setRegistrationListener(this::scheduleRegistration);
        scheduleRegistration();
        publishPosition();
        checkTimer = applyLoop.scheduleRepeating(
                liveness.getTimerPeriod().dividedBy(CHECKS_PER_SILENCE_TIMEOUT), this::checkNodes);
    }

    /** Evaluates the absence timeouts for this moment. */
    public AbsencePolicy evaluateAbsences() {
        return new AbsencePolicy(configuration, roster, liveness, timers);
    }

    @Override
    public void close() {
        closed = true;
        checkTimer.cancel();
        roster.removeListener(windowListener);
        heartbeatServer.setRegistrationListener(() -> {});
        heartbeatServer.setReplyTemplate(HeartbeatReply.getDefaultInstance(), Announcement.NONE);
    }

    private void scheduleRegistration() {
        if (registrationScheduled.compareAndSet(false, true)) {
            applyLoop.schedule(
                    REGISTRATION_DELAY,
                    () -> runtime.getWorkerPool("registration", 1).execute(this::findUnregisteredNodes));
        }
    }

    /** Compares every volume with the roster, which takes too long for the apply thread. */
    private void findUnregisteredNodes() {
        registrationScheduled.set(false);
        List<Heartbeat> unregistered = liveness.getHeartbeats().stream()
                .map(NodeHeartbeat::message)
                .filter(this::needsRegistration)
                .sorted(Comparator.comparing(Heartbeat::getNodeName))
                .toList();
        if (!unregistered.isEmpty()) {
            applyLoop.execute(() -> {
                // A heartbeat that came meanwhile may have been compared with the roster as it was before.
                if (registerNodes(unregistered)) {
                    scheduleRegistration();
                }
            });
        }
    }

    /** Returns whether the roster has changed. */
    private boolean registerNodes(List<Heartbeat> heartbeats) {
        long transactionId = editLog.getLastAppliedTransactionId();
        for (Heartbeat heartbeat : heartbeats) {
            if (closed || !needsRegistration(heartbeat)) {
                continue;
            }
            if (roster.getVolumeCount() + heartbeat.getVolumesCount() > ReplicaUpdater.MAX_VOLUME_COUNT) {
                LOGGER.error(
                        "Cannot register {}: the roster has {} volumes",
                        heartbeat.getNodeName(),
                        roster.getVolumeCount());
                continue;
            }
            // This record comes first, because a successor would not take registered volumes for replacements.
            appendVolumeEdit(
                    "are replaced, and declared lost",
                    roster.findReplacedVolumes(heartbeat),
                    RosterEdit.Builder::setLost);
            LOGGER.info("Registering {} with {} volumes", heartbeat.getNodeName(), heartbeat.getVolumesCount());
            appendEdit(RosterEdit.newBuilder()
                    .setRegistration(NodeRegistration.newBuilder()
                            .setName(heartbeat.getNodeName())
                            .setRack(heartbeat.getRack())
                            .setHost(heartbeat.getHost())
                            .setPort(heartbeat.getPort())
                            .setPinsAddress(true)
                            .addAllVolumeIds(heartbeat.getVolumesList().stream()
                                    .map(VolumeStatus::getVolumeId)
                                    .toList())));
        }
        return editLog.getLastAppliedTransactionId() > transactionId;
    }

    private boolean needsRegistration(Heartbeat heartbeat) {
        RosterNode node = roster.findNode(heartbeat.getNodeName());
        // A heartbeat can have been admitted before the roster was loaded, or before an operator accepted a move.
        if (roster.isForeignNamespace(heartbeat.getNamespaceId()) || roster.findDisplacedNode(heartbeat) != null) {
            return false;
        }
        if (node == null) {
            return heartbeat.getVolumesCount() > 0;
        }
        return !node.addressPinned()
                || !node.rack().equals(heartbeat.getRack())
                || !roster.hasAddressAndVolumes(node, heartbeat);
    }

    private void checkNodes() {
        // The clock stands still during a mass absence. Otherwise its end would make the last nodes lost at once.
        timers.advanceClock(massAbsence);
        endMaintenanceWindows();
        journalMaintenanceWindows();
        checkNodesFrom(0, new IntArrayList());
    }

    /** Continues a check. {@code affectedNodes} collects the nodes that have an absent volume. */
    private void checkNodesFrom(int firstIndex, IntList affectedNodes) {
        if (closed) {
            return;
        }
        int endIndex = Math.min(roster.getNodeCount(), firstIndex + NODES_PER_TASK);
        updatePresence(firstIndex, endIndex, affectedNodes);
        if (endIndex - firstIndex == NODES_PER_TASK) {
            applyLoop.execute(() -> checkNodesFrom(endIndex, affectedNodes));
            return;
        }
        if (affectedNodes.isEmpty()) {
            massAbsence = false;
        } else {
            enforceTimeouts(affectedNodes.intStream().mapToObj(roster::getNode).toList());
        }
        publishPosition();
    }

    private void endMaintenanceWindows() {
        Predicate<RosterNode> isExpired = node -> timers.getMaintenanceEndClockMillis(node) <= timers.getClockMillis();
        List<RosterNode> reportingNodes = findNodesInMaintenance(isExpired.and(
                node -> roster.hasVolume(node, volume -> volume.isAbsent() && liveness.hasWorkingVolume(volume))));
        if (!reportingNodes.isEmpty()) {
            appendEdit(roster.createMaintenanceEndEdit(reportingNodes).toBuilder());
        }
        // A node that has sent this server no heartbeat may be reporting too, until it is silent.
        List<RosterNode> otherNodes = findNodesInMaintenance(
                isExpired.and(node -> liveness.findHeartbeat(node.index()) != null || liveness.isSilent(node.index())));
        if (!otherNodes.isEmpty()) {
            appendEdit(roster.createServiceStateEdit(otherNodes, ServiceState.IN_SERVICE, 0).toBuilder());
        }
    }

    /** Journals each window's end on the roster clock, and that clock, so that no successor needs its wall clock. */
    private void journalMaintenanceWindows() {
        List<RosterNode> nodes = findNodesInMaintenance(_ -> true);
        if (nodes.isEmpty()) {
            timers.clearMaintenanceWindows();
        } else {
            nodes.stream()
                    .filter(node -> node.maintenanceEndClockMillis() == 0)
                    .collect(Collectors.groupingBy(RosterNode::maintenanceEndMillis))
                    .forEach(this::journalMaintenanceWindow);
            journalClock();
        }
    }

    private void journalMaintenanceWindow(long endMillis, List<RosterNode> nodes) {
        RosterEdit.Builder edit = roster.createServiceStateEdit(nodes, ServiceState.MAINTENANCE, endMillis).toBuilder();
        edit.getServiceStateBuilder()
                .setMaintenanceEndClockMillis(timers.getMaintenanceEndClockMillis(nodes.getFirst()));
        appendEdit(edit);
    }

    private List<RosterNode> findNodesInMaintenance(Predicate<RosterNode> filter) {
        return roster.getNodes().stream()
                .filter(node -> node.serviceState() == ServiceState.MAINTENANCE && filter.test(node))
                .toList();
    }

    /** Journals the absences that begin and end in a range of nodes. */
    private void updatePresence(int firstIndex, int endIndex, IntList affectedNodes) {
        long nowNanos = liveness.getListeningNanos();
        long silenceNanos = liveness.getSilenceTimeout().toNanos();
        IntList absent = new IntArrayList();
        IntList returned = new IntArrayList();
        IntList returnedUncounted = new IntArrayList();
        while (lastStreamingNanos.size() < roster.getVolumeCount()) {
            lastStreamingNanos.add(nowNanos);
        }
        for (int nodeIndex = firstIndex; nodeIndex < endIndex; nodeIndex++) {
            RosterNode node = roster.getNode(nodeIndex);
            boolean anyAbsent = false;
            boolean silent = liveness.isSilent(node.index());
            if (silent && !silentNodes.get(node.index())) {
                LOGGER.warn("Storage node {} is silent", node.name());
            }
            silentNodes.set(node.index(), silent);
            for (int position = 0; position < node.volumeIndexes().size(); position++) {
                RosterVolume volume = roster.getVolume(node.volumeIndexes().getInt(position));
                timers.updateReturn(volume);
                boolean present = volume.presence() == Presence.PRESENT;
                boolean streaming = !silent && accounting.getReportState(volume.index()) == ReportState.STREAMING;
                boolean uncounted =
                        streaming && accounting.getUncountedVolumes().isDelayingReturn(volume);
                boolean wasUncounted = volumesAwaitingCount.get(volume.index());
                volumesAwaitingCount.set(volume.index(), uncounted);
                if (streaming) {
                    lastStreamingNanos.set(volume.index(), nowNanos);
                    if (!uncounted && (!present || volume.isOutsideBounds())) {
                        returned.add(volume.index());
                    } else if (uncounted
                            && wasUncounted
                            && (!present || volume.failed())
                            && featureVersion.isAtLeast(FeatureVersion.UNCOUNTED_RETURNS)) {
                        returnedUncounted.add(volume.index());
                    }
                } else if (present
                        && (silent || nowNanos - lastStreamingNanos.getLong(volume.index()) >= silenceNanos)) {
                    absent.add(volume.index());
                    anyAbsent = true;
                } else {
                    anyAbsent |= volume.isAbsent();
                }
            }
            if (anyAbsent) {
                affectedNodes.add(nodeIndex);
            }
        }
        restartDraining(returnedUncounted);
        appendVolumeEdit(
                "have returned, and their replicas are being counted",
                returnedUncounted,
                RosterEdit.Builder::setReturnedUncounted);
        restartDraining(returned);
        appendVolumeEdit("have returned", returned, RosterEdit.Builder::setReturned);
        appendVolumeEdit("are absent", absent, RosterEdit.Builder::setAbsent);
    }

    /**
     * A drain ends without regard to the replicas of lost volumes, so it starts again when one returns. This record precedes
     * that of the return, so no prefix of the log has the return without it.
     */
    private void restartDraining(IntList returnedVolumeIndexes) {
        List<RosterNode> nodes = returnedVolumeIndexes
                .intStream()
                .mapToObj(roster::getVolume)
                .filter(RosterVolume::isLost)
                .map(volume -> roster.getNode(volume.nodeIndex()))
                .filter(node -> node.serviceState() == ServiceState.DECOMMISSIONED)
                .distinct()
                .toList();
        if (!nodes.isEmpty()) {
            nodes.forEach(
                    node -> LOGGER.warn("Storage node {} is draining again, because it has returned", node.name()));
            appendEdit(roster.createServiceStateEdit(nodes, ServiceState.DRAINING, 0).toBuilder());
        }
    }

    private void enforceTimeouts(List<RosterNode> affectedNodes) {
        AbsencePolicy policy = evaluateAbsences();
        if (policy.isMassAbsence() && !massAbsence) {
            LOGGER.error("More than a third of all storage nodes are absent. Only an operator can declare them lost.");
        }
        massAbsence = policy.isMassAbsence();
        appendVolumeEdit(
                "are absent together",
                findVolumes(policy.getCorrelatedNodes(), volume -> volume.presence() == Presence.ABSENT),
                RosterEdit.Builder::setCorrelated);
        appendVolumeEdit(
                "are declared lost",
                findVolumes(
                        affectedNodes,
                        volume -> volume.isAbsent()
                                && policy.getTimeUntilLoss(volume).equals(Optional.of(Duration.ZERO))),
                RosterEdit.Builder::setLost);
        journalClock();
    }

    private void journalClock() {
        if (timers.getClockMillis() > roster.getClockMillis()) {
            appendEdit(RosterEdit.newBuilder());
        }
    }

    private IntList findVolumes(List<RosterNode> nodes, Predicate<RosterVolume> filter) {
        return IntArrayList.toList(
                nodes.stream().flatMap(roster::streamVolumes).filter(filter).mapToInt(RosterVolume::index));
    }

    private void appendVolumeEdit(
            String event, IntList volumeIndexes, BiFunction<RosterEdit.Builder, VolumeSet, RosterEdit.Builder> setter) {
        if (volumeIndexes.isEmpty()) {
            return;
        }
        List<String> nodeNames = volumeIndexes
                .intStream()
                .mapToObj(volumeIndex ->
                        roster.getNode(roster.getNodeIndexOfVolume(volumeIndex)).name())
                .distinct()
                .toList();
        LOGGER.warn(
                "{} volumes {}, on {} nodes such as {}",
                volumeIndexes.size(),
                event,
                nodeNames.size(),
                nodeNames.stream().limit(MAX_LOGGED_NODE_COUNT).toList());
        appendEdit(setter.apply(
                RosterEdit.newBuilder(),
                VolumeSet.newBuilder().addAllVolumeIndexes(volumeIndexes).build()));
    }

    private void appendEdit(RosterEdit.Builder edit) {
        editLog.append(EditRecord.newBuilder().setRoster(edit.setClockMillis(timers.getClockMillis())));
    }

    /** Tells the nodes, through heartbeat replies, how far the log has committed. */
    private void publishPosition() {
        Announcement announcement = announcementSource.get();
        HeartbeatReply reply = HeartbeatReply.newBuilder()
                .setActive(true)
                .setFeatureVersion(editLog.getFeatureVersion().getNumber())
                .setNamespaceId(roster.getNamespaceId())
                .setPosition(announcement.position())
                .build();
        editLog.runWhenCommitted(() -> {
            if (!closed) {
                heartbeatServer.setReplyTemplate(reply, announcement);
            }
        });
    }
}

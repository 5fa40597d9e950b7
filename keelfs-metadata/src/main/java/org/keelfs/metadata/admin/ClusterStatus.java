package org.keelfs.metadata.admin;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.keelfs.core.runtime.Clock;
import org.keelfs.metadata.admin.proto.AwaitedRack;
import org.keelfs.metadata.admin.proto.ExitCondition;
import org.keelfs.metadata.admin.proto.ServerStatus;
import org.keelfs.metadata.admin.proto.StorageNodeStatus;
import org.keelfs.metadata.membership.Liveness;
import org.keelfs.metadata.membership.NodeHeartbeat;
import org.keelfs.metadata.membership.Roster;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.membership.RosterVolume;
import org.keelfs.metadata.membership.VolumeAccounting;
import org.keelfs.metadata.placement.NodeHealth;
import org.keelfs.metadata.placement.Suspicion;
import org.keelfs.metadata.proto.ManualSafeModeChange;
import org.keelfs.metadata.proto.ServiceState;
import org.keelfs.metadata.safemode.SafeModeStatus;

/** Describes safe mode and the storage nodes as one server sees them, in any role. Apply thread only. */
public final class ClusterStatus {
    private record CoverageSample(long nanos, long coveredBlockCount) {}

    private static final long MIN_SAMPLE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    private final Clock clock;

    private final Liveness liveness;
    private final VolumeAccounting accounting;
    private final NodeHealth health;
    private final FutureReplicaCounter futureReplicas;
    private CoverageSample olderSample;
    private CoverageSample newerSample;

    public ClusterStatus(
            Clock clock,
            Liveness liveness,
            VolumeAccounting accounting,
            NodeHealth health,
            FutureReplicaCounter futureReplicas) {
        this.futureReplicas = futureReplicas;
        this.clock = clock;

        this.liveness = liveness;
        this.accounting = accounting;
        this.health = health;
        olderSample = new CoverageSample(clock.nowNanos(), 0);
        newerSample = olderSample;
    }

    /** Sets the fields about safe mode, coverage, capacity and storage nodes, as of {@code state} and {@code roster}. */
    public void fill(ServerStatus.Builder status, SafeModeStatus state, Roster roster, boolean includeNodes) {
        boolean loading = state.startupPhase() == SafeModeStatus.StartupPhase.LOADING;
        status.setSafeMode(state.isOn())
                .setManualSafeMode(state.manualEntry() != null)
                .setCoverage(loading && state.expectedBlockCount() == 0 ? 0 : state.getCoverage())
                .setBlockCount(state.expectedBlockCount())
                .setUnreportedBlocks(state.expectedBlockCount() - state.coveredBlockCount())
                .addAllExitConditions(describeConditions(state));

        if (state.rollbackEvidence() != null && !loading) {
            futureReplicas.fill(status.setRollbackEvidence(state.rollbackEvidence()));
        }
        fillNodes(status, roster, includeNodes);
        estimateRemainingMillis(state).ifPresent(status::setEstimatedSafeModeMillis);
    }

    /** Returns whether a node that heartbeats has a volume that is still to be reported. */
    public boolean hasReportingNode() {
        return accounting.getUnaccountedNodes().stream().anyMatch(node -> liveness.isResponsive(node.index()));
    }

    private static List<ExitCondition> describeConditions(SafeModeStatus state) {
        SafeModeStatus.StartupPhase phase = state.startupPhase();
        boolean loaded = phase != SafeModeStatus.StartupPhase.LOADING;
        boolean finished = phase == SafeModeStatus.StartupPhase.FINISHED;
        ManualSafeModeChange manualEntry = state.manualEntry();
        String rollbackEvidence = state.rollbackEvidence();
        return List.of(
                createCondition(
                        "namespace",
                        loaded,
                        loaded ? "loaded" : "loading the checkpoint and the edit log from the journal"),
                createCondition(
                        "coverage",
                        finished
                                || (loaded
                                        && !state.isAwaitingFirstNode()
                                        && state.coveredBlockCount() >= state.requiredBlockCount()),
                        state.isAwaitingFirstNode()
                                ? "no storage node has registered with this new namespace"
                                : String.format(
                                        Locale.ROOT,
                                        "%,d of the %,d required blocks are reported",
                                        Math.min(state.coveredBlockCount(), state.requiredBlockCount()),
                                        state.requiredBlockCount())),
                createCondition(
                        "grace period",
                        finished,
                        finished ? "over" : state.remainingGracePeriod().toMillis() + " ms remain"),
                createCondition(
                        "operator",
                        manualEntry == null,
                        manualEntry == null
                                ? "no manual safe mode"
                                : "entered by " + manualEntry.getUser() + " (\"" + manualEntry.getReason()
                                        + "\"); 'keelfs admin safemode leave' ends it"),
                createCondition(
                        "rollback",
                        rollbackEvidence == null && !state.restoring(),
                        Objects.requireNonNullElse(
                                rollbackEvidence,
                                state.restoring()
                                        ? "accepted; replicas are returning from the storage nodes' trash"
                                        : "none detected")));
    }

    private static ExitCondition createCondition(String name, boolean met, String detail) {
        return ExitCondition.newBuilder()
                .setName(name)
                .setMet(met)
                .setDetail(detail)
                .build();
    }

    /** Extrapolates the recent rate of reports. There is no estimate while none is arriving, or an operator must act. */
    private OptionalLong estimateRemainingMillis(SafeModeStatus state) {
        CoverageSample sample = new CoverageSample(clock.nowNanos(), state.coveredBlockCount());
        if (sample.nanos() - newerSample.nanos() >= MIN_SAMPLE_INTERVAL_NANOS) {
            olderSample = newerSample;
            newerSample = sample;
        }
        if (!state.isOn()
                || state.startupPhase() == SafeModeStatus.StartupPhase.LOADING
                || state.needsOperator()
                || state.restoring()) {
            return OptionalLong.empty();
        }
        long graceMillis = state.remainingGracePeriod().toMillis();
        long missingCount = state.requiredBlockCount() - state.coveredBlockCount();
        if (missingCount <= 0) {
            return OptionalLong.of(graceMillis);
        }
        if (!hasReportingNode()) {
            return OptionalLong.empty();
        }
        long gainedCount = sample.coveredBlockCount() - olderSample.coveredBlockCount();
        double elapsedMillis = (sample.nanos() - olderSample.nanos()) / 1e6;
        return gainedCount > 0
                ? OptionalLong.of(graceMillis + Math.round(elapsedMillis * missingCount / gainedCount))
                : OptionalLong.empty();
    }

    private void fillNodes(ServerStatus.Builder status, Roster roster, boolean includeNodes) {
        Map<String, AwaitedRack.Builder> racksByName = new TreeMap<>();
        for (RosterNode rosterNode : roster.getNodes()) {
            StorageNodeStatus.Builder node = summarizeNode(roster, rosterNode);
            AwaitedRack.Builder rack = racksByName.computeIfAbsent(
                    node.getRack(), name -> AwaitedRack.newBuilder().setRack(name));
            rack.setNodeCount(rack.getNodeCount() + 1);
            if (node.getAwaited()) {
                rack.setAwaitedNodeCount(rack.getAwaitedNodeCount() + 1);
                status.addAwaitedNodes(node.getName());
            }
            if (node.getLive()) {
                node.getVolumeProblemsList()
                        .forEach(problem -> status.addVolumeProblems(node.getName() + " " + problem));
                boolean leaving = rosterNode.serviceState() == ServiceState.DRAINING
                        || rosterNode.serviceState() == ServiceState.DECOMMISSIONED;
                status.setLiveStorageNodeCount(status.getLiveStorageNodeCount() + 1)
                        .setCapacityBytes(status.getCapacityBytes() + node.getCapacityBytes())
                        .setUsedBytes(status.getUsedBytes() + node.getUsedBytes())
                        .setRemainingBytes(status.getRemainingBytes() + (leaving ? 0 : node.getRemainingBytes()));
            }
            if (includeNodes) {
                status.addNodes(addNodeDetails(node, roster, rosterNode));
            }
        }
        status.setStorageNodeCount(roster.getNodeCount()).addAllRefusedStorageProcesses(liveness.getRefusals());
        racksByName.values().stream()
                .filter(rack -> rack.getAwaitedNodeCount() > 0)
                .sorted(Comparator.comparingInt(rack -> -rack.getAwaitedNodeCount()))
                .forEach(status::addAwaitedRacks);
    }

    /** Sets only the fields from which the cluster's totals follow. */
    private StorageNodeStatus.Builder summarizeNode(Roster roster, RosterNode node) {
        boolean awaited = !accounting.isNodeAccounted(node.index()) || roster.hasVolume(node, RosterVolume::isAbsent);
        StorageNodeStatus.Builder status = StorageNodeStatus.newBuilder()
                .setName(node.name())
                .setRack(node.rack())
                .setLive(liveness.isResponsive(node.index()))
                .setAwaited(awaited);
        NodeHeartbeat heartbeat = liveness.findHeartbeat(node.index());
        if (heartbeat != null) {
            status.setCapacityBytes(heartbeat.capacityBytes())
                    .setUsedBytes(heartbeat.usedBytes())
                    .addAllVolumeProblems(heartbeat.listVolumeProblems())
                    .setRemainingBytes(heartbeat.availableBytes());
        }
        return status;
    }

    private StorageNodeStatus.Builder addNodeDetails(StorageNodeStatus.Builder status, Roster roster, RosterNode node) {
        status.setHost(node.address().host())
                .setPort(node.address().port())
                .setState(classifyNode(roster, node, status.getLive()));
        NodeHeartbeat heartbeat = liveness.findHeartbeat(node.index());
        Suspicion suspicion = health.findSuspicion(node.index());
        if (suspicion != null) {
            status.setSuspicionCause(suspicion.cause().name()).setSuspicion(suspicion.detail());
        }
        long lastContactNanos = heartbeat == null ? 0 : heartbeat.receivedNanos();
        status.setSilenceMillis(Math.max(0, liveness.getListeningNanos() - lastContactNanos) / 1_000_000);
        if (heartbeat != null) {
            status.setReplicaCount(heartbeat.message().getVolumesList().stream()
                    .mapToLong(volume -> volume.getReplicaCount())
                    .sum());
        }
        return status;
    }

    private StorageNodeStatus.State classifyNode(Roster roster, RosterNode node, boolean live) {
        if (node.serviceState() == ServiceState.DECOMMISSIONED) {
            // The node drains again as soon as such a volume has reported.
            return roster.hasVolume(node, volume -> volume.isLost() && liveness.hasWorkingVolume(volume))
                    ? StorageNodeStatus.State.DRAINING
                    : StorageNodeStatus.State.DECOMMISSIONED;
        }
        NodeHeartbeat heartbeat = liveness.findHeartbeat(node.index());
        if (roster.isLost(node.index())) {
            return live && (heartbeat == null || heartbeat.hasAnyWorkingVolume())
                    ? StorageNodeStatus.State.REPORTING
                    : StorageNodeStatus.State.LOST;
        }
        if (node.serviceState() == ServiceState.MAINTENANCE) {
            return StorageNodeStatus.State.MAINTENANCE;
        }
        if (!live) {
            return StorageNodeStatus.State.SILENT;
        }
        if (node.serviceState() == ServiceState.DRAINING) {
            return StorageNodeStatus.State.DRAINING;
        }
        List<RosterVolume> pendingVolumes = roster.streamVolumes(node)
                .filter(volume -> !volume.isLost()
                        && accounting.getReportState(volume.index()) != VolumeAccounting.ReportState.STREAMING)
                .toList();
        if (pendingVolumes.isEmpty()) {
            return StorageNodeStatus.State.IN_SERVICE;
        }
        boolean volumeMissing = heartbeat != null
                && pendingVolumes.stream().anyMatch(volume -> !heartbeat.hasWorkingVolume(volume.id()));
        return volumeMissing ? StorageNodeStatus.State.DEGRADED : StorageNodeStatus.State.REPORTING;
    }
}

package org.keelfs.metadata.admin;

import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.keelfs.metadata.admin.proto.ActionResult;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.membership.NodeHeartbeat;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.membership.RosterVolume;
import org.keelfs.metadata.proto.RosterEdit;
import org.keelfs.metadata.proto.ServiceState;
import org.keelfs.metadata.proto.VolumeSet;
import org.keelfs.metadata.replication.ClusterView;

/** Maintenance, decommission and declared loss of storage nodes. A request is validated whole and becomes one record. */
record NodeActions(ClusterView cluster, EditLog editLog, RepairReports reports)
        implements AdminHandlers.Handler<NodeActionRequest, ActionResult> {
    private static final Duration MAX_MAINTENANCE_WINDOW = Duration.ofDays(30);

    private record Change(String description, RosterEdit edit, String summary) {}

    @Override
    public void handle(Operator operator, NodeActionRequest request, Reply<ActionResult> reply) throws ClientException {
        List<RosterNode> nodes = selectNodes(request);
        if (nodes.isEmpty()) {
            throw new ClientException(ErrorKind.INVALID_ARGUMENT, "name at least one storage node or rack");
        }
        Change change = switch (request.getAction()) {
            case START_MAINTENANCE -> startMaintenance(nodes, Duration.ofMillis(request.getMaintenanceWindowMillis()));
            case END_MAINTENANCE -> endMaintenance(nodes);
            case START_DECOMMISSION -> startDecommission(nodes);
            case CANCEL_DECOMMISSION -> cancelDecommission(nodes);
            case DECLARE_LOST -> declareLost(nodes);
            case ACTION_UNSPECIFIED, UNRECOGNIZED ->
                throw new ClientException(
                        ErrorKind.INVALID_ARGUMENT, "unknown node action " + request.getActionValue());
        };
        if (request.getPreview()) {
            describeLoss(change.edit().getLost(), reply);
            return;
        }
        if (change.edit().hasLost()) {
            operator.requireReason("declaring a node lost");
            requirePreviewedVolumes(request, change.edit().getLost());
        }
        editLog.append(RepairOperations.createRecord(
                        cluster, operator, change.description() + " " + NodeSelections.formatNames(nodes))
                .setRoster(change.edit()));
        reply.succeed(RepairOperations.createResult(change.summary() + ": " + NodeSelections.formatNames(nodes)));
    }

    /** Returns the named nodes, and those of the named racks to which the action applies. If there are none, returns all. */
    private List<RosterNode> selectNodes(NodeActionRequest request) throws ClientException {
        List<RosterNode> nodes = NodeSelections.resolveNodes(cluster.roster(), request.getNodes());
        Set<RosterNode> namedNodes = Set.copyOf(NodeSelections.resolveNodes(
                cluster.roster(), request.getNodes().toBuilder().clearRacks().build()));
        List<RosterNode> selectedNodes = nodes.stream()
                .filter(node -> !isSkippedInRack(node, request.getAction()) || namedNodes.contains(node))
                .toList();
        return selectedNodes.isEmpty() ? nodes : selectedNodes;
    }

    /** A draining node that is not lost prevents its rack's maintenance, because it may hold a block's only replica. */
    private boolean isSkippedInRack(RosterNode node, NodeActionRequest.Action action) {
        boolean draining = node.serviceState() == ServiceState.DRAINING;
        boolean decommissioned = node.serviceState() == ServiceState.DECOMMISSIONED;
        return switch (action) {
            case START_MAINTENANCE ->
                decommissioned || (draining && cluster.roster().isLost(node.index()));
            case END_MAINTENANCE -> decommissioned || draining;
            case CANCEL_DECOMMISSION -> node.serviceState() == ServiceState.MAINTENANCE;
            default -> false;
        };
    }

    private Change startMaintenance(List<RosterNode> nodes, Duration window) throws ClientException {
        if (!window.isPositive() || window.compareTo(MAX_MAINTENANCE_WINDOW) > 0) {
            throw new ClientException(
                    ErrorKind.INVALID_ARGUMENT,
                    "the maintenance window must be from 1 ms to " + MAX_MAINTENANCE_WINDOW.toDays() + " days, got "
                            + window.toMillis() + " ms");
        }
        requireState(nodes, Set.of(ServiceState.MAINTENANCE));
        long endMillis = cluster.runtime().getClock().wallTimeMillis() + window.toMillis();
        return new Change(
                "maintenance start",
                cluster.roster().createServiceStateEdit(nodes, ServiceState.MAINTENANCE, endMillis),
                "In maintenance until " + Instant.ofEpochSecond(endMillis / 1000));
    }

    private Change startDecommission(List<RosterNode> nodes) {
        List<RosterNode> changedNodes = nodes.stream()
                .filter(node -> node.serviceState() != ServiceState.DECOMMISSIONED)
                .toList();
        return new Change(
                "decommission start",
                cluster.roster().createServiceStateEdit(changedNodes, ServiceState.DRAINING, 0),
                "Draining; keep running until 'keelfs admin nodes' shows DECOMMISSIONED");
    }

    private Change endMaintenance(List<RosterNode> nodes) throws ClientException {
        requireState(nodes, Set.of(ServiceState.MAINTENANCE));
        return new Change("maintenance end", cluster.roster().createMaintenanceEndEdit(nodes), "In service");
    }

    private Change cancelDecommission(List<RosterNode> nodes) throws ClientException {
        requireState(nodes, Set.of(ServiceState.DRAINING, ServiceState.DECOMMISSIONED));
        return new Change(
                "decommission cancel",
                cluster.roster().createServiceStateEdit(nodes, ServiceState.IN_SERVICE, 0),
                "In service");
    }

    /** Of a node that heartbeats, only the missing and failed volumes can be lost: the others would return at once. */
    private Change declareLost(List<RosterNode> nodes) throws ClientException {
        VolumeSet.Builder volumes = VolumeSet.newBuilder();
        for (RosterNode node : nodes) {
            NodeHeartbeat heartbeat = cluster.liveness().isResponsive(node.index())
                    ? cluster.liveness().findHeartbeat(node.index())
                    : null;
            List<Integer> volumeIndexes = cluster.roster()
                    .streamVolumes(node)
                    .filter(volume -> heartbeat == null || !heartbeat.hasWorkingVolume(volume.id()))
                    .map(RosterVolume::index)
                    .toList();
            if (volumeIndexes.isEmpty()) {
                throw new ClientException(
                        ErrorKind.INVALID_ARGUMENT,
                        "storage node " + node.name()
                                + " is heartbeating and has all its volumes; stop it first, or decommission it");
            }
            volumes.addAllVolumeIndexes(volumeIndexes);
        }
        return new Change(
                "declare-lost", RosterEdit.newBuilder().setLost(volumes).build(), "Declared lost");
    }

    /** A node that has stopped since the preview would lose all its volumes, and not only the failed ones. */
    private static void requirePreviewedVolumes(NodeActionRequest request, VolumeSet volumes) throws ClientException {
        if (!request.getConfirmedPreview().isEmpty()
                && !request.getConfirmedPreview().startsWith(describeVolumes(volumes))) {
            throw new ClientException(
                    ErrorKind.INVALID_ARGUMENT,
                    "the absent volumes have changed since the preview, so none was declared lost; run the command again");
        }
    }

    private static String describeVolumes(VolumeSet volumes) {
        return String.format(
                Locale.ROOT,
                "Declaring %,d volumes lost starts their repair at once.",
                volumes.getVolumeIndexesCount());
    }

    private void describeLoss(VolumeSet volumes, Reply<ActionResult> reply) {
        BitSet volumeIndexes = new BitSet();
        volumes.getVolumeIndexesList().forEach(volumeIndexes::set);
        reports.scanBlocks(
                volumeIndexes,
                0,
                (scan, _) -> reply.succeed(RepairOperations.createResult(String.format(
                        Locale.ROOT,
                        "%s Together with any other absent volumes:%n"
                                + "- %,d blocks fall below their target, and up to %,d bytes are copied.%n"
                                + "- %,d blocks have no other replica, and reads of them fail.%n"
                                + "- Nothing on the volumes is deleted for it, and they count again if they return.",
                        describeVolumes(volumes),
                        scan.getHeldBlockCount(),
                        scan.getHeldBytes(),
                        scan.getUnreadableBlockCount()))));
    }

    /** Refuses a node that is neither in service nor in one of {@code otherStates}. */
    private static void requireState(List<RosterNode> nodes, Set<ServiceState> otherStates) throws ClientException {
        for (RosterNode node : nodes) {
            if (node.serviceState() != ServiceState.IN_SERVICE && !otherStates.contains(node.serviceState())) {
                String command =
                        node.serviceState() == ServiceState.MAINTENANCE ? "maintenance end" : "decommission cancel";
                throw new ClientException(
                        ErrorKind.INVALID_ARGUMENT,
                        "storage node " + node.name() + " is in the state " + node.serviceState()
                                + ", which 'keelfs admin " + command + "' ends");
            }
        }
    }
}

package org.keelfs.test.simulation;

import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.BalancerOperations;
import org.keelfs.metadata.admin.CallbackReply;
import org.keelfs.metadata.admin.Operator;
import org.keelfs.metadata.admin.RepairOperations;
import org.keelfs.metadata.admin.S3Operations;
import org.keelfs.metadata.admin.proto.FailoverRequest;
import org.keelfs.metadata.admin.proto.MemberRequest;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import org.keelfs.metadata.admin.proto.NodeSelection;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.admin.proto.StartBalancerRequest;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.proto.ServiceState;
import org.keelfs.metadata.s3.proto.Bucket;
import org.keelfs.metadata.s3.proto.S3RegistryEdit;
import org.keelfs.metadata.server.ActiveServices;
import org.keelfs.metadata.server.MetadataServer;
import org.keelfs.metadata.upgrade.UpgradeOperations;
import org.keelfs.sim.SimulatedNode;

/** Sends operator calls to the server that seems active, without waiting for their outcome. */
final class OperatorActions {
    private static final Operator OPERATOR = new Operator(SimulatedCluster.SUPERUSER, "simulation");

    private final SimulatedCluster cluster;
    private final ReferenceState reference;

    OperatorActions(SimulatedCluster cluster, ReferenceState reference) {
        this.cluster = cluster;
        this.reference = reference;
    }

    /** Returns whether a server is running to receive the request. */
    boolean requestFailover(SimulatedNode successor) {
        return submit(
                AdminOperation.FAILOVER,
                FailoverRequest.newBuilder().setSuccessor(successor.getName()).build());
    }

    void finalizeUpgrade() {
        if (!reference.state.features().getVersion().isAtLeast(FeatureVersion.NEWEST)) {
            submit(UpgradeOperations.FINALIZE, Empty.getDefaultInstance());
        }
    }

    /** Runs {@code onDone} if the server answers that the change is complete. */
    void changeMembers(MemberRequest request, Runnable onDone) {
        submit(AdminOperation.CHANGE_MEMBERS, request, progress -> {
            if (progress.getDone()) {
                onDone.run();
            }
        });
    }

    void addBucket(String name, String directory) {
        submit(
                S3Operations.CHANGE,
                S3RegistryEdit.newBuilder()
                        .setBucket(Bucket.newBuilder().setName(name).setDirectory(directory))
                        .build());
    }

    void enterSafeMode() {
        changeSafeMode(SafeModeRequest.Action.ENTER);
    }

    void leaveManualSafeMode() {
        if (reference.state.safeMode().getStatus().manualEntry() != null) {
            leaveSafeMode();
        }
    }

    void leaveSafeMode() {
        changeSafeMode(SafeModeRequest.Action.LEAVE);
    }

    void decommissionNode(SimulatedNode node) {
        actOnNode(NodeActionRequest.Action.START_DECOMMISSION, node.getName());
    }

    void recommissionNodes() {
        for (RosterNode node : reference.state.roster().getNodes()) {
            if (node.serviceState() != ServiceState.IN_SERVICE) {
                actOnNode(
                        node.serviceState() == ServiceState.MAINTENANCE
                                ? NodeActionRequest.Action.END_MAINTENANCE
                                : NodeActionRequest.Action.CANCEL_DECOMMISSION,
                        node.name());
            }
        }
    }

    /** Returns whether a server is running to receive the request. The run ends by itself. */
    boolean startBalancer() {
        return submit(
                BalancerOperations.START,
                StartBalancerRequest.newBuilder().setBytesPerSecond(10_000_000).build());
    }

    /** Returns why each blocked recovery waits, by block id. */
    Map<Long, String> findLossRisks() {
        MetadataServer server = cluster.findServer(cluster.guessActiveServer());
        ActiveServices services = server == null ? null : server.getInstance().getActiveServices();
        return services == null ? Map.of() : services.getBlockRecovery().getLossRisks();
    }

    void declareBlocksLost() {
        submit(
                RepairOperations.PREVIEW_BLOCK_LOSS,
                Empty.getDefaultInstance(),
                preview -> submit(RepairOperations.DECLARE_BLOCKS_LOST, preview.getLosses()));
    }

    void declareNodeLost(SimulatedNode node) {
        actOnNode(NodeActionRequest.Action.DECLARE_LOST, node.getName());
    }

    void startMaintenance(SimulatedNode node, Duration window) {
        submit(
                RepairOperations.NODE_ACTION,
                createNodeAction(NodeActionRequest.Action.START_MAINTENANCE, node.getName())
                        .setMaintenanceWindowMillis(window.toMillis())
                        .build());
    }

    private void actOnNode(NodeActionRequest.Action action, String nodeName) {
        submit(RepairOperations.NODE_ACTION, createNodeAction(action, nodeName).build());
    }

    private static NodeActionRequest.Builder createNodeAction(NodeActionRequest.Action action, String nodeName) {
        return NodeActionRequest.newBuilder()
                .setAction(action)
                .setNodes(NodeSelection.newBuilder().addNodeNames(nodeName));
    }

    private void changeSafeMode(SafeModeRequest.Action action) {
        submit(
                AdminOperation.SAFE_MODE,
                SafeModeRequest.newBuilder().setAction(action).build());
    }

    private <Q extends Message, R extends Message> boolean submit(AdminOperation<Q, R> operation, Q request) {
        return submit(operation, request, _ -> {});
    }

    private <Q extends Message, R extends Message> boolean submit(
            AdminOperation<Q, R> operation, Q request, Consumer<R> callback) {
        MetadataServer server = cluster.findServer(cluster.guessActiveServer());
        if (server != null) {
            server.getAdminService().submit(OPERATOR, operation, request, new CallbackReply<>(callback, _ -> {}));
        }
        return server != null;
    }
}

package org.keelfs.hdfs.namenode;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.hadoop.ha.proto.HAServiceProtocolProtos.GetServiceStatusResponseProto;
import org.apache.hadoop.ha.proto.HAServiceProtocolProtos.HAServiceStateProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DatanodeReportTypeProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetDatanodeReportRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetDatanodeReportResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFsReplicatedBlockStatsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFsStatsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.HAServiceStateResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SaveNamespaceResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetSafeModeRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.SetSafeModeResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.thirdparty.protobuf.Empty;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.apache.hadoop.tools.proto.GetUserMappingsProtocolProtos.GetGroupsForUserRequestProto;
import org.apache.hadoop.tools.proto.GetUserMappingsProtocolProtos.GetGroupsForUserResponseProto;
import org.keelfs.core.net.Port;
import org.keelfs.hdfs.rpc.ExceptionClassNames;
import org.keelfs.hdfs.rpc.RpcCall;
import org.keelfs.hdfs.rpc.RpcProtocol;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.AdminService;
import org.keelfs.metadata.admin.CallbackReply;
import org.keelfs.metadata.admin.Operator;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.admin.proto.ServerStatus;
import org.keelfs.metadata.admin.proto.StatusRequest;
import org.keelfs.metadata.admin.proto.StorageNodeStatus;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.api.ClientService;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.NodeLocation;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.namespace.access.User;

/**
 * The calls of Hadoop's dfsadmin and haadmin. dfsadmin sends an action to every server in turn, while KeelFS's actions
 * apply to the whole cluster, so each of those calls runs on the active server.
 */
final class AdminCalls {
    private static final int SAMPLED_NODE_COUNT = 8;

    private final AdminService localAdmin;
    private final AdminService clusterAdmin;
    private final GroupResolver groups;
    private final ClientService clientService;

    AdminCalls(AdminService localAdmin, AdminService clusterAdmin, GroupResolver groups, ClientService clientService) {
        this.localAdmin = localAdmin;
        this.clusterAdmin = clusterAdmin;
        this.groups = groups;
        this.clientService = clientService;
    }

    void addMethods(RpcProtocol protocol) {
        protocol.addMethod(
                        "getFsStats",
                        Empty.parser(),
                        (call, request) -> queryActive(call, false, AdminCalls::encodeFsStats))
                .addMethod(
                        "getFsReplicatedBlockStats",
                        Empty.parser(),
                        (call, request) -> queryActive(call, false, AdminCalls::encodeBlockStats))
                .addMethod("getDatanodeReport", GetDatanodeReportRequestProto.parser(), this::getDatanodeReport)
                .addMethod("setSafeMode", SetSafeModeRequestProto.parser(), this::setSafeMode)
                .addMethod(
                        "saveNamespace",
                        Empty.parser(),
                        (call, request) -> runIfSuperuser(call, "saveNamespace", () -> saveNamespace(call)))
                .addMethod(
                        "getHAServiceState",
                        Empty.parser(),
                        (call, request) -> queryLocal(
                                call,
                                status -> HAServiceStateResponseProto.newBuilder()
                                        .setState(encodeRole(status))
                                        .build()));
    }

    RpcProtocol createHighAvailabilityProtocol() {
        return new RpcProtocol("org.apache.hadoop.ha.HAServiceProtocol")
                .addMethod(
                        "monitorHealth",
                        Empty.parser(),
                        (call, request) -> queryLocal(call, status -> Empty.getDefaultInstance()))
                .addMethod(
                        "getServiceStatus",
                        Empty.parser(),
                        (call, request) -> queryLocal(
                                call,
                                status -> GetServiceStatusResponseProto.newBuilder()
                                        .setState(encodeRole(status))
                                        .setReadyToBecomeActive(!status.getSafeMode())
                                        .build()));
    }

    RpcProtocol createGroupRefreshProtocol() {
        return new RpcProtocol("org.apache.hadoop.security.RefreshUserMappingsProtocol")
                .addMethod(
                        "refreshUserToGroupsMappings",
                        Empty.parser(),
                        (call, request) -> runIfSuperuser(call, "refreshUserToGroupsMappings", () -> {
                            groups.invalidateGroups();
                            call.respond(Empty::getDefaultInstance);
                        }));
    }

    RpcProtocol createGroupQueryProtocol() {
        return new RpcProtocol("org.apache.hadoop.tools.GetUserMappingsProtocol")
                .addMethod(
                        "getGroupsForUser",
                        GetGroupsForUserRequestProto.parser(),
                        (call, request) -> resolveUser(
                                call,
                                request.getUser(),
                                user -> call.respond(() -> GetGroupsForUserResponseProto.newBuilder()
                                        .addAllGroups(new TreeSet<>(user.groups()))
                                        .build())));
    }

    private void getDatanodeReport(RpcCall call, GetDatanodeReportRequestProto request) {
        if (call.identifyCaller() == ClientProfile.GATEWAY) {
            queryActive(call, true, AdminCalls::encodeNodeSample);
            return;
        }
        runIfSuperuser(
                call,
                "datanodeReport",
                () -> queryActive(
                        call,
                        true,
                        status -> GetDatanodeReportResponseProto.newBuilder()
                                .addAllDi(status.getNodesList().stream()
                                        .filter(node -> matchesReportType(node, request.getType()))
                                        .map(AdminCalls::encodeNode)
                                        .toList())
                                .build()));
    }

    /** Names some live nodes for a gateway's readiness check, with no more than any user learns from a block's locations. */
    private static MessageLite encodeNodeSample(ServerStatus status) {
        List<StorageNodeStatus> liveNodes = new ArrayList<>(status.getNodesList());
        liveNodes.removeIf(node -> !node.getLive());
        Collections.shuffle(liveNodes);
        return GetDatanodeReportResponseProto.newBuilder()
                .addAllDi(liveNodes.stream()
                        .limit(SAMPLED_NODE_COUNT)
                        .map(node -> encodeLocation(node).build())
                        .toList())
                .build();
    }

    private void setSafeMode(RpcCall call, SetSafeModeRequestProto request) {
        switch (request.getAction()) {
            case SAFEMODE_GET -> {
                if (request.getChecked()) {
                    queryActive(call, false, status -> encodeSafeMode(status.getSafeMode()));
                } else {
                    queryLocal(call, status -> encodeSafeMode(status.getSafeMode()));
                }
            }
            case SAFEMODE_ENTER ->
                runIfSuperuser(call, "safemode_enter", () -> changeSafeMode(call, SafeModeRequest.Action.ENTER));
            // Unlike in HDFS, forceExit does not override a rollback: that needs a reason and a confirmation.
            case SAFEMODE_LEAVE, SAFEMODE_FORCE_EXIT ->
                runIfSuperuser(call, "safemode_leave", () -> changeSafeMode(call, SafeModeRequest.Action.LEAVE));
        }
    }

    private void changeSafeMode(RpcCall call, SafeModeRequest.Action action) {

        SafeModeRequest.Builder request = SafeModeRequest.newBuilder().setAction(action);
        CallContext context = CallRouter.createContext(
                call, CallRouter.hashRequest(call.getUser(), "setSafeMode " + action, Empty.getDefaultInstance()));
        if (context.hasCallIdentity()) {
            request.setCall(context.createIdentity());
        }
        // A standby refuses it, and the router repeats it only while its client waits.
        localAdmin.submit(
                createOperator(call),
                AdminOperation.SAFE_MODE,
                request.build(),
                RpcReply.ofMessage(call, result -> encodeSafeMode(action == SafeModeRequest.Action.ENTER)));
    }

    private void saveNamespace(RpcCall call) {

        clusterAdmin.submit(
                createOperator(call),
                AdminOperation.CHECKPOINT,
                com.google.protobuf.Empty.getDefaultInstance(),
                RpcReply.ofMessage(
                        call,
                        result -> SaveNamespaceResponseProto.newBuilder()
                                .setSaved(true)
                                .build()));
    }

    /** Runs {@code action} if the caller is a superuser, and fails the call if not. The file audit log records both. */
    private void runIfSuperuser(RpcCall call, String command, Runnable action) {
        resolveUser(call, call.getUser(), user -> {
            clientService.recordCall(CallRouter.createContext(call, 0), command, user.superuser());
            if (user.superuser()) {
                action.run();
            } else {
                call.fail(
                        ExceptionClassNames.getClassName(ErrorKind.ACCESS_DENIED),
                        "Access denied for user " + call.getUser() + ": the call needs a superuser");
            }
        });
    }

    private void resolveUser(RpcCall call, String name, Consumer<User> onSuccess) {
        groups.resolveUser(
                name,
                error -> call.fail(
                        ExceptionClassNames.getClassName(error.getKind()), String.valueOf(error.getMessage())),
                onSuccess);
    }

    private static Operator createOperator(RpcCall call) {
        String proxy = call.getCredential().getProxyUser();
        return new Operator(
                call.getUser(), "Hadoop RPC from " + call.getClientHost() + (proxy.isEmpty() ? "" : " via " + proxy));
    }

    private void queryLocal(RpcCall call, Function<ServerStatus, MessageLite> encoder) {
        queryStatus(false, RpcReply.ofMessage(call, encoder));
    }

    private void queryActive(RpcCall call, boolean includeNodes, Function<ServerStatus, MessageLite> encoder) {
        Reply<ServerStatus> reply = RpcReply.ofMessage(call, encoder);
        Runnable refusal =
                () -> reply.fail(new ClientException(ErrorKind.STANDBY, "this server is not the active one"));
        queryStatus(
                includeNodes,
                new CallbackReply<>(
                        status -> {
                            if (status.getRole() == ServerStatus.Role.ACTIVE) {
                                reply.succeed(status);
                            } else {
                                refusal.run();
                            }
                        },
                        // A status call fails only when the server is deposed while it waits for its journal round.
                        error -> refusal.run()));
    }

    private void queryStatus(boolean includeNodes, Reply<ServerStatus> reply) {
        localAdmin.submit(
                Operator.OBSERVER,
                AdminOperation.STATUS,
                StatusRequest.newBuilder().setIncludeNodes(includeNodes).build(),
                reply);
    }

    private static HAServiceStateProto encodeRole(ServerStatus status) {
        return switch (status.getRole()) {
            case ACTIVE -> HAServiceStateProto.ACTIVE;
            case STANDBY, NO_MAJORITY -> HAServiceStateProto.STANDBY;
            case LOADING, UNRECOGNIZED -> HAServiceStateProto.INITIALIZING;
        };
    }

    private static MessageLite encodeSafeMode(boolean safeMode) {
        return SetSafeModeResponseProto.newBuilder().setResult(safeMode).build();
    }

    private static MessageLite encodeFsStats(ServerStatus status) {
        return GetFsStatsResponseProto.newBuilder()
                .setCapacity(status.getCapacityBytes())
                .setUsed(status.getUsedBytes())
                .setRemaining(status.getRemainingBytes())
                .setUnderReplicated(status.getUnderReplicatedBlocks())
                .setCorruptBlocks(status.getRepair().getCorruptBlocks())
                .setMissingReplOneBlocks(status.getRepair().getUnreportedSingleReplicaBlocks())
                .setPendingDeletionBlocks(status.getRepair().getPendingDeletions())
                .setMissingBlocks(status.getUnreportedBlocks())
                .setBlocksInFuture(status.getFutureBytes())
                .build();
    }

    private static MessageLite encodeBlockStats(ServerStatus status) {
        return GetFsReplicatedBlockStatsResponseProto.newBuilder()
                .setLowRedundancy(status.getUnderReplicatedBlocks())
                .setCorruptBlocks(status.getRepair().getCorruptBlocks())
                .setMissingBlocks(status.getUnreportedBlocks())
                .setMissingReplOneBlocks(status.getRepair().getUnreportedSingleReplicaBlocks())
                .setBlocksInFuture(status.getFutureBytes())
                .setPendingDeletionBlocks(status.getRepair().getPendingDeletions())
                .build();
    }

    private static boolean matchesReportType(StorageNodeStatus node, DatanodeReportTypeProto type) {
        return switch (type) {
            case ALL -> true;
            case LIVE -> node.getLive();
            case DEAD -> !node.getLive();
            case DECOMMISSIONING -> node.getState() == StorageNodeStatus.State.DRAINING;
            case IN_MAINTENANCE -> node.getState() == StorageNodeStatus.State.MAINTENANCE;
            case ENTERING_MAINTENANCE -> false;
        };
    }

    private static DatanodeInfoProto.Builder encodeLocation(StorageNodeStatus node) {
        NodeLocation location = new NodeLocation(
                node.getName(),
                node.getHost(),
                node.getPort(),
                node.getPort() + Port.DATANODE_RPC.getOffset(),
                node.getRack());
        return ResultEncoder.encodeNode(location);
    }

    private static DatanodeInfoProto encodeNode(StorageNodeStatus node) {
        return encodeLocation(node)
                .setCapacity(node.getCapacityBytes())
                .setDfsUsed(node.getUsedBytes())
                .setBlockPoolUsed(node.getUsedBytes())
                .setRemaining(node.getRemainingBytes())
                .setNumBlocks(Math.clamp(node.getReplicaCount(), 0, Integer.MAX_VALUE))
                .setLastUpdate(System.currentTimeMillis() - node.getSilenceMillis())
                .setAdminState(
                        switch (node.getState()) {
                            case DRAINING -> DatanodeInfoProto.AdminState.DECOMMISSION_INPROGRESS;
                            case DECOMMISSIONED -> DatanodeInfoProto.AdminState.DECOMMISSIONED;
                            case MAINTENANCE -> DatanodeInfoProto.AdminState.IN_MAINTENANCE;
                            default -> DatanodeInfoProto.AdminState.NORMAL;
                        })
                .build();
    }
}

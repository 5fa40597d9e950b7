package org.keelfs.cli.admin;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.keelfs.cli.client.AdminClient;
import org.keelfs.cli.client.AdminException;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.metadata.admin.AdminOperation;
import org.keelfs.metadata.admin.proto.ServerStatus;
import org.keelfs.metadata.admin.proto.StatusRequest;
import org.keelfs.metadata.admin.proto.StorageNodeStatus;

/** Lists the nodes that an operator action has to reach. */
final class NodeList {
    private NodeList() {}

    /** {@code mayBeStopped} is set for a lost or decommissioned storage node, which can still run and return to service. */
    record Node(NodeAddress address, boolean mayBeStopped) {}

    /** Returns the members of {@code memberKinds} and all storage nodes, by name. */
    static Map<String, Node> listNodes(AdminClient client, List<NodeKind> memberKinds) throws AdminException {
        StatusRequest request = StatusRequest.newBuilder().setIncludeNodes(true).build();
        ServerStatus status = client.call(AdminOperation.STATUS, request, "");
        Map<String, Node> nodes = new LinkedHashMap<>();
        for (NodeKind kind : memberKinds) {
            client.getMembers()
                    .getList(kind.getMemberKind())
                    .addresses()
                    .forEach((index, address) -> nodes.put(kind.getNodeName(index), new Node(address, false)));
        }
        for (StorageNodeStatus node : status.getNodesList()) {
            boolean mayBeStopped = node.getState() == StorageNodeStatus.State.LOST
                    || node.getState() == StorageNodeStatus.State.DECOMMISSIONED;
            nodes.put(node.getName(), new Node(new NodeAddress(node.getHost(), node.getPort()), mayBeStopped));
        }
        return nodes;
    }
}

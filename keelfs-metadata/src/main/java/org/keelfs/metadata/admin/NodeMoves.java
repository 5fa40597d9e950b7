package org.keelfs.metadata.admin;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.metadata.admin.proto.ActionResult;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.proto.NodeRegistration;
import org.keelfs.metadata.proto.RosterEdit;
import org.keelfs.metadata.replication.ClusterView;

/** Gives each selected storage node the address of the process that waits under its name, in one record for each node. */
record NodeMoves(ClusterView cluster, EditLog editLog)
        implements AdminHandlers.Handler<NodeActionRequest, ActionResult> {

    @Override
    public void handle(Operator operator, NodeActionRequest request, Reply<ActionResult> reply) throws ClientException {
        Map<RosterNode, NodeAddress> addressesByNode = new LinkedHashMap<>();
        for (RosterNode node : NodeSelections.resolveNodes(cluster.roster(), request.getNodes())) {
            cluster.liveness().findRequestedAddress(node).ifPresent(address -> addressesByNode.put(node, address));
        }
        if (addressesByNode.isEmpty()) {
            throw new ClientException(
                    ErrorKind.INVALID_ARGUMENT,
                    "no selected storage node waits at a new address; start it there, and wait until 'keelfs admin status' names this command");
        }
        String moves = addressesByNode.entrySet().stream()
                .map(move -> formatMove(move.getKey(), move.getValue()))
                .collect(Collectors.joining(", "));
        String preview = "This moves %s.%n".formatted(moves)
                + "Accept only if the volumes were moved or copied after the node's last stop. With an older copy,"
                + " later blocks become unreadable and open files can close short, unless another node has them.";
        if (request.getPreview()) {
            reply.succeed(RepairOperations.createResult(preview));
            return;
        }
        if (!request.getConfirmedPreview().isEmpty()
                && !request.getConfirmedPreview().equals(preview)) {
            throw new ClientException(
                    ErrorKind.INVALID_ARGUMENT,
                    "the waiting processes have changed since the preview, so nothing was moved; run the command again");
        }
        operator.requireReason("accepting a move");
        addressesByNode.forEach((node, address) -> editLog.append(
                RepairOperations.createRecord(cluster, operator, "accept-move " + formatMove(node, address))
                        .setRoster(RosterEdit.newBuilder()
                                .setRegistration(NodeRegistration.newBuilder()
                                        .setName(node.name())
                                        .setRack(node.rack())
                                        .setHost(address.host())
                                        .setPort(address.port())
                                        .setPinsAddress(true)))));
        reply.succeed(RepairOperations.createResult("Moved: " + moves));
    }

    private static String formatMove(RosterNode node, NodeAddress address) {
        return node.name() + " from " + node.address() + " to " + address;
    }
}

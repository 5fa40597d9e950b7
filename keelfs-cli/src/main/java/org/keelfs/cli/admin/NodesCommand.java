package org.keelfs.cli.admin;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.keelfs.cli.client.AdminClient;
import org.keelfs.cli.support.ExitCode;
import org.keelfs.cli.support.Text;
import org.keelfs.metadata.admin.proto.StorageNodeStatus;
import picocli.CommandLine.Command;

/** {@code keelfs admin nodes}. */
@Command(name = "nodes", description = "Lists the storage nodes with their state, usage and last heartbeat.")
final class NodesCommand extends AdminSubcommand {
    @Override
    int run(AdminClient client) throws IOException {
        output.print(client.getStatus(true).getNodesList(), NodesCommand::formatNodes);
        return ExitCode.SUCCESS;
    }

    private static String formatNodes(List<StorageNodeStatus> nodes) {
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of(
                "NODE", "RACK", "ADDRESS", "STATE", "REPLICAS", "USED", "AVAILABLE", "LAST HEARTBEAT", "SUSPICION"));
        for (StorageNodeStatus node : nodes) {
            rows.add(List.of(
                    node.getName(),
                    node.getRack(),
                    node.getHost() + ":" + node.getPort(),
                    node.getState().name(),
                    Text.formatCount(node.getReplicaCount()),
                    Text.formatBytes(node.getUsedBytes()),
                    Text.formatBytes(node.getRemainingBytes()),
                    Text.formatMillis(node.getSilenceMillis()) + " ago",
                    node.getSuspicion()));
        }
        List<List<String>> problemRows = new ArrayList<>(List.of(List.of("NODE", "VOLUME PROBLEM")));
        for (StorageNodeStatus node : nodes) {
            node.getVolumeProblemsList().forEach(problem -> problemRows.add(List.of(node.getName(), problem)));
        }
        List<List<String>> drainRows = new ArrayList<>(List.of(List.of("NODE", "DRAINING WAITS FOR")));
        nodes.stream()
                .filter(node -> !node.getDrainWaitReason().isEmpty())
                .forEach(node -> drainRows.add(List.of(node.getName(), node.getDrainWaitReason())));
        return Text.formatTable(rows)
                + Stream.of(problemRows, drainRows)
                        .filter(table -> table.size() > 1)
                        .map(table -> "\n\n" + Text.formatTable(table))
                        .collect(Collectors.joining());
    }
}

package org.keelfs.cli.admin;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.keelfs.cli.client.AdminClient;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.cli.config.Reloader;
import org.keelfs.cli.http.ReloadEndpoint;
import org.keelfs.cli.support.ExitCode;
import org.keelfs.cli.support.Text;
import org.keelfs.core.config.ClusterSecret;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.Port;
import org.keelfs.core.tls.NodeTls;
import picocli.CommandLine.Command;

/** {@code keelfs admin reload}. */
@Command(
        name = "reload",
        description =
                "Makes every node and router read its configuration file and rack file again, and names the changed"
                        + " settings that need a restart.")
final class ReloadCommand extends AdminSubcommand {
    /** The nodes with one result. */
    record Group(List<String> nodes, Reloader.Result result) {}

    @Override
    int run(AdminClient client) throws IOException {
        Configuration configuration = cluster.loadConfiguration();
        ClusterSecret secret = ClusterSecret.load(configuration);
        NodeTls tls = NodeTls.load(configuration);
        Map<String, CompletableFuture<Reloader.Result>> resultsByNode = new LinkedHashMap<>();
        Map<String, NodeList.Node> nodes =
                NodeList.listNodes(client, List.of(NodeKind.METADATA_SERVER, NodeKind.ROUTER, NodeKind.JOURNAL_NODE));
        nodes.forEach((name, node) -> resultsByNode.put(
                name,
                CompletableFuture.supplyAsync(
                        () -> ReloadEndpoint.requestReload(getHttpAddress(name, node.address()), secret, tls),
                        Thread::startVirtualThread)));
        Map<Reloader.Result, Group> groups = new LinkedHashMap<>();
        resultsByNode.forEach(
                (name, future) -> groups.computeIfAbsent(future.join(), result -> new Group(new ArrayList<>(), result))
                        .nodes()
                        .add(name));
        output.print(List.copyOf(groups.values()), ReloadCommand::formatGroups);
        return nodes.entrySet().stream().allMatch(node -> {
                    Reloader.Result result =
                            requireNonNull(resultsByNode.get(node.getKey())).join();
                    return result.error().isEmpty()
                            || (node.getValue().mayBeStopped() && ReloadEndpoint.isUnanswered(result));
                })
                ? ExitCode.SUCCESS
                : ExitCode.FAILURE;
    }

    private static NodeAddress getHttpAddress(String name, NodeAddress address) {
        return NodeKind.ofName(name) == NodeKind.ROUTER
                ? address
                : new NodeAddress(address.host(), address.getPort(Port.HTTP));
    }

    private static String formatGroups(List<Group> groups) {
        return groups.stream()
                .map(group -> Text.escape(Text.abbreviateNames(group.nodes()) + ": "
                        + group.result().describe()))
                .collect(Collectors.joining("\n"));
    }
}

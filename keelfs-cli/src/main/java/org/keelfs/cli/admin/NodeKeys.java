package org.keelfs.cli.admin;

import com.google.common.base.Throwables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.keelfs.cli.client.AdminClient;
import org.keelfs.cli.client.AdminException;
import org.keelfs.cli.config.NodeKind;
import org.keelfs.cli.support.Text;
import org.keelfs.core.config.ClusterSettings;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.Port;
import org.keelfs.core.netty.KeyQuery;
import org.keelfs.core.netty.ProcessRuntime;

/** Compares the keys that the nodes of a cluster have read with those of a secret file. */
final class NodeKeys implements AutoCloseable {
    private record Endpoint(NodeAddress address, Port port) {}

    private final Configuration configuration;
    private final AdminClient client;
    private final List<String> skippedNodes;
    private final ProcessRuntime runtime;

    NodeKeys(Configuration configuration, AdminClient client, List<String> skippedNodes) {
        this.configuration = configuration;
        this.client = client;
        this.skippedNodes = skippedNodes;
        runtime = new ProcessRuntime(configuration);
    }

    /** Describes the nodes that do not have exactly {@code keyIds}, or returns empty. */
    Optional<String> findWaitReason(List<Integer> keyIds) throws AdminException {
        Map<String, CompletableFuture<List<Integer>>> queries = new LinkedHashMap<>();
        listEndpoints()
                .forEach((name, node) -> queries.put(name, KeyQuery.queryKeyIds(runtime, node.address(), node.port())));
        List<String> differingNodes = new ArrayList<>();
        List<String> silentNodes = new ArrayList<>();
        String failure = "";
        for (var query : queries.entrySet()) {
            try {
                if (!query.getValue().join().equals(keyIds)) {
                    differingNodes.add(query.getKey());
                }
            } catch (CompletionException e) {
                silentNodes.add(query.getKey());
                failure = Text.escape(Throwables.getRootCause(e).toString());
            }
        }
        if (!differingNodes.isEmpty()) {
            return Optional.of("Waiting for " + Text.abbreviateNames(differingNodes) + " to read "
                    + configuration.get(ClusterSettings.SECRET_FILE) + "; copy it to every machine that has its own");
        }
        return silentNodes.isEmpty()
                ? Optional.empty()
                : Optional.of("Waiting for " + Text.abbreviateNames(silentNodes) + " to answer (" + failure
                        + "); --skip omits a stopped node");
    }

    @Override
    public void close() {
        runtime.close();
    }

    private Map<String, Endpoint> listEndpoints() throws AdminException {
        Map<String, Endpoint> endpoints = new LinkedHashMap<>();

        NodeList.listNodes(client, List.of(NodeKind.METADATA_SERVER, NodeKind.JOURNAL_NODE))
                .forEach((name, node) -> {
                    // Each node polls the secret file by itself, so one that returns needs no reload.
                    if (!node.mayBeStopped()) {
                        Port port = NodeKind.ofName(name) == NodeKind.METADATA_SERVER ? Port.ADMIN : Port.PEER;
                        endpoints.put(name, new Endpoint(node.address(), port));
                    }
                });
        skippedNodes.forEach(endpoints::remove);
        return endpoints;
    }
}

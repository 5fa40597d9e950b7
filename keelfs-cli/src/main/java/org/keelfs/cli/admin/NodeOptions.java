package org.keelfs.cli.admin;

import java.util.ArrayList;
import java.util.List;
import org.keelfs.metadata.admin.proto.NodeActionRequest;
import org.keelfs.metadata.admin.proto.NodeSelection;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The storage nodes that a command acts on. Use it as a {@code @Mixin}. */
final class NodeOptions {
    @Parameters(paramLabel = "NODE", description = "A storage node's name, such as storage-3.")
    private List<String> nodeNames = new ArrayList<>();

    @Option(names = "--rack", paramLabel = "RACK", description = "Every storage node in this rack.")
    private List<String> racks = new ArrayList<>();

    boolean isEmpty() {
        return nodeNames.isEmpty() && racks.isEmpty();
    }

    NodeSelection toSelection() {
        return NodeSelection.newBuilder()
                .addAllNodeNames(nodeNames)
                .addAllRacks(racks)
                .build();
    }

    NodeActionRequest.Builder createRequest(NodeActionRequest.Action action) {
        return NodeActionRequest.newBuilder().setAction(action).setNodes(toSelection());
    }
}

package org.keelfs.metadata.admin;

import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.keelfs.metadata.admin.proto.NodeSelection;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.membership.Roster;
import org.keelfs.metadata.membership.RosterNode;

/** Resolves the nodes and racks that an operator has typed. */
final class NodeSelections {
    private NodeSelections() {}

    /** Returns the selected nodes in index order. Surrounding spaces are ignored, and so is case if no name is exact. */
    static List<RosterNode> resolveNodes(Roster roster, NodeSelection selection) throws ClientException {
        BitSet nodeIndexes = new BitSet();
        for (String name : selection.getNodeNamesList()) {
            selectMatches(roster, "name", name.strip(), RosterNode::name, nodeIndexes);
        }
        for (String rack : selection.getRacksList()) {
            selectMatches(roster, "rack", normalizeRack(rack.strip()), node -> normalizeRack(node.rack()), nodeIndexes);
        }
        return nodeIndexes.stream().mapToObj(roster::getNode).toList();
    }

    static String formatNames(List<RosterNode> nodes) {
        return nodes.stream().map(RosterNode::name).collect(Collectors.joining(", "));
    }

    /** The rack file and Hadoop's tools write a rack as "/rack" too. */
    private static String normalizeRack(String rack) {
        return rack.startsWith("/") ? rack.substring(1) : rack;
    }

    private static void selectMatches(
            Roster roster, String kind, String value, Function<RosterNode, String> property, BitSet nodeIndexes)
            throws ClientException {
        boolean hasExactMatch = roster.getNodes().stream().map(property).anyMatch(value::equals);
        Predicate<String> matches = hasExactMatch ? value::equals : value::equalsIgnoreCase;
        List<RosterNode> nodes = roster.getNodes().stream()
                .filter(node -> matches.test(property.apply(node)))
                .toList();
        if (nodes.isEmpty()) {
            throw new ClientException(
                    ErrorKind.INVALID_ARGUMENT,
                    "no storage node has the " + kind + " '" + value + "'; see 'keelfs admin nodes'");
        }
        nodes.forEach(node -> nodeIndexes.set(node.index()));
    }
}

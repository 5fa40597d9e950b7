package org.keelfs.metadata.admin;

import com.google.common.collect.Lists;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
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
        selectMatches(
                roster.getNodes(),
                "name",
                Lists.transform(selection.getNodeNamesList(), String::strip),
                RosterNode::name,
                nodeIndexes);
        selectMatches(
                roster.getNodes(),
                "rack",
                Lists.transform(selection.getRacksList(), rack -> normalizeRack(rack.strip())),
                node -> normalizeRack(node.rack()),
                nodeIndexes);
        return nodeIndexes.stream().mapToObj(roster::getNode).toList();
    }

    static String formatNames(List<RosterNode> nodes) {
        return nodes.stream().map(RosterNode::name).collect(Collectors.joining(", "));
    }

    /** The rack file and Hadoop's tools write a rack as "/rack" too. */
    private static String normalizeRack(String rack) {
        return rack.startsWith("/") ? rack.substring(1) : rack;
    }

    /** Sets the indexes of the nodes whose {@code property} is one of {@code values}, in one pass over {@code nodes}. */
    static void selectMatches(
            List<RosterNode> nodes,
            String kind,
            List<String> values,
            Function<RosterNode, String> property,
            BitSet nodeIndexes)
            throws ClientException {
        if (values.isEmpty()) {
            return;
        }
        Map<String, List<RosterNode>> nodesByValue = nodes.stream()
                .collect(Collectors.groupingBy(
                        property, () -> new TreeMap<>(String.CASE_INSENSITIVE_ORDER), Collectors.toList()));
        for (String value : new LinkedHashSet<>(values)) {
            List<RosterNode> matches = nodesByValue.get(value);
            if (matches == null) {
                throw new ClientException(
                        ErrorKind.INVALID_ARGUMENT,
                        "no storage node has the " + kind + " '" + value + "'; see 'keelfs admin nodes'");
            }
            List<RosterNode> exactMatches = matches.stream()
                    .filter(node -> value.equals(property.apply(node)))
                    .toList();
            (exactMatches.isEmpty() ? matches : exactMatches).forEach(node -> nodeIndexes.set(node.index()));
        }
    }
}

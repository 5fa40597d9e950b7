package org.keelfs.metadata.placement;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The links between storage nodes that one end reports as bad. A single link does not show which end is at fault. */
final class LinkFailures {
    private static final int MIN_LINK_COUNT = 2;

    private final Map<Integer, IntSet> neighborsByNode = new TreeMap<>();

    void addLink(int firstNode, int secondNode) {
        if (firstNode != secondNode) {
            neighborsByNode
                    .computeIfAbsent(firstNode, _ -> new IntOpenHashSet())
                    .add(secondNode);
            neighborsByNode
                    .computeIfAbsent(secondNode, _ -> new IntOpenHashSet())
                    .add(firstNode);
        }
    }

    /**
     * Returns few nodes that explain the links, each with its number of links. This is a greedy vertex cover: the node with
     * the most links is taken first, and those then count against no other node.
     */
    Map<Integer, Integer> findFaultyNodes() {
        List<Map.Entry<Integer, IntSet>> candidates = new ArrayList<>(neighborsByNode.entrySet());
        candidates.sort(
                Comparator.comparingInt(candidate -> -candidate.getValue().size()));
        Map<Integer, Integer> linkCountsByNode = new TreeMap<>();
        for (Map.Entry<Integer, IntSet> candidate : candidates) {
            int linkCount = (int) candidate
                    .getValue()
                    .intStream()
                    .filter(neighbor -> !linkCountsByNode.containsKey(neighbor))
                    .count();
            if (linkCount >= MIN_LINK_COUNT) {
                linkCountsByNode.put(candidate.getKey(), linkCount);
            }
        }
        return linkCountsByNode;
    }
}

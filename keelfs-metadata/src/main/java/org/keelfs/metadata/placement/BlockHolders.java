package org.keelfs.metadata.placement;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.keelfs.metadata.membership.Roster;

/** The nodes that hold a block or are chosen for it. They are counted by rack, so that ranking a candidate does not visit them. */
final class BlockHolders {
    private final Roster roster;
    private final IntArrayList nodes = new IntArrayList();
    private final IntSet nodeSet = new IntOpenHashSet(4);
    private final Int2IntOpenHashMap countsByRack = new Int2IntOpenHashMap(4);

    BlockHolders(Roster roster, IntList nodeIndexes) {
        this.roster = roster;
        nodeIndexes.forEach(this::addNode);
    }

    void addNode(int nodeIndex) {
        nodes.add(nodeIndex);
        nodeSet.add(nodeIndex);
        countsByRack.addTo(roster.getNode(nodeIndex).rackIndex(), 1);
    }

    /** Returns the nodes, which the caller may reorder. */
    IntList getNodes() {
        return nodes;
    }

    int size() {
        return nodes.size();
    }

    boolean contains(int nodeIndex) {
        return nodeSet.contains(nodeIndex);
    }

    int countInSameRack(int nodeIndex) {
        return countsByRack.get(roster.getNode(nodeIndex).rackIndex());
    }

    /** Returns how many of {@code rackIndexes} have a holder. */
    long countRacksAmong(IntSet rackIndexes) {
        return countsByRack.keySet().intStream().filter(rackIndexes::contains).count();
    }
}

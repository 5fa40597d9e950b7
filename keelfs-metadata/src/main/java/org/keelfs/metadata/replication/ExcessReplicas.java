package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/** Chooses the replicas that a trim deletes. */
final class ExcessReplicas {
    private static final class Rack {
        /** The holders that may be chosen, the next one last. */
        final IntArrayList candidates = new IntArrayList(1);

        int holderCount;
    }

    private ExcessReplicas() {}

    /**
     * Returns {@code victimCount} of {@code holders}. Each is the last in {@code order} of those in the racks with the most remaining holders.
     *
     * @param isKept whether a holder must not be chosen; at least {@code victimCount} are not
     */
    static IntList chooseVictims(
            IntList holders, int victimCount, IntPredicate isKept, IntUnaryOperator rackByNode, IntComparator order) {
        Int2ObjectMap<Rack> racksByIndex = new Int2ObjectOpenHashMap<>(4);
        for (int nodeIndex : holders) {
            Rack rack = racksByIndex.computeIfAbsent(rackByNode.applyAsInt(nodeIndex), _ -> new Rack());
            rack.holderCount++;
            if (!isKept.test(nodeIndex)) {
                rack.candidates.add(nodeIndex);
            }
        }
        Queue<Rack> racks = new PriorityQueue<>(Comparator.<Rack>comparingInt(rack -> rack.holderCount)
                .thenComparing(rack -> rack.candidates.topInt(), order)
                .reversed());
        for (Rack rack : racksByIndex.values()) {
            if (!rack.candidates.isEmpty()) {
                rack.candidates.sort(order);
                racks.add(rack);
            }
        }
        IntList victims = new IntArrayList(victimCount);
        while (victims.size() < victimCount) {
            Rack rack = racks.remove();
            victims.add(rack.candidates.popInt());
            rack.holderCount--;
            if (!rack.candidates.isEmpty()) {
                racks.add(rack);
            }
        }
        return victims;
    }
}

package org.keelfs.metadata.block;

import it.unimi.dsi.fastutil.ints.AbstractIntList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;

/** Distinct indexes of nodes or racks, in the order of their insertion. A block can have hundreds, so a lookup takes constant time. */
public final class DistinctIntList extends AbstractIntList {
    /** Up to this size, a linear search is faster than the upkeep of {@code members}. */
    static final int MAX_UNINDEXED_SIZE = 8;

    private final IntArrayList values = new IntArrayList(ReplicaMap.INLINE_COUNT);

    /** The values after the first {@link #MAX_UNINDEXED_SIZE}. */
    private final BitSet members = new BitSet(0);

    public static DistinctIntList copyOf(IntList values) {
        DistinctIntList list = new DistinctIntList();
        list.addAllAbsent(values);
        return list;
    }

    /** Appends {@code value}, which is not negative, and returns true, unless the list has it. */
    @Override
    public boolean add(int value) {
        if (contains(value)) {
            return false;
        }
        if (values.size() >= MAX_UNINDEXED_SIZE) {
            members.set(value);
        }
        return values.add(value);
    }

    public void addAllAbsent(IntList addedValues) {
        for (int position = 0; position < addedValues.size(); position++) {
            add(addedValues.getInt(position));
        }
    }

    @Override
    public boolean contains(int value) {
        for (int position = Math.min(values.size(), MAX_UNINDEXED_SIZE) - 1; position >= 0; position--) {
            if (values.getInt(position) == value) {
                return true;
            }
        }
        return values.size() > MAX_UNINDEXED_SIZE && value >= 0 && members.get(value);
    }

    @Override
    public int getInt(int position) {
        return values.getInt(position);
    }

    @Override
    public int size() {
        return values.size();
    }

    @Override
    public void clear() {
        values.clear();
        members.clear();
    }
}

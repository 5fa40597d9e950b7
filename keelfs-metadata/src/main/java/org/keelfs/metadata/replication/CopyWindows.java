package org.keelfs.metadata.replication;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.order.OrderSettings;

/**
 * Limits the copies in flight on each node, in one direction. A node has {@link #SLOT_COUNT} slots, which stand for a
 * quarter of a second at its bandwidth, and a copy takes slots in proportion to its length. So small copies overlap their
 * round trips and syncs, while a few large ones run at a time.
 */
final class CopyWindows {
    static final int SLOT_COUNT = 256;

    private static final int WINDOWS_PER_SECOND = 4;

    private final Int2IntOpenHashMap usedSlotsByNode = new Int2IntOpenHashMap();
    private final long bytesPerSlot;
    private final int maxSlotsPerCopy;

    CopyWindows(Configuration configuration) {
        bytesPerSlot = configuration.get(OrderSettings.REPAIR_BANDWIDTH) / WINDOWS_PER_SECOND / SLOT_COUNT;
        maxSlotsPerCopy = Math.ceilDiv(SLOT_COUNT, configuration.get(RepairSettings.COPIES_PER_NODE));
    }

    int getUsedSlots(int nodeIndex) {
        return usedSlotsByNode.get(nodeIndex);
    }

    boolean isFull(int nodeIndex) {
        return getUsedSlots(nodeIndex) >= SLOT_COUNT;
    }

    /** Returns whether a copy of {@code length} bytes takes less than the largest share of a window. */
    boolean isSmall(long length) {
        return countSlots(length) < maxSlotsPerCopy;
    }

    void addCopy(int nodeIndex, long length) {
        usedSlotsByNode.addTo(nodeIndex, countSlots(length));
    }

    void removeCopy(int nodeIndex, long length) {
        usedSlotsByNode.addTo(nodeIndex, -countSlots(length));
    }

    private int countSlots(long length) {
        return Math.clamp(Math.ceilDiv(length, bytesPerSlot), 1, maxSlotsPerCopy);
    }
}

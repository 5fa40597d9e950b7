package org.keelfs.metadata.replication;

import java.util.Arrays;
import org.keelfs.metadata.table.TableMemory;

/**
 * The slots of the blocks that may need work, by priority. Membership is a hint, so the sets outlive an epoch and their
 * memory is reserved once. Thread-safe.
 */
final class QueuedSlots {
    private final SlotSet[] setsByPriority = new SlotSet[RepairPriority.values().length];

    QueuedSlots(TableMemory memory) {
        Arrays.setAll(setsByPriority, _ -> new SlotSet(memory));
    }

    @SuppressWarnings("EnumOrdinal") // The index is not stored.
    SlotSet getSlots(RepairPriority priority) {
        return setsByPriority[priority.ordinal()];
    }

    long size() {
        long size = 0;
        for (SlotSet slots : setsByPriority) {
            size += slots.size();
        }
        return size;
    }

    /** Applies {@link SlotSet#removeAll} to every priority. */
    void removeAll(int firstSlot, long bits) {
        for (SlotSet slots : setsByPriority) {
            slots.removeAll(firstSlot, bits);
        }
    }
}

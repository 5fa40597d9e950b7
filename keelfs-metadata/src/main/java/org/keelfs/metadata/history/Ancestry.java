package org.keelfs.metadata.history;

import java.util.List;
import org.keelfs.core.report.proto.ChangePosition;
import org.keelfs.metadata.proto.HistorySection.Epoch;

/**
 * An immutable copy of a {@link ChangeHistory}. Two logs that contain the same {@link ChangePosition} have the same changes up
 * to it, because an epoch's id is random, while its number and its transaction ids are issued again after a rollback.
 *
 * @param epochs the latest epochs that made a change, oldest first
 */
public record Ancestry(List<Epoch> epochs, long changeCount) {
    /** Returns the position of the last change, or the default instance if there is none. */
    public ChangePosition getLastChange() {
        return epochs.isEmpty()
                ? ChangePosition.getDefaultInstance()
                : ChangePosition.newBuilder()
                        .setEpochId(epochs.getLast().getId())
                        .setNumber(changeCount)
                        .build();
    }

    /** Returns whether {@code change} is in this history. One that precedes every retained epoch is presumed to be. */
    public boolean contains(ChangePosition change) {
        if (change.getNumber() > changeCount) {
            return false;
        }
        for (int index = epochs.size() - 1; index >= 0; index--) {
            if (epochs.get(index).getFirstChangeNumber() <= change.getNumber()) {
                return epochs.get(index).getId() == change.getEpochId();
            }
        }
        return true;
    }
}

package org.keelfs.storage.report;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.keelfs.core.report.proto.ReplicaChange;

/** The numbered replica changes that some metadata server may still need. A server that is further behind gets full reports. */
final class ChangeLog {
    static final int MAX_CHANGE_COUNT = 65_536;

    private final long sessionId;
    private final List<ReplicaChange> changes = new ArrayList<>();
    private final BitSet volumesWithGap = new BitSet();
    private long firstSequence = 1;

    ChangeLog(long sessionId) {
        this.sessionId = sessionId;
    }

    /** Returns the identifier of this process's numbering. */
    long getSessionId() {
        return sessionId;
    }

    long getLastSequence() {
        return firstSequence + changes.size() - 1;
    }

    /** Returns whether every change after {@code sequence} is still here. */
    boolean canResumeAfter(long sequence) {
        return sequence >= firstSequence - 1 && sequence <= getLastSequence();
    }

    /** Records that a volume has left service, so that its next scan can find differences which no change describes. */
    void markGap(int volumeIndex) {
        volumesWithGap.set(volumeIndex);
    }

    boolean hasGap(int volumeIndex) {
        return volumesWithGap.get(volumeIndex);
    }

    /** Starts the empty log after {@code sequence}. */
    void startAfter(long sequence) {
        firstSequence = sequence + 1;
    }

    void append(ReplicaChange change) {
        if (changes.size() == MAX_CHANGE_COUNT) {
            trimThrough(firstSequence + MAX_CHANGE_COUNT / 4);
        }
        changes.add(change);
    }

    /** Returns a view of {@code count} changes, starting at {@code sequence}. */
    List<ReplicaChange> getChanges(long sequence, int count) {
        int startIndex = (int) (sequence - firstSequence);
        return changes.subList(startIndex, startIndex + count);
    }

    void trimThrough(long sequence) {
        if (sequence >= firstSequence) {
            changes.subList(0, (int) (sequence - firstSequence + 1)).clear();
            firstSequence = sequence + 1;
        }
    }
}

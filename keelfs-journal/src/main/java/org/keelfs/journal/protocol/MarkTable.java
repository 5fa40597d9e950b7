package org.keelfs.journal.protocol;

import java.util.Collections;
import org.keelfs.journal.proto.HighWaterMark;
import org.keelfs.journal.proto.HighWaterMarks;
import org.keelfs.journal.proto.JournalIdentity;

/** The highest known mark of each journal node (invariant I11). Tables are merged at every heartbeat. */
public final class MarkTable {
    private HighWaterMarks marks;

    public MarkTable(int nodeCount) {
        marks = HighWaterMarks.newBuilder()
                .addAllMarks(Collections.nCopies(nodeCount, HighWaterMark.getDefaultInstance()))
                .build();
    }

    public HighWaterMarks getMarks() {
        return marks;
    }

    /** Clears the table, unless it already belongs to the journal {@code identity}. */
    public void setIdentity(JournalIdentity identity) {
        JournalIdentity storedIdentity = JournalIdentities.toStoredForm(identity);
        if (!storedIdentity.equals(marks.getIdentity())) {
            HighWaterMarks empty = new MarkTable(marks.getMarksCount()).getMarks();
            marks = identity.getNamespaceId() == 0
                    ? empty
                    : empty.toBuilder().setIdentity(identity).build();
        }
    }

    /** Ignores the marks of another journal. */
    public void merge(HighWaterMarks others) {
        if (!others.getIdentity().equals(marks.getIdentity())) {
            return;
        }
        for (int index = 0; index < Math.min(marks.getMarksCount(), others.getMarksCount()); index++) {
            raise(index, others.getMarks(index));
        }
    }

    public void raise(int nodeIndex, HighWaterMark other) {
        HighWaterMark mark = marks.getMarks(nodeIndex);
        if (other.getPromisedEpoch() > mark.getPromisedEpoch()
                || Positions.isBefore(mark.getCommitted(), other.getCommitted())) {
            marks = marks.toBuilder()
                    .setMarks(
                            nodeIndex,
                            HighWaterMark.newBuilder()
                                    .setPromisedEpoch(Math.max(mark.getPromisedEpoch(), other.getPromisedEpoch()))
                                    .setCommitted(Positions.max(mark.getCommitted(), other.getCommitted())))
                    .build();
        }
    }
}

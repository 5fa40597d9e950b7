package org.keelfs.journal.protocol;

import java.util.Collections;
import org.keelfs.core.member.MemberRegistry;
import org.keelfs.core.member.proto.Membership;
import org.keelfs.journal.proto.DirectoryTable;
import org.keelfs.journal.proto.HighWaterMark;
import org.keelfs.journal.proto.HighWaterMarks;
import org.keelfs.journal.proto.JournalIdentity;

/**
 * The highest known mark of each journal node (invariant I11). Tables are merged at every heartbeat, and they carry the
 * membership and the {@link DirectoryTable} to the other processes and to the disk.
 */
public final class MarkTable {
    private final MemberRegistry members;
    private HighWaterMarks marks;

    public MarkTable(MemberRegistry members) {
        this.members = members;
        marks = createEmptyMarks().build();
    }

    public MemberRegistry getRegistry() {
        return members;
    }

    public HighWaterMarks getMarks() {
        Membership membership = members.getMembers().membership();
        if (!membership.equals(marks.getMembership())) {
            HighWaterMarks.Builder builder = marks.toBuilder();
            marks = (membership.getVersion() == 0 ? builder.clearMembership() : builder.setMembership(membership))
                    .build();
            setDirectories(Directories.merge(getDirectories(), getDirectories(), members.getMembers()));
        }
        return marks;
    }

    public DirectoryTable getDirectories() {
        return marks.getDirectories();
    }

    public HighWaterMark getMark(int nodeIndex) {
        return nodeIndex < marks.getMarksCount() ? marks.getMarks(nodeIndex) : HighWaterMark.getDefaultInstance();
    }

    /** Clears the table, unless it already belongs to the journal {@code identity}. */
    public void setIdentity(JournalIdentity identity) {
        JournalIdentity storedIdentity = JournalIdentities.toStoredForm(identity);
        if (!storedIdentity.equals(marks.getIdentity())) {
            marks = (identity.getNamespaceId() == 0
                            ? createEmptyMarks()
                            : createEmptyMarks().setIdentity(identity))
                    .build();
            members.setJournal(identity.getNamespaceId(), identity.getRestoreEpoch());
        }
    }

    /** Ignores the marks of another journal. */
    public void merge(HighWaterMarks others) {
        members.offerMembership(others.getMembership());
        if (!others.getIdentity().equals(marks.getIdentity())) {
            return;
        }
        int slotCount = members.getMembers().journalNodes().slotCount();
        for (int index = 0; index < Math.min(slotCount, others.getMarksCount()); index++) {
            raise(index, others.getMarks(index));
        }
        mergeDirectories(others.getDirectories());
    }

    void mergeDirectories(DirectoryTable others) {
        if (!others.equals(getDirectories())) {
            setDirectories(Directories.merge(getDirectories(), others, members.getMembers()));
        }
    }

    public void raise(int nodeIndex, HighWaterMark other) {
        HighWaterMark mark = getMark(nodeIndex);
        if (other.getPromisedEpoch() > mark.getPromisedEpoch()
                || Positions.isBefore(mark.getCommitted(), other.getCommitted())) {
            HighWaterMarks.Builder builder = marks.toBuilder();
            while (builder.getMarksCount() <= nodeIndex) {
                builder.addMarks(HighWaterMark.getDefaultInstance());
            }
            marks = builder.setMarks(
                            nodeIndex,
                            HighWaterMark.newBuilder()
                                    .setPromisedEpoch(Math.max(mark.getPromisedEpoch(), other.getPromisedEpoch()))
                                    .setCommitted(Positions.max(mark.getCommitted(), other.getCommitted())))
                    .build();
        }
    }

    private void setDirectories(DirectoryTable directories) {
        if (!directories.equals(getDirectories())) {
            marks = marks.toBuilder().setDirectories(directories).build();
        }
    }

    /** Until there is a membership, the number of marks tells the other processes how many nodes are configured. */
    private HighWaterMarks.Builder createEmptyMarks() {
        int nodeCount = members.getConfiguredMembers().journalNodes().slotCount();
        return HighWaterMarks.newBuilder()
                .addAllMarks(Collections.nCopies(nodeCount, HighWaterMark.getDefaultInstance()));
    }
}

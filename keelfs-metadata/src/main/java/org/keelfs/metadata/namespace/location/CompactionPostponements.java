package org.keelfs.metadata.namespace.location;

import org.keelfs.metadata.namespace.CompactionSettings;
import org.keelfs.metadata.namespace.StoredObjects;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.call.ServingClock;
import org.keelfs.metadata.namespace.change.XAttrCalls;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.PostponeCompactionEdit;
import org.keelfs.metadata.namespace.tree.InodeTable;

/**
 * Makes the compaction of a file wait for its HDFS readers, whose streams fail if their blocks are replaced. No client reports
 * that it has closed a stream, so each grant of blocks postpones the compaction by a timeout. A clock that is wrong when the server becomes active can fail a stream, but
 * the old and the new blocks hold the same bytes (I2).
 */
public final class CompactionPostponements {
    /** A postponement exceeds the timeout by this fraction, so that further opens in that time need no record. */
    private static final int MARGIN_DIVISOR = 8;

    private final InodeTable inodes;
    private final StoredObjects objects;
    private final EditWriter edits;
    private final ServingClock clock;
    private final long timeoutMillis;

    public CompactionPostponements(CallSupport support) {
        clock = support.servingClock();
        inodes = support.state().getInodes();
        objects = support.state().getStoredObjects();
        edits = support.edits();
        timeoutMillis =
                support.configuration().get(CompactionSettings.READER_TIMEOUT).toMillis();
    }

    /** Returns whether a grant of the blocks of {@code file} needs a record. Thread-safe. */
    public boolean needsPostponement(int file) {
        long compactionTime = InodeTable.isView(file) ? 0 : objects.getCompactionTime(file);
        return compactionTime != 0 && compactionTime < clock.getLatestWallMillis() + timeoutMillis;
    }

    /** Call it on the apply thread, in the call that grants the blocks. Its record is no change, so safe mode allows it. A full table of attributes fails no open, and refuses compactions too. */
    public void postponeCompaction(int file) {
        if (needsPostponement(file) && XAttrCalls.hasCapacity(inodes, file)) {
            edits.appendServerEdit(NamespaceEdit.newBuilder()
                    .setPostponeCompaction(PostponeCompactionEdit.newBuilder()
                            .setInode(file)
                            .setCompactionTime(
                                    clock.getLatestWallMillis() + timeoutMillis + timeoutMillis / MARGIN_DIVISOR)));
        }
    }
}

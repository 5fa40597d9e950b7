package org.keelfs.metadata.namespace;

import static org.keelfs.metadata.namespace.snapshot.InodeHistory.Field.ENTRY_TREE;
import static org.keelfs.metadata.namespace.snapshot.InodeHistory.Field.FIRST_LINK_ID;
import static org.keelfs.metadata.namespace.snapshot.InodeHistory.Field.NEWEST_ENTRY;
import static org.keelfs.metadata.namespace.snapshot.InodeHistory.Field.NEWEST_SAVED_INODE;
import static org.keelfs.metadata.namespace.snapshot.InodeHistory.Field.SAVED_THROUGH_ID;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.keelfs.metadata.lease.LeaseTable;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.snapshot.DirectorySnapshotState;
import org.keelfs.metadata.namespace.snapshot.DirectorySnapshots;
import org.keelfs.metadata.namespace.snapshot.DirectorySnapshots.HeldList;
import org.keelfs.metadata.namespace.snapshot.InodeHistory;
import org.keelfs.metadata.namespace.snapshot.RetainedEntries;
import org.keelfs.metadata.namespace.snapshot.SnapshotTrees;
import org.keelfs.metadata.namespace.snapshot.SnapshotTrees.NewestSnapshot;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.namespace.tree.SavedInodes;

/**
 * Keeps what snapshots need of the inodes and entries that an edit changes. Each kept row goes on a list of its holder, the newest
 * snapshot that needs it. Without snapshots, every method returns at its first branch.
 */
final class SnapshotRetention implements EditTargets {
    private static final int UNKNOWN_ID = -1;

    private final DirectoryTree tree;
    private final InodeTable inodes;
    private final SavedInodes saved;
    private final FileBlocks fileBlocks;
    private final AclTable acls;
    private final OwnershipTable ownerships;
    private final LeaseTable leases;
    private final DirectorySnapshotState state;
    private final DirectorySnapshots catalog;
    private final InodeHistory history;
    private final RetainedEntries entries;
    private final SnapshotTrees trees;

    /** The last directory that this edit has asked for. One edit can change thousands of its children. */
    private NewestSnapshot knownDirectory = NewestSnapshot.NONE;

    SnapshotRetention(
            DirectoryTree tree,
            FileBlocks fileBlocks,
            AclTable acls,
            OwnershipTable ownerships,
            LeaseTable leases,
            DirectorySnapshotState state) {
        this.tree = tree;
        this.inodes = tree.getInodes();
        this.saved = inodes.getSavedInodes();
        this.fileBlocks = fileBlocks;
        this.acls = acls;
        this.ownerships = ownerships;
        this.leases = leases;
        this.state = state;
        this.catalog = state.getCatalog();
        this.history = state.getHistory();
        this.entries = state.getEntries();
        this.trees = state.getTrees();
    }

    /** Saves the inodes that {@code edit} is about to change, and their ancestors. */
    void prepareEdit(NamespaceEdit edit) {
        knownDirectory = NewestSnapshot.NONE;
        if (catalog.isEmpty() || edit.hasSnapshot() || edit.hasPostponeCompaction()) {
            return;
        }
        visitEdit(edit);
        edit.getConcat().getSourcesList().forEach(this::onChange);
        edit.getCommitObject().getSourcesList().forEach(this::onChange);
    }

    /** An ancestor is saved for its totals. A diff also relies on that, to skip the directories below which nothing has changed. */
    @Override
    public void onChange(int inode) {
        int lastId = catalog.getLastId();
        // Consecutive ancestors without a history are in the same snapshots.
        int sharedHolderId = UNKNOWN_ID;
        for (int current = inode; current != 0; current = inodes.getParent(current)) {
            int row = history.findRow(current);
            int savedThroughId = history.getField(row, SAVED_THROUGH_ID);
            if (savedThroughId == lastId) {
                return;
            }
            int holderId = row == 0 && sharedHolderId != UNKNOWN_ID
                    ? sharedHolderId
                    : findNewestSnapshot(current, savedThroughId + 1);
            sharedHolderId = row == 0 && !inodes.isSnapshotRoot(current) ? holderId : UNKNOWN_ID;
            if (holderId != 0) {
                row = history.findOrAddRow(current);
                saveInode(current, row, holderId);
            }
            if (row != 0) {
                history.setField(row, SAVED_THROUGH_ID, lastId);
            }
        }
    }

    @Override
    public void onUnlink(int inode) {
        onChange(inodes.getParent(inode));
    }

    @Override
    public void onLink(int directory, ByteString name) {
        onChange(directory);
    }

    /** Such an edit replaces a block by one with the same bytes, which no saved inode can tell. */
    @Override
    public void onUnnamedChange() {}

    /** Hides the link that {@code inode} has just got from the existing snapshots. */
    void recordLink(int inode) {
        if (catalog.isEmpty()) {
            return;
        }
        // The row may have been freed and reused in this edit.
        if (inode == knownDirectory.inode()) {
            knownDirectory = NewestSnapshot.NONE;
        }
        int holderId = findNewestSnapshot(inodes.getParent(inode), 1);
        if (holderId != 0 || inodes.hasHistory(inode)) {
            int row = history.findOrAddRow(inode);
            history.setField(row, FIRST_LINK_ID, catalog.getLastId() + 1);
            history.setLinkHolder(row, holderId);
        }
    }

    /** Call it before {@code inode} is deleted. The roots at or below it have no snapshots, and end. */
    void prepareDelete(int inode) {
        if (catalog.hasRoots()) {
            new IntArrayList(catalog.findRootsWithin(inode)).forEach(catalog::removeRoot);
        }
    }

    /** Call it before {@code inode} is unlinked. It retains the entry if a snapshot has it. */
    void prepareUnlink(int inode) {
        catalog.prepareMove(inode);
        if (catalog.isEmpty()) {
            return;
        }
        int directory = inodes.getParent(inode);
        int row = history.findRow(inode);
        int firstId = history.getField(row, FIRST_LINK_ID);
        int holderId = findNewestSnapshot(directory, firstId);
        if (holderId != 0) {
            row = history.findOrAddRow(inode);
            int directoryRow = history.findOrAddRow(directory);
            int entry = entries.allocateEntry(inodes.getName(inode));
            entries.setField(entry, RetainedEntries.Field.DIRECTORY, directory);
            entries.setField(entry, RetainedEntries.Field.INODE, inode);
            entries.setField(entry, RetainedEntries.Field.FIRST_ID, firstId);
            entries.setField(entry, RetainedEntries.Field.OLDER_OF_INODE, history.getField(row, NEWEST_ENTRY));
            holdEntry(entry, holderId);
            history.setField(row, NEWEST_ENTRY, entry);
            history.setField(
                    directoryRow, ENTRY_TREE, entries.insertEntry(history.getField(directoryRow, ENTRY_TREE), entry));
        }
        if (row != 0) {
            history.setLinkHolder(row, 0);
            history.tryFreeRow(row);
        }
    }

    /** Returns whether discarded inodes can be taken apart, which may retain their entries. */
    boolean canReclaim() {
        return catalog.isEmpty() || state.hasCapacity();
    }

    /** Takes one step with the next discarded {@code inode} and returns true, unless that inode can be freed. */
    boolean tryRetainDiscarded(int inode, ReclaimSteps steps) {
        if (catalog.isEmpty()) {
            return false;
        }
        if (inodes.isDirectory(inode) && inodes.getChildCount(inode) > 0) {
            onChange(inode);
            prepareUnlink(tree.findNextReclaimedChild(true));
            tree.reclaimNextDiscarded(true);
            return true;
        }
        int row = history.findRow(inode);
        if (row != 0) {
            tree.keepNextDiscarded();
            history.setField(row, FIRST_LINK_ID, InodeHistory.DELETED);
            steps.chargeRows(updateDeletedFile(inode));
        }
        return row != 0;
    }

    /**
     * If {@code inode} is a deleted file, frees the blocks that no snapshot has, and counts the others as retained. Returns the number of
     * blocks and copies that were visited.
     */
    int updateDeletedFile(int inode) {
        int row = history.findRow(inode);
        if (history.getField(row, FIRST_LINK_ID) != InodeHistory.DELETED || inodes.isDirectory(inode)) {
            return 0;
        }
        int visitedCount = 0;
        int copy = history.getField(row, NEWEST_SAVED_INODE);
        if (copy != 0
                && saved.getField(copy, SavedInodes.Field.SHARED_BLOCK_COUNT) < inodes.getBlockCount(inode)
                && leases.findLease(inode) == null
                && findNewestSnapshot(inode, saved.getField(copy, SavedInodes.Field.HOLDER_ID) + 1) == 0) {
            visitedCount = inodes.getBlockCount(inode) + state.getBlockLists().countCopies(inode);
            fileBlocks.keepFirstBlocks(inode, saved.getField(copy, SavedInodes.Field.SHARED_BLOCK_COUNT));
        }
        int entry = history.getField(row, NEWEST_ENTRY);
        if (entry != 0) {
            setRetainedBytes(entry, inodes.getLength(inode) * inodes.getReplication(inode));
        }
        return visitedCount;
    }

    void setRetainedBytes(int entry, long byteCount) {
        catalog.addRetainedBytes(
                entries.getField(entry, RetainedEntries.Field.HOLDER_ID),
                entries.replaceRetainedBytes(entry, byteCount));
    }

    void holdEntry(int entry, int holderId) {
        entries.setField(entry, RetainedEntries.Field.HOLDER_ID, holderId);
        entries.setField(
                entry,
                RetainedEntries.Field.NEXT_OF_HOLDER,
                catalog.replaceListHead(holderId, HeldList.ENTRIES, entry));
        state.getEntryIndex()
                .addRow(
                        entries.getField(entry, RetainedEntries.Field.INODE),
                        holderId,
                        entry,
                        entries.getField(entry, RetainedEntries.Field.OLDER_OF_INODE));
    }

    void holdCopy(int copy, int holderId) {
        saved.setField(copy, SavedInodes.Field.HOLDER_ID, holderId);
        saved.setField(
                copy, SavedInodes.Field.NEXT_OF_HOLDER, catalog.replaceListHead(holderId, HeldList.SAVED_INODES, copy));
        catalog.addRetainedBytes(holderId, state.getBlockLists().getRetainedBytes(copy));
        state.getCopyIndex()
                .addRow(inodes.getLiveInode(copy), holderId, copy, saved.getField(copy, SavedInodes.Field.OLDER));
    }

    /** Returns the newest snapshot from {@code firstId} on that has {@code inode}, or 0. */
    private int findNewestSnapshot(int inode, int firstId) {
        int directory = inodes.isDirectory(inode) ? inode : inodes.getParent(inode);
        if (directory != 0 && directory != knownDirectory.inode()) {
            knownDirectory = new NewestSnapshot(
                    directory, trees.findNewestSnapshot(directory, 1, catalog.getLastId(), knownDirectory));
        }
        return trees.findNewestSnapshot(inode, firstId, catalog.getLastId(), knownDirectory);
    }

    private void saveInode(int inode, int row, int holderId) {
        int blockCount = inodes.isDirectory(inode) ? 0 : state.getBlockLists().countNeededBlocks(inode);
        int copy = saved.copyInode(inode, history.getField(row, NEWEST_SAVED_INODE), blockCount);
        if (inodes.hasAcl(inode)) {
            acls.setAcl(copy, acls.getAcl(inode));
        }
        ownerships.markUsed(inodes.getOwnershipId(copy));
        history.setField(row, NEWEST_SAVED_INODE, copy);
        holdCopy(copy, holderId);
    }
}

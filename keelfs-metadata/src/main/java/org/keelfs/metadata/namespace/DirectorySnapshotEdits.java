package org.keelfs.metadata.namespace;

import static org.keelfs.metadata.namespace.snapshot.InodeHistory.Field.ENTRY_TREE;
import static org.keelfs.metadata.namespace.snapshot.InodeHistory.Field.FIRST_LINK_ID;
import static org.keelfs.metadata.namespace.snapshot.InodeHistory.Field.NEWEST_ENTRY;
import static org.keelfs.metadata.namespace.snapshot.InodeHistory.Field.NEWEST_SAVED_INODE;
import static org.keelfs.metadata.namespace.snapshot.RetainedEntries.Field.OLDER_OF_INODE;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import org.keelfs.metadata.namespace.proto.DirectorySnapshotEdit;
import org.keelfs.metadata.namespace.snapshot.DirectorySnapshotState;
import org.keelfs.metadata.namespace.snapshot.DirectorySnapshots;
import org.keelfs.metadata.namespace.snapshot.DirectorySnapshots.HeldList;
import org.keelfs.metadata.namespace.snapshot.HolderIndex;
import org.keelfs.metadata.namespace.snapshot.InodeHistory;
import org.keelfs.metadata.namespace.snapshot.RetainedEntries;
import org.keelfs.metadata.namespace.snapshot.SavedBlockLists;
import org.keelfs.metadata.namespace.snapshot.SnapshotTrees;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.namespace.tree.SavedInodes;

/**
 * Applies the edits of snapshots, each in constant time, and reclaims deleted snapshots. Every row that a deleted snapshot holds goes to
 * the newest older snapshot that needs it, or is freed.
 */
final class DirectorySnapshotEdits {
    /** The most rows that one edit reclaims, apart from the blocks of its last one. It is part of the log format. */
    private static final int RECLAIM_STEP_COUNT = 256;

    private final DirectoryTree tree;
    private final InodeTable inodes;
    private final SavedInodes saved;
    private final FileBlocks fileBlocks;
    private final AclTable acls;
    private final SnapshotRetention retention;
    private final DirectorySnapshots catalog;
    private final InodeHistory history;
    private final RetainedEntries entries;
    private final SavedBlockLists blockLists;
    private final SnapshotTrees trees;
    private final HolderIndex copyIndex;
    private final HolderIndex entryIndex;

    DirectorySnapshotEdits(
            DirectoryTree tree,
            FileBlocks fileBlocks,
            AclTable acls,
            DirectorySnapshotState state,
            SnapshotRetention retention) {
        this.tree = tree;
        this.inodes = tree.getInodes();
        this.saved = inodes.getSavedInodes();
        this.fileBlocks = fileBlocks;
        this.acls = acls;
        this.retention = retention;
        this.catalog = state.getCatalog();
        this.history = state.getHistory();
        this.entries = state.getEntries();
        this.blockLists = state.getBlockLists();
        this.trees = state.getTrees();
        this.copyIndex = state.getCopyIndex();
        this.entryIndex = state.getEntryIndex();
    }

    void apply(DirectorySnapshotEdit edit) {
        switch (edit.getKind()) {
            case ALLOW -> catalog.addRoot(edit.getRoot());
            case DISALLOW -> catalog.removeRoot(edit.getRoot());
            case CREATE ->
                catalog.addSnapshot(edit.getRoot(), edit.getName(), edit.getCreationMillis(), edit.getScheduled());
            case RENAME -> catalog.renameSnapshot(edit.getSnapshotId(), edit.getName());
            case DELETE -> catalog.deleteSnapshot(edit.getSnapshotId());
            case KIND_UNSPECIFIED, UNRECOGNIZED -> throw new IllegalArgumentException("unknown snapshot edit " + edit);
        }
    }

    void reclaimSlice() {
        ReclaimSteps steps = new ReclaimSteps(inodes, fileBlocks, RECLAIM_STEP_COUNT);
        for (int id = catalog.getNextDeletedId(); id != 0 && !steps.isExhausted(); id = catalog.getNextDeletedId()) {
            steps.chargeSteps(1);
            if (catalog.getListHead(id, HeldList.SAVED_INODES) != 0) {
                reclaimCopy(id, steps);
            } else if (catalog.getListHead(id, HeldList.ENTRIES) != 0) {
                reclaimEntry(id, steps);
            } else if (catalog.getListHead(id, HeldList.LINKS) != 0) {
                int row = catalog.getListHead(id, HeldList.LINKS);
                history.setLinkHolder(row, trees.findNewestSnapshot(inodes.getParent(history.getInode(row)), 1, id));
                releaseHistory(row, steps);
            } else {
                catalog.freeDeletedSnapshot(id);
            }
        }
    }

    private void reclaimCopy(int deletedId, ReclaimSteps steps) {
        int copy = catalog.getListHead(deletedId, HeldList.SAVED_INODES);
        catalog.replaceListHead(
                deletedId, HeldList.SAVED_INODES, saved.getField(copy, SavedInodes.Field.NEXT_OF_HOLDER));
        catalog.addRetainedBytes(deletedId, -blockLists.getRetainedBytes(copy));
        int inode = inodes.getLiveInode(copy);
        copyIndex.removeRow(inode, deletedId, copy);
        int older = saved.getField(copy, SavedInodes.Field.OLDER);
        int firstId = older == 0 ? 1 : saved.getField(older, SavedInodes.Field.HOLDER_ID) + 1;
        int holderId = trees.findNewestSnapshot(inode, firstId, deletedId);
        if (holderId != 0) {
            retention.holdCopy(copy, holderId);
            return;
        }

        IntSet affectedFiles = new IntLinkedOpenHashSet(0);
        boolean affectsReplicas = !inodes.isDirectory(inode) && blockLists.affectsReplicas(copy);
        if (!inodes.isDirectory(inode)) {
            int retainedCount = inodes.getBlockCount(copy) - saved.getField(copy, SavedInodes.Field.SHARED_BLOCK_COUNT);
            int releasedCount = blockLists.releaseBlocks(copy, affectedFiles);
            steps.chargeSteps(releasedCount);
            steps.chargeRows(retainedCount - releasedCount);
            if (inodes.getReplication(copy) > inodes.getReplication(inode)) {
                affectedFiles.add(inode);
            }
        }
        int row = history.findRow(inode);
        if (history.getField(row, NEWEST_SAVED_INODE) == copy) {
            history.setField(row, NEWEST_SAVED_INODE, older);
        }
        acls.setAcl(copy, List.of());
        steps.chargeAttributes(copy);
        saved.freeCopy(copy);
        if (affectsReplicas) {
            steps.chargeSteps(blockLists.updateReplicas(inode));
        }
        for (int file : affectedFiles) {
            fileBlocks.setReplication(file, inodes.getReplication(file));
            steps.chargeSteps(inodes.getBlockCount(file));
            steps.chargeRows(blockLists.countCopies(file));
        }
        releaseHistory(row, steps);
    }

    private void reclaimEntry(int deletedId, ReclaimSteps steps) {
        int entry = catalog.getListHead(deletedId, HeldList.ENTRIES);
        catalog.replaceListHead(
                deletedId, HeldList.ENTRIES, entries.getField(entry, RetainedEntries.Field.NEXT_OF_HOLDER));
        retention.setRetainedBytes(entry, 0);
        int directory = entries.getField(entry, RetainedEntries.Field.DIRECTORY);
        int inode = entries.getField(entry, RetainedEntries.Field.INODE);
        int row = history.findRow(inode);
        entryIndex.removeRow(inode, deletedId, entry);
        int holderId =
                trees.findNewestSnapshot(directory, entries.getField(entry, RetainedEntries.Field.FIRST_ID), deletedId);
        if (holderId != 0) {
            retention.holdEntry(entry, holderId);
        } else {
            unlinkFromInode(entry, row, deletedId);
            int directoryRow = history.findRow(directory);
            history.setField(
                    directoryRow, ENTRY_TREE, entries.freeEntry(history.getField(directoryRow, ENTRY_TREE), entry));
            releaseHistory(directoryRow, steps);
        }
        releaseHistory(row, steps);
    }

    private void unlinkFromInode(int entry, int row, int holderId) {
        int older = entries.getField(entry, OLDER_OF_INODE);
        int newer = history.getField(row, NEWEST_ENTRY);
        if (newer == entry) {
            history.setField(row, NEWEST_ENTRY, older);
            return;
        }
        newer = entryIndex.findStartRow(history.getInode(row), holderId + 1, newer);
        while (entries.getField(newer, OLDER_OF_INODE) != entry) {
            newer = entries.getField(newer, OLDER_OF_INODE);
        }
        entries.setField(newer, OLDER_OF_INODE, older);
    }

    /** Frees what the history in {@code row} no longer needs: the row, a deleted inode, or a deleted file's last blocks. */
    private void releaseHistory(int row, ReclaimSteps steps) {
        int inode = history.getInode(row);
        boolean deleted = history.getField(row, FIRST_LINK_ID) == InodeHistory.DELETED;
        if (!history.tryFreeRow(row)) {
            steps.chargeRows(retention.updateDeletedFile(inode));
        } else if (deleted) {
            tree.discardInode(inode);
        }
    }
}

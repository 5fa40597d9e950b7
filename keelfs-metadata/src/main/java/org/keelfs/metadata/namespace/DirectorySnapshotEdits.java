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
        int stepCount = 0;
        for (int id = catalog.getNextDeletedId();
                id != 0 && stepCount < RECLAIM_STEP_COUNT;
                id = catalog.getNextDeletedId()) {
            stepCount++;
            if (catalog.getListHead(id, HeldList.SAVED_INODES) != 0) {
                stepCount += reclaimCopy(id);
            } else if (catalog.getListHead(id, HeldList.ENTRIES) != 0) {
                reclaimEntry(id);
            } else if (catalog.getListHead(id, HeldList.LINKS) != 0) {
                int row = catalog.getListHead(id, HeldList.LINKS);
                history.setLinkHolder(row, trees.findNewestSnapshot(inodes.getParent(history.getInode(row)), 1, id));
                releaseHistory(row);
            } else {
                catalog.freeDeletedSnapshot(id);
            }
        }
    }

    /** Returns the number of blocks and further rows that were visited. */
    private int reclaimCopy(int deletedId) {
        int copy = catalog.getListHead(deletedId, HeldList.SAVED_INODES);
        catalog.replaceListHead(
                deletedId, HeldList.SAVED_INODES, saved.getField(copy, SavedInodes.Field.NEXT_OF_HOLDER));
        catalog.addRetainedBytes(deletedId, -blockLists.getRetainedBytes(copy));
        int inode = inodes.getLiveInode(copy);
        int older = saved.getField(copy, SavedInodes.Field.OLDER);
        int firstId = older == 0 ? 1 : saved.getField(older, SavedInodes.Field.HOLDER_ID) + 1;
        int holderId = trees.findNewestSnapshot(inode, firstId, deletedId);
        if (holderId != 0) {
            retention.holdCopy(copy, holderId);
            return 0;
        }

        IntSet affectedFiles = new IntLinkedOpenHashSet(0);
        int releasedCount = 0;
        boolean affectsReplicas = !inodes.isDirectory(inode) && blockLists.affectsReplicas(copy);
        if (!inodes.isDirectory(inode)) {
            releasedCount = blockLists.releaseBlocks(copy, affectedFiles);
            if (inodes.getReplication(copy) > inodes.getReplication(inode)) {
                affectedFiles.add(inode);
            }
        }
        int row = history.findRow(inode);
        if (history.getField(row, NEWEST_SAVED_INODE) == copy) {
            history.setField(row, NEWEST_SAVED_INODE, older);
        }
        acls.setAcl(copy, List.of());
        saved.freeCopy(copy);
        if (affectsReplicas) {
            releasedCount += blockLists.updateReplicas(inode);
        }
        for (int file : affectedFiles) {
            fileBlocks.setReplication(file, inodes.getReplication(file));
            releasedCount += inodes.getBlockCount(file);
        }
        releaseHistory(row);
        return releasedCount;
    }

    private void reclaimEntry(int deletedId) {
        int entry = catalog.getListHead(deletedId, HeldList.ENTRIES);
        catalog.replaceListHead(
                deletedId, HeldList.ENTRIES, entries.getField(entry, RetainedEntries.Field.NEXT_OF_HOLDER));
        retention.setRetainedBytes(entry, 0);
        int directory = entries.getField(entry, RetainedEntries.Field.DIRECTORY);
        int row = history.findRow(entries.getField(entry, RetainedEntries.Field.INODE));
        int holderId =
                trees.findNewestSnapshot(directory, entries.getField(entry, RetainedEntries.Field.FIRST_ID), deletedId);
        if (holderId != 0) {
            retention.holdEntry(entry, holderId);
        } else {
            unlinkFromInode(entry, row);
            int directoryRow = history.findRow(directory);
            history.setField(
                    directoryRow, ENTRY_TREE, entries.freeEntry(history.getField(directoryRow, ENTRY_TREE), entry));
            releaseHistory(directoryRow);
        }
        releaseHistory(row);
    }

    private void unlinkFromInode(int entry, int row) {
        int older = entries.getField(entry, OLDER_OF_INODE);
        int newer = history.getField(row, NEWEST_ENTRY);
        if (newer == entry) {
            history.setField(row, NEWEST_ENTRY, older);
            return;
        }
        while (entries.getField(newer, OLDER_OF_INODE) != entry) {
            newer = entries.getField(newer, OLDER_OF_INODE);
        }
        entries.setField(newer, OLDER_OF_INODE, older);
    }

    /** Frees what the history in {@code row} no longer needs: the row, a deleted inode, or a deleted file's last blocks. */
    private void releaseHistory(int row) {
        int inode = history.getInode(row);
        boolean deleted = history.getField(row, FIRST_LINK_ID) == InodeHistory.DELETED;
        if (!history.tryFreeRow(row)) {
            retention.updateDeletedFile(inode);
        } else if (deleted) {
            tree.discardInode(inode);
        }
    }
}

package org.keelfs.metadata.namespace.snapshot;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.namespace.tree.BlobStore;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.namespace.tree.RowAllocator;
import org.keelfs.metadata.namespace.tree.SavedInodes;
import org.keelfs.metadata.table.RowTable;
import org.keelfs.metadata.table.TableMemory;

/** The tables that exist for snapshots. All of them stay unwritten until a directory allows snapshots. */
public final class DirectorySnapshotState {
    /** What remains free for one record, and for the server's own records, when calls are refused. */
    private static final int RESERVED_ROW_COUNT = 1 << 22;

    private final InodeTable inodes;
    private final BlobStore names;
    private final DirectorySnapshots catalog;
    private final InodeHistory history;
    private final RetainedEntries entries;
    private final RetainedBlocks retainedBlocks;
    private final SavedReplicas savedReplicas;
    private final SavedBlockLists blockLists;
    private final HolderIndex copyIndex;
    private final HolderIndex entryIndex;
    private final SnapshotTrees trees;
    private final List<RowAllocator> allocators;

    public DirectorySnapshotState(TableMemory memory, DirectoryTree tree, BlockTable blocks) {
        inodes = tree.getInodes();
        names = new BlobStore(memory, "snapshot-names");
        catalog = new DirectorySnapshots(memory, inodes, names, blocks.getUndoLog());
        history = new InodeHistory(memory, inodes, catalog);
        entries = new RetainedEntries(memory, names);
        retainedBlocks = new RetainedBlocks(memory, blocks.getUndoLog());
        savedReplicas = new SavedReplicas(memory, inodes, blocks, catalog, retainedBlocks);
        blockLists = new SavedBlockLists(inodes, blocks, catalog, history, retainedBlocks, savedReplicas);
        copyIndex = new HolderIndex(blocks.getUndoLog());
        entryIndex = new HolderIndex(blocks.getUndoLog());
        trees = new SnapshotTrees(tree, catalog, history, entries, copyIndex, entryIndex);
        allocators = List.of(
                names.getAllocator(),
                history.getAllocator(),
                entries.getAllocator(),
                retainedBlocks.getAllocator(),
                inodes.getSavedInodes().getAllocator());
    }

    public DirectorySnapshots getCatalog() {
        return catalog;
    }

    public InodeHistory getHistory() {
        return history;
    }

    public RetainedEntries getEntries() {
        return entries;
    }

    public SavedBlockLists getBlockLists() {
        return blockLists;
    }

    public HolderIndex getCopyIndex() {
        return copyIndex;
    }

    public HolderIndex getEntryIndex() {
        return entryIndex;
    }

    public SnapshotTrees getTrees() {
        return trees;
    }

    /** Returns whether changes may add rows. */
    public boolean hasCapacity() {
        for (RowAllocator allocator : allocators) {
            // Only a table for tests is so small that the first bound applies.
            if (allocator.getAvailableCount() < Math.min(allocator.getUsedCount(), RESERVED_ROW_COUNT)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the bytes of the rows that are kept for snapshots, without those of the catalog and the hash buckets. */
    public long getUsedBytes() {
        return allocators.stream().mapToLong(RowAllocator::getUsedBytes).sum();
    }

    /**
     * Returns a path to the file that has {@code blockId} and whose inode is {@code owner}, in a snapshot, or null if the live tree has the
     * block or no snapshot has the file.
     */
    public @Nullable String findRetainedPath(int owner, long blockId) {
        int copy = blockLists.findRetainingCopy(blockId);
        if (copy != 0) {
            int holderId = inodes.getSavedInodes().getField(copy, SavedInodes.Field.HOLDER_ID);
            return trees.findSnapshotPath(inodes.getLiveInode(copy), holderId);
        }
        return catalog.isEmpty() || trees.hasInode(SnapshotTrees.LIVE_ID, owner)
                ? null
                : trees.findSnapshotPath(owner, catalog.getLastId());
    }

    public List<RowTable> getTables() {
        List<RowTable> tables = new ArrayList<>(List.of(catalog.getTable(), names.getTable(), entries.getTable()));
        tables.addAll(history.getTables());
        tables.addAll(retainedBlocks.getTables());
        tables.add(savedReplicas.getTable());
        return tables;
    }

    /** Derives what is not in the tables, after they have been loaded. */
    public void indexRows() {
        catalog.indexRows();
        retainedBlocks.indexRows();
        indexCopies();
        indexEntries();
    }

    private void indexCopies() {
        SavedInodes saved = inodes.getSavedInodes();
        for (int row = saved.getAllocator().getHighestRow(); row > 0; row--) {
            int copy = InodeTable.getSavedView(row);
            if (HolderIndex.isSampled(copy) && saved.findCopy(row) != 0) {
                copyIndex.addRow(
                        inodes.getLiveInode(copy),
                        saved.getField(copy, SavedInodes.Field.HOLDER_ID),
                        copy,
                        saved.getField(copy, SavedInodes.Field.OLDER));
            }
        }
    }

    /** A free row has no older one, so the index omits it. */
    private void indexEntries() {
        for (int entry = entries.getAllocator().getHighestRow(); entry > 0; entry--) {
            if (HolderIndex.isSampled(entry)) {
                entryIndex.addRow(
                        entries.getField(entry, RetainedEntries.Field.INODE),
                        entries.getField(entry, RetainedEntries.Field.HOLDER_ID),
                        entry,
                        entries.getField(entry, RetainedEntries.Field.OLDER_OF_INODE));
            }
        }
    }
}

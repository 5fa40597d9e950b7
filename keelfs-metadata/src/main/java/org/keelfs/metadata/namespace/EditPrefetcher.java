package org.keelfs.metadata.namespace;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import org.keelfs.metadata.namespace.tree.DirectoryEntry;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.proto.CallIdentity;
import org.keelfs.metadata.proto.EditRecord;

/**
 * Brings the rows that a batch of records will read into the processor's cache. One record's misses depend on each
 * other, but those of different records overlap (journal/0100). It changes nothing, and tolerates records that name
 * inodes which an earlier record of the batch has yet to create.
 */
public final class EditPrefetcher implements EditTargets {
    private final DirectoryTree tree;
    private final InodeTable inodes;
    private final List<CallIdentity> calls = new ArrayList<>();
    private final IntList changedInodes = new IntArrayList();
    private final IntList unlinkedInodes = new IntArrayList();
    private final List<DirectoryEntry> entries = new ArrayList<>();

    private EditPrefetcher(DirectoryTree tree) {
        this.tree = tree;
        inodes = tree.getInodes();
    }

    /** Prefetches for {@code records}, which are the next to be applied to {@code state}. */
    public static void prefetchRows(NamespaceState state, List<EditRecord> records) {
        EditPrefetcher prefetcher = new EditPrefetcher(state.getTree());
        records.forEach(prefetcher::addRecord);
        prefetcher.prefetchTree();
        state.getRetryCache().prefetchOutcomes(prefetcher.calls);
    }

    private void addRecord(EditRecord record) {
        if (record.hasCall()) {
            calls.add(record.getCall());
        }
        visitEdit(record.getNamespace());
    }

    @Override
    public void onChange(int inode) {
        changedInodes.add(inode);
    }

    @Override
    public void onUnlink(int inode) {
        unlinkedInodes.add(inode);
    }

    @Override
    public void onUnnamedChange() {}

    @Override
    public void onLink(int directory, ByteString name) {
        changedInodes.add(directory);
        entries.add(new DirectoryEntry(directory, name.toByteArray()));
    }

    private void prefetchTree() {
        changedInodes.addAll(unlinkedInodes);
        tree.prefetchAncestors(changedInodes);
        unlinkedInodes.forEach(inode -> {
            if (inodes.isAllocated(inode)) {
                entries.add(new DirectoryEntry(inodes.getParent(inode), inodes.getName(inode)));
            }
        });
        entries.removeIf(entry -> !inodes.isAllocated(entry.directory()) || !inodes.isDirectory(entry.directory()));
        tree.prefetchEntries(entries);
    }
}

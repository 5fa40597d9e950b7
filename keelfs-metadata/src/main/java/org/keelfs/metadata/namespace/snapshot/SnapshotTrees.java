package org.keelfs.metadata.namespace.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.keelfs.metadata.namespace.snapshot.InodeHistory.Field.ENTRY_TREE;
import static org.keelfs.metadata.namespace.snapshot.InodeHistory.Field.FIRST_LINK_ID;
import static org.keelfs.metadata.namespace.snapshot.InodeHistory.Field.NEWEST_ENTRY;
import static org.keelfs.metadata.namespace.snapshot.InodeHistory.Field.NEWEST_SAVED_INODE;
import static org.keelfs.metadata.namespace.snapshot.RetainedEntries.Field.DIRECTORY;
import static org.keelfs.metadata.namespace.snapshot.RetainedEntries.Field.FIRST_ID;
import static org.keelfs.metadata.namespace.snapshot.RetainedEntries.Field.HOLDER_ID;
import static org.keelfs.metadata.namespace.snapshot.RetainedEntries.Field.INODE;
import static org.keelfs.metadata.namespace.snapshot.RetainedEntries.Field.OLDER_OF_INODE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.namespace.tree.SavedInodes;

/**
 * Reads the tree as it was at a snapshot. Every link, live or retained, holds for a range of snapshot ids. A snapshot has an inode if links
 * that hold for its id lead from its root to that inode. The methods take and return live inodes, unless they say "view".
 */
public final class SnapshotTrees {
    /** Stands for the live tree in the position of a snapshot id. */
    public static final int LIVE_ID = Integer.MAX_VALUE;

    /** The name under which a root shows its snapshots. */
    public static final String SNAPSHOT_DIRECTORY = ".snapshot";

    /** The live children and the retained entries that one {@link Batch} examines, each. */
    private static final int BATCH_SIZE = 256;

    /** A directory's entry, which holds for the snapshot ids from {@code firstId} to {@code lastId}. */
    @SuppressWarnings("ArrayRecordComponent") // Entries are not compared, and their names not changed.
    public record Entry(int directory, byte[] name, int inode, int firstId, int lastId) {
        public boolean isValidAt(int snapshotId) {
            return firstId <= snapshotId && snapshotId <= lastId;
        }
    }

    /**
     * The entries of a range of names, in order.
     *
     * @param lastName the end of the range, or null if it reaches the end of the directory
     */
    @SuppressWarnings("ArrayRecordComponent") // Batches are not compared, and their names not changed.
    public record Batch(List<Entry> entries, byte @Nullable [] lastName) {}

    /** The result of {@link #findNewestSnapshot(int)} for {@code inode}. It holds until a snapshot is taken or deleted, or the inode freed. */
    public record NewestSnapshot(int inode, int snapshotId) {
        public static final NewestSnapshot NONE = new NewestSnapshot(0, 0);
    }

    private record Search(int inode, int firstId, int lastId) {}

    /** The retained entries of {@code inode} from {@code entry} on, or all of them for 0, that a search has yet to follow. */
    private record PendingEntries(int inode, int entry, int firstId, int lastId) {}

    private final DirectoryTree tree;
    private final InodeTable inodes;
    private final SavedInodes saved;
    private final DirectorySnapshots snapshots;
    private final InodeHistory history;
    private final RetainedEntries entries;
    private final HolderIndex copyIndex;
    private final HolderIndex entryIndex;

    SnapshotTrees(
            DirectoryTree tree,
            DirectorySnapshots snapshots,
            InodeHistory history,
            RetainedEntries entries,
            HolderIndex copyIndex,
            HolderIndex entryIndex) {
        this.tree = tree;
        this.inodes = tree.getInodes();
        this.saved = inodes.getSavedInodes();
        this.snapshots = snapshots;
        this.history = history;
        this.entries = entries;
        this.copyIndex = copyIndex;
        this.entryIndex = entryIndex;
    }

    /** Returns the newest snapshot that has {@code inode}, or 0. */
    public int findNewestSnapshot(int inode) {
        return snapshots.isEmpty() ? 0 : findNewestSnapshot(inode, 1, snapshots.getLastId());
    }

    /** Returns the newest snapshot from {@code firstId} to {@code lastId} that has {@code inode}, or 0. */
    public int findNewestSnapshot(int inode, int firstId, int lastId) {
        return findNewestSnapshot(inode, firstId, lastId, NewestSnapshot.NONE);
    }

    /** Like {@link #findNewestSnapshot(int, int, int)}, but does not search above {@code known} again. */
    public int findNewestSnapshot(int inode, int firstId, int lastId, NewestSnapshot known) {
        // The newest links are on top, so the first snapshot that is found excludes the rest.
        Deque<PendingEntries> stack = new ArrayDeque<>(0);
        int newestId = followLiveLinks(new Search(inode, firstId, lastId), known, stack);
        // The entries of a deleted snapshot can form a cycle with live links until they are reclaimed.
        Set<Search> knownSearches = new HashSet<>();
        for (PendingEntries pending = stack.poll(); pending != null; pending = stack.poll()) {
            int minId = Math.max(pending.firstId(), newestId + 1);
            if (minId > pending.lastId()) {
                continue;
            }
            int entry = pending.entry() != 0 ? pending.entry() : findNewestEntry(pending.inode(), pending.lastId());
            if (entry == 0 || entries.getField(entry, HOLDER_ID) < minId) {
                continue;
            }
            int olderEntry = entries.getField(entry, OLDER_OF_INODE);
            if (olderEntry != 0) {
                stack.push(new PendingEntries(pending.inode(), olderEntry, minId, pending.lastId()));
            }
            Search next = new Search(
                    entries.getField(entry, DIRECTORY),
                    Math.max(minId, entries.getField(entry, FIRST_ID)),
                    Math.min(pending.lastId(), entries.getField(entry, HOLDER_ID)));
            if (knownSearches.add(next)) {
                newestId = Math.max(newestId, followLiveLinks(next, known, stack));
            }
        }
        return newestId;
    }

    /** Returns the newest snapshot of {@code search} that live links reach, or 0, and pushes the retained entries that it passes. */
    private int followLiveLinks(Search search, NewestSnapshot known, Deque<PendingEntries> stack) {
        int newestId = 0;
        int minId = Math.max(search.firstId(), 1);
        for (int current = search.inode();
                current != 0 && minId <= search.lastId();
                current = inodes.getParent(current)) {
            if (current == known.inode() && known.snapshotId() <= search.lastId()) {
                return known.snapshotId() >= minId ? known.snapshotId() : newestId;
            }
            if (inodes.isSnapshotRoot(current)) {
                newestId = Math.max(newestId, snapshots.findNewestId(current, minId, search.lastId()));
                minId = Math.max(minId, newestId + 1);
            }
            int row = history.findRow(current);
            if (row != 0) {
                if (history.getField(row, NEWEST_ENTRY) != 0) {
                    stack.push(new PendingEntries(current, 0, minId, search.lastId()));
                }
                minId = Math.max(minId, history.getField(row, FIRST_LINK_ID));
            }
        }
        return newestId;
    }

    /** Returns the newest retained entry of {@code inode} that starts at or before {@code snapshotId}, or 0. Their ranges are disjoint. */
    private int findNewestEntry(int inode, int snapshotId) {
        int entry = entryIndex.findStartRow(inode, snapshotId, history.getField(history.findRow(inode), NEWEST_ENTRY));
        while (entry != 0 && entries.getField(entry, FIRST_ID) > snapshotId) {
            entry = entries.getField(entry, OLDER_OF_INODE);
        }
        return entry;
    }

    /** Returns whether the snapshot {@code snapshotId}, or the live tree, has {@code inode}. */
    public boolean hasInode(int snapshotId, int inode) {
        return snapshotId == LIVE_ID
                ? tree.isWithin(inode, DirectoryTree.ROOT)
                : findNewestSnapshot(inode, snapshotId, snapshotId) != 0;
    }

    /** Returns the view of {@code inode} in a snapshot that has it. */
    public int getView(int inode, int snapshotId) {
        int view = InodeTable.getUnchangedView(inode);
        for (int copy = copyIndex.findStartRow(
                        inode, snapshotId, history.getField(history.findRow(inode), NEWEST_SAVED_INODE));
                copy != 0 && saved.getField(copy, SavedInodes.Field.HOLDER_ID) >= snapshotId;
                copy = saved.getField(copy, SavedInodes.Field.OLDER)) {
            view = copy;
        }
        return view;
    }

    /** Returns the child {@code name} of {@code directory} in a snapshot that has that directory, or 0. */
    public int findChild(int directory, byte[] name, int snapshotId) {
        int liveChild = tree.findChild(directory, name, 0, name.length);
        if (liveChild != 0 && getFirstLinkId(liveChild) <= snapshotId) {
            return liveChild;
        }
        int[] child = {0};
        entries.visitEntries(history.getField(history.findRow(directory), ENTRY_TREE), name, true, entry -> {
            boolean hasName = Arrays.equals(entries.getName(entry), name);
            if (hasName && entries.isValidAt(entry, snapshotId)) {
                child[0] = entries.getField(entry, INODE);
            }
            return hasName && child[0] == 0;
        });
        return child[0];
    }

    /** Returns those of {@code liveInodes} whose link, own row or subtree differs between two states. */
    private IntList selectChanged(IntList liveInodes, int earlierId, int laterId) {
        IntList rows = history.findRows(liveInodes);
        int[] startCopies = new int[rows.size()];
        for (int index = 0; index < startCopies.length; index++) {
            startCopies[index] = copyIndex.findStartRow(
                    liveInodes.getInt(index), laterId, history.getField(rows.getInt(index), NEWEST_SAVED_INODE));
        }
        int[] holderIds = saved.findHoldersBelow(startCopies, laterId);
        IntList changed = new IntArrayList();
        for (int index = 0; index < holderIds.length; index++) {
            int firstLinkId = history.getField(rows.getInt(index), FIRST_LINK_ID);
            if (firstLinkId > earlierId ? firstLinkId <= laterId : holderIds[index] >= earlierId) {
                changed.add(liveInodes.getInt(index));
            }
        }
        return changed;
    }

    /** Returns the next live and retained entries of {@code directory} whose names sort after {@code startAfter}. */
    public Batch readBatch(int directory, byte[] startAfter) {
        return readBatch(directory, startAfter, UnaryOperator.identity());
    }

    /** Like {@link #readBatch(int, byte[])}, but omits the live children that are the same in two states. */
    public Batch readChangedBatch(int directory, byte[] startAfter, int earlierId, int laterId) {
        return readBatch(directory, startAfter, children -> selectChanged(children, earlierId, laterId));
    }

    private Batch readBatch(int directory, byte[] startAfter, UnaryOperator<IntList> childFilter) {
        IntList children = tree.listChildren(directory, startAfter, BATCH_SIZE);
        byte[] liveEnd = children.size() == BATCH_SIZE ? inodes.getName(children.getInt(BATCH_SIZE - 1)) : null;
        List<Entry> found = new ArrayList<>();
        entries.visitEntries(history.getField(history.findRow(directory), ENTRY_TREE), startAfter, false, row -> {
            Entry entry = readEntry(row);
            // A batch has all entries of its last name.
            byte[] end = found.size() < BATCH_SIZE ? liveEnd : found.getLast().name();
            return (end == null || Arrays.compare(entry.name(), end) <= 0) && found.add(entry);
        });
        byte[] lastName = found.size() < BATCH_SIZE ? liveEnd : found.getLast().name();
        IntList selected = childFilter.apply(children);
        for (int index = 0; index < selected.size(); index++) {
            Entry entry = getLiveEntry(selected.getInt(index));
            if (lastName != null && Arrays.compare(entry.name(), lastName) > 0) {
                break;
            }
            found.add(entry);
        }
        found.sort(Comparator.comparing(Entry::name, Arrays::compare));
        return new Batch(found, lastName);
    }

    /** Returns the entries that lead from {@code ancestor} down to {@code inode} in a snapshot or the live tree, or null. */
    public @Nullable List<Entry> findPath(int ancestor, int inode, int snapshotId) {
        if (!hasInode(snapshotId, inode)) {
            return null;
        }
        DirectorySnapshot snapshot = snapshots.findSnapshot(snapshotId);
        int root = snapshot == null ? DirectoryTree.ROOT : snapshot.root();
        List<Entry> path = new ArrayList<>();
        for (int current = inode; current != ancestor; current = path.getLast().directory()) {
            if (current == root) {
                return null;
            }
            path.add(getEntry(current, snapshotId));
        }
        return path.reversed();
    }

    /**
     * Returns whether {@code inode} is at or below {@code ancestor} in a snapshot, or the live tree, that has that ancestor.
     *
     * @param knownResults the results for the inodes that earlier calls with the same {@code ancestor} and {@code snapshotId} have passed
     */
    public boolean isWithin(int inode, int ancestor, int snapshotId, Map<Integer, Boolean> knownResults) {
        IntList passedInodes = new IntArrayList();
        int current = inode;
        while (current != 0 && current != ancestor && !knownResults.containsKey(current)) {
            knownResults.put(current, false);
            passedInodes.add(current);
            Entry entry = getEntry(current, snapshotId);
            current = entry.isValidAt(snapshotId) ? entry.directory() : 0;
        }
        boolean within = current == ancestor || knownResults.getOrDefault(current, false);
        passedInodes.forEach(passedInode -> knownResults.put(passedInode, within));
        return within;
    }

    /** Returns the absolute path of {@code inode} in the newest snapshot up to {@code lastId} that has it, or null. */
    public @Nullable String findSnapshotPath(int inode, int lastId) {
        DirectorySnapshot snapshot = snapshots.findSnapshot(findNewestSnapshot(inode, 1, lastId));
        List<Entry> path = snapshot == null ? null : findPath(snapshot.root(), inode, snapshot.id());
        if (snapshot == null || path == null) {
            return null;
        }
        StringBuilder text = new StringBuilder(formatSnapshotPath(tree.getPath(snapshot.root()), snapshot.name()));
        path.forEach(entry -> text.append('/').append(new String(entry.name(), UTF_8)));
        return text.toString();
    }

    public static String formatSnapshotPath(String rootPath, String name) {
        return rootPath + (rootPath.endsWith("/") ? "" : "/") + SNAPSHOT_DIRECTORY + "/" + name;
    }

    /** Returns the entry that leads to {@code inode} in a snapshot that has it below its root. */
    private Entry getEntry(int inode, int snapshotId) {
        int entry = findNewestEntry(inode, snapshotId);
        return entry != 0 && entries.isValidAt(entry, snapshotId) ? readEntry(entry) : getLiveEntry(inode);
    }

    private Entry getLiveEntry(int inode) {
        return new Entry(inodes.getParent(inode), inodes.getName(inode), inode, getFirstLinkId(inode), LIVE_ID);
    }

    private Entry readEntry(int entry) {
        return new Entry(
                entries.getField(entry, DIRECTORY),
                entries.getName(entry),
                entries.getField(entry, INODE),
                entries.getField(entry, FIRST_ID),
                entries.getField(entry, HOLDER_ID));
    }

    private int getFirstLinkId(int inode) {
        return history.getField(history.findRow(inode), FIRST_LINK_ID);
    }
}

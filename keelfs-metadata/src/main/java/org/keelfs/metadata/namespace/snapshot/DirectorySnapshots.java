package org.keelfs.metadata.namespace.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.tree.BlobStore;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.namespace.tree.RowAllocator;
import org.keelfs.metadata.table.RowTable;
import org.keelfs.metadata.table.TableMemory;
import org.keelfs.metadata.table.UndoLog;

/**
 * The directories that allow snapshots, called roots, and their snapshots. The maps are derived from the table. Lookups by root are
 * thread-safe, and the mutators run only while an edit is applied.
 *
 * <pre>
 * offset bytes
 *    0     4    the root's inode; 0 for a deleted snapshot whose root no longer allows snapshots
 *    4     4    kind: 0 free, 1 root, 2 snapshot, 3 deleted snapshot whose lists are not empty yet
 *    8     8    root: retained bytes          snapshot: creation time
 *   16     4    snapshot id; in row 0, the last id issued
 *   20     4    blob of the name
 *   24   3*4    the first element of each {@link HeldList}
 *   36     4    1 if a schedule has taken the snapshot
 * </pre>
 */
public final class DirectorySnapshots {
    /** The lists of rows that are kept for a snapshot, and for no newer one. */
    public enum HeldList {
        SAVED_INODES,
        ENTRIES,
        LINKS
    }

    public static final int MAX_ROOT_COUNT = 10_000;
    public static final int MAX_SNAPSHOTS_PER_ROOT = 10_000;
    public static final int MAX_SNAPSHOT_COUNT = 100_000;

    private static final int ROW_BYTES = 40;
    private static final int ROOT = 0;
    private static final int KIND = 4;
    private static final int RETAINED_BYTES = 8;
    private static final int CREATION_TIME = 8;
    private static final int ID = 16;
    private static final int NAME = 20;
    private static final int LIST_HEADS = 24;
    private static final int SCHEDULED = 36;

    private static final int ROOT_KIND = 1;
    private static final int SNAPSHOT_KIND = 2;
    private static final int DELETED_KIND = 3;

    private static final class Root {
        final NavigableMap<Integer, DirectorySnapshot> snapshotsById = new ConcurrentSkipListMap<>();
        final NavigableMap<byte[], DirectorySnapshot> snapshotsByName = new ConcurrentSkipListMap<>(Arrays::compare);
        final IntSet deletedIds = new IntOpenHashSet(0);
        int row;
    }

    private final InodeTable inodes;
    private final UndoLog undoLog;
    private final RowTable rows;
    private final RowAllocator allocator;
    private final BlobStore names;

    private final Map<Integer, Root> rootsByInode = new ConcurrentHashMap<>();

    /** Includes the deleted snapshots. */
    private final Int2IntMap rowsById = new Int2IntOpenHashMap();

    private final NavigableSet<Integer> deletedIds = new TreeSet<>();

    /** The roots at or below each directory that has any, or null until the next use. */
    private @Nullable Int2ObjectMap<IntList> rootsByAncestor;

    DirectorySnapshots(TableMemory memory, InodeTable inodes, BlobStore names, UndoLog undoLog) {
        this.inodes = inodes;
        this.names = names;
        this.undoLog = undoLog;
        rows = new RowTable(memory, "snapshots", ROW_BYTES, 1L + MAX_ROOT_COUNT + MAX_SNAPSHOT_COUNT);
        allocator = new RowAllocator(rows);
    }

    /** Returns whether there is no snapshot, and nothing is left of a deleted one. */
    public boolean isEmpty() {
        return rowsById.isEmpty();
    }

    public boolean hasRoots() {
        return !rootsByInode.isEmpty();
    }

    public int getRootCount() {
        return rootsByInode.size();
    }

    /** Returns the number of snapshots, with the deleted ones that are not reclaimed yet. */
    public int getSnapshotCount() {
        return rowsById.size();
    }

    public boolean hasFreeRow() {
        return allocator.getAvailableCount() > 0;
    }

    public int getLastId() {
        return rows.getInt(0, ID);
    }

    /** Returns the inodes of all roots, in ascending order. */
    public List<Integer> getRoots() {
        return rootsByInode.keySet().stream().sorted().toList();
    }

    /** Returns the roots at or below {@code directory}. The list is valid until the next edit. */
    public IntList findRootsWithin(int directory) {
        if (!hasRoots()) {
            return IntList.of();
        }
        if (rootsByAncestor == null) {
            Int2ObjectMap<IntList> index = new Int2ObjectOpenHashMap<>();
            getRoots().forEach(root -> addToAncestors(index, root));
            rootsByAncestor = index;
        }
        return rootsByAncestor.getOrDefault(directory, IntList.of());
    }

    /** Returns the root at or above {@code inode}, or 0. */
    public int findEnclosingRoot(int inode) {
        int current = inode;
        while (current != 0 && !inodes.isSnapshotRoot(current)) {
            current = inodes.getParent(current);
        }
        return current;
    }

    /** Returns the snapshots of {@code root}, oldest first. */
    public Collection<DirectorySnapshot> getSnapshots(int root) {
        return getRoot(root).snapshotsById.values();
    }

    /** Returns the snapshots of {@code root} whose names sort after {@code startAfter}, in that order. */
    public Collection<DirectorySnapshot> getSnapshotsAfter(int root, byte[] startAfter) {
        return getRoot(root).snapshotsByName.tailMap(startAfter, false).values();
    }

    public @Nullable DirectorySnapshot findSnapshot(int root, String name) {
        return getRoot(root).snapshotsByName.get(name.getBytes(UTF_8));
    }

    /** {@code path} names {@code root} in the error. */
    public DirectorySnapshot requireSnapshot(int root, String name, String path) throws ClientException {
        DirectorySnapshot snapshot = findSnapshot(root, name);
        if (snapshot == null) {
            throw new ClientException(ErrorKind.SNAPSHOT, "Directory " + path + " has no snapshot " + name);
        }
        return snapshot;
    }

    /** Returns a root at or below {@code directory} that has a snapshot, or 0. */
    public int findRootWithSnapshots(int directory) {
        for (int root : findRootsWithin(directory)) {
            if (!getSnapshots(root).isEmpty()) {
                return root;
            }
        }
        return 0;
    }

    /** Returns null for a snapshot that has been deleted. */
    public @Nullable DirectorySnapshot findSnapshot(int id) {
        int row = rowsById.get(id);
        return row != 0 && rows.getInt(row, KIND) == SNAPSHOT_KIND
                ? getRoot(rows.getInt(row, ROOT)).snapshotsById.get(id)
                : null;
    }

    /** Returns the highest id from {@code firstId} to {@code lastId} among the snapshots of {@code root}, or 0. */
    int findNewestId(int root, int firstId, int lastId) {
        Integer id = getRoot(root).snapshotsById.floorKey(lastId);
        return id != null && id >= firstId ? id : 0;
    }

    /** Returns the bytes of all replicas that no file has any more, and that the roots at or below {@code directory} keep. */
    public long getRetainedBytes(int directory) {
        long byteCount = 0;
        for (int root : findRootsWithin(directory)) {
            byteCount += rows.getLong(getRoot(root).row, RETAINED_BYTES);
        }
        return byteCount;
    }

    /** Returns the deleted snapshot that is reclaimed next, or 0. */
    public int getNextDeletedId() {
        return deletedIds.isEmpty() ? 0 : deletedIds.first();
    }

    public void addRoot(int directory) {
        int row = allocateRow(directory, ROOT_KIND);
        inodes.setSnapshotRoot(directory, true);
        indexRow(row);
        undoLog.addAction(() -> {
            rootsByInode.remove(directory);
            rootsByAncestor = null;
        });
        if (rootsByAncestor != null) {
            addToAncestors(rootsByAncestor, directory);
        }
    }

    /** Removes a root that has no snapshots. */
    public void removeRoot(int directory) {
        if (!getSnapshots(directory).isEmpty()) {
            throw new IllegalStateException("inode " + directory + " has snapshots");
        }
        Root root = getRoot(directory);
        undoLog.addAction(() -> {
            rootsByInode.put(directory, root);
            rootsByAncestor = null;
        });
        root.deletedIds.forEach(id -> rows.putInt(rowsById.get(id), ROOT, 0));
        inodes.setSnapshotRoot(directory, false);
        freeRow(root.row);
        rootsByInode.remove(directory);
        rootsByAncestor = null;
    }

    /** Call it before {@code inode} moves to another directory. */
    public void prepareMove(int inode) {
        if (!findRootsWithin(inode).isEmpty()) {
            undoLog.addAction(() -> rootsByAncestor = null);
            rootsByAncestor = null;
        }
    }

    /** Returns the new snapshot's id. */
    public int addSnapshot(int root, String name, long creationMillis, boolean scheduled) {
        int row = allocateRow(root, SNAPSHOT_KIND);
        int id = getLastId() + 1;
        rows.putInt(0, ID, id);
        rows.putInt(row, ID, id);
        rows.putLong(row, CREATION_TIME, creationMillis);
        rows.putInt(row, SCHEDULED, scheduled ? 1 : 0);
        setName(row, name);
        indexSnapshot(row);
        return id;
    }

    public void renameSnapshot(int id, String newName) {
        int row = unindexSnapshot(requireLiveId(id));
        setName(row, newName);
        rows.putInt(row, SCHEDULED, 0);
        indexSnapshot(row);
    }

    /** Ends a snapshot. Its row stays until {@link #freeDeletedSnapshot}. */
    public void deleteSnapshot(int id) {
        int row = unindexSnapshot(requireLiveId(id));
        setName(row, "");
        rows.putInt(row, KIND, DELETED_KIND);
        indexSnapshot(row);
    }

    /** Frees the row of a deleted snapshot whose lists are empty. */
    public void freeDeletedSnapshot(int id) {
        freeRow(unindexSnapshot(id));
    }

    public int getListHead(int id, HeldList list) {
        return rows.getInt(rowsById.get(id), LIST_HEADS + list.ordinal() * Integer.BYTES);
    }

    /** Returns the previous head. */
    public int replaceListHead(int id, HeldList list, int head) {
        int oldHead = getListHead(id, list);
        rows.putInt(rowsById.get(id), LIST_HEADS + list.ordinal() * Integer.BYTES, head);
        return oldHead;
    }

    /** Changes the retained bytes of the root of the snapshot {@code id}. */
    public void addRetainedBytes(int id, long delta) {
        int root = delta == 0 ? 0 : rows.getInt(rowsById.get(id), ROOT);
        if (root != 0) {
            int row = getRoot(root).row;
            rows.putLong(row, RETAINED_BYTES, rows.getLong(row, RETAINED_BYTES) + delta);
        }
    }

    RowTable getTable() {
        return rows;
    }

    /** Derives the maps after a load. */
    void indexRows() {
        rootsByInode.clear();
        rowsById.clear();
        deletedIds.clear();
        rootsByAncestor = null;
        for (int row = 1; row <= allocator.getHighestRow(); row++) {
            indexRow(row);
        }
    }

    private void indexRow(int row) {
        int kind = rows.getInt(row, KIND);
        int id = rows.getInt(row, ID);
        int rootInode = rows.getInt(row, ROOT);
        if (kind == ROOT_KIND) {
            rootsByInode.computeIfAbsent(rootInode, _ -> new Root()).row = row;
        } else if (kind == SNAPSHOT_KIND) {
            byte[] name = names.readBlob(rows.getInt(row, NAME));
            DirectorySnapshot snapshot = new DirectorySnapshot(
                    id,
                    rootInode,
                    new String(name, UTF_8),
                    rows.getLong(row, CREATION_TIME),
                    rows.getInt(row, SCHEDULED) != 0);
            Root root = rootsByInode.computeIfAbsent(rootInode, _ -> new Root());
            root.snapshotsById.put(id, snapshot);
            root.snapshotsByName.put(name, snapshot);
            rowsById.put(id, row);
        } else if (kind == DELETED_KIND) {
            rowsById.put(id, row);
            deletedIds.add(id);
            if (rootInode != 0) {
                rootsByInode
                        .computeIfAbsent(rootInode, _ -> new Root())
                        .deletedIds
                        .add(id);
            }
        }
    }

    /** Call it after the changes of {@code row}, so that an undo finds the row as it was indexed. */
    private void indexSnapshot(int row) {
        indexRow(row);
        undoLog.addAction(() -> unindexSnapshot(rows.getInt(row, ID)));
    }

    /** Returns the row of the snapshot {@code id}, which may be deleted. Call it before that row changes. */
    private int unindexSnapshot(int id) {
        int row = rowsById.remove(id);
        undoLog.addAction(() -> indexRow(row));
        deletedIds.remove(id);
        Root root = rootsByInode.get(rows.getInt(row, ROOT));
        if (root != null) {
            root.deletedIds.remove(id);
            DirectorySnapshot snapshot = root.snapshotsById.remove(id);
            if (snapshot != null) {
                root.snapshotsByName.remove(snapshot.name().getBytes(UTF_8));
            }
        }
        return row;
    }

    private int requireLiveId(int id) {
        return requireNonNull(findSnapshot(id), "the edited snapshot does not exist")
                .id();
    }

    private int allocateRow(int root, int kind) {
        int row = allocator.allocateRow();
        rows.putInt(row, ROOT, root);
        rows.putInt(row, KIND, kind);
        return row;
    }

    private void freeRow(int row) {
        rows.clearRows(row, 1);
        allocator.freeRow(row);
    }

    private void setName(int row, String name) {
        byte[] bytes = name.getBytes(UTF_8);
        names.freeBlob(rows.getInt(row, NAME));
        rows.putInt(row, NAME, names.addBlob(bytes, 0, bytes.length));
    }

    private void addToAncestors(Int2ObjectMap<IntList> index, int root) {
        for (int ancestor = root; ancestor != 0; ancestor = inodes.getParent(ancestor)) {
            index.computeIfAbsent(ancestor, _ -> new IntArrayList(1)).add(root);
        }
    }

    private Root getRoot(int inode) {
        return requireNonNull(rootsByInode.get(inode), "the directory does not allow snapshots");
    }
}

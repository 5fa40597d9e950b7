package org.keelfs.metadata.namespace.read;

import static org.keelfs.metadata.namespace.access.Permissions.EXECUTE;
import static org.keelfs.metadata.namespace.access.Permissions.READ;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.DirectoryListing;
import org.keelfs.metadata.api.FileStatus;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.StagingGuard;
import org.keelfs.metadata.namespace.access.Permissions;
import org.keelfs.metadata.namespace.access.ResolvedPath;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.SliceScheduler;
import org.keelfs.metadata.namespace.call.SlicedJobs;
import org.keelfs.metadata.namespace.snapshot.DirectorySnapshot;
import org.keelfs.metadata.namespace.snapshot.SnapshotTrees;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.table.RowBudget;

/**
 * Reads the directories of snapshots. Any number of a directory's entries can belong to other snapshots or to the live tree, so the work
 * runs in slices. What a slice has found stays valid while its snapshot exists.
 */
final class SnapshotListings {
    interface StatusFactory {
        FileStatus createStatus(int view, ByteString name);
    }

    /** The entries of {@code directory} that follow {@code startAfter}. */
    @SuppressWarnings("ArrayRecordComponent") // Cursors are not compared, and their names not changed.
    private record Cursor(int directory, byte[] startAfter) {}

    /** The state of a search that started at {@code directory}. */
    private record Scan(int snapshotId, int directory, Deque<Cursor> cursors, List<SnapshotTrees.Entry> entries) {}

    private final NamespaceState state;
    private final InodeTable inodes;
    private final SnapshotTrees trees;
    private final Permissions permissions;
    private final SlicedJobs<Scan> scans;
    private final int pageSize;

    SnapshotListings(NamespaceState state, Permissions permissions, SliceScheduler scheduler, int pageSize) {
        this.state = state;
        this.inodes = state.getInodes();
        this.trees = state.getSnapshots().getTrees();
        this.permissions = permissions;
        this.scans = new SlicedJobs<>(scheduler);
        this.pageSize = pageSize;
    }

    /** Returns the status of a snapshot's root, whose modification time is the snapshot's creation time. */
    static FileStatus createRootStatus(NamespaceState state, DirectorySnapshot snapshot, ByteString name) {
        int view = state.getSnapshots().getTrees().getView(snapshot.root(), snapshot.id());
        return QueryCalls.createStatus(state, view, name, null).withModificationTime(snapshot.creationMillis());
    }

    /**
     * Returns a page of the directory at {@code path}. After the first page, its remaining count is a lower bound. It is {@link
     * DirectoryTree#UNKNOWN_COUNT} if one slice was not enough; {@code call}, which only the apply thread passes, is then held.
     */
    DirectoryListing listDirectory(
            @Nullable Call call, ResolvedPath path, byte[] startAfter, StatusFactory statusFactory) {
        DirectorySnapshot snapshot = path.snapshot();
        if (snapshot == null) {
            return listSnapshots(inodes.getLiveInode(path.getInode()), startAfter);
        }
        Scan scan = resumeScan(call, snapshot, path, startAfter);
        try (RowBudget budget = RowBudget.openSlice()) {
            while (!scan.cursors().isEmpty() && scan.entries().size() <= pageSize) {
                if (budget.isExhausted()) {
                    if (call != null) {
                        scans.holdCall(call, scan);
                    }
                    return new DirectoryListing(List.of(), DirectoryTree.UNKNOWN_COUNT);
                }
                readBatch(scan);
            }
        }

        List<FileStatus> statuses = createStatuses(scan, statusFactory);
        // The count of children includes a staging root, so it must not announce a page after the last one.
        int followingCount = startAfter.length == 0 && !scan.cursors().isEmpty()
                ? inodes.getChildCount(path.getInode())
                : scan.entries().size();
        return new DirectoryListing(statuses, followingCount - statuses.size());
    }

    /** Checks read and search access to every directory at or below {@code path}. Returns false while the call is held. */
    boolean checkSubtree(Call call, ResolvedPath path) throws ClientException {
        DirectorySnapshot snapshot = path.snapshot();
        if (call.getUser().superuser() || snapshot == null || !inodes.isDirectory(path.getInode())) {
            return true;
        }
        permissions.checkAccess(call.getUser(), path.getInode(), READ | EXECUTE);
        Scan scan = resumeScan(call, snapshot, path, new byte[0]);
        try (RowBudget budget = RowBudget.openSlice()) {
            while (!scan.cursors().isEmpty() || !scan.entries().isEmpty()) {
                if (budget.isExhausted()) {
                    scans.holdCall(call, scan);
                    return false;
                }
                if (scan.entries().isEmpty()) {
                    readBatch(scan);
                } else {
                    checkEntry(call, scan, scan.entries().removeFirst().inode());
                }
            }
        }
        return true;
    }

    private void checkEntry(Call call, Scan scan, int inode) throws ClientException {
        if (inodes.isDirectory(inode)) {
            int view = trees.getView(inode, scan.snapshotId());
            permissions.checkAccess(call.getUser(), view, READ | EXECUTE);
            if (inodes.getUsageBelow(view).directoryCount() > 0) {
                scan.cursors().push(new Cursor(inode, new byte[0]));
            }
        }
    }

    /** Returns the statuses of the first entries of {@code scan}, at least one if it has any. */
    private List<FileStatus> createStatuses(Scan scan, StatusFactory statusFactory) {
        List<FileStatus> statuses = new ArrayList<>();
        int blockBudget = pageSize;
        try (RowBudget budget = RowBudget.openPage()) {
            while (statuses.size() < Math.min(scan.entries().size(), pageSize)
                    && blockBudget > 0
                    && !budget.isExhausted()) {
                SnapshotTrees.Entry entry = scan.entries().get(statuses.size());
                FileStatus status = statusFactory.createStatus(
                        trees.getView(entry.inode(), scan.snapshotId()), ByteString.copyFrom(entry.name()));
                statuses.add(status);
                blockBudget -= status.locations() == null
                        ? 0
                        : status.locations().blocks().size() * QueryCalls.getBlockWeight(status.replication());
            }
        }
        return statuses;
    }

    private DirectoryListing listSnapshots(int root, byte[] startAfter) {
        List<FileStatus> statuses = new ArrayList<>();
        int remainingCount = 0;
        for (DirectorySnapshot snapshot : state.getSnapshots().getCatalog().getSnapshotsAfter(root, startAfter)) {
            if (statuses.size() < pageSize) {
                statuses.add(createRootStatus(state, snapshot, ByteString.copyFromUtf8(snapshot.name())));
            } else {
                remainingCount++;
            }
        }
        return new DirectoryListing(statuses, remainingCount);
    }

    /** The path can lead to another snapshot in each slice. */
    private Scan resumeScan(@Nullable Call call, DirectorySnapshot snapshot, ResolvedPath path, byte[] startAfter) {
        int directory = inodes.getLiveInode(path.getInode());
        Scan scan = call == null ? null : scans.takeJob(call);
        if (scan != null && scan.snapshotId() == snapshot.id() && scan.directory() == directory) {
            return scan;
        }
        return new Scan(
                snapshot.id(),
                directory,
                new ArrayDeque<>(List.of(new Cursor(directory, startAfter))),
                new ArrayList<>());
    }

    /** Advances the first cursor, and adds the snapshot's entries that it passes. */
    private void readBatch(Scan scan) {
        Cursor cursor = scan.cursors().pop();
        SnapshotTrees.Batch batch = trees.readBatch(cursor.directory(), cursor.startAfter());
        batch.entries().stream()
                .filter(entry -> entry.isValidAt(scan.snapshotId()) && !StagingGuard.isStagingName(entry.name()))
                .forEach(scan.entries()::add);
        byte[] lastName = batch.lastName();
        if (lastName != null) {
            scan.cursors().push(new Cursor(cursor.directory(), lastName));
        }
    }
}

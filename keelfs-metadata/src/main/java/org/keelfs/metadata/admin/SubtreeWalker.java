package org.keelfs.metadata.admin;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.access.Permissions;
import org.keelfs.metadata.namespace.access.ReadPathResolver;
import org.keelfs.metadata.namespace.access.ResolvedPath;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.snapshot.DirectorySnapshot;
import org.keelfs.metadata.namespace.snapshot.SnapshotTrees;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.namespace.tree.SavedInodes;
import org.keelfs.metadata.replication.ClusterView;
import org.keelfs.metadata.replication.SliceBudget;

/**
 * Visits the blocks below a path of the live tree or of a snapshot, in slices that keep the apply thread responsive. A file that is created, moved or deleted
 * meanwhile may or may not be visited. Apply thread only.
 */
final class SubtreeWalker {
    private static final int MAX_WALK_COUNT = 8;
    private static final int PAGE_SIZE = 16;
    private static final Duration SLICE_DELAY = Duration.ofNanos(400_000);
    private static final User SUPERUSER = new User("", Set.of(), true);

    /** An inode to visit. For a directory, only the children after {@code lastName} remain. */
    private record Cursor(long fileId, ByteString lastName) {}

    private final ClusterView cluster;
    private final EditLog editLog;
    private final NamespaceState namespace;
    private final Queue<Walk> walks = new ArrayDeque<>();

    SubtreeWalker(ClusterView cluster, EditLog editLog, NamespaceState namespace) {
        this.cluster = cluster;
        this.editLog = editLog;
        this.namespace = namespace;
    }

    /**
     * Calls {@code blockVisitor} with each block's id, and then {@code callback}, unless the epoch ends first. A declared loss can drop or
     * shorten a block that a snapshot has. {@code lossVisitor} gets the id and the path of such a block instead.
     */
    void visitBlocks(String path, LongConsumer blockVisitor, BiConsumer<Long, String> lossVisitor, Runnable callback)
            throws ClientException {
        Permissions permissions = new Permissions(namespace);
        ResolvedPath resolved = new ReadPathResolver(
                        namespace, new PathResolver(namespace.getTree(), permissions), permissions)
                .resolveExistingPath(SUPERUSER, path, 0);
        DirectorySnapshot snapshot = resolved.snapshot();
        if (resolved.isInSnapshots() && snapshot == null) {
            throw new ClientException(ErrorKind.INVALID_ARGUMENT, "Name one of the snapshots in " + path);
        }
        if (walks.size() >= MAX_WALK_COUNT) {
            throw new ClientException(ErrorKind.RETRIABLE, MAX_WALK_COUNT + " checks of a path are already running");
        }
        Walk walk =
                new Walk(snapshot == null ? SnapshotTrees.LIVE_ID : snapshot.id(), blockVisitor, lossVisitor, callback);
        walk.pushCursor(namespace.getInodes().getLiveInode(resolved.getInode()), ByteString.EMPTY);
        startWalk(walk);
    }

    /** Calls {@code lossVisitor} once for each block that a declared loss has dropped or shortened in any snapshot, and then {@code callback}. */
    void visitSnapshotLosses(BiConsumer<Long, String> lossVisitor, Runnable callback) {
        LongSet blockIds = new LongOpenHashSet();
        BiConsumer<Long, String> distinctVisitor = (blockId, path) -> {
            if (blockIds.add(blockId.longValue())) {
                lossVisitor.accept(blockId, path);
            }
        };
        Walk walk = new Walk(SnapshotTrees.LIVE_ID, _ -> {}, distinctVisitor, callback);
        walk.nextSavedRow =
                namespace.getInodes().getSavedInodes().getAllocator().getHighestRow();
        if (walk.isFinished()) {
            callback.run();
        } else {
            startWalk(walk);
        }
    }

    private void startWalk(Walk walk) {
        walks.add(walk);
        if (walks.size() == 1) {
            cluster.applyLoop().execute(this::runSlice);
        }
    }

    private void runSlice() {
        if (!editLog.isOpen()) {
            return;
        }
        Walk walk = walks.remove();
        SliceBudget budget = new SliceBudget(cluster);
        while (!walk.isFinished() && budget.tryTakeBlock()) {
            walk.advance();
        }
        if (walk.isFinished()) {
            walk.callback.run();
        } else {
            walks.add(walk);
        }
        if (!walks.isEmpty()) {
            cluster.applyLoop().schedule(SLICE_DELAY, this::runSlice);
        }
    }

    private final class Walk {
        private final LongConsumer blockVisitor;
        private final BiConsumer<Long, String> lossVisitor;
        private final Runnable callback;
        private final Deque<Cursor> cursors = new ArrayDeque<>();
        private final Queue<BlockVersion> snapshotBlocks = new ArrayDeque<>();
        private long nextBlockId = BlockTable.NO_BLOCK;
        private int snapshotId;

        /** The saved inodes up to this row remain to be visited. */
        private int nextSavedRow;

        /** The file of {@code snapshotBlocks}. */
        private int snapshotInode;

        Walk(int snapshotId, LongConsumer blockVisitor, BiConsumer<Long, String> lossVisitor, Runnable callback) {
            this.lossVisitor = lossVisitor;
            this.snapshotId = snapshotId;
            this.blockVisitor = blockVisitor;
            this.callback = callback;
        }

        boolean isFinished() {
            return cursors.isEmpty()
                    && nextSavedRow == 0
                    && snapshotBlocks.isEmpty()
                    && !cluster.blocks().exists(nextBlockId);
        }

        void advance() {
            if (cluster.blocks().exists(nextBlockId)) {
                blockVisitor.accept(nextBlockId);
                nextBlockId = cluster.blocks().getNext(nextBlockId);
                return;
            }
            BlockVersion snapshotBlock = snapshotBlocks.poll();
            if (snapshotBlock != null) {
                visitSnapshotBlock(snapshotBlock);
                return;
            }
            if (nextSavedRow > 0) {
                visitSavedRow(nextSavedRow--);
                return;
            }
            Cursor cursor = cursors.pop();
            if (snapshotId != SnapshotTrees.LIVE_ID) {
                advanceInSnapshot((int) cursor.fileId(), cursor.lastName());
                return;
            }
            int inode = namespace.getTree().findLinkedInode(cursor.fileId());
            if (inode != 0 && namespace.getInodes().isDirectory(inode)) {
                pushChildren(inode, cursor.lastName());
            } else if (inode != 0) {
                nextBlockId = namespace.getFileBlocks().getFirstBlock(inode);
            }
        }

        /** A file that loses bytes leaves their blocks to its newest saved inode, so the others need no visit. */
        private void visitSavedRow(int row) {
            InodeTable inodes = namespace.getInodes();
            SavedInodes saved = inodes.getSavedInodes();
            int copy = saved.findCopy(row);
            if (copy != 0
                    && !inodes.isDirectory(copy)
                    && saved.getField(copy, SavedInodes.Field.FIRST_RETAINED_BLOCK) != 0) {
                snapshotId = saved.getField(copy, SavedInodes.Field.HOLDER_ID);
                snapshotInode = inodes.getLiveInode(copy);
                snapshotBlocks.addAll(namespace.getFileBlocks().listViewBlocks(copy));
            }
        }

        private void visitSnapshotBlock(BlockVersion block) {
            long blockId = block.blockId();
            if (cluster.blocks().exists(blockId) && cluster.blocks().getLength(blockId) >= block.length()) {
                blockVisitor.accept(blockId);
            } else if (block.length() > 0
                    && namespace.getSnapshots().getCatalog().findSnapshot(snapshotId) != null) {
                lossVisitor.accept(
                        blockId,
                        Objects.requireNonNullElse(
                                namespace.getSnapshots().getTrees().findSnapshotPath(snapshotInode, snapshotId), ""));
            }
        }

        private void advanceInSnapshot(int inode, ByteString lastName) {
            SnapshotTrees trees = namespace.getSnapshots().getTrees();
            if (namespace.getSnapshots().getCatalog().findSnapshot(snapshotId) == null) {
                cursors.clear();
            } else if (!namespace.getInodes().isDirectory(inode)) {
                snapshotInode = inode;
                snapshotBlocks.addAll(namespace.getFileBlocks().listViewBlocks(trees.getView(inode, snapshotId)));
            } else {
                SnapshotTrees.Batch batch = trees.readBatch(inode, lastName.toByteArray());
                byte[] batchEnd = batch.lastName();
                if (batchEnd != null) {
                    pushCursor(inode, ByteString.copyFrom(batchEnd));
                }
                batch.entries().reversed().stream()
                        .filter(entry -> entry.isValidAt(snapshotId))
                        .forEach(entry -> pushCursor(entry.inode(), ByteString.EMPTY));
            }
        }

        private void pushChildren(int directory, ByteString lastName) {
            IntList children = namespace.getTree().listChildren(directory, lastName.toByteArray(), PAGE_SIZE);
            if (children.size() == PAGE_SIZE) {
                pushCursor(
                        directory, ByteString.copyFrom(namespace.getInodes().getName(children.getInt(PAGE_SIZE - 1))));
            }
            for (int index = children.size() - 1; index >= 0; index--) {
                pushCursor(children.getInt(index), ByteString.EMPTY);
            }
        }

        private void pushCursor(int inode, ByteString lastName) {
            cursors.push(new Cursor(namespace.getInodes().getFileId(inode), lastName));
        }
    }
}

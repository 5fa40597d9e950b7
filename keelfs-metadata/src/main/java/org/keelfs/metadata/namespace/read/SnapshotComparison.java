package org.keelfs.metadata.namespace.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.keelfs.metadata.namespace.access.Permissions.EXECUTE;
import static org.keelfs.metadata.namespace.access.Permissions.READ;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.SnapshotDifferences.Difference;
import org.keelfs.metadata.api.SnapshotDifferences.Kind;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.StagingGuard;
import org.keelfs.metadata.namespace.StoredObjects;
import org.keelfs.metadata.namespace.access.Permissions;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.snapshot.SnapshotTrees;
import org.keelfs.metadata.namespace.snapshot.SnapshotTrees.Entry;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.table.RowBudget;

/**
 * Compares a directory in an earlier snapshot with a later snapshot or the live tree, depth first and a slice at a time. It follows the
 * earlier tree, and skips every inode that has the same view in both, with all that is below it.
 */
final class SnapshotComparison {
    /** The heap that a difference takes beyond its paths, roughly. */
    private static final int DIFFERENCE_BYTES = 96;

    /** A directory of the earlier snapshot, which has been compared up to {@code lastName}. */
    private static final class Level {
        final int directory;
        final String pathPrefix;
        final Deque<Entry> pendingEntries = new ArrayDeque<>();
        byte[] lastName = {};

        /** Where the batch of {@code pendingEntries} ends: null at the end of the directory. */
        byte @Nullable [] batchEnd = lastName;

        boolean reported;

        Level(int directory, String pathPrefix) {
            this.directory = directory;
            this.pathPrefix = pathPrefix;
        }
    }

    private final NamespaceState state;
    private final InodeTable inodes;
    private final SnapshotTrees trees;
    private final Permissions permissions;
    private final User user;
    private final int scope;
    private final int earlierId;
    private final int laterId;
    private final Deque<Level> levels = new ArrayDeque<>();
    private final List<Difference> differences = new ArrayList<>();

    /** Whether the later state has each inode below the scope, as far as this slice has asked. */
    private final Map<Integer, Boolean> laterPresenceByInode = new HashMap<>();

    private long resultBytes;

    /** Both states have the directory {@code scope}. {@code cursor} is empty, or from {@link #getCursor}. */
    SnapshotComparison(
            NamespaceState state,
            Permissions permissions,
            User user,
            int scope,
            int earlierId,
            int laterId,
            String cursor)
            throws ClientException {
        this.state = state;
        this.inodes = state.getInodes();
        this.trees = state.getSnapshots().getTrees();
        this.permissions = permissions;
        this.user = user;
        this.scope = scope;
        this.earlierId = earlierId;
        this.laterId = laterId;
        if (cursor.isEmpty()) {
            checkReadable(scope);
            compareInode(scope, "");
        } else {
            restoreLevels(cursor);
        }
    }

    boolean hasParameters(int expectedScope, int expectedEarlierId, int expectedLaterId) {
        return scope == expectedScope && earlierId == expectedEarlierId && laterId == expectedLaterId;
    }

    boolean isFinished() {
        return levels.isEmpty();
    }

    List<Difference> getDifferences() {
        return differences;
    }

    /** Returns an estimate of the heap that the differences take. */
    long getResultBytes() {
        return resultBytes;
    }

    /** Returns the position: what is compared, and for each level a digit for {@link Level#reported} and its last name. */
    String getCursor() {
        return isFinished()
                ? ""
                : levels.stream()
                        .map(level -> (level.reported ? "1" : "0") + new String(level.lastName, UTF_8))
                        .collect(joining("/", getCursorPrefix(), ""));
    }

    void compareSlice() throws ClientException {
        // The live tree may have changed since the last slice.
        if (laterId == SnapshotTrees.LIVE_ID) {
            for (Level level : levels) {
                level.pendingEntries.clear();
                level.batchEnd = level.lastName;
            }
        }
        laterPresenceByInode.clear();
        try (RowBudget budget = RowBudget.openSlice()) {
            while (!isFinished() && !budget.isExhausted()) {
                compareStep(levels.getLast());
            }
        }
    }

    /** Advances the cursor, so that a slice of one step makes progress too. */
    private void compareStep(Level level) throws ClientException {
        if (level.pendingEntries.isEmpty() && level.batchEnd != null) {
            SnapshotTrees.Batch batch = trees.readChangedBatch(level.directory, level.batchEnd, earlierId, laterId);
            level.pendingEntries.addAll(batch.entries());
            level.batchEnd = batch.lastName();
        }
        if (!level.pendingEntries.isEmpty()) {
            compareNextName(level);
        } else if (level.batchEnd == null) {
            levels.removeLast();
        } else {
            level.lastName = level.batchEnd;
        }
    }

    private void compareNextName(Level level) throws ClientException {
        level.lastName = level.pendingEntries.getFirst().name();
        int earlierChild = 0;
        int laterChild = 0;
        while (!level.pendingEntries.isEmpty()
                && Arrays.equals(level.pendingEntries.getFirst().name(), level.lastName)) {
            Entry entry = level.pendingEntries.removeFirst();
            earlierChild = entry.isValidAt(earlierId) ? entry.inode() : earlierChild;
            laterChild = entry.isValidAt(laterId) ? entry.inode() : laterChild;
        }
        if (StagingGuard.isStagingName(level.lastName)) {
            return;
        }
        String path = level.pathPrefix + new String(level.lastName, UTF_8);
        if (laterChild != earlierChild) {
            reportDirectory(level);
            if (laterChild != 0 && !isReportedAsRename(laterChild)) {
                addDifference(Kind.CREATED, level.directory, laterChild, path, null);
            }
            if (earlierChild != 0 && !tryReportRename(level, earlierChild, path)) {
                addDifference(Kind.DELETED, level.directory, earlierChild, path, null);
                return;
            }
        }
        if (earlierChild != 0) {
            compareInode(earlierChild, path);
        }
    }

    private boolean tryReportRename(Level level, int inode, String path) throws ClientException {
        List<Entry> targetPath = trees.findPath(scope, inode, laterId);
        if (targetPath == null) {
            return false;
        }
        for (Entry entry : targetPath) {
            permissions.checkAccess(user, trees.getView(entry.directory(), laterId), READ | EXECUTE);
        }
        String target = targetPath.stream()
                .map(entry -> new String(entry.name(), UTF_8))
                .collect(joining("/"));
        addDifference(Kind.RENAMED, level.directory, inode, path, target);
        return true;
    }

    /** Returns whether the comparison reaches the earlier entry of {@code inode}, which it does not below a deleted directory. */
    private boolean isReportedAsRename(int inode) {
        List<Entry> sourcePath = trees.findPath(scope, inode, earlierId);
        if (sourcePath == null) {
            return false;
        }
        // A directory that has kept its entry is in the later state if its parent is.
        return sourcePath.stream()
                .allMatch(entry -> entry.isValidAt(laterId)
                        || trees.isWithin(entry.inode(), scope, laterId, laterPresenceByInode));
    }

    /** Compares an inode that both states have. */
    private void compareInode(int inode, String path) throws ClientException {
        int earlierView = trees.getView(inode, earlierId);
        int laterView = trees.getView(inode, laterId);
        if (earlierView == laterView) {
            return;
        }
        boolean modified = !hasSameAttributes(earlierView, laterView);
        if (inodes.isDirectory(inode)) {
            Level level = enterDirectory(inode, path);
            if (modified) {
                reportDirectory(level);
            }
        } else if (modified) {
            addDifference(Kind.MODIFIED_FILE, inode, inode, path, null);
        }
    }

    /** As in HDFS, times do not count. Nor does what the server stores for S3, but the hidden truncate marker does. */
    private boolean hasSameAttributes(int first, int second) {
        return inodes.getPermission(first) == inodes.getPermission(second)
                && inodes.getOwnershipId(first) == inodes.getOwnershipId(second)
                && state.getAcls().getAcl(first).equals(state.getAcls().getAcl(second))
                && (inodes.isDirectory(first)
                        || (inodes.getLength(first) == inodes.getLength(second)
                                && inodes.getReplication(first) == inodes.getReplication(second)))
                && inodes.hasSameXAttrs(first, second, StoredObjects::isHiddenAttribute);
    }

    private Level enterDirectory(int directory, String path) throws ClientException {
        checkReadable(directory);
        levels.addLast(new Level(directory, path.isEmpty() ? "" : path + "/"));
        return levels.getLast();
    }

    private void checkReadable(int directory) throws ClientException {
        if (user.superuser()) {
            return;
        }
        permissions.checkAccess(user, trees.getView(directory, earlierId), READ | EXECUTE);
        permissions.checkAccess(user, trees.getView(directory, laterId), READ | EXECUTE);
    }

    private void reportDirectory(Level level) {
        if (!level.reported) {
            level.reported = true;
            String path = level.pathPrefix.substring(0, Math.max(0, level.pathPrefix.length() - 1));
            addDifference(Kind.MODIFIED_DIRECTORY, level.directory, level.directory, path, null);
        }
    }

    private void addDifference(Kind kind, int directory, int inode, String path, @Nullable String targetPath) {
        differences.add(new Difference(kind, inodes.getFileId(directory), inodes.getFileId(inode), path, targetPath));
        resultBytes += DIFFERENCE_BYTES + path.length() + (targetPath == null ? 0 : targetPath.length());
    }

    private String getCursorPrefix() {
        return inodes.getFileId(scope) + "-" + earlierId + "-" + laterId + "/";
    }

    private void restoreLevels(String cursor) throws ClientException {
        ClientException invalid = new ClientException(
                ErrorKind.SNAPSHOT, "The cursor '" + cursor + "' is not from a comparison of these snapshots");
        if (!cursor.startsWith(getCursorPrefix())) {
            throw invalid;
        }
        int directory = scope;
        String path = "";
        for (String position : cursor.substring(getCursorPrefix().length()).split("/", -1)) {
            if (position.isEmpty()
                    || directory == 0
                    || !inodes.isDirectory(directory)
                    || !trees.hasInode(laterId, directory)) {
                throw invalid;
            }
            Level level = enterDirectory(directory, path);
            level.reported = position.startsWith("1");
            level.lastName = position.substring(1).getBytes(UTF_8);
            level.batchEnd = level.lastName;
            directory = trees.findChild(directory, level.lastName, earlierId);
            path = level.pathPrefix + position.substring(1);
        }
    }
}

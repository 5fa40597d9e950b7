package org.keelfs.metadata.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.feed.proto.ChangeEvent;
import org.keelfs.metadata.namespace.events.ChangeFeed;
import org.keelfs.metadata.namespace.events.WatchTree;
import org.keelfs.metadata.namespace.proto.CommitObjectEdit;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.NewPath;
import org.keelfs.metadata.namespace.proto.RenameEdit;
import org.keelfs.metadata.namespace.proto.SetAttributesEdit;
import org.keelfs.metadata.namespace.proto.UpdateXAttrEdit;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.namespace.tree.InodeTable;

/**
 * Derives the events of watched paths from each edit. Every server does so, and must derive the same ones: these rules are a part
 * of the stored format.
 */
final class EventRecorder {

    /** Once the paths and access rules in the events of one edit exceed this, its further events are replaced by a gap. */
    private static final int MAX_EDIT_BYTES = 16 << 20;

    private record PendingEvent(IntList watchIds, ChangeEvent.Builder event) {}

    private final NamespaceState state;
    private final DirectoryTree tree;
    private final InodeTable inodes;
    private final ChangeFeed feed;

    /** The events of the current edit that were described before it, because it removes their paths. */
    private final List<PendingEvent> pendingEvents = new ArrayList<>();

    /** An inode and its ancestors, deepest first. */
    private final IntArrayList lineage = new IntArrayList();

    /** The directory of the last event since the namespace has changed. */
    private @Nullable EventDirectory lastDirectory;

    /** The watches for which the current edit has omitted an event. */
    private final IntSet gapWatchIds = new IntLinkedOpenHashSet();

    private long editBytes;
    private long timeMillis;

    EventRecorder(NamespaceState state, ChangeFeed feed) {
        this.state = state;
        this.tree = state.getTree();
        this.inodes = tree.getInodes();
        this.feed = feed;
    }

    /** Call it before {@code edit} is applied. */
    void beginEdit(NamespaceEdit edit, long editTimeMillis) {
        timeMillis = editTimeMillis;
        editBytes = 0;
        lastDirectory = null;
        switch (edit.getChangeCase()) {
            case DELETE -> describeDelete(edit.getDelete().getInode());
            case COMPACT_OBJECT -> describeDelete(edit.getCompactObject().getCopy());
            case RENAME -> describeRename(edit.getRename());
            case CONCAT -> edit.getConcat().getSourcesList().forEach(this::describeDelete);
            case COMMIT_OBJECT -> {
                CommitObjectEdit commit = edit.getCommitObject();
                if (commit.getUploadDirectory() != 0) {
                    describeDelete(commit.getUploadDirectory());
                } else {
                    commit.getSourcesList().forEach(this::describeDelete);
                }
            }
            default -> {}
        }
    }

    /** Call it after {@code edit} is applied. */
    void finishEdit(NamespaceEdit edit) {
        lastDirectory = null;
        if (edit.hasConcat()) {
            addEvent(edit.getConcat().getInode(), ChangeEvent.Type.APPEND, _ -> {});
        }
        pendingEvents.forEach(pending -> feed.addEvent(pending.watchIds(), pending.event()));
        pendingEvents.clear();
        switch (edit.getChangeCase()) {
            case MKDIRS -> addCreates(edit.getMkdirs().getPath(), false);
            case CREATE ->
                addCreates(edit.getCreate().getPath(), edit.getCreate().getReplacedInode() != 0);
            case START_UPLOAD -> edit.getStartUpload().getDirectoriesList().forEach(path -> addCreates(path, false));
            case COMMIT_OBJECT -> {
                CommitObjectEdit commit = edit.getCommitObject();
                int inode = addCreates(commit.getPath(), commit.getReplacedInode() != 0);
                if (!inodes.isDirectory(inode)) {
                    addLengthEvent(inode, ChangeEvent.Type.CLOSE);
                }
            }
            case APPEND ->
                addEvent(
                        edit.getAppend().getInode(),
                        ChangeEvent.Type.APPEND,
                        event -> event.setNewBlock(edit.getAppend().getMembersCount() == 0));
            case CLOSE -> addLengthEvent(edit.getClose().getInode(), ChangeEvent.Type.CLOSE);
            case FINISH_RECOVERY -> addLengthEvent(edit.getFinishRecovery().getInode(), ChangeEvent.Type.CLOSE);
            case CONCAT -> addLengthEvent(edit.getConcat().getInode(), ChangeEvent.Type.CLOSE);
            case TRUNCATE -> addLengthEvent(edit.getTruncate().getInode(), ChangeEvent.Type.TRUNCATE);
            case SET_ATTRIBUTES -> addAttributeEvents(edit.getSetAttributes());
            case SET_REPLICATION ->
                addEvent(
                        edit.getSetReplication().getInode(),
                        ChangeEvent.Type.SET_REPLICATION,
                        event -> event.setReplication(edit.getSetReplication().getReplication()));
            case UPDATE_XATTR -> {
                UpdateXAttrEdit update = edit.getUpdateXattr();
                addEvent(
                        update.getInode(),
                        update.getRemove() ? ChangeEvent.Type.REMOVE_XATTR : ChangeEvent.Type.SET_XATTR,
                        event -> event.setXattr(update.getAttribute()));
            }
            default -> {}
        }
        if (!gapWatchIds.isEmpty()) {
            feed.addGap(new IntArrayList(gapWatchIds));
            gapWatchIds.clear();
        }
    }

    /** Returns whether to record an event for {@code watchIds}. If not, they get a gap. */
    private boolean admitEvent(IntList watchIds) {
        if (editBytes > MAX_EDIT_BYTES) {
            gapWatchIds.addAll(watchIds);
            return false;
        }
        return !watchIds.isEmpty();
    }

    private void describeDelete(int inode) {
        IntList watchIds = findWatches(inode, true);
        if (admitEvent(watchIds)) {
            pendingEvents.add(new PendingEvent(watchIds, createEvent(inode, ChangeEvent.Type.DELETE)));
        }
    }

    private void describeRename(RenameEdit edit) {
        int inode = edit.getInode();
        byte[] newName = edit.getNewName().toByteArray();
        IntList sourceWatchIds = findWatches(inode, true);
        IntList targetWatchIds = findWatches(edit.getNewParent(), newName, true);
        if (sourceWatchIds.isEmpty() && targetWatchIds.isEmpty()) {
            return;
        }
        IntSet watchIds = new IntLinkedOpenHashSet(sourceWatchIds);
        watchIds.addAll(targetWatchIds);
        ChangeEvent.Builder event = createEvent(inode, ChangeEvent.Type.RENAME);
        event.setSourcePath(event.getPath()).setSourceAccess(event.getAccess());
        setPath(event, edit.getNewParent(), newName);
        if (!inodes.isDirectory(inode)) {
            event.setLength(inodes.getLength(inode)).setOpen(state.isOpenForWriting(inode));
        }
        pendingEvents.add(new PendingEvent(new IntArrayList(watchIds), event));
    }

    /** Returns the last inode of {@code path}. */
    private int addCreates(NewPath path, boolean overwrite) {
        int parent = path.getParent();
        for (ByteString name : path.getNamesList()) {
            int inode = tree.findChild(parent, name.toByteArray(), 0, name.size());
            addEvent(inode, ChangeEvent.Type.CREATE, event -> {
                setOwnership(event, inode).setPermission(inodes.getPermission(inode));
                if (!inodes.isDirectory(inode)) {
                    event.setReplication(inodes.getReplication(inode))
                            .setBlockSize(inodes.getBlockSize(inode))
                            .setOverwrite(overwrite);
                }
            });
            parent = inode;
        }
        return parent;
    }

    private void addLengthEvent(int file, ChangeEvent.Type type) {
        addEvent(file, type, event -> event.setLength(inodes.getLength(file)));
    }

    private void addAttributeEvents(SetAttributesEdit edit) {
        int inode = edit.getInode();
        if (edit.hasAcl()) {
            addEvent(
                    inode,
                    ChangeEvent.Type.SET_ACL,
                    event -> event.setPermission(edit.getPermission()).setAcl(edit.getAcl()));
        } else if (edit.hasPermission()) {
            addEvent(inode, ChangeEvent.Type.SET_PERMISSION, event -> event.setPermission(edit.getPermission()));
        }
        if (edit.hasOwner()) {
            addEvent(inode, ChangeEvent.Type.SET_OWNER, event -> setOwnership(event, inode));
        }
        // A negative access time is the age of a trash checkpoint, which no status shows.
        boolean setsAge = edit.getAccessTime() < 0 && state.getFileBlocks().isAtLeast(FeatureVersion.HIDDEN_TRASH_AGES);
        if (edit.hasModificationTime() || (edit.hasAccessTime() && !setsAge)) {
            addEvent(
                    inode,
                    ChangeEvent.Type.SET_TIMES,
                    event -> event.setModificationTime(edit.hasModificationTime() ? edit.getModificationTime() : -1)
                            .setAccessTime(edit.hasAccessTime() ? edit.getAccessTime() : -1));
        }
    }

    private ChangeEvent.Builder setOwnership(ChangeEvent.Builder event, int inode) {
        Ownership ownership = state.getOwnership(inode);
        return event.setOwner(ownership.owner()).setGroup(ownership.group());
    }

    private void addEvent(int inode, ChangeEvent.Type type, Consumer<ChangeEvent.Builder> details) {
        IntList watchIds = findWatches(inode, false);
        if (admitEvent(watchIds)) {
            ChangeEvent.Builder event = createEvent(inode, type);
            details.accept(event);
            feed.addEvent(watchIds, event);
        }
    }

    private IntList findWatches(int inode, boolean includesDescendants) {
        return findWatches(inode, null, includesDescendants);
    }

    /**
     * Returns the watches that a change of one path concerns. The path is that of {@code start}, or of its child {@code childName}.
     * Names are read only as far as a watched path shares them.
     */
    private IntList findWatches(int start, byte @Nullable [] childName, boolean includesDescendants) {
        IntList watchIds = new IntArrayList(0);
        if (!loadLineage(start)) {
            return watchIds;
        }
        int lastIndex = childName == null ? 0 : -1;
        WatchTree node = feed.getWatchTree();
        for (int index = lineage.size() - 1; node != null; index--) {
            if (node.getWatchId() != WatchTree.NO_WATCH) {
                watchIds.add(node.getWatchId());
            }
            if (index == lastIndex && includesDescendants) {
                node.collectDescendants(watchIds);
            }
            node = index == lastIndex || !node.hasChildren()
                    ? null
                    : node.findChild(new String(
                            index == 0 ? requireNonNull(childName) : inodes.getName(lineage.getInt(index - 1)), UTF_8));
        }
        return watchIds;
    }

    /** Returns whether a path leads to {@code inode}. */
    private boolean loadLineage(int inode) {
        lineage.clear();
        for (int current = inode; current != 0; current = inodes.getParent(current)) {
            lineage.add(current);
        }
        return lineage.topInt() == DirectoryTree.ROOT;
    }

    private ChangeEvent.Builder createEvent(int inode, ChangeEvent.Type type) {
        ChangeEvent.Builder event = ChangeEvent.newBuilder()
                .setType(type)
                .setTimeMillis(timeMillis)
                .setDirectory(inodes.isDirectory(inode));
        if (inode == DirectoryTree.ROOT) {
            return event.setPath("/");
        }
        setPath(event, inodes.getParent(inode), inodes.getName(inode));
        return event;
    }

    /** Sets the path and the access of the entry {@code name} in {@code directory}. */
    private void setPath(ChangeEvent.Builder event, int directory, byte[] name) {
        if (lastDirectory != null && lastDirectory.getInode() == inodes.getParent(directory)) {
            lastDirectory.moveToChild(directory);
        } else if (lastDirectory == null || lastDirectory.getInode() != directory) {
            loadLineage(directory);
            lastDirectory = new EventDirectory(state);
            for (int index = lineage.size() - 2; index >= 0; index--) {
                lastDirectory.moveToChild(lineage.getInt(index));
            }
        }
        lastDirectory.describeEntry(event, name);
        editBytes += event.getPath().length() + event.getAccess().getSerializedSize();
    }
}

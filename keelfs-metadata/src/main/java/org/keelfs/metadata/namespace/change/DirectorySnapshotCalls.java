package org.keelfs.metadata.namespace.change;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.keelfs.metadata.namespace.snapshot.SnapshotTrees.SNAPSHOT_DIRECTORY;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import org.keelfs.core.runtime.Clock;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.AllowSnapshots;
import org.keelfs.metadata.api.ClientRequest.CreateSnapshot;
import org.keelfs.metadata.api.ClientRequest.DeleteSnapshot;
import org.keelfs.metadata.api.ClientRequest.DisallowSnapshots;
import org.keelfs.metadata.api.ClientRequest.RenameSnapshot;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.Limits;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.access.Permissions;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.proto.DirectorySnapshotEdit;
import org.keelfs.metadata.namespace.proto.DirectorySnapshotEdit.Kind;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.snapshot.DirectorySnapshot;
import org.keelfs.metadata.namespace.snapshot.DirectorySnapshotState;
import org.keelfs.metadata.namespace.snapshot.DirectorySnapshots;
import org.keelfs.metadata.namespace.snapshot.SnapshotTrees;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.retry.CallOutcome;

/** A superuser allows snapshots of a directory. That directory's owner creates, renames and deletes them. */
public final class DirectorySnapshotCalls {
    private static final DateTimeFormatter DEFAULT_NAME_FORMAT =
            DateTimeFormatter.ofPattern("'s'uuuuMMdd-HHmmss.SSS").withZone(ZoneOffset.UTC);

    private final DirectoryTree tree;
    private final DirectorySnapshotState snapshotState;
    private final DirectorySnapshots snapshots;
    private final PathResolver resolver;
    private final Permissions permissions;
    private final EditWriter edits;
    private final Clock clock;

    public DirectorySnapshotCalls(CallSupport support, Clock clock) {
        this.tree = support.state().getTree();
        this.snapshotState = support.state().getSnapshots();
        this.snapshots = snapshotState.getCatalog();
        this.resolver = support.resolver();
        this.permissions = support.permissions();
        this.edits = support.edits();
        this.clock = clock;
    }

    public Done allowSnapshots(Call call, AllowSnapshots request) throws ClientException {
        int directory = resolveForSuperuser(call, request.path());
        int enclosingRoot = snapshots.findEnclosingRoot(directory);
        if (enclosingRoot == directory) {
            return Done.INSTANCE;
        }
        IntList nestedRoots = snapshots.findRootsWithin(directory);
        if (enclosingRoot != 0 || !nestedRoots.isEmpty()) {
            throw new ClientException(
                    ErrorKind.SNAPSHOT,
                    "Cannot allow snapshots of " + request.path() + ": they are allowed for "
                            + tree.getPath(enclosingRoot != 0 ? enclosingRoot : nestedRoots.getInt(0))
                            + ", and such directories cannot be nested");
        }
        if (tree.findChild(directory, SNAPSHOT_DIRECTORY.getBytes(UTF_8), 0, SNAPSHOT_DIRECTORY.length()) != 0) {
            throw new ClientException(
                    ErrorKind.SNAPSHOT,
                    "Cannot allow snapshots of " + request.path() + ": rename its entry " + SNAPSHOT_DIRECTORY
                            + " first");
        }
        checkCount("directories that allow snapshots", snapshots.getRootCount(), DirectorySnapshots.MAX_ROOT_COUNT);
        edits.appendCallEdit(call, wrapEdit(createEdit(Kind.ALLOW, directory)));
        return Done.INSTANCE;
    }

    public Done disallowSnapshots(Call call, DisallowSnapshots request) throws ClientException {
        int directory = resolveForSuperuser(call, request.path());
        if (!tree.getInodes().isSnapshotRoot(directory)) {
            return Done.INSTANCE;
        }
        if (!snapshots.getSnapshots(directory).isEmpty()) {
            throw new ClientException(
                    ErrorKind.SNAPSHOT, "Directory " + request.path() + " has snapshots; delete them first");
        }
        edits.appendCallEdit(call, wrapEdit(createEdit(Kind.DISALLOW, directory)));
        return Done.INSTANCE;
    }

    /** Returns the snapshot's path. */
    public String createSnapshot(Call call, CreateSnapshot request) throws ClientException {
        int root = resolveOwnedRoot(call, request.path());
        if (request.name().contains("/") || request.name().equals(SNAPSHOT_DIRECTORY)) {
            throw createInvalidNameError(request.name());
        }
        long creationMillis = clock.wallTimeMillis();
        return getSnapshotPath(
                request,
                edits.appendCallEdit(call, planCreate(root, getName(request, creationMillis), creationMillis)));
    }

    /** Returns the result of the call that had {@code outcome}. */
    public static String getSnapshotPath(CreateSnapshot request, CallOutcome outcome) {
        return SnapshotTrees.formatSnapshotPath(request.path(), getName(request, outcome.value()));
    }

    public Done renameSnapshot(Call call, RenameSnapshot request) throws ClientException {
        int root = resolveOwnedRoot(call, request.path());
        checkName(request.newName());
        DirectorySnapshot snapshot = snapshots.requireSnapshot(root, request.oldName(), request.path());
        if (!request.newName().equals(request.oldName())) {
            checkUnused(root, request.newName());
            edits.appendCallEdit(
                    call,
                    wrapEdit(createEdit(Kind.RENAME, root)
                            .setSnapshotId(snapshot.id())
                            .setName(request.newName())));
        }
        return Done.INSTANCE;
    }

    public Done deleteSnapshot(Call call, DeleteSnapshot request) throws ClientException {
        int root = resolveOwnedRoot(call, request.path());
        edits.appendCallEdit(call, planDelete(snapshots.requireSnapshot(root, request.name(), request.path())));
        return Done.INSTANCE;
    }

    /** Checks the name and the limits, and returns the edit that takes a snapshot of {@code root}. */
    public NamespaceEdit.Builder planCreate(int root, String name, long creationMillis) throws ClientException {
        checkName(name);
        checkUnused(root, name);
        if (TrashEmptier.isRemoved(tree, root)) {
            throw new ClientException(
                    ErrorKind.SNAPSHOT,
                    "Directory " + tree.getPath(root) + " is in a trash; move it out before you take a snapshot");
        }
        if (!snapshotState.hasCapacity()) {
            throw new ClientException(ErrorKind.SNAPSHOT, "The tables of snapshots are full; delete snapshots");
        }
        checkCount(
                "snapshots of one directory",
                snapshots.getSnapshots(root).size(),
                DirectorySnapshots.MAX_SNAPSHOTS_PER_ROOT);
        checkCount("snapshots", snapshots.getSnapshotCount(), DirectorySnapshots.MAX_SNAPSHOT_COUNT);
        checkCount("snapshots ever taken", snapshots.getLastId(), SnapshotTrees.LIVE_ID - 2);
        return wrapEdit(createEdit(Kind.CREATE, root).setName(name).setCreationMillis(creationMillis));
    }

    public static NamespaceEdit.Builder planDelete(DirectorySnapshot snapshot) {
        return wrapEdit(createEdit(Kind.DELETE, snapshot.root()).setSnapshotId(snapshot.id()));
    }

    private int resolveForSuperuser(Call call, String path) throws ClientException {
        if (!call.getUser().superuser()) {
            throw new ClientException(
                    ErrorKind.ACCESS_DENIED,
                    "Permission denied: user " + call.getUser().name()
                            + " is no superuser, and cannot allow or disallow snapshots");
        }
        return resolver.resolveDirectory(call.getUser(), path);
    }

    private int resolveOwnedRoot(Call call, String path) throws ClientException {
        permissions.checkOwner(call.getUser(), resolver.resolveInode(call.getUser(), path, 0));
        return resolver.resolveSnapshotRoot(call.getUser(), path, 0);
    }

    private static void checkName(String name) throws ClientException {
        if (name.contains("/")) {
            throw new ClientException(ErrorKind.INVALID_ARGUMENT, "The snapshot name " + name + " contains '/'");
        }
        if (name.isEmpty() || name.contains(":") || name.equals(".") || name.equals("..")) {
            throw createInvalidNameError(name);
        }
        PathResolver.checkNewNames(0, List.of(ByteString.copyFromUtf8(name)));
    }

    private static ClientException createInvalidNameError(String name) {
        return new ClientException(ErrorKind.INVALID_PATH, "No path can have the snapshot name '" + name + "'");
    }

    private void checkUnused(int root, String name) throws ClientException {
        if (snapshots.findSnapshot(root, name) != null) {
            throw new ClientException(
                    ErrorKind.SNAPSHOT, "Directory " + tree.getPath(root) + " already has a snapshot " + name);
        }
    }

    private void checkCount(String description, int count, int maxCount) throws ClientException {
        Limits.checkRange(ErrorKind.SNAPSHOT, "The number of " + description, count + 1L, 0, maxCount);
        if (!snapshots.hasFreeRow()) {
            throw new ClientException(ErrorKind.SNAPSHOT, "The table of snapshots is full");
        }
    }

    private static String getName(CreateSnapshot request, long creationMillis) {
        return request.name().isEmpty()
                ? DEFAULT_NAME_FORMAT.format(Instant.ofEpochMilli(creationMillis))
                : request.name();
    }

    private static DirectorySnapshotEdit.Builder createEdit(Kind kind, int root) {
        return DirectorySnapshotEdit.newBuilder().setKind(kind).setRoot(root);
    }

    private static NamespaceEdit.Builder wrapEdit(DirectorySnapshotEdit.Builder edit) {
        return NamespaceEdit.newBuilder().setSnapshot(edit);
    }
}

package org.keelfs.metadata.namespace.change;

import static org.keelfs.metadata.namespace.access.Permissions.WRITE;

import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.Mkdirs;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.NamespaceSettings;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.access.Permissions;
import org.keelfs.metadata.namespace.access.ResolvedPath;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.call.SubtreeCheck;
import org.keelfs.metadata.namespace.call.SubtreeChecks;
import org.keelfs.metadata.namespace.proto.DeleteEdit;
import org.keelfs.metadata.namespace.proto.MkdirsEdit;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.NewPath;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.namespace.tree.InodeTable;

/** Creates directories and deletes subtrees. */
public final class DirectoryCalls {
    /** A removed file loses the protection of its directories, and only Hadoop's shell asks for a private trash. */
    private static final int HOME_PERMISSION = 0700;

    private static final int HOME_DEPTH = 2;
    private static final Pattern TRASH_PATH = Pattern.compile(
            "/" + TrashEmptier.HOME_PARENT_NAME + "/[^/]+/" + Pattern.quote(TrashEmptier.TRASH_NAME) + "(/.*)?",
            Pattern.DOTALL);

    private final InodeTable inodes;
    private final PathResolver resolver;
    private final Permissions permissions;
    private final NewPaths newPaths;
    private final SubtreeChecks subtreeChecks;
    private final EditWriter edits;
    private final NamespaceState state;
    private final boolean trashEnabled;

    public DirectoryCalls(CallSupport support, SubtreeChecks subtreeChecks) {
        this.inodes = support.state().getInodes();
        this.resolver = support.resolver();
        this.permissions = support.permissions();
        this.newPaths = new NewPaths(support);
        this.state = support.state();
        this.trashEnabled =
                support.configuration().get(NamespaceSettings.TRASH_RETENTION).isPositive();
        this.subtreeChecks = subtreeChecks;
        this.edits = support.edits();
    }

    public boolean mkdirs(Call call, Mkdirs request) throws ClientException {
        PathResolver.checkPathLength(request.path());
        ResolvedPath path = resolver.resolveNewPath(call.getUser(), request.path());
        if (path.getInode() != 0) {
            if (!inodes.isDirectory(path.getInode())) {
                throw new ClientException(ErrorKind.FILE_ALREADY_EXISTS, "Path is not a directory: " + path.text());
            }
            return true;
        }
        boolean createsHome = request.createParent() && isTrashWithoutHome(call.getUser(), path);
        if (!createsHome) {
            permissions.checkAccess(call.getUser(), path.getExistingAncestor(), WRITE);
        } else if (path.deepestInode() == DirectoryTree.ROOT) {
            createHomeParent();
            return mkdirs(call, request);
        }
        if (!request.createParent()) {
            NewPaths.checkParentExists(path);
        }
        NewPath newPath = newPaths.planDirectory(call.getUser(), path, request);
        boolean createsTrash = isNewTrashInExistingHome(path);
        if (createsTrash && newPath.getNamesCount() == 1) {
            newPath = newPath.toBuilder().setPermission(HOME_PERMISSION).build();
        } else if (createsHome || createsTrash) {
            newPath = newPath.toBuilder().setAncestorPermission(HOME_PERMISSION).build();
        }
        edits.appendCallEdit(
                call,
                NamespaceEdit.newBuilder().setMkdirs(MkdirsEdit.newBuilder().setPath(newPath)));
        return true;
    }

    /** Returns null while the call is held. */
    @Nullable
    public Boolean delete(Call call, Delete request) throws ClientException {
        ResolvedPath path = resolver.resolvePath(call.getUser(), request.path());
        int inode = path.getInode();
        permissions.checkRemovable(call.getUser(), path);
        if (!subtreeChecks.checkSubtree(call, SubtreeCheck.Purpose.DELETE, inode)) {
            return null;
        }
        if (inode != 0 && !request.recursive() && inodes.isDirectory(inode) && inodes.getChildCount(inode) > 0) {
            throw new ClientException(ErrorKind.DIRECTORY_NOT_EMPTY, path.text() + " is not empty");
        }
        if (inode == 0 || inode == DirectoryTree.ROOT) {
            return false;
        }
        edits.appendCallEdit(
                call,
                NamespaceEdit.newBuilder().setDelete(DeleteEdit.newBuilder().setInode(inode)));
        return true;
    }

    /** With the trash on, the shell removes nothing for a user without a home directory. So that user may create it. */
    private boolean isTrashWithoutHome(User user, ResolvedPath path) {
        return trashEnabled
                && path.text().contains(TrashEmptier.TRASH_NAME)
                && !user.name().contains("/")
                && path.text()
                        .startsWith("/" + TrashEmptier.HOME_PARENT_NAME + "/" + user.name() + "/"
                                + TrashEmptier.TRASH_NAME + "/")
                && state.getTree().getDepth(path.deepestInode()) < HOME_DEPTH;
    }

    private boolean isNewTrashInExistingHome(ResolvedPath path) {
        return TRASH_PATH.matcher(path.text()).matches() && state.getTree().getDepth(path.deepestInode()) == HOME_DEPTH;
    }

    /** Creates {@code /user} for the root's owner. As the first user's private directory, it would lock the others out. */
    private void createHomeParent() throws ClientException {
        User owner = new User(state.getOwnership(DirectoryTree.ROOT).owner(), Set.of(), true);
        Mkdirs request = new Mkdirs("/" + TrashEmptier.HOME_PARENT_NAME, 0755, false);
        NewPath newPath = newPaths.planDirectory(owner, resolver.resolveNewPath(owner, request.path()), request);
        edits.appendServerEdit(
                NamespaceEdit.newBuilder().setMkdirs(MkdirsEdit.newBuilder().setPath(newPath)));
    }
}

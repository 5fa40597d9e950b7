package org.keelfs.metadata.namespace.change;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.OptionalInt;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.Create;
import org.keelfs.metadata.api.ClientRequest.Mkdirs;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.AclTable;
import org.keelfs.metadata.namespace.Limits;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.Ownership;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.access.ResolvedPath;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.proto.NewPath;
import org.keelfs.metadata.namespace.tree.InodeTable;

/** The checks that {@code mkdirs} and {@code create} share. */
public final class NewPaths {
    private static final int OWNER_WRITE_EXECUTE = 0300;
    private static final int OBJECT_UMASK = 022;

    private final NamespaceState state;
    private final InodeTable inodes;

    public NewPaths(CallSupport support) {
        this.state = support.state();
        this.inodes = state.getInodes();
    }

    public static void checkParentExists(ResolvedPath path) throws ClientException {
        if (path.getParent() == 0) {
            throw new ClientException(
                    ErrorKind.FILE_NOT_FOUND, "The parent directory of " + path.text() + " does not exist");
        }
    }

    /** Missing ancestors of a file get the mode of the closest existing one, and their owner can add to them. */
    public NewPath planFile(User user, ResolvedPath path, Create request) throws ClientException {
        int parent = path.getExistingAncestor();
        int ancestorMode = toAncestorMode(inodes.getPermission(parent));
        return planPath(
                user,
                path,
                getNewMode(parent, request.permission(), request.unmaskedPermission()),
                getNewMode(parent, ancestorMode, ancestorMode));
    }

    public NewPath planDirectory(User user, ResolvedPath path, Mkdirs request) throws ClientException {
        int parent = path.getExistingAncestor();
        return planPath(
                user,
                path,
                getNewMode(parent, request.permission(), request.unmaskedPermission()),
                getNewMode(parent, toAncestorMode(request.permission()), request.unmaskedPermission()));
    }

    /** Plans a file of {@code fileMode}, or without one a directory, for S3. Every new directory gets {@code directoryMode}. */
    public NewPath planObject(User user, ResolvedPath path, OptionalInt fileMode, int directoryMode)
            throws ClientException {
        int mode = fileMode.isEmpty()
                ? directoryMode
                : getNewMode(path.getExistingAncestor(), fileMode.getAsInt() & ~OBJECT_UMASK, fileMode.getAsInt());
        return planPath(user, path, mode, directoryMode);
    }

    private static int toAncestorMode(int mode) {
        return (mode & 0777) | OWNER_WRITE_EXECUTE;
    }

    /** A default ACL of {@code parent} replaces the client's umask. */
    private int getNewMode(int parent, int maskedMode, int unmaskedMode) {
        OptionalInt defaultMode = AclTable.findDefaultMode(state.getAcls().getAcl(parent));
        return (defaultMode.isPresent() ? unmaskedMode & (defaultMode.getAsInt() | ~0777) : maskedMode)
                & Limits.PERMISSION_MASK;
    }

    /** Describes the inodes that {@code path} needs: those that are missing, or a replacement for the existing one. */
    private NewPath planPath(User user, ResolvedPath path, int mode, int ancestorMode) throws ClientException {
        int parent = path.getExistingAncestor();
        List<ByteString> names = path.getInode() == 0
                ? path.missingNames()
                : List.of(ByteString.copyFrom(inodes.getName(path.getInode())));
        String owner = user.name();
        checkDepth(path);
        PathResolver.checkNewNames(parent, names);
        state.getOwnerships()
                .checkStorable(new Ownership(owner, state.getOwnership(parent).group()));
        checkInodeCapacity(path, names.size());
        state.getQuotas().checkGrowth(parent, path.missingNames().size(), 0, 0, 0);
        state.getAcls().checkInheritable(parent, owner);
        return NewPath.newBuilder()
                .addAllFileIds(inodes.peekFileIds(names.size()))
                .setParent(parent)
                .addAllNames(names)
                .setOwner(owner)
                .setPermission(mode)
                .setAncestorPermission(names.size() > 1 ? ancestorMode : 0)
                .build();
    }

    /** Returns the depth of {@code path}, which its text understates if it starts at a file id. Fails if that is too deep. */
    int checkDepth(ResolvedPath path) throws ClientException {
        int depth = state.getTree().getDepth(path.deepestInode())
                + path.missingNames().size();
        Limits.checkRange(ErrorKind.IO, "The depth of a path", depth, 0, Limits.MAX_PATH_DEPTH);
        return depth;
    }

    void checkInodeCapacity(ResolvedPath path, int inodeCount) throws ClientException {
        if (!inodes.hasInodeCapacity(inodeCount)) {
            throw new ClientException(ErrorKind.IO, "Cannot create " + path.text() + ": the inode table is full");
        }
    }
}

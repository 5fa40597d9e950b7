package org.keelfs.metadata.namespace.change;

import com.google.protobuf.ByteString;
import java.util.List;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.Limits;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.Ownership;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.access.ResolvedPath;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.proto.NewPath;
import org.keelfs.metadata.namespace.tree.InodeTable;

/** The checks that {@code mkdirs} and {@code create} share. */
public final class NewPaths {
    private static final int OWNER_WRITE_EXECUTE = 0300;

    private final NamespaceState state;
    private final InodeTable inodes;

    public NewPaths(NamespaceState state) {
        this.state = state;
        this.inodes = state.getInodes();
    }

    public static void checkParentExists(ResolvedPath path) throws ClientException {
        if (path.getParent() == 0) {
            throw new ClientException(
                    ErrorKind.FILE_NOT_FOUND, "The parent directory of " + path.text() + " does not exist");
        }
    }

    /**
     * Describes the inodes that {@code path} needs: those that are missing, or a replacement for the existing one.
     * Missing ancestors get {@code ancestorPermission}, and their owner can always add to them.
     */
    public NewPath planPath(User user, ResolvedPath path, int permission, int ancestorPermission)
            throws ClientException {
        int parent = path.getExistingAncestor();
        List<ByteString> names = path.getInode() == 0
                ? path.missingNames()
                : List.of(ByteString.copyFrom(inodes.getName(path.getInode())));
        checkDepth(path);
        PathResolver.checkNewNames(parent, names);
        state.getOwnerships()
                .checkStorable(
                        new Ownership(user.name(), state.getOwnership(parent).group()));
        checkInodeCapacity(path, names.size());
        return NewPath.newBuilder()
                .setParent(parent)
                .addAllNames(names)
                .setOwner(user.name())
                .setPermission(permission & Limits.PERMISSION_MASK)
                .setAncestorPermission(names.size() > 1 ? (ancestorPermission & 0777) | OWNER_WRITE_EXECUTE : 0)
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

package org.keelfs.metadata.namespace.change;

import static org.keelfs.metadata.namespace.access.Permissions.READ;
import static org.keelfs.metadata.namespace.access.Permissions.WRITE;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.Concat;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.Limits;
import org.keelfs.metadata.namespace.NamespaceSettings;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.TruncateMarkers;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.access.Permissions;
import org.keelfs.metadata.namespace.access.ResolvedPath;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.proto.ConcatEdit;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.tree.InodeTable;

/** Moves the blocks of closed files to the end of another in the same directory. */
public final class ConcatCalls {
    private final NamespaceState state;
    private final InodeTable inodes;
    private final PathResolver resolver;
    private final Permissions permissions;
    private final EditWriter edits;
    private final int maxBlockCount;

    public ConcatCalls(CallSupport support) {
        this.state = support.state();
        this.inodes = state.getInodes();
        this.resolver = support.resolver();
        this.permissions = support.permissions();
        this.edits = support.edits();
        this.maxBlockCount = support.configuration().get(NamespaceSettings.MAX_BLOCKS_PER_FILE);
    }

    public Done concat(Call call, Concat request) throws ClientException {
        Limits.checkRange(
                ErrorKind.ILLEGAL_ARGUMENT,
                "The number of sources",
                request.sourcePaths().size(),
                1,
                maxBlockCount);
        checkNotReserved(request.targetPath());
        int file = resolver.resolveFile(call.getUser(), request.targetPath(), WRITE);
        checkArgument(!state.isOpenForWriting(file), request.targetPath(), "is open for writing");
        IntSet sources = new IntLinkedOpenHashSet();
        long blockCount = inodes.getBlockCount(file);
        long addedBytes = 0;
        long attributeBytes = 0;
        for (String sourcePath : request.sourcePaths()) {
            int source = resolveSource(call.getUser(), sourcePath, file);
            sources.add(source);
            blockCount += inodes.getBlockCount(source);
            addedBytes += inodes.getLength(source) * (inodes.getReplication(file) - inodes.getReplication(source));
            attributeBytes += countAttributeBytes(source);
            Limits.checkRange(
                    ErrorKind.IO,
                    "The size of the attributes of the sources up to " + sourcePath,
                    attributeBytes,
                    0,
                    Limits.MAX_CONCAT_XATTR_BYTES);
        }
        checkArgument(sources.size() == request.sourcePaths().size(), request.targetPath(), "is given a source twice");
        Limits.checkRange(ErrorKind.IO, "The number of blocks in a file", blockCount, 0, maxBlockCount);
        state.getQuotas().checkFileGrowth(file, addedBytes);
        NamespaceEdit.Builder markerEdit =
                new TruncateMarkers(state).planVersion4Concat(sources.iterator().nextInt(), file);
        if (markerEdit != null) {
            edits.appendServerEdit(markerEdit);
        }
        edits.appendCallEdit(
                call,
                NamespaceEdit.newBuilder()
                        .setConcat(ConcatEdit.newBuilder().setInode(file).addAllSources(sources)));
        return Done.INSTANCE;
    }

    private long countAttributeBytes(int inode) {
        return inodes.getXAttrs(inode).stream()
                .mapToLong(attribute ->
                        attribute.getNameBytes().size() + attribute.getValue().size())
                .sum();
    }

    private int resolveSource(User user, String text, int file) throws ClientException {
        checkNotReserved(text);
        ResolvedPath path = resolver.resolveChildPath(user, text, inodes.getParent(file));
        permissions.checkAccess(user, path.getInode(), READ);
        permissions.checkRemovable(user, path);
        int source = resolver.requireFile(path);
        checkArgument(path.getParent() == inodes.getParent(file), text, "is not in the target's directory");
        checkArgument(source != file, text, "is the target");
        checkArgument(!state.isOpenForWriting(source), text, "is open for writing");
        checkArgument(inodes.getBlockCount(source) > 0, text, "is empty");
        checkArgument(
                inodes.getBlockSize(source) <= inodes.getBlockSize(file),
                text,
                "has a larger block size than the target");
        return source;
    }

    /** A file id expands to a path of any depth, so the size of the request would not bound the work of resolving it. */
    private static void checkNotReserved(String path) throws ClientException {
        if (path.startsWith(PathResolver.RESERVED_PATH + "/")) {
            throw new ClientException(
                    ErrorKind.IO, "Cannot concatenate: " + path + " is a reserved path; use the file's absolute path");
        }
    }

    private static void checkArgument(boolean condition, String path, String problem) throws ClientException {
        if (!condition) {
            throw new ClientException(ErrorKind.INVALID_ARGUMENT, "Cannot concatenate: " + path + " " + problem);
        }
    }
}

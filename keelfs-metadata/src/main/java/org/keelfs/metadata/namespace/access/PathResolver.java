package org.keelfs.metadata.namespace.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.Limits;
import org.keelfs.metadata.namespace.snapshot.SnapshotTrees;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.namespace.tree.InodeTable;

/** Validates paths and walks them down the tree. {@code /.reserved/.inodes/ID} names the inode with that file id. */
public final class PathResolver {
    public static final String RESERVED_PATH = "/.reserved";
    private static final ByteString RESERVED_NAME = ByteString.copyFromUtf8(".reserved");
    private static final ByteString SNAPSHOT_NAME = ByteString.copyFromUtf8(SnapshotTrees.SNAPSHOT_DIRECTORY);
    private static final Pattern FILE_ID_PATH = Pattern.compile("/\\.reserved/\\.inodes/([0-9]{1,19})(/.*)?");

    /** Hadoop's {@code Path} cannot represent names with a colon, and drops empty, dot and dot-dot names. */
    private static final List<String> INVALID_SUBSTRINGS = List.of(":", "//", "/./", "/../");

    private final DirectoryTree tree;
    private final InodeTable inodes;
    private final Permissions permissions;

    public PathResolver(DirectoryTree tree, Permissions permissions) {
        this.tree = tree;
        this.inodes = tree.getInodes();
        this.permissions = permissions;
    }

    /** Returns whether {@code text} is a file id with no name after it. */
    public static boolean isFileIdPath(String text) {
        if (!text.startsWith(RESERVED_PATH)) {
            return false;
        }
        Matcher matcher = FILE_ID_PATH.matcher(text);
        return matcher.matches() && matcher.group(2) == null;
    }

    /** Resolves a path that may not exist. It fails if an ancestor is a file or cannot be searched, and in a snapshot. */
    public ResolvedPath resolvePath(User user, String text) throws ClientException {
        ResolvedPath path = walkChangedPath(user, text);
        checkTraversable(user, path);
        return path;
    }

    /** Like {@link #resolvePath}, but repeats no access check for a child of {@code traversableDirectory}. */
    public ResolvedPath resolveChildPath(User user, String text, int traversableDirectory) throws ClientException {
        ResolvedPath path = walkPath(user, text, false);
        return path.getParent() == traversableDirectory ? path : resolvePath(user, text);
    }

    /** Fails if an ancestor is a file or cannot be searched. */
    public void checkTraversable(User user, ResolvedPath path) throws ClientException {
        checkSearchable(user, path);
        checkAncestorIsDirectory(path, ErrorKind.ACCESS_DENIED);
    }

    /** Resolves a path that a call may create, whose syntax is held to stricter rules. */
    public ResolvedPath resolveNewPath(User user, String text) throws ClientException {
        ResolvedPath path = walkChangedPath(user, text);
        String terminatedText = text.endsWith("/") ? text : text + "/";
        for (String substring : INVALID_SUBSTRINGS) {
            if (terminatedText.contains(substring)) {
                throw new ClientException(ErrorKind.INVALID_PATH, "Path " + text + " contains '" + substring + "'");
            }
        }
        checkSearchable(user, path);
        checkAncestorIsDirectory(path, ErrorKind.PARENT_NOT_DIRECTORY);
        return path;
    }

    /** Returns the file or directory at {@code text}, to which the user must have {@code access}. */
    public int resolveInode(User user, String text, int access) throws ClientException {
        int inode = requireInode(resolvePath(user, text));
        permissions.checkAccess(user, inode, access);
        return inode;
    }

    /** Returns the file at {@code text}, to which the user must have {@code access}. */
    public int resolveFile(User user, String text, int access) throws ClientException {
        ResolvedPath path = resolvePath(user, text);
        permissions.checkAccess(user, path.getInode(), access);
        return requireFile(path);
    }

    public int resolveDirectory(User user, String text) throws ClientException {
        int inode = resolveInode(user, text, 0);
        if (!inodes.isDirectory(inode)) {
            throw new ClientException(ErrorKind.NOT_DIRECTORY, "Path is not a directory: " + text);
        }
        return inode;
    }

    /** Returns the directory at {@code text}, which must allow snapshots, and to which the user must have {@code access}. */
    public int resolveSnapshotRoot(User user, String text, int access) throws ClientException {
        int directory = resolveDirectory(user, text);
        permissions.checkAccess(user, directory, access);
        if (!inodes.isSnapshotRoot(directory)) {
            throw createNoRootError(text);
        }
        return directory;
    }

    /** Fails if {@code path} is the {@code .snapshot} of a directory that does not allow snapshots. */
    public void checkSnapshotsAllowed(ResolvedPath path) throws ClientException {
        if (!path.isInSnapshots() && path.missingNames().equals(List.of(SNAPSHOT_NAME))) {
            throw createNoRootError(tree.getPath(path.deepestInode()));
        }
    }

    private static ClientException createNoRootError(String directoryPath) {
        return new ClientException(
                ErrorKind.SNAPSHOT,
                "Directory " + directoryPath
                        + " does not allow snapshots; a superuser can run 'hdfs dfsadmin -allowSnapshot'");
    }

    public int requireInode(ResolvedPath path) throws ClientException {
        if (path.getInode() == 0) {
            throw new ClientException(ErrorKind.FILE_NOT_FOUND, "File does not exist: " + path.text());
        }
        return path.getInode();
    }

    public int requireFile(ResolvedPath path) throws ClientException {
        if (inodes.isDirectory(requireInode(path))) {
            throw new ClientException(ErrorKind.FILE_NOT_FOUND, "Path is not a file: " + path.text());
        }
        return path.getInode();
    }

    /** Returns whether the live tree's {@code path} continues with the {@code .snapshot} of a directory that allows snapshots. */
    boolean entersSnapshots(ResolvedPath path) {
        return !path.missingNames().isEmpty()
                && inodes.isSnapshotRoot(path.deepestInode())
                && path.missingNames().getFirst().equals(SNAPSHOT_NAME);
    }

    private ResolvedPath walkChangedPath(User user, String text) throws ClientException {
        ResolvedPath path = walkPath(user, text);
        if (entersSnapshots(path)) {
            checkSearchable(user, path);
            throw new ClientException(
                    ErrorKind.SNAPSHOT_READ_ONLY, "Path " + text + " is in a snapshot, which is read-only");
        }
        return path;
    }

    /** Resolves {@code text} in the live tree, without failing on what it finds. */
    public ResolvedPath walkPath(User user, String text) throws ClientException {
        return walkPath(user, text, true);
    }

    private ResolvedPath walkPath(User user, String text, boolean checksAccess) throws ClientException {
        if (!text.startsWith("/")) {
            throw new ClientException(ErrorKind.INVALID_PATH, "Path '" + text + "' is not absolute");
        }
        byte[] bytes = (text.startsWith(RESERVED_PATH) ? expandFileId(text) : text).getBytes(UTF_8);
        int inode = DirectoryTree.ROOT;
        int parent = 0;
        int untraversableDirectory = 0;
        int start = skipSeparators(bytes, 0);
        while (start < bytes.length && inodes.isDirectory(inode)) {
            if (checksAccess
                    && untraversableDirectory == 0
                    && !permissions.hasAccess(user, inode, Permissions.EXECUTE)) {
                untraversableDirectory = inode;
            }
            int end = findSeparator(bytes, start);
            int child = tree.findChild(inode, bytes, start, end);
            if (child == 0) {
                break;
            }
            parent = inode;
            inode = child;
            start = skipSeparators(bytes, end);
        }
        return new ResolvedPath(text, inode, parent, splitNames(bytes, start), untraversableDirectory, null);
    }

    public void checkSearchable(User user, ResolvedPath path) throws ClientException {
        permissions.checkAccess(user, path.untraversableDirectory(), Permissions.EXECUTE);
    }

    boolean hasFileAncestor(ResolvedPath path) {
        return path.getInode() == 0 && !inodes.isDirectory(path.deepestInode());
    }

    /** The error names a path, so the caller checks search access first. */
    private void checkAncestorIsDirectory(ResolvedPath path, ErrorKind kind) throws ClientException {
        if (hasFileAncestor(path)) {
            String file = path.isInSnapshots() ? "an ancestor" : tree.getPath(path.deepestInode());
            throw new ClientException(kind, "Cannot resolve " + path.text() + ": " + file + " is not a directory");
        }
    }

    /** Fails if a path that a call may create is too long or too deep. */
    public static void checkPathLength(String text) throws ClientException {
        Limits.checkRange(ErrorKind.IO, "The length of a path", text.length(), 0, Limits.MAX_PATH_CHARACTERS);
        if (text.length() > Limits.MAX_PATH_DEPTH) {
            int depth = splitNames(text.getBytes(UTF_8), 0).size();
            Limits.checkRange(ErrorKind.IO, "The depth of a path", depth, 0, Limits.MAX_PATH_DEPTH);
        }
    }

    /** Fails unless {@code names} can be created below {@code directory}, each inside the one before. */
    public static void checkNewNames(int directory, List<ByteString> names) throws ClientException {
        for (ByteString name : names) {
            if (name.size() > InodeTable.MAX_NAME_BYTES) {
                throw new ClientException(
                        ErrorKind.NAME_TOO_LONG,
                        "Name " + name.toStringUtf8() + " has " + name.size() + " bytes; the limit is "
                                + InodeTable.MAX_NAME_BYTES);
            }
        }
        if (names.contains(SNAPSHOT_NAME)
                || (directory == DirectoryTree.ROOT && names.getFirst().equals(RESERVED_NAME))) {
            throw new ClientException(ErrorKind.INVALID_ARGUMENT, "The names .snapshot and /.reserved are reserved");
        }
    }

    /** Returns {@code text} with the path of the file id at its start, if some file has that id. It checks no access. */
    public String describePath(String text) {
        try {
            return text.startsWith(RESERVED_PATH) ? expandFileId(text) : text;
        } catch (ClientException _) {
            return text;
        }
    }

    private String expandFileId(String text) throws ClientException {
        Matcher matcher = FILE_ID_PATH.matcher(text);
        if (!matcher.matches()) {
            return text;
        }
        long fileId = Long.parseUnsignedLong(matcher.group(1));
        int inode = fileId < 0 ? 0 : tree.findLinkedInode(fileId);
        if (inode == 0) {
            throw new ClientException(ErrorKind.FILE_NOT_FOUND, "No file has the id in " + text);
        }
        return tree.getPath(inode) + text.substring(matcher.end(1));
    }

    private static List<ByteString> splitNames(byte[] bytes, int offset) {
        if (offset == bytes.length) {
            return List.of();
        }
        List<ByteString> names = new ArrayList<>(1);
        int start = skipSeparators(bytes, offset);
        while (start < bytes.length) {
            int end = findSeparator(bytes, start);
            names.add(ByteString.copyFrom(bytes, start, end - start));
            start = skipSeparators(bytes, end);
        }
        return names;
    }

    private static int skipSeparators(byte[] bytes, int offset) {
        int position = offset;
        while (position < bytes.length && bytes[position] == '/') {
            position++;
        }
        return position;
    }

    private static int findSeparator(byte[] bytes, int offset) {
        int position = offset;
        while (position < bytes.length && bytes[position] != '/') {
            position++;
        }
        return position;
    }
}

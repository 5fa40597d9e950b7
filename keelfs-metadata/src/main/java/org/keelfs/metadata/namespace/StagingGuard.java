package org.keelfs.metadata.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.namespace.proto.NamespaceEditOrBuilder;
import org.keelfs.metadata.namespace.proto.NewPath;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.namespace.tree.InodeTable;

/**
 * Keeps HDFS calls from making or changing the staging area of S3 uploads, whose contents the server deletes. Its name is reserved
 * in every directory, because a rename can make any directory a bucket's. A gateway needs only to create, write and delete files in
 * its user's staging directory. The rules are checked where edits are appended, so that no kind of call can omit them.
 */
public final class StagingGuard {
    public static final String STAGING_NAME = ".s3-uploads";

    private static final byte[] NAME_BYTES = STAGING_NAME.getBytes(UTF_8);
    private static final ByteString NAME_STRING = ByteString.copyFrom(NAME_BYTES);

    /** The levels below the staging root are a user, an upload and a part. */
    private static final int MAX_DEPTH = 3;

    private static final int USER_DEPTH = 1;
    private static final int NOT_STAGED = -1;

    private final DirectoryTree tree;
    private final InodeTable inodes;

    public StagingGuard(DirectoryTree tree) {
        this.tree = tree;
        inodes = tree.getInodes();
    }

    /** Returns whether listings omit the entry {@code name}, so that no recursive command reaches it. */
    public static boolean isStagingName(byte[] name) {
        return Arrays.equals(name, NAME_BYTES);
    }

    /** Returns the staging root in {@code directory} if its name sorts after {@code startAfter}, or 0. */
    public static int findStagingRoot(DirectoryTree tree, int directory, byte[] startAfter) {
        return Arrays.compare(startAfter, NAME_BYTES) < 0
                ? tree.findChild(directory, NAME_BYTES, 0, NAME_BYTES.length)
                : 0;
    }

    /** Fails if a client may not make {@code edit}. */
    public void checkEdit(NamespaceEditOrBuilder edit) throws ClientException {
        switch (edit.getChangeCase()) {
            case MKDIRS -> {
                checkNames(edit.getMkdirs().getPath());
                checkNotStaged(edit.getMkdirs().getPath().getParent());
            }
            case CREATE -> {
                NewPath path = edit.getCreate().getPath();
                checkNames(path);
                if (findDepth(path.getParent()) != USER_DEPTH || path.getNamesCount() > 1) {
                    checkNotStaged(path.getParent());
                }
            }
            case RENAME -> {
                checkName(edit.getRename().getNewName());
                checkNotStaged(edit.getRename().getInode());
                checkNotStaged(edit.getRename().getNewParent());
            }
            case APPEND -> checkNotStaged(edit.getAppend().getInode());
            case TRUNCATE -> checkNotStaged(edit.getTruncate().getInode());
            case CONCAT -> checkNotStaged(edit.getConcat().getInode());
            case SET_ATTRIBUTES -> checkNotStaged(edit.getSetAttributes().getInode());
            case SET_REPLICATION -> checkNotStaged(edit.getSetReplication().getInode());
            case UPDATE_XATTR -> checkNotStaged(edit.getUpdateXattr().getInode());
            default -> {}
        }
    }

    private static void checkNames(NewPath path) throws ClientException {
        for (ByteString name : path.getNamesList()) {
            checkName(name);
        }
    }

    private static void checkName(ByteString name) throws ClientException {
        if (name.equals(NAME_STRING)) {
            throw new ClientException(ErrorKind.INVALID_ARGUMENT, "The name " + STAGING_NAME + " is reserved");
        }
    }

    private void checkNotStaged(int inode) throws ClientException {
        if (findDepth(inode) != NOT_STAGED) {
            throw new ClientException(
                    ErrorKind.ACCESS_DENIED,
                    "Permission denied: " + tree.getPath(inode) + " holds S3 uploads, which HDFS calls cannot change");
        }
    }

    /** Returns how far {@code inode} is below a staging root, or {@link #NOT_STAGED}. */
    private int findDepth(int inode) {
        int ancestor = inode;
        for (int depth = 0; depth <= MAX_DEPTH && ancestor != DirectoryTree.ROOT && ancestor != 0; depth++) {
            if (inodes.hasName(ancestor, NAME_BYTES, 0, NAME_BYTES.length)) {
                return depth;
            }
            ancestor = inodes.getParent(ancestor);
        }
        return NOT_STAGED;
    }
}

package org.keelfs.metadata.namespace.call;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import java.util.List;
import org.keelfs.metadata.api.CallOrigin;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.namespace.InodeVersions;
import org.keelfs.metadata.namespace.proto.NamespaceEditOrBuilder;
import org.keelfs.metadata.namespace.tree.InodeTable;

/**
 * Refuses a gateway's edit unless its call states the version of the inodes that the edit would replace, remove or change. The gateway
 * learns that version from the refusal, and then checks that its own client still waits. So however long a call is delayed, it affects
 * nothing that was written after that check.
 */
final class TargetGuard {
    private final InodeTable inodes;
    private final InodeVersions versions;
    private final EditLog editLog;

    TargetGuard(InodeTable inodes, InodeVersions versions, EditLog editLog) {
        this.editLog = editLog;
        this.inodes = inodes;
        this.versions = versions;
    }

    void checkEdit(NamespaceEditOrBuilder edit, long expectedVersion) throws ClientException {
        if (expectedVersion == CallOrigin.ANY_TARGET_VERSION) {
            return;
        }
        long version = CallOrigin.NO_TARGET_VERSION;
        for (int inode : getTargets(edit)) {
            if (inode != 0) {
                version = addTarget(version, inode);
            }
        }
        if (version != expectedVersion) {
            throw new ClientException(ErrorKind.TARGET_CHANGED, Long.toString(version));
        }
    }

    /** Returns 0 for an absent target. The edits of an open file have none, because its lease protects it. */
    private static List<Integer> getTargets(NamespaceEditOrBuilder edit) {
        return switch (edit.getChangeCase()) {
            case CREATE -> List.of(edit.getCreate().getReplacedInode());
            case COMMIT_OBJECT -> List.of(edit.getCommitObject().getReplacedInode());
            case RENAME -> List.of(edit.getRename().getInode(), edit.getRename().getReplacedInode());
            case DELETE -> List.of(edit.getDelete().getInode());
            case CONCAT ->
                Lists.asList(
                        edit.getConcat().getInode(),
                        edit.getConcat().getSourcesList().toArray(Integer[]::new));
            case APPEND -> List.of(edit.getAppend().getInode());
            case TRUNCATE -> List.of(edit.getTruncate().getInode());
            case MARK_DIRECTORY -> List.of(edit.getMarkDirectory().getInode());
            case SNAPSHOT -> List.of(edit.getSnapshot().getRoot());
            case SET_ATTRIBUTES -> List.of(edit.getSetAttributes().getInode());
            case SET_REPLICATION -> List.of(edit.getSetReplication().getInode());
            case UPDATE_XATTR -> List.of(edit.getUpdateXattr().getInode());
            case SET_XATTRS -> List.of(edit.getSetXattrs().getInode());
            default -> List.of();
        };
    }

    /** Returns a negative hash. It includes the epoch, because an inode's version covers only that. */
    private long addTarget(long version, int inode) {
        return Hashing.murmur3_128()
                        .newHasher()
                        .putLong(version)
                        .putLong(editLog.getEpoch())
                        .putLong(inodes.getFileId(inode))
                        .putLong(versions.getSubtreeVersion(inode))
                        .hash()
                        .asLong()
                | Long.MIN_VALUE;
    }
}

package org.keelfs.metadata.namespace;

import com.google.protobuf.ByteString;
import org.keelfs.metadata.namespace.proto.NamespaceEditOrBuilder;
import org.keelfs.metadata.namespace.proto.NewPath;

/** Receives the inodes and directory entries that an edit changes, before the edit is applied. */
interface EditTargets {
    /** The edit changes the attributes, the blocks or the lease of {@code inode}. */
    void onChange(int inode);

    /** The edit removes {@code inode} from its directory. */
    void onUnlink(int inode);

    /** The edit adds the entry {@code name} to {@code directory}, or replaces that entry. */
    void onLink(int directory, ByteString name);

    /** The edit changes an inode that it does not name. */
    void onUnnamedChange();

    default void visitEdit(NamespaceEditOrBuilder edit) {
        switch (edit.getChangeCase()) {
            case MKDIRS -> visitPath(edit.getMkdirs().getPath());
            case CREATE -> visitPath(edit.getCreate().getPath());
            case DELETE -> onUnlink(edit.getDelete().getInode());
            case RENAME -> {
                onUnlink(edit.getRename().getInode());
                onLink(edit.getRename().getNewParent(), edit.getRename().getNewName());
            }
            case CONCAT -> {
                onChange(edit.getConcat().getInode());
                edit.getConcat().getSourcesList().forEach(this::onUnlink);
            }
            case START_UPLOAD ->
                edit.getStartUpload().getDirectoriesList().stream().limit(1).forEach(this::visitPath);
            case COMMIT_OBJECT -> {
                visitPath(edit.getCommitObject().getPath());
                edit.getCommitObject().getSourcesList().forEach(this::onUnlink);
                if (edit.getCommitObject().getUploadDirectory() != 0) {
                    onUnlink(edit.getCommitObject().getUploadDirectory());
                }
            }
            case COMPACT_OBJECT -> {
                onChange(edit.getCompactObject().getInode());
                onChange(edit.getCompactObject().getCopy());
                onUnlink(edit.getCompactObject().getCopy());
            }
            case POSTPONE_COMPACTION -> onChange(edit.getPostponeCompaction().getInode());
            case MARK_DIRECTORY -> onChange(edit.getMarkDirectory().getInode());
            case SNAPSHOT -> onChange(edit.getSnapshot().getRoot());
            case ADD_BLOCK -> onChange(edit.getAddBlock().getInode());
            case CLOSE -> onChange(edit.getClose().getInode());
            case ABANDON_BLOCK -> onChange(edit.getAbandonBlock().getInode());
            case FSYNC -> onChange(edit.getFsync().getInode());
            case ISSUE_GENERATION -> onChange(edit.getIssueGeneration().getInode());
            case UPDATE_PIPELINE -> onChange(edit.getUpdatePipeline().getInode());
            case APPEND -> onChange(edit.getAppend().getInode());
            case BEGIN_RECOVERY -> onChange(edit.getBeginRecovery().getInode());
            case FINISH_RECOVERY -> onChange(edit.getFinishRecovery().getInode());
            case TRUNCATE -> onChange(edit.getTruncate().getInode());
            case SET_ATTRIBUTES -> onChange(edit.getSetAttributes().getInode());
            case SET_REPLICATION -> onChange(edit.getSetReplication().getInode());
            case UPDATE_XATTR -> onChange(edit.getUpdateXattr().getInode());
            case SET_XATTRS -> onChange(edit.getSetXattrs().getInode());

            // These change only unlinked inodes, unused ownerships, blocks in no file, the retry cache and partial
            // opens.
            case RECLAIM, RELEASE_OWNERSHIPS, RESERVE_BLOCK, RELEASE_BLOCK, FENCE_CALL, PARTIAL_OPEN -> {}
            case ISSUE_TOKEN, RENEW_TOKEN, REMOVE_TOKENS, UPDATE_WATCHES, SET_SCHEDULE, INVOCATION -> {}
            case FORMAT, REPLACE_BLOCK, CHANGE_NOT_SET -> onUnnamedChange();
        }
    }

    private void visitPath(NewPath path) {
        if (path.getNamesCount() > 0) {
            onLink(path.getParent(), path.getNames(0));
        }
    }
}

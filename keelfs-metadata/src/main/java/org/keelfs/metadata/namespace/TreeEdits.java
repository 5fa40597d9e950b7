package org.keelfs.metadata.namespace;

import java.util.List;
import org.keelfs.metadata.api.Quota;
import org.keelfs.metadata.lease.LeaseTable;
import org.keelfs.metadata.namespace.proto.FormatEdit;
import org.keelfs.metadata.namespace.proto.NewPath;
import org.keelfs.metadata.namespace.proto.RenameEdit;
import org.keelfs.metadata.namespace.proto.SetAttributesEdit;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.namespace.tree.InodeTable;

/** Applies the edits that change the shape of the tree or the attributes of an inode. */
final class TreeEdits {
    private static final int ROOT_PERMISSION = 0755;

    /** The most inodes and blocks that one edit frees, apart from the rows of its last step. It is part of the log format: replay must free the same ones. */
    private static final int RECLAIM_STEP_COUNT = 512;

    private final DirectoryTree tree;
    private final InodeTable inodes;
    private final FileBlocks fileBlocks;
    private final OwnershipTable ownerships;
    private final LeaseTable leases;
    private final AclTable acls;
    private final QuotaTable quotas;
    private final SnapshotRetention retention;
    private AccessChangeListener accessChangeListener = AccessChangeListener.NONE;

    TreeEdits(
            DirectoryTree tree,
            FileBlocks fileBlocks,
            OwnershipTable ownerships,
            LeaseTable leases,
            AclTable acls,
            QuotaTable quotas,
            SnapshotRetention retention) {
        this.retention = retention;
        this.acls = acls;
        this.quotas = quotas;
        this.tree = tree;
        this.inodes = tree.getInodes();
        this.fileBlocks = fileBlocks;
        this.ownerships = ownerships;
        this.leases = leases;
    }

    void setAccessChangeListener(AccessChangeListener listener) {
        accessChangeListener = listener;
    }

    void format(FormatEdit edit, long timeMillis) {
        int ownershipId = ownerships.internOwnership(new Ownership(edit.getOwner(), edit.getGroup()));
        createInode(true, ownershipId, ROOT_PERMISSION, timeMillis);
    }

    /** Creates the inodes of {@code path}, and returns the last one. */
    int createPath(NewPath path, boolean endsInDirectory, long timeMillis) {
        int parent = path.getParent();
        String group = ownerships.getOwnership(inodes.getOwnershipId(parent)).group();
        int ownershipId = ownerships.internOwnership(new Ownership(path.getOwner(), group));
        for (int index = 0; index < path.getNamesCount(); index++) {
            boolean last = index == path.getNamesCount() - 1;
            int permission = last ? path.getPermission() : path.getAncestorPermission();
            if (path.getFileIdsCount() > 0) {
                inodes.selectNextFileId(path.getFileIds(index));
            }
            int inode = createInode(!last || endsInDirectory, ownershipId, permission, timeMillis);
            acls.inheritAcl(parent, inode);
            attachInode(inode, parent, path.getNames(index).toByteArray(), timeMillis);
            accessChangeListener.noteAccessChange(inode, 0);
            parent = inode;
        }
        return parent;
    }

    /** Unlinks {@code inode}, and frees it and its descendants as far as one slice reaches. */
    void deleteInode(int inode, long timeMillis) {
        subtractUsage(inode);
        discardInode(inode, timeMillis);
    }

    /** Like {@link #deleteInode}, but the caller updates the usage of the ancestors. */
    void discardInode(int inode, long timeMillis) {
        int earlierDiscarded = tree.getNextDiscarded();
        retention.prepareDelete(inode);
        detachInode(inode, timeMillis);
        tree.discardInode(inode);
        reclaimSlice(earlierDiscarded, false);
    }

    void rename(RenameEdit edit, long timeMillis) {
        if (edit.getReplacedInode() != 0) {
            deleteInode(edit.getReplacedInode(), timeMillis);
        }
        int oldParent = inodes.getParent(edit.getInode());
        subtractUsage(edit.getInode());
        detachInode(edit.getInode(), timeMillis);
        attachInode(edit.getInode(), edit.getNewParent(), edit.getNewName().toByteArray(), timeMillis);
        accessChangeListener.noteAccessChange(edit.getInode(), oldParent);
    }

    /** Frees discarded inodes and their blocks, until the slice is used up or {@code stopInode} is next. */
    void reclaimSlice(int stopInode, boolean inNameOrder) {
        ReclaimSteps steps = new ReclaimSteps(inodes, fileBlocks, RECLAIM_STEP_COUNT);
        while (!steps.isExhausted() && tree.getNextDiscarded() != stopInode && retention.canReclaim()) {
            steps.chargeSteps(1);
            int inode = tree.getNextDiscarded();
            if (retention.tryRetainDiscarded(inode, steps)) {
                continue;
            }
            acls.setAcl(inode, List.of());
            if (inodes.isDirectory(inode)) {
                quotas.setQuota(inode, Quota.NONE);
                if (inodes.getChildCount(inode) == 0) {
                    steps.chargeAttributes(inode);
                }
                tree.reclaimNextDiscarded(inNameOrder);
            } else if (inodes.getBlockCount(inode) > 0) {
                fileBlocks.deleteFirstBlock(inode);
            } else {
                leases.removeLease(inode);
                steps.chargeAttributes(inode);
                tree.reclaimNextDiscarded(inNameOrder);
            }
        }
    }

    /** Call it after {@code file} has been closed, which may be deleted and kept for a snapshot. */
    void finishClose(int file) {
        retention.updateDeletedFile(file);
    }

    void setAttributes(SetAttributesEdit edit) {
        int inode = edit.getInode();
        if (edit.hasAcl()) {
            acls.setAcl(inode, AclTable.decodeAcl(edit.getAcl()));
        }
        if (edit.hasQuota()) {
            quotas.setQuota(inode, QuotaTable.decodeQuota(edit.getQuota()));
        }
        if (edit.hasPermission()) {
            inodes.setPermission(inode, edit.getPermission());
            accessChangeListener.noteAccessChange(inode, 0);
        }
        if (edit.hasOwner()) {
            inodes.setOwnershipId(inode, ownerships.internOwnership(new Ownership(edit.getOwner(), edit.getGroup())));
            accessChangeListener.noteAccessChange(inode, 0);
        }
        if (edit.hasModificationTime()) {
            inodes.setModificationTime(inode, edit.getModificationTime());
        }
        if (edit.hasAccessTime()) {
            inodes.setAccessTime(inode, edit.getAccessTime());
        }
    }

    private int createInode(boolean directory, int ownershipId, int permission, long timeMillis) {
        int inode = tree.createInode(directory);
        inodes.setOwnershipId(inode, ownershipId);
        inodes.setPermission(inode, permission);
        inodes.setModificationTime(inode, timeMillis);
        inodes.setAccessTime(inode, directory ? 0 : timeMillis);
        return inode;
    }

    private void attachInode(int inode, int directory, byte[] name, long timeMillis) {
        tree.linkInode(inode, directory, name);
        retention.recordLink(inode);
        tree.addToAncestorUsage(inode, fileBlocks.getUsage(inode));
        inodes.advanceModificationTime(directory, timeMillis);
    }

    private void subtractUsage(int inode) {
        tree.addToAncestorUsage(inode, fileBlocks.getUsage(inode).negate());
    }

    private void detachInode(int inode, long timeMillis) {
        inodes.advanceModificationTime(inodes.getParent(inode), timeMillis);
        retention.prepareUnlink(inode);
        tree.unlinkInode(inode);
    }
}

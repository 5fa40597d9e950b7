package org.keelfs.metadata.namespace;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.AclEntry;
import org.keelfs.metadata.namespace.proto.CommitObjectEdit;
import org.keelfs.metadata.namespace.proto.CompactObjectEdit;
import org.keelfs.metadata.namespace.proto.MarkDirectoryEdit;
import org.keelfs.metadata.namespace.proto.NewPath;
import org.keelfs.metadata.namespace.proto.PostponeCompactionEdit;
import org.keelfs.metadata.namespace.proto.SetAttributesEdit;
import org.keelfs.metadata.namespace.proto.StartUploadEdit;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.namespace.tree.Usage;
import org.keelfs.metadata.s3.proto.ObjectAttributes;

/** Applies the edits of S3 uploads. */
final class ObjectEdits {
    private final DirectoryTree tree;
    private final InodeTable inodes;
    private final FileBlocks blocks;
    private final AclTable acls;
    private final TreeEdits treeEdits;
    private final StoredObjects objects;
    private final OwnershipTable ownerships;
    private final ImplicitDirectories implicitDirectories;

    ObjectEdits(
            DirectoryTree tree,
            FileBlocks blocks,
            AclTable acls,
            OwnershipTable ownerships,
            TreeEdits treeEdits,
            StoredObjects objects,
            ImplicitDirectories implicitDirectories) {
        this.ownerships = ownerships;
        this.implicitDirectories = implicitDirectories;
        this.tree = tree;
        this.inodes = tree.getInodes();
        this.blocks = blocks;
        this.acls = acls;
        this.treeEdits = treeEdits;
        this.objects = objects;
    }

    void startUpload(StartUploadEdit edit, long timeMillis) {
        int directory = 0;
        for (NewPath path : edit.getDirectoriesList()) {
            directory = treeEdits.createPath(path, true, timeMillis);
            acls.setAcl(directory, List.of());
        }
        if (edit.hasAttributes()) {
            storeDirectory(directory, edit.getAttributes(), /* hashesValues= */ false);
        }
    }

    void commitObject(CommitObjectEdit edit, long timeMillis) {
        boolean isFile = edit.getSourcesCount() > 0;
        int inode = edit.getReplacedInode() != 0
                ? replaceFile(edit, timeMillis)
                : treeEdits.createPath(edit.getPath(), !isFile, timeMillis);
        IntList newDirectories = new IntArrayList();
        for (int directory = isFile ? inodes.getParent(inode) : inode;
                directory != edit.getPath().getParent();
                directory = inodes.getParent(directory)) {
            newDirectories.add(directory);
        }
        if (edit.getInheritsAccess()) {
            List<AclEntry> acl = implicitDirectories.getNewAcl(edit.getPath().getParent());
            newDirectories.forEach(directory -> setAccess(directory, inodes.getPermission(directory), acl));
        }
        // The order decides which cells of the attribute table they take.
        for (int directory : newDirectories) {
            if (directory != inode) {
                storeDirectory(directory, null, edit.getInheritsAccess());
            }
        }
        if (isFile) {
            moveSources(edit.getSourcesList(), inode, timeMillis);
            objects.storeAttributes(inode, edit.getAttributes());
        } else {
            storeDirectory(inode, edit.getAttributes(), edit.getInheritsAccess());
        }
        if (edit.hasCompactionDelayMillis()) {
            objects.setCompactionTime(inode, Math.max(1, timeMillis + edit.getCompactionDelayMillis()));
        }
        if (edit.getUploadDirectory() != 0) {
            treeEdits.deleteInode(edit.getUploadDirectory(), timeMillis);
        }
    }

    void compactObject(CompactObjectEdit edit, long timeMillis) {
        int copy = edit.getCopy();
        tree.addToAncestorUsage(copy, blocks.getUsage(copy).negate());
        objects.keepAttributes(edit.getInode(), () -> blocks.replaceBlocks(copy, edit.getInode()));
        treeEdits.discardInode(copy, timeMillis);
    }

    void postponeCompaction(PostponeCompactionEdit edit) {
        objects.setCompactionTime(edit.getInode(), edit.getCompactionTime());
    }

    void markDirectory(MarkDirectoryEdit edit) {
        objects.storeValue(
                edit.getInode(),
                edit.hasAttributes() ? edit.getAttributes() : null,
                implicitDirectories.computeFingerprint(
                        edit.getInode(), edit.getHashesValues(), /* isDeletedKey= */ true));
    }

    private void storeDirectory(int directory, @Nullable ObjectAttributes attributes, boolean hashesValues) {
        objects.storeValue(
                directory,
                attributes,
                implicitDirectories.computeFingerprint(directory, hashesValues, /* isDeletedKey= */ false));
    }

    private void setAccess(int inode, int permission, List<AclEntry> acl) {
        treeEdits.setAttributes(SetAttributesEdit.newBuilder()
                .setInode(inode)
                .setPermission(permission)
                .setAcl(AclTable.encodeAcl(acl))
                .build());
    }

    /** An S3 request has no mode or umask, so the new file keeps the owner, group, mode and ACL of the replaced one. */
    private int replaceFile(CommitObjectEdit edit, long timeMillis) {
        int replaced = edit.getReplacedInode();
        int ownershipId = inodes.getOwnershipId(replaced);
        int permission = inodes.getPermission(replaced);
        List<AclEntry> acl = acls.getAcl(replaced);
        treeEdits.deleteInode(replaced, timeMillis);
        int file = treeEdits.createPath(edit.getPath(), /* endsInDirectory= */ false, timeMillis);
        inodes.setOwnershipId(file, ownershipId);
        ownerships.markUsed(ownershipId);
        setAccess(file, permission, acl);
        return file;
    }

    private void moveSources(List<Integer> sources, int file, long timeMillis) {
        Usage emptyUsage = blocks.getUsage(file);
        inodes.setReplication(file, inodes.getReplication(sources.getFirst()));
        for (int source : sources) {
            tree.addToAncestorUsage(source, blocks.getUsage(source).negate());
            inodes.setBlockSize(file, Math.max(inodes.getBlockSize(file), inodes.getBlockSize(source)));
            if (inodes.getBlockCount(source) > 0) {
                blocks.moveBlocks(source, file);
            }
            treeEdits.discardInode(source, timeMillis);
        }
        tree.addToAncestorUsage(file, blocks.getUsage(file).plus(emptyUsage.negate()));
    }
}

package org.keelfs.metadata.namespace;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import org.keelfs.metadata.lease.LeaseTable;
import org.keelfs.metadata.lease.proto.Lease;
import org.keelfs.metadata.namespace.proto.AbandonBlockEdit;
import org.keelfs.metadata.namespace.proto.AddBlockEdit;
import org.keelfs.metadata.namespace.proto.AppendEdit;
import org.keelfs.metadata.namespace.proto.BeginRecoveryEdit;
import org.keelfs.metadata.namespace.proto.CloseEdit;
import org.keelfs.metadata.namespace.proto.ConcatEdit;
import org.keelfs.metadata.namespace.proto.CreateEdit;
import org.keelfs.metadata.namespace.proto.FinishRecoveryEdit;
import org.keelfs.metadata.namespace.proto.FsyncEdit;
import org.keelfs.metadata.namespace.proto.IssueGenerationEdit;
import org.keelfs.metadata.namespace.proto.ReplaceBlockEdit;
import org.keelfs.metadata.namespace.proto.ReserveBlockEdit;
import org.keelfs.metadata.namespace.proto.SetReplicationEdit;
import org.keelfs.metadata.namespace.proto.TruncateEdit;
import org.keelfs.metadata.namespace.proto.UpdatePipelineEdit;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.namespace.tree.Usage;

/** Applies the edits that change a file's blocks or its lease. */
final class FileEdits {
    private final DirectoryTree tree;
    private final InodeTable inodes;
    private final FileBlocks blocks;
    private final LeaseTable leases;
    private final TreeEdits treeEdits;
    private final TruncateMarkers markers;

    FileEdits(DirectoryTree tree, FileBlocks blocks, LeaseTable leases, TreeEdits treeEdits) {
        this.tree = tree;
        this.inodes = tree.getInodes();
        this.blocks = blocks;
        this.leases = leases;
        this.treeEdits = treeEdits;
        this.markers = new TruncateMarkers(inodes, blocks);
    }

    /** Returns the new file. */
    int create(CreateEdit edit, long timeMillis) {
        if (edit.getReplacedInode() != 0) {
            treeEdits.deleteInode(edit.getReplacedInode(), timeMillis);
        }
        int file = treeEdits.createPath(edit.getPath(), false, timeMillis);
        inodes.setReplication(file, edit.getReplication());
        inodes.setBlockSize(file, edit.getBlockSize());
        leases.putLease(createLease(file, edit.getClientName(), edit.getClientHost())
                .setUser(edit.getLeaseUser())
                .build());
        return file;
    }

    void append(AppendEdit edit) {
        int file = edit.getInode();
        Lease.Builder lease = createLease(file, edit.getClientName(), edit.getClientHost())
                .setUser(edit.getLeaseUser())
                .setStreamId(edit.getStreamId());
        if (edit.getMembersCount() > 0) {
            changeFile(file, () -> blocks.reopenLastBlock(file, toArray(edit.getMembersList())));
            lease.setFirstWrittenBlockIndex(inodes.getBlockCount(file) - 1)
                    .setSavedBlockLength(blocks.getLength(blocks.getLastBlock(file)));
            if (edit.getIssuesStamp()) {
                lease.setAppendStamp(blocks.issueGeneration(blocks.getLastBlock(file)));
            }
        }
        leases.putLease(lease.build());
    }

    /** Returns the new block's id. */
    long addBlock(AddBlockEdit edit) {
        int file = edit.getInode();
        changeFile(file, () -> {
            blocks.closeOpenBlock(file, edit.getPreviousLength());
            blocks.appendOpenBlock(file, edit.getBlockId(), toArray(edit.getMembersList()));
        });
        Lease lease = getLease(file);
        int minReplicaCount = blocks.getMinReplicaCount(file);
        if (lease.getSavedBlockLength() != 0 || lease.getMinReplicaCount() != minReplicaCount) {
            leases.putLease(lease.toBuilder()
                    .setSavedBlockLength(0)
                    .setMinReplicaCount(minReplicaCount)
                    .build());
        }
        return blocks.getLastBlock(file);
    }

    void abandonBlock(AbandonBlockEdit edit) {
        changeFile(edit.getInode(), () -> blocks.closeOpenBlock(edit.getInode(), edit.getKeptLength()));
    }

    /** Returns the new stamp. */
    long issueGeneration(IssueGenerationEdit edit) {
        int file = edit.getInode();
        if (edit.getReopenedMembersCount() > 0) {
            changeFile(file, () -> blocks.reopenLastBlock(file, toArray(edit.getReopenedMembersList())));
        }
        return blocks.issueGeneration(blocks.getLastBlock(file));
    }

    void fsync(FsyncEdit edit) {
        changeFile(edit.getInode(), () -> blocks.setOpenBlockLength(edit.getInode(), edit.getLastLength()));
    }

    void updatePipeline(UpdatePipelineEdit edit) {
        commitPipeline(edit.getInode(), edit.getGeneration(), edit.getLastLength(), edit.getMembersList());
        leases.putLease(getLease(edit.getInode()).toBuilder()
                .setSavedBlockLength(edit.getLastLength())
                .build());
    }

    void close(CloseEdit edit, long timeMillis) {
        if (edit.getMayHaveDivergentReplicas()) {
            blocks.sealAtClose(edit.getInode());
            markers.recordLoss(edit.getInode());
        }
        closeFile(edit.getInode(), edit.getLastLength(), timeMillis);
    }

    /** Returns the generation stamp for the recovery. */
    long beginRecovery(BeginRecoveryEdit edit) {
        leases.putLease(
                getLease(edit.getInode()).toBuilder().setRecovering(true).build());
        return blocks.issueGeneration(blocks.getLastBlock(edit.getInode()));
    }

    void finishRecovery(FinishRecoveryEdit edit, long timeMillis) {
        if (edit.getLastLength() > 0) {
            commitPipeline(edit.getInode(), edit.getGeneration(), edit.getLastLength(), edit.getMembersList());
        }
        if (edit.getPinsStamp()) {
            blocks.pinStamp(edit.getInode());
        }
        if (edit.getPinsStamp() || edit.getLossAccepted()) {
            markers.recordLoss(edit.getInode());
        }
        closeFile(edit.getInode(), edit.getLastLength(), timeMillis);
    }

    /** Returns the reserved block's id. */
    long reserveBlock(ReserveBlockEdit edit) {
        return blocks.reserveBlock(edit.getInode(), edit.getBlockId(), toArray(edit.getMembersList()));
    }

    void truncate(TruncateEdit edit, long timeMillis) {
        int file = edit.getInode();
        if (edit.getReservedBlockId() != 0) {
            updateUsage(
                    file,
                    () -> blocks.truncateWithCopy(
                            file, edit.getNewLength(), edit.getReservedBlockId(), toArray(edit.getMembersList())));
        } else {
            updateUsage(file, () -> blocks.truncateFile(file, edit.getNewLength()));
            if (blocks.supportsSeals()) {
                markers.advanceMarker(file);
            }
        }
        inodes.setModificationTime(file, timeMillis);
    }

    void replaceBlock(ReplaceBlockEdit edit) {
        blocks.replaceBlock(edit.getBlockId(), edit.getReservedBlockId(), toArray(edit.getMembersList()));
    }

    void concat(ConcatEdit edit, long timeMillis) {
        int file = edit.getInode();
        Usage oldUsage = blocks.getUsage(file);
        for (int source : edit.getSourcesList()) {
            if (source == file) {
                throw new IllegalArgumentException("inode " + file + " is both the target and a source of a concat");
            }
            oldUsage = oldUsage.plus(blocks.getUsage(source));
            markers.prepareMove(source, file);
            blocks.moveBlocks(source, file);
            treeEdits.discardInode(source, timeMillis);
        }
        // All of the files are in one directory, so one pass over the ancestors covers them.
        tree.addToAncestorUsage(file, blocks.getUsage(file).plus(oldUsage.negate()));
        inodes.setModificationTime(file, timeMillis);
    }

    void setReplication(SetReplicationEdit edit) {
        int file = edit.getInode();
        changeFile(file, () -> blocks.setReplication(file, edit.getReplication()));
        Lease lease = leases.findLease(file);
        int minReplicaCount = blocks.getMinReplicaCount(file);
        if (lease != null && lease.getMinReplicaCount() > minReplicaCount) {
            leases.putLease(lease.toBuilder()
                    .setMinReplicaCount(Math.min(lease.getMinReplicaCount(), blocks.getOpenBlockMinReplicaCount(file)))
                    .setLowestMinReplicaCount(minReplicaCount)
                    .build());
        }
    }

    private void commitPipeline(int file, long generation, long length, List<Integer> members) {
        changeFile(file, () -> blocks.commitPipeline(file, generation, length, toArray(members)));
    }

    private void closeFile(int file, long lastLength, long timeMillis) {
        changeFile(file, () -> blocks.closeOpenBlock(file, lastLength));
        leases.removeLease(file);
        inodes.setModificationTime(file, timeMillis);
        treeEdits.finishClose(file);
    }

    /** Like {@link #updateUsage}, and advances the marker if {@code change} shortens the file. */
    private void changeFile(int file, Runnable change) {
        long oldLength = inodes.getLength(file);
        updateUsage(file, change);
        if (inodes.getLength(file) < oldLength) {
            markers.recordLoss(file);
        }
    }

    /** Runs {@code change}, and adds its effect on the file's size to the totals of the file's ancestors. */
    private void updateUsage(int file, Runnable change) {
        Usage before = blocks.getUsage(file);
        change.run();
        Usage delta = blocks.getUsage(file).plus(before.negate());
        if (!delta.equals(Usage.ZERO)) {
            tree.addToAncestorUsage(file, delta);
        }
    }

    private Lease.Builder createLease(int file, String clientName, String clientHost) {
        return Lease.newBuilder()
                .setInode(file)
                .setClientName(clientName)
                .setClientHost(clientHost)
                .setFirstWrittenBlockIndex(inodes.getBlockCount(file))
                .setMinReplicaCount(blocks.getMinReplicaCount(file))
                .setLowestMinReplicaCount(blocks.getMinReplicaCount(file));
    }

    private Lease getLease(int file) {
        return requireNonNull(leases.findLease(file), "the edited file has no lease");
    }

    private static int[] toArray(List<Integer> nodeIndexes) {
        int[] array = new int[nodeIndexes.size()];
        Arrays.setAll(array, nodeIndexes::get);
        return array;
    }
}

package org.keelfs.metadata.namespace.object;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.keelfs.core.runtime.Clock;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.CommitCompaction;
import org.keelfs.metadata.api.ClientRequest.FindCompaction;
import org.keelfs.metadata.api.ClientRequest.StartCompaction;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.block.BlockTable;
import org.keelfs.metadata.namespace.FileBlocks;
import org.keelfs.metadata.namespace.NamespaceSettings;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.StoredObjects;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.change.XAttrCalls;
import org.keelfs.metadata.namespace.proto.CompactObjectEdit;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.s3.proto.CommitCompactionRequest;
import org.keelfs.metadata.s3.proto.CompactionJob;

/**
 * Offers objects with small parts to gateways, and gives such an object the blocks of the copy that a gateway has written. The
 * copy's name is the object's file id, so its lease keeps other gateways from the same work, also across failovers.
 */
public final class Compactions {
    /** Copies are staged as if the root were a bucket, so that they count towards no bucket's quota. */
    static final String STAGING_PARENT = "/";

    /** Bounds one call's search, in inodes. One that has several blocks costs more, because its attributes are read. */
    private static final int MAX_SEARCH_COST = 32_768;

    private static final int CANDIDATE_COST = 16;
    private static final int MAX_OFFER_COUNT = 10_000;

    private record Offer(long timeNanos, long intervalNanos) {}

    private final CallSupport support;
    private final NamespaceState state;
    private final InodeTable inodes;
    private final FileBlocks blocks;
    private final StoredObjects objects;
    private final ObjectPaths paths;
    private final ObjectChanges changes;
    private final Clock clock;
    private final Supplier<Duration> firstInterval;

    /** The interval between the offers of a file doubles, so that one whose copy keeps failing costs little. */
    private final SequencedMap<Long, Offer> offersByFileId = new LinkedHashMap<>();

    private int lastVisitedInode;

    public Compactions(CallSupport support, ObjectChanges changes, Clock clock) {
        this.support = support;
        this.changes = changes;
        this.clock = clock;
        state = support.state();
        inodes = state.getInodes();
        blocks = state.getFileBlocks();
        objects = state.getStoredObjects();
        paths = new ObjectPaths(support);
        firstInterval = support.configuration().watch(NamespaceSettings.LEASE_SOFT_LIMIT);
    }

    /** Returns whether a rewrite would at least halve the number of a file's blocks. */
    static boolean isFragmented(long length, long blockCount, long blockSize) {
        return blockCount > 1 && blockCount >= 2 * Math.ceilDiv(length, blockSize);
    }

    /** Continues the search through the inode table. The result has no object if this slice has found none. */
    public CompactionJob findJob(Call call, FindCompaction find) throws ClientException {
        GatewayChecks.checkGateway(support, call);
        if (!isEnabled() || support.cluster().replicas().findSafeModeReason() != null) {
            return CompactionJob.getDefaultInstance();
        }
        int highestInode = inodes.getHighestInode();
        for (int visitCount = 0, cost = 0; visitCount < highestInode && cost < MAX_SEARCH_COST; visitCount++, cost++) {
            int inode = lastVisitedInode < highestInode ? lastVisitedInode + 1 : 1;
            lastVisitedInode = inode;
            if (!inodes.isAllocated(inode) || inodes.isDirectory(inode) || !isFragmented(inode)) {
                continue;
            }
            cost += CANDIDATE_COST;
            if (isCompactable(inode)
                    && support.cluster().placement().getWritableNodeCount() >= getRequiredReplicaCount(inode)
                    && tryOffer(inodes.getFileId(inode))) {
                return CompactionJob.newBuilder()
                        .setObject(paths.createStatus(inode, ""))
                        .setReplication(inodes.getReplication(inode))
                        .setBlockSize(inodes.getBlockSize(inode))
                        .setCopyPath(ObjectPaths.getStagingPath(call.getUser(), STAGING_PARENT) + "/"
                                + formatCopyName(inode))
                        .build();
            }
        }
        return CompactionJob.getDefaultInstance();
    }

    /** Creates the directory for the caller's copies. */
    public Done startCompaction(Call call, StartCompaction start) throws ClientException {
        GatewayChecks.checkGateway(support, call);
        if (!isEnabled()) {
            throw new ClientException(ErrorKind.BUCKET_NOT_FOUND, "The cluster has no bucket");
        }
        changes.createStagingDirectory(call, STAGING_PARENT);
        return Done.INSTANCE;
    }

    public Done commitCompaction(Call call, CommitCompaction commit) throws ClientException {
        GatewayChecks.checkGateway(support, call);
        CommitCompactionRequest request = commit.request();
        int file = inodes.findInode(request.getFileId());
        if (file == 0
                || inodes.isDirectory(file)
                || !isCompactable(file)
                || !objects.getAttributes(file).getEtag().equals(request.getEtag())) {
            throw new ClientException(
                    ErrorKind.PRECONDITION_FAILED,
                    "The file " + request.getFileId()
                            + " was opened, changed, deleted or put in a snapshot during its compaction");
        }
        int copy = resolveCopy(call, file, request.getCopyFileId());
        XAttrCalls.checkCapacity(inodes, file);
        int requiredCount = getRequiredReplicaCount(file);
        for (long blockId = blocks.getFirstBlock(copy);
                blockId != BlockTable.NO_BLOCK;
                blockId = blocks.getNextBlock(blockId)) {
            if (countReplicas(blockId) < requiredCount) {
                throw new ClientException(
                        ErrorKind.RETRIABLE, "Block " + blockId + " has fewer than " + requiredCount + " replicas");
            }
        }
        support.edits()
                .appendCallEdit(
                        call,
                        NamespaceEdit.newBuilder()
                                .setCompactObject(CompactObjectEdit.newBuilder()
                                        .setInode(file)
                                        .setCopy(copy)));
        offersByFileId.remove(request.getFileId());
        return Done.INSTANCE;
    }

    /** No bucket exists below the feature version of these edits. */
    private boolean isEnabled() {
        return state.getS3Registry().getBucketCount() > 0;
    }

    private boolean isFragmented(int file) {
        return isFragmented(inodes.getLength(file), inodes.getBlockCount(file), inodes.getBlockSize(file));
    }

    /** A snapshot would keep the old blocks, so the rewrite of its file would only add blocks. */
    private boolean isCompactable(int file) {
        long compactionTime = objects.getCompactionTime(file);
        return compactionTime != 0
                && compactionTime <= support.servingClock().getEarliestWallMillis()
                && !state.isOpenForWriting(file)
                && state.getTree().findLinkedInode(inodes.getFileId(file)) != 0
                && !state.isInSnapshot(file);
    }

    private boolean tryOffer(long fileId) {
        Offer last = offersByFileId.get(fileId);
        long nowNanos = clock.nowNanos();
        if (last != null && nowNanos - last.timeNanos() < last.intervalNanos()) {
            return false;
        }
        offersByFileId.putLast(
                fileId, new Offer(nowNanos, last == null ? firstInterval.get().toNanos() : 2 * last.intervalNanos()));
        if (offersByFileId.size() > MAX_OFFER_COUNT) {
            offersByFileId.pollFirstEntry();
        }
        return true;
    }

    /** A compaction must not trade saved replicas for fewer. */
    private int getRequiredReplicaCount(int file) {
        return Math.clamp(
                countReplicas(blocks.getFirstBlock(file)),
                blocks.getMinReplicaCount(file),
                inodes.getReplication(file));
    }

    private int countReplicas(long blockId) {
        return support.cluster().replicas().getCurrentNodes(blockId).length;
    }

    private int resolveCopy(Call call, int file, long copyFileId) throws ClientException {
        int directory = paths.findStagingDirectory(call.getUser(), STAGING_PARENT);
        int copy = inodes.findInode(copyFileId);
        if (copy == 0
                || directory == 0
                || inodes.getParent(copy) != directory
                || inodes.isDirectory(copy)
                || !new String(inodes.getName(copy), UTF_8).equals(formatCopyName(file))
                || inodes.countXAttrs(copy) > 0
                || state.isOpenForWriting(copy)
                || inodes.getLength(copy) != inodes.getLength(file)
                || inodes.getBlockSize(copy) != inodes.getBlockSize(file)
                || inodes.getReplication(copy) != inodes.getReplication(file)) {
            throw new ClientException(
                    ErrorKind.INVALID_PART,
                    "The file " + copyFileId + " is no closed copy with the length, block size and replication of file "
                            + inodes.getFileId(file));
        }
        return copy;
    }

    private String formatCopyName(int file) {
        return Long.toUnsignedString(inodes.getFileId(file)) + ".compaction";
    }
}

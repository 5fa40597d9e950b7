package org.keelfs.metadata.namespace.write;

import static java.util.Objects.requireNonNullElseGet;
import static org.keelfs.metadata.namespace.access.Permissions.WRITE;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest.RecoverLease;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.lease.LeaseRenewals;
import org.keelfs.metadata.lease.LeaseTable;
import org.keelfs.metadata.lease.proto.Lease;
import org.keelfs.metadata.namespace.FileBlocks;
import org.keelfs.metadata.namespace.NamespaceSettings;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.access.Permissions;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.cluster.StorageCluster;
import org.keelfs.metadata.namespace.proto.AbandonBlockEdit;
import org.keelfs.metadata.namespace.proto.BeginRecoveryEdit;
import org.keelfs.metadata.namespace.proto.CloseEdit;
import org.keelfs.metadata.namespace.proto.FinishRecoveryEdit;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.recovery.RecoveryOutcome;
import org.keelfs.metadata.recovery.RecoveryRequest;
import org.keelfs.metadata.retry.CallOutcome;
import org.keelfs.metadata.table.RowBudget;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Enforces leases, and closes the files of writers that have lost theirs. The record that begins a recovery fences the
 * writer for good, so a close and a recovery never both succeed, and a later active server carries the recovery on.
 */
public final class LeaseManager {
    private static final Logger LOG = LoggerFactory.getLogger(LeaseManager.class);

    /** Bounds the work of one check when many leases expire together. */
    private static final int MAX_RECOVERIES_PER_CHECK = 500;

    /** A million leases are checked in about 4 minutes. */
    private static final int MAX_LEASES_PER_CHECK = 4096;

    private final NamespaceState state;
    private final DirectoryTree tree;
    private final FileBlocks blocks;
    private final LeaseTable leases;
    private final LeaseRenewals renewals;
    private final IdleBlockMonitor idleBlocks;
    private final StorageCluster cluster;
    private final PathResolver resolver;
    private final Permissions permissions;
    private final EditWriter edits;

    /** The blocks with a running recovery attempt, which a new one must not replace, or a slow one would never end. */
    private final LongSet recoveringBlockIds = new LongLinkedOpenHashSet();

    /** The blocks that have had an attempt, until they are closed or deleted, which can happen between two attempts. */
    private final LongSet attemptedBlockIds = new LongLinkedOpenHashSet();

    /** What remains of the running check, and the leases that it has found so far. */
    private Iterator<Runnable> checkSteps = Collections.emptyIterator();

    private List<Lease> dueLeases = new ArrayList<>();
    private int firstDueIndex;
    private int lastCheckedInode;

    public LeaseManager(CallSupport support, Clock clock) {
        this.state = support.state();
        this.tree = support.state().getTree();
        this.blocks = support.state().getFileBlocks();
        this.leases = support.state().getLeases();
        this.renewals = new LeaseRenewals(
                leases,
                clock,
                support.configuration().watch(NamespaceSettings.LEASE_SOFT_LIMIT),
                support.configuration().watch(NamespaceSettings.LEASE_HARD_LIMIT));
        this.cluster = support.cluster();
        this.idleBlocks = new IdleBlockMonitor(blocks, cluster, renewals, clock);
        this.resolver = support.resolver();
        this.permissions = support.permissions();
        this.edits = support.edits();
    }

    public Done renewLeases(String clientName) {
        renewals.renewLeases(clientName);
        return Done.INSTANCE;
    }

    public LeaseRenewals getRenewals() {
        return renewals;
    }

    /** Returns the inode that a writer's call names, or 0. A file id outlasts renames; old clients send only a path. */
    int findWrittenInode(User user, String path, long fileId) throws ClientException {
        if (StreamIds.isStreamId(fileId)) {
            return StreamIds.findLinkedInode(tree, fileId);
        }
        return fileId != 0
                ? tree.findLinkedInode(fileId)
                : resolver.resolvePath(user, path).getInode();
    }

    /**
     * Returns the lease on {@code inode}, which must be that of the user's client and not be under recovery. A caller can
     * state any file id, so the errors name no path.
     */
    Lease requireLease(User user, int inode, String clientName) throws ClientException {
        if (inode == 0) {
            throw new ClientException(
                    ErrorKind.FILE_NOT_FOUND,
                    "File does not exist: the file that " + clientName + " writes was deleted");
        }
        Lease lease = leases.findLease(inode);
        if (lease == null || lease.getRecovering() || !lease.getClientName().equals(clientName)) {
            throw new ClientException(
                    ErrorKind.LEASE_EXPIRED,
                    clientName + " does not hold the lease on file "
                            + tree.getInodes().getFileId(inode));
        }
        if (!lease.getUser().equals(user.getAccountingKey())) {
            throw new ClientException(
                    ErrorKind.ACCESS_DENIED,
                    "Permission denied: the lease of " + clientName + " does not belong to user " + user.name());
        }
        return lease;
    }

    /** Like {@link #requireLease}, and refuses the client's other streams, unless their calls have {@code fileId} 0. */
    Lease requireStreamLease(User user, int inode, String clientName, long fileId) throws ClientException {
        Lease lease = leases.findLease(inode);
        long leaseStreamId = lease == null ? 0 : lease.getStreamId();
        if (inode != 0 && fileId != 0 && (StreamIds.isStreamId(fileId) ? fileId : 0) != leaseStreamId) {
            throw new ClientException(
                    ErrorKind.LEASE_EXPIRED,
                    "Stream " + fileId + " of " + clientName + " does not hold the lease on its file");
        }
        return requireLease(user, inode, clientName);
    }

    /** Returns whether the closed last block of {@code file} is that of an unused append. A new block resets the lease's saved length. */
    boolean hasIdleAppend(int file) {
        Lease lease = leases.findLease(file);
        return lease != null
                && !lease.getRestored()
                && lease.getSavedBlockLength() == blocks.getLength(blocks.getLastBlock(file));
    }

    /** Fails if {@code file} is open, after starting to take it from a writer that is past the soft limit. */
    void ensureClosed(int file, String clientName) throws ClientException {
        Lease lease = leases.findLease(file);
        if (lease == null) {
            return;
        }
        if (!lease.getRecovering() && (lease.getClientName().equals(clientName) || !renewals.isPastSoftLimit(lease))) {
            throw new ClientException(
                    ErrorKind.ALREADY_BEING_CREATED,
                    tree.getPath(file) + " is being written by " + lease.getClientName() + " on "
                            + lease.getClientHost());
        }
        if (!recoverFile(lease, edits::appendServerEdit)) {
            throw new ClientException(
                    ErrorKind.RECOVERY_IN_PROGRESS,
                    "The lease on " + tree.getPath(file) + " is being recovered; try again");
        }
    }

    public boolean recoverLease(Call call, RecoverLease request) throws ClientException {
        int file = resolver.resolveFile(call.getUser(), request.path(), 0);
        Lease lease = leases.findLease(file);
        if (lease == null) {
            return true;
        }
        permissions.checkAccess(call.getUser(), file, WRITE);
        return recoverFile(lease, edit -> edits.appendCallEdit(call, edit));
    }

    /**
     * Runs a slice of the check that recovers expired leases, and restarts recoveries that failed or that an earlier active server began.
     * Returns whether the check has ended.
     */
    public boolean checkLeases() {
        if (!checkSteps.hasNext()) {
            checkSteps = Iterators.concat(
                    createSteps(attemptedBlockIds.toLongArray(), this::cancelIfClosed),
                    createSteps(idleBlocks.getBlockIds(), idleBlocks::removeIfClosed),
                    createSteps(leases.getRecoveringInodes(), this::addIfRecovering));
        }
        try (RowBudget budget = RowBudget.openSlice()) {
            while (checkSteps.hasNext()) {
                if (budget.isExhausted()) {
                    return false;
                }
                checkSteps.next().run();
            }
        }
        findExpiredLeases().forEach(this::addIfDue);
        recoverDueLeases();
        return true;
    }

    private static Iterator<Runnable> createSteps(long[] ids, LongConsumer step) {
        return Iterators.transform(Arrays.stream(ids).iterator(), id -> () -> step.accept(id));
    }

    private void cancelIfClosed(long blockId) {
        if (blocks.findWrittenFile(blockId) == 0) {
            attemptedBlockIds.remove(blockId);
            recoveringBlockIds.remove(blockId);
            cluster.openBlocks().cancelRecovery(blockId);
        }
    }

    /** Another writer can have opened {@code file} since the check began. */
    private void addIfRecovering(long file) {
        Lease lease = leases.findLease((int) file);
        // The restore seals an open block, and there can be a million of them.
        if (lease != null
                && lease.getRecovering()
                && !(lease.getRestored() && blocks.findOpenBlock(lease.getInode()) != 0)) {
            addIfDue(lease);
        }
    }

    private void addIfDue(Lease lease) {
        if (state.isReachable(lease.getInode())
                && !recoveringBlockIds.contains(blocks.getLastBlock(lease.getInode()))) {
            dueLeases.add(lease);
        }
    }

    private void recoverDueLeases() {
        // A client's request for a recovery must not queue behind all the files of a dead client.
        int maxCount =
                Math.max(0, MAX_RECOVERIES_PER_CHECK - cluster.openBlocks().getQueuedRecoveryCount());
        // Successive checks start at different leases, so that recoveries that keep failing cannot starve the others.
        firstDueIndex = dueLeases.size() > maxCount ? (firstDueIndex + maxCount) % dueLeases.size() : 0;
        for (int offset = 0; offset < Math.min(dueLeases.size(), maxCount); offset++) {
            Lease lease = dueLeases.get((firstDueIndex + offset) % dueLeases.size());
            // The file can have been closed or deleted since an earlier slice.
            if (lease.equals(leases.findLease(lease.getInode())) && state.isReachable(lease.getInode())) {
                recoverFile(lease, edits::appendServerEdit);
            }
        }
        dueLeases = new ArrayList<>();
    }

    /** Replaces {@link #checkLeases} in safe mode, in which no writer can replace a member of its pipeline. */
    public void restartPipelineTimeouts() {
        idleBlocks.restartTimeouts();
    }

    /** Closes idle blocks, and continues the scan for leases that are past the hard limit, that keep a block from its repair, or whose file only snapshots have. */
    private List<Lease> findExpiredLeases() {
        List<Lease> expiredLeases = new ArrayList<>();
        int remainingCount = Math.min(leases.getLeaseCount(), MAX_LEASES_PER_CHECK);
        int closedBlockCount = 0;
        while (remainingCount > 0 && expiredLeases.size() + closedBlockCount < MAX_RECOVERIES_PER_CHECK) {
            Lease lease = leases.findNextLease(lastCheckedInode);
            lastCheckedInode = lease == null ? 0 : lease.getInode();
            if (lease != null) {
                remainingCount--;
                if (lease.getRecovering()) {
                    continue;
                }
                if (renewals.isPastHardLimit(lease) || isOnlyInSnapshots(lease.getInode())) {
                    expiredLeases.add(lease);
                } else if (idleBlocks.checkNeedsRecovery(lease)) {
                    if (tryCloseIdleBlock(lease)) {
                        closedBlockCount++;
                    } else {
                        expiredLeases.add(lease);
                    }
                }
            }
        }
        return expiredLeases;
    }

    /** Lets repair copy the open block while its stream keeps the lease, if that is possible. */
    private boolean tryCloseIdleBlock(Lease lease) {
        int file = lease.getInode();
        long length =
                edits.isAtLeast(FeatureVersion.IDLE_BLOCK_CLOSES) && state.isReachable(file) && !lease.getRestored()
                        ? idleBlocks.findIdleLength(lease, state.getInodes().getBlockSize(file))
                        : 0;
        if (length > 0) {
            LOG.info("Closing block {} for its repair, because its stream is idle", blocks.findOpenBlock(file));
            edits.appendServerEdit(NamespaceEdit.newBuilder()
                    .setAbandonBlock(
                            AbandonBlockEdit.newBuilder().setInode(file).setKeptLength(length)));
        }
        return length > 0;
    }

    /** Its writer can no longer close such a file, and an open block is not repaired. */
    private boolean isOnlyInSnapshots(int file) {
        return !state.getSnapshots().getCatalog().isEmpty()
                && !tree.isWithin(file, DirectoryTree.ROOT)
                && state.isInSnapshot(file);
    }

    /** Returns whether the file is closed already, which it is unless it has an open block to recover. */
    private boolean recoverFile(Lease lease, Function<NamespaceEdit.Builder, CallOutcome> editAppender) {
        int file = lease.getInode();
        long blockId = blocks.findOpenBlock(file);
        // A block that was open in a restored backup gets no new stamp. The restore seals it.
        if (blockId != 0
                && (recoveringBlockIds.contains(blockId) || lease.getRestored() || blocks.wasOpenAtBackup(blockId))) {
            return false;
        }

        NamespaceEdit.Builder edit = blockId == 0
                ? NamespaceEdit.newBuilder().setClose(CloseEdit.newBuilder().setInode(file))
                : NamespaceEdit.newBuilder()
                        .setBeginRecovery(BeginRecoveryEdit.newBuilder().setInode(file));
        long generation = editAppender.apply(edit).value();
        LOG.info(
                "Recovering the lease of {} on file {}",
                escape(lease.getClientName()),
                escape(requireNonNullElseGet(
                        state.getSnapshots().findRetainedPath(file, blockId), () -> tree.getPath(file))));
        if (blockId != 0) {
            RecoveryRequest request = new RecoveryRequest(blockId, generation);
            recoveringBlockIds.add(blockId);
            attemptedBlockIds.add(blockId);
            cluster.openBlocks().recoverBlock(request, outcome -> finishRecovery(request, outcome));
        }
        return blockId == 0;
    }

    private void finishRecovery(RecoveryRequest request, RecoveryOutcome outcome) {
        recoveringBlockIds.remove(request.blockId());
        int file = blocks.findWrittenFile(request.blockId());
        if (!state.isReachable(file) || cluster.replicas().findSafeModeReason() != null) {
            return;
        }
        FinishRecoveryEdit.Builder edit = FinishRecoveryEdit.newBuilder().setInode(file);
        boolean recordsLoss = edits.isAtLeast(FeatureVersion.CONTENT_MARKERS);
        switch (outcome) {
            case RecoveryOutcome.Recovered(long length, int[] nodeIndexes, boolean lossAccepted) ->
                edit.setGeneration(request.recoveryStamp())
                        .setLastLength(length)
                        .addAllMembers(IntList.of(nodeIndexes))
                        .setLossAccepted(lossAccepted && recordsLoss);
            case RecoveryOutcome.Empty(boolean lossAccepted) -> edit.setLossAccepted(lossAccepted && recordsLoss);
            case RecoveryOutcome.Lost(long savedLength) -> {
                CloseEdit.Builder close = CloseEdit.newBuilder()
                        .setInode(file)
                        .setLastLength(savedLength)
                        .setMayHaveDivergentReplicas(true);
                edits.appendServerEdit(NamespaceEdit.newBuilder().setClose(close));
                return;
            }
            case RecoveryOutcome.Undecidable undecidable -> {
                LOG.warn(
                        "Block {} stays open, because closing it could lose saved bytes: {}",
                        request.blockId(),
                        undecidable.reason());
                return;
            }
            case RecoveryOutcome.Failed(String reason) -> {
                LOG.warn("The recovery of block {} failed, and will be repeated: {}", request.blockId(), reason);
                return;
            }
        }
        edits.appendServerEdit(NamespaceEdit.newBuilder().setFinishRecovery(edit));
    }

    /** Keeps a client's text on one log line. */
    private static String escape(String text) {
        return TextFormat.escapeBytes(ByteString.copyFromUtf8(text));
    }
}

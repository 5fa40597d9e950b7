package org.keelfs.metadata.namespace.write;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.BlockTokenSource;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.api.ClientRequest.AbandonBlock;
import org.keelfs.metadata.api.ClientRequest.AddBlock;
import org.keelfs.metadata.api.ClientRequest.GetAdditionalNodes;
import org.keelfs.metadata.api.ClientRequest.UpdateBlockForPipeline;
import org.keelfs.metadata.api.ClientRequest.UpdatePipeline;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.block.Verdict;
import org.keelfs.metadata.lease.proto.Lease;
import org.keelfs.metadata.namespace.FileBlocks;
import org.keelfs.metadata.namespace.Limits;
import org.keelfs.metadata.namespace.NamespaceSettings;
import org.keelfs.metadata.namespace.QuotaTable;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.cluster.StorageCluster;
import org.keelfs.metadata.namespace.location.BlockLocator;
import org.keelfs.metadata.namespace.proto.AbandonBlockEdit;
import org.keelfs.metadata.namespace.proto.AddBlockEdit;
import org.keelfs.metadata.namespace.proto.IssueGenerationEdit;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.UpdatePipelineEdit;
import org.keelfs.metadata.namespace.tree.DirectoryTree;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.retry.CallOutcome;

/** The calls by which a lease holder adds blocks to its file and recovers their pipelines. */
public final class PipelineCalls {
    private static final int[] NO_NODES = {};

    /** Fewer disconnected nodes are more likely to have failed, and a usable pipeline does not wait for them. */
    private static final int MASS_RECONNECT_NODE_COUNT = 3;

    /** Hadoop's client repeats a failing setup, and copies the block each time, until it gets no replacement. */
    private static final int MAX_REPLACEMENT_COUNT = 16;

    /** How often a Java stream's pipeline recovery is refused before it gets a reply without a token. */
    private static final int MAX_REFUSAL_COUNT = 3;

    private final DirectoryTree tree;
    private final InodeTable inodes;
    private final FileBlocks blocks;
    private final QuotaTable quotas;
    private final StorageCluster cluster;
    private final BlockLocator locator;
    private final RequestCounts replacements = new RequestCounts(MAX_REPLACEMENT_COUNT);
    private final RequestCounts refusedRecoveries = new RequestCounts(MAX_REFUSAL_COUNT);
    private final LeaseManager leaseManager;
    private final CompleteCalls completions;
    private final EditWriter edits;
    private final int maxBlockCount;

    public PipelineCalls(CallSupport support, LeaseManager leaseManager, CompleteCalls completions) {
        this.tree = support.state().getTree();
        this.inodes = support.state().getInodes();
        this.blocks = support.state().getFileBlocks();
        this.cluster = support.cluster();
        this.locator = support.locator();
        this.leaseManager = leaseManager;
        this.completions = completions;
        this.quotas = support.state().getQuotas();
        this.edits = support.edits();
        this.maxBlockCount = support.configuration().get(NamespaceSettings.MAX_BLOCKS_PER_FILE);
    }

    /**
     * Returns null while the call is held. Only Go's waits for the previous block's incremental reports, because that client
     * can continue after a failed pipeline, with a length that no replica has.
     */
    public @Nullable LocatedBlock addBlock(Call call, AddBlock request) throws ClientException {
        int file = leaseManager.findWrittenInode(call.getUser(), request.path(), request.fileId());
        Lease lease = leaseManager.requireStreamLease(call.getUser(), file, request.clientName(), request.fileId());
        ClientProfile profile = ClientProfile.identifyWriter(lease.getClientName());
        // Without a stream id, what looks like a repeat can come from a stream that has lost its lease.
        // After a refused call, Go forgets its finished block.
        boolean mayBeRepeat =
                profile.mayRetryWithNewCallId() || (!profile.mayMisstateLastBlock() && request.fileId() != 0);
        if (mayBeRepeat && isRepeatedAddBlock(lease, request.previous())) {
            return locateOpenBlock(lease);
        }
        long previousLength = getFinalLength(blocks, lease, request.previous());
        if (profile.mayMisstateLastBlock() && !completions.isOpenBlockFinalized(lease, previousLength)) {
            completions.holdCall(file, call);
            return null;
        }
        edits.appendCallEdit(call, planBlock(lease, previousLength, request.excludedNodes()));
        return locateOpenBlock(leaseManager.requireLease(call.getUser(), file, request.clientName()));
    }

    /** Adds the first block of a file that the running call has created. An {@code addBlock} of its writer returns the same block. */
    LocatedBlock addFirstBlock(User user, long fileId, String clientName) throws ClientException {
        int file = tree.findLinkedInode(fileId);
        edits.appendServerEdit(planBlock(leaseManager.requireLease(user, file, clientName), 0, List.of()));
        return locateOpenBlock(leaseManager.requireLease(user, file, clientName));
    }

    /** Returns the result of {@link #addFirstBlock} again, or null if the file has no such block, or no longer that writer. */
    @Nullable
    LocatedBlock findFirstBlock(User user, long fileId, String clientName) {
        try {
            Lease lease = leaseManager.requireLease(user, tree.findLinkedInode(fileId), clientName);
            return isRepeatedAddBlock(lease, null) ? locateOpenBlock(lease) : null;
        } catch (ClientException _) {
            return null;
        }
    }

    private NamespaceEdit.Builder planBlock(Lease lease, long previousLength, List<String> excludedNames)
            throws ClientException {
        int file = lease.getInode();
        Limits.checkRange(
                ErrorKind.IO, "The number of blocks in a file", inodes.getBlockCount(file) + 1L, 0, maxBlockCount);
        blocks.checkCapacity();
        // The previous block, if it is open, has counted as full until now.
        long addedBytes = blocks.findOpenBlock(file) != 0 ? previousLength : inodes.getBlockSize(file);
        quotas.checkFileGrowth(file, addedBytes * inodes.getReplication(file));
        int[] excludedNodes = locator.findNodes(excludedNames);
        int[] members = cluster.placement()
                .chooseTargets(
                        inodes.getReplication(file),
                        inodes.getBlockSize(file),
                        NO_NODES,
                        excludedNodes,
                        lease.getClientHost());
        int minReplicaCount = blocks.getMinReplicaCount(file);
        checkNotReconnecting(members.length, minReplicaCount, inodes.getReplication(file));
        if (members.length < minReplicaCount) {
            throw new ClientException(
                    excludedNodes.length == 0 && cluster.replicas().hasUnaccountedVolume()
                            ? ErrorKind.RETRIABLE
                            : ErrorKind.IO,
                    "A block of file " + inodes.getFileId(file) + " needs " + minReplicaCount
                            + " storage nodes, but only " + members.length + " can take it, with "
                            + excludedNodes.length + " excluded by the client");
        }
        if (cluster.nodes().isAnotherRackReconnecting(members)) {
            // The block would need a rack move moments later.
            throw new ClientException(ErrorKind.RETRIABLE, "The storage nodes of a rack are reconnecting");
        }
        cluster.openBlocks().recordSessions(members);
        AddBlockEdit.Builder edit = AddBlockEdit.newBuilder()
                .setInode(file)
                .setPreviousLength(previousLength)
                .addAllMembers(IntList.of(members))
                .setBlockId(blocks.peekNextBlockId());
        return NamespaceEdit.newBuilder().setAddBlock(edit);
    }

    /** A writer that has lost the new block, which it never wrote, gets the error of a new call. */
    public LocatedBlock createReply(Call call, AddBlock request, CallOutcome outcome) throws ClientException {
        try {
            return locateOpenBlock(requireWriterOfBlock(call.getUser(), outcome.id(), request.clientName()));
        } catch (ClientException blockError) {
            int file = leaseManager.findWrittenInode(call.getUser(), request.path(), request.fileId());
            var _ = leaseManager.requireStreamLease(call.getUser(), file, request.clientName(), request.fileId());
            throw blockError;
        }
    }

    public Done abandonBlock(Call call, AbandonBlock request) throws ClientException {
        int file = leaseManager.findWrittenInode(call.getUser(), request.path(), request.fileId());
        Lease lease = leaseManager.requireStreamLease(call.getUser(), file, request.clientName(), request.fileId());
        if (blocks.findWrittenFile(request.block().blockId()) == file) {
            // A snapshot can have the recorded bytes.
            long recordedLength = blocks.getLength(request.block().blockId());
            Limits.checkRange(ErrorKind.IO, "The recorded length of an abandoned block", recordedLength, 0, 0);
            checkBlockLength(lease, 0);
            cluster.placement()
                    .recordAbandonedPipeline(blocks.getMembers(request.block().blockId()));
            edits.appendCallEdit(
                    call,
                    NamespaceEdit.newBuilder()
                            .setAbandonBlock(AbandonBlockEdit.newBuilder().setInode(file)));
        }
        return Done.INSTANCE;
    }

    public LocatedBlock getAdditionalNodes(Call call, GetAdditionalNodes request) throws ClientException {
        int file = leaseManager.findWrittenInode(call.getUser(), request.path(), request.fileId());
        leaseManager.requireStreamLease(call.getUser(), file, request.clientName(), request.fileId());
        reopenIdleBlock(call.getUser(), request.block(), request.clientName());
        Lease lease = requireWriterOfBlock(call.getUser(), request.block().blockId(), request.clientName());
        checkNotFenced(request.block());
        checkIssued(request.block());
        Limits.checkRange(
                ErrorKind.IO, "The number of additional nodes", request.additionalCount(), 0, Limits.MAX_REPLICATION);
        int[] existingNodes = requireNodes(request.existingNodes());
        if (replacements.isExhausted(request.block().generation())) {
            return locator.locateForWriting(lease, request.block(), -1, existingNodes);
        }
        int[] newNodes = cluster.placement()
                .chooseTargets(
                        request.additionalCount(),
                        inodes.getBlockSize(file),
                        existingNodes,
                        locator.findNodes(request.excludedNodes()),
                        lease.getClientHost());
        int[] pipeline = IntStream.concat(Arrays.stream(existingNodes), Arrays.stream(newNodes))
                .toArray();
        checkNotReconnecting(
                pipeline.length, lease.getMinReplicaCount(), existingNodes.length + request.additionalCount());
        replacements.countRequest(request.block().generation());
        return locator.locateForWriting(lease, request.block(), -1, pipeline);
    }

    /** The new stamp invalidates no replica until {@link #updatePipeline} commits it, which some clients never do. */
    public LocatedBlock updateBlockForPipeline(Call call, UpdateBlockForPipeline request) throws ClientException {
        Lease lease;
        try {
            reopenIdleBlock(call.getUser(), request.block(), request.clientName());
            lease = requireWriterOfBlock(call.getUser(), request.block().blockId(), request.clientName());
            checkNotFenced(request.block());
        } catch (ClientException refusal) {
            if (refusal.getKind() == ErrorKind.RETRIABLE) {
                throw refusal;
            }
            return refuseRecovery(request, refusal);
        }
        IssueGenerationEdit.Builder edit = IssueGenerationEdit.newBuilder().setInode(lease.getInode());
        return createReply(
                call,
                request,
                edits.appendCallEdit(call, NamespaceEdit.newBuilder().setIssueGeneration(edit)));
    }

    /** A writer that has lost the block, and so never committed the new stamp, gets the answer of a new call. */
    public LocatedBlock createReply(Call call, UpdateBlockForPipeline request, CallOutcome outcome)
            throws ClientException {
        Lease lease;
        try {
            lease = requireWriterOfBlock(call.getUser(), outcome.id(), request.clientName());
        } catch (ClientException refusal) {
            return refuseRecovery(request, refusal);
        }
        BlockVersion block =
                new BlockVersion(outcome.id(), outcome.value(), request.block().length());
        return locator.locateForWriting(lease, block, -1, NO_NODES);
    }

    public Done updatePipeline(Call call, UpdatePipeline request) throws ClientException {
        long blockId = request.oldBlock().blockId();
        Lease lease = requireWriterOfBlock(call.getUser(), blockId, request.clientName());
        BlockVersion newBlock = request.newBlock();
        if (newBlock.blockId() != blockId
                || newBlock.generation() <= blocks.getVersion(blockId).generation()) {
            throw new ClientException(
                    ErrorKind.IO, newBlock + " is not a later version of " + blocks.getVersion(blockId));
        }
        checkIssued(newBlock);
        checkBlockLength(lease, newBlock.length());
        int[] members = requireNodes(request.newNodes());
        Limits.checkRange(
                ErrorKind.IO,
                "The number of pipeline members",
                members.length,
                lease.getMinReplicaCount(),
                Limits.MAX_REPLICATION);
        long length = newBlock.length();
        if (ClientProfile.identifyWriter(lease.getClientName()).statesBufferedLength()) {
            checkReplicasResumed(lease, newBlock, members);
            // hdfs-native sends the length that it has buffered, which no replica need have.
            length = blocks.getLength(blockId);
        }
        cluster.placement().recordPipelineChange(blocks.getMembers(blockId), members);
        UpdatePipelineEdit.Builder edit = UpdatePipelineEdit.newBuilder()
                .setInode(lease.getInode())
                .setGeneration(newBlock.generation())
                .setLastLength(length)
                .addAllMembers(IntList.of(members));
        edits.appendCallEdit(call, NamespaceEdit.newBuilder().setUpdatePipeline(edit));
        return Done.INSTANCE;
    }

    /** Checks that {@code last} is the file's last block, and returns the length to close it at; 0 if it is closed. */
    static long getFinalLength(FileBlocks blocks, Lease lease, @Nullable BlockVersion last) throws ClientException {
        int file = lease.getInode();
        long openBlockId = blocks.findOpenBlock(file);
        if (last == null ? openBlockId != 0 : !blocks.isVersionOf(last, blocks.getLastBlock(file))) {
            throw new ClientException(
                    ErrorKind.IO,
                    "The client's last block is " + last + ", but the file's is " + blocks.getLastBlock(file));
        }
        if (last == null || openBlockId == 0) {
            return 0;
        }
        checkBlockLength(lease, last.length());
        return last.length();
    }

    /** Fails if {@code length} would cut off saved bytes of the open block. HBase's log can exceed its file's block size. */
    static void checkBlockLength(Lease lease, long length) throws ClientException {
        Limits.checkRange(
                ErrorKind.IO, "The block's length", length, lease.getSavedBlockLength(), Limits.MAX_BLOCK_SIZE);
    }

    /** Recognizes a repeat from its arguments, for a client that sends it under a new call id. */
    private boolean isRepeatedAddBlock(Lease lease, @Nullable BlockVersion previous) {
        int file = lease.getInode();
        long openBlockId = blocks.findOpenBlock(file);
        if (openBlockId == 0 || blocks.getLength(openBlockId) > 0) {
            return false;
        }
        int openBlockIndex = inodes.getBlockCount(file) - 1;
        if (previous == null) {
            return openBlockIndex == lease.getFirstWrittenBlockIndex();
        }
        return previous.blockId() != openBlockId
                && openBlockIndex > 0
                && blocks.isVersionOf(previous, blocks.getBlockAt(file, openBlockIndex - 1));
    }

    /**
     * Makes the client wait instead of failing or writing short, if its pipeline lacks nodes only because they are
     * reconnecting, as all are after this server was paused.
     */
    private void checkNotReconnecting(int nodeCount, int minNodeCount, int expectedNodeCount) throws ClientException {
        if (nodeCount < expectedNodeCount) {
            int reconnectingCount = cluster.nodes().countReconnectingNodes();
            if (reconnectingCount >= (nodeCount < minNodeCount ? 1 : MASS_RECONNECT_NODE_COUNT)) {
                throw new ClientException(ErrorKind.RETRIABLE, reconnectingCount + " storage nodes are reconnecting");
            }
        }
    }

    /**
     * A Java stream that waits for a restarting node repeats its call after every error, and checks its deadline only after a setup. So
     * its later calls get no new stamp and no token, with which that setup fails.
     */
    private LocatedBlock refuseRecovery(UpdateBlockForPipeline request, ClientException refusal)
            throws ClientException {
        if (!ClientProfile.identifyWriter(request.clientName()).usesHadoopLibrary()) {
            throw refusal;
        }
        if (!refusedRecoveries.isExhausted(request.block().generation())) {
            refusedRecoveries.countRequest(request.block().generation());
            throw refusal;
        }
        return new LocatedBlock(request.block(), -1, List.of(), BlockTokenSource.NONE);
    }

    /** Reopens {@code block} if {@link LeaseManager} has closed it under the caller's unused append. */
    private void reopenIdleBlock(User user, BlockVersion block, String clientName) throws ClientException {
        long blockId = block.blockId();
        int file = blocks.findOwner(blockId);
        if (!tree.isWithin(file, DirectoryTree.ROOT)
                || blocks.isOpen(blockId)
                || !blocks.isVersionOf(block, blocks.getLastBlock(file))
                || !leaseManager.hasIdleAppend(file)
                || blocks.isSealed(blockId)) {
            return;
        }
        Lease lease = leaseManager.requireLease(user, file, clientName);
        // The append has passed the quota already, and its stream cannot recover from a refusal here.
        int[] members = locator.getHoldersForChange(blockId, lease.getMinReplicaCount());
        cluster.openBlocks().recordSessions(members);
        edits.appendServerEdit(NamespaceEdit.newBuilder()
                .setIssueGeneration(
                        IssueGenerationEdit.newBuilder().setInode(file).addAllReopenedMembers(IntList.of(members))));
    }

    private Lease requireWriterOfBlock(User user, long blockId, String clientName) throws ClientException {
        int file = blocks.findWrittenFile(blockId);
        if (!tree.isWithin(file, DirectoryTree.ROOT)) {
            // A writer whose file was deleted gets the same error whether or not its replicas are gone yet.
            boolean deleted = !tree.isWithin(blocks.findOwner(blockId), DirectoryTree.ROOT);
            throw new ClientException(
                    deleted ? ErrorKind.FILE_NOT_FOUND : ErrorKind.IO,
                    "Block " + blockId + " is not the open block of any file");
        }
        return leaseManager.requireLease(user, file, clientName);
    }

    /** A stream learns each stamp before it commits it, so one that names an older stamp was fenced by a recovery. */
    private void checkNotFenced(BlockVersion block) throws ClientException {
        BlockVersion committed = blocks.getVersion(block.blockId());
        if (block.generation() < committed.generation()) {
            throw new ClientException(
                    ErrorKind.LEASE_EXPIRED,
                    "The stream of " + block + " has lost its lease; the block is now " + committed);
        }
    }

    /** hdfs-native commits a stamp even if its pipeline refused the setup, which would make the intact replicas stale. */
    private void checkReplicasResumed(Lease lease, BlockVersion newBlock, int[] members) throws ClientException {
        List<ClassifiedReplica> replicas = cluster.replicas().getReportedReplicas(newBlock.blockId());
        long resumedCount = replicas.stream()
                .filter(reported -> reported.replica().stamp() == newBlock.generation()
                        && reported.verdict() != Verdict.CORRUPT
                        && IntList.of(members).contains(reported.nodeIndex()))
                .count();
        if ((lease.getSavedBlockLength() > 0 || !replicas.isEmpty()) && resumedCount < lease.getMinReplicaCount()) {
            throw new ClientException(
                    ErrorKind.RETRIABLE,
                    "Only " + resumedCount + " pipeline members have reported the stamp of " + newBlock);
        }
    }

    private void checkIssued(BlockVersion block) throws ClientException {
        Limits.checkRange(
                ErrorKind.IO,
                "The generation stamp",
                block.generation(),
                0,
                blocks.getLastIssuedGeneration(block.blockId()));
    }

    private int[] requireNodes(List<String> names) throws ClientException {
        int[] nodes = locator.findNodes(names);
        if (nodes.length != names.size()) {
            throw new ClientException(ErrorKind.IO, "Pipeline " + names + " has an unknown or repeated storage node");
        }
        return nodes;
    }

    private LocatedBlock locateOpenBlock(Lease lease) {
        long blockId = blocks.getLastBlock(lease.getInode());
        return locator.locateForWriting(
                lease,
                blocks.getVersion(blockId),
                blocks.getLastBlockOffset(lease.getInode()),
                blocks.getMembers(blockId));
    }
}

package org.keelfs.metadata.namespace.write;

import static org.keelfs.metadata.namespace.access.Permissions.WRITE;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelfs.metadata.api.AppendResult;
import org.keelfs.metadata.api.BlockTokenSource;
import org.keelfs.metadata.api.BlockVersion;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientProfile;
import org.keelfs.metadata.api.ClientRequest.Append;
import org.keelfs.metadata.api.ClientRequest.Create;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.FileStatus;
import org.keelfs.metadata.api.LocatedBlock;
import org.keelfs.metadata.lease.proto.Lease;
import org.keelfs.metadata.namespace.AppendedFile;
import org.keelfs.metadata.namespace.CreatedFile;
import org.keelfs.metadata.namespace.FileBlocks;
import org.keelfs.metadata.namespace.Limits;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.Ownership;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.access.Permissions;
import org.keelfs.metadata.namespace.access.ResolvedPath;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.change.NewPaths;
import org.keelfs.metadata.namespace.cluster.StorageCluster;
import org.keelfs.metadata.namespace.location.BlockLocator;
import org.keelfs.metadata.namespace.proto.AppendEdit;
import org.keelfs.metadata.namespace.proto.CreateEdit;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.read.QueryCalls;
import org.keelfs.metadata.namespace.tree.InodeTable;
import org.keelfs.metadata.retry.CallOutcome;

/** The calls that open a file for writing, and so grant a lease. */
public final class OpenFileCalls {
    private final NamespaceState state;
    private final InodeTable inodes;
    private final FileBlocks blocks;
    private final PathResolver resolver;
    private final Permissions permissions;
    private final StorageCluster cluster;
    private final BlockLocator locator;
    private final NewPaths newPaths;
    private final LeaseManager leaseManager;
    private final EditWriter edits;

    public OpenFileCalls(CallSupport support, LeaseManager leaseManager) {
        this.state = support.state();
        this.inodes = state.getInodes();
        this.blocks = state.getFileBlocks();
        this.resolver = support.resolver();
        this.permissions = support.permissions();
        this.cluster = support.cluster();
        this.locator = support.locator();
        this.newPaths = new NewPaths(support);
        this.leaseManager = leaseManager;
        this.edits = support.edits();
    }

    public FileStatus create(Call call, Create request) throws ClientException {
        User user = call.getUser();
        PathResolver.checkPathLength(request.path());
        ResolvedPath path = resolver.resolveNewPath(user, request.path());
        permissions.checkAccess(user, path.getExistingAncestor(), WRITE);
        checkCreateFlags(user, request, path);
        Limits.checkRange(
                ErrorKind.IO, "The block size", request.blockSize(), Limits.MIN_BLOCK_SIZE, Limits.MAX_BLOCK_SIZE);
        Limits.checkReplication(request.replication());
        if (path.getInode() != 0 && !request.overwrite()) {
            leaseManager.ensureClosed(path.getInode(), request.clientName());
            throw new ClientException(ErrorKind.FILE_ALREADY_EXISTS, path.text() + " already exists");
        }
        String leaseUser = checkNewLease(user, request.clientName());

        CreateEdit.Builder edit = CreateEdit.newBuilder()
                .setPath(newPaths.planFile(user, path, request))
                .setReplication(request.replication())
                .setBlockSize(request.blockSize())
                .setClientName(request.clientName())
                .setClientHost(call.getContext().clientHost())
                .setLeaseUser(leaseUser)
                .setReplacedInode(path.getInode());
        return createReply(
                request, edits.appendCallEdit(call, NamespaceEdit.newBuilder().setCreate(edit)));
    }

    /** Returns the status that the file had when it was created, whatever has happened to it since. */
    public FileStatus createReply(Create request, CallOutcome outcome) {
        leaseManager.renewLeases(request.clientName());
        CreatedFile created = CreatedFile.decodeDetail(outcome.detail());
        Ownership ownership = state.getOwnerships().getOwnership(created.ownershipId());
        return new FileStatus(
                outcome.id(),
                ByteString.EMPTY,
                false,
                0,
                request.replication(),
                request.blockSize(),
                outcome.value(),
                outcome.value(),
                created.mode() == CreatedFile.REQUESTED_MODE
                        ? request.permission() & Limits.PERMISSION_MASK
                        : created.mode(),
                created.hasAcl(),
                ownership.owner(),
                ownership.group(),
                0,
                null,
                0);
    }

    /** Returns null while the call is held. */
    @Nullable
    public AppendResult append(Call call, Append request) throws ClientException {
        ResolvedPath path = resolver.resolvePath(call.getUser(), request.path());
        checkNotDirectory(path);
        permissions.checkAccess(call.getUser(), path.getInode(), WRITE);
        int file = resolver.requireFile(path);
        String leaseUser = checkNewLease(call.getUser(), request.clientName());
        leaseManager.ensureClosed(file, request.clientName());
        AppendEdit.Builder edit = AppendEdit.newBuilder()
                .setInode(file)
                .setLeaseUser(leaseUser)
                .setClientName(request.clientName())
                .setClientHost(call.getContext().clientHost())
                .setFileLength(inodes.getLength(file))
                .setStreamId(createStreamId(call, inodes.getFileId(file)));
        long lastBlockId = blocks.getLastBlock(file);
        if (lastBlockId != 0
                && !request.newBlock()
                && blocks.canReopenLastBlock(file)
                && blocks.getLength(lastBlockId) < inodes.getBlockSize(file)
                && canWriterReopenLastBlock(file, request.clientName())
                && cluster.openBlocks().mayReopenBlock(lastBlockId)) {
            state.getQuotas()
                    .checkFileGrowth(
                            file,
                            (inodes.getBlockSize(file) - blocks.getLength(lastBlockId)) * inodes.getReplication(file));
            if (cluster.openBlocks().tryHoldAppend(lastBlockId, call::resumeUnlessAbandoned)) {
                return null;
            }
            boolean mayReuseStamp =
                    ClientProfile.identifyWriter(request.clientName()).mayAppendWithoutNewStamp();
            int[] members = selectAppendMembers(lastBlockId, blocks.getMinReplicaCount(file), request.clientName());
            cluster.openBlocks().recordSessions(members);

            edit.addAllMembers(IntList.of(members)).setIssuesStamp(mayReuseStamp);
        }
        return createReply(
                call,
                request,
                edits.appendCallEdit(call, NamespaceEdit.newBuilder().setAppend(edit)));
    }

    /** Describes the reopened file. While its writer has not had this reply, only the end of its lease changes the file. */
    public AppendResult createReply(Call call, Append request, CallOutcome outcome) throws ClientException {
        int file = state.getTree().findLinkedInode(outcome.id());
        if (file == 0 && outcome.detail() != 0 && canOmitLastBlock(request, outcome)) {
            return createDeletedFileReply(call, outcome);
        }
        if (file != 0 && outcome.detail() != 0 && hasLostLease(file, request, outcome)) {
            return createFencedReply(call, request, file, outcome);
        }
        Lease lease = leaseManager.requireLease(call.getUser(), file, request.clientName());
        leaseManager.renewLeases(request.clientName());
        long blockId = blocks.getLastBlock(file);
        LocatedBlock lastBlock = null;
        if (blockId != 0 && blocks.isOpen(blockId)) {
            lastBlock = locator.locateForWriting(
                    lease, blocks.getVersion(blockId), blocks.getLastBlockOffset(file), blocks.getMembers(blockId));
        } else if (blockId != 0 && request.newBlock()) {
            lastBlock = new LocatedBlock(blocks.getVersion(blockId), -1, List.of(), BlockTokenSource.NONE);
        }
        FileStatus status = QueryCalls.createStatus(state, file, ByteString.EMPTY, null);
        return new AppendResult(
                lastBlock,
                lease.getStreamId() == 0 ? status : status.withFileId(createStreamId(call, inodes.getFileId(file))));
    }

    private boolean canWriterReopenLastBlock(int file, String clientName) {
        return !ClientProfile.identifyWriter(clientName).usesHadoopLibrary()
                || AppendAlignment.canReopenBlock(
                        blocks.getLastBlockOffset(file),
                        inodes.getLength(file),
                        inodes.getBlockSize(file),
                        inodes.getBlockCount(file));
    }

    /** Go cannot drop a member, so it gets no holder that is unreachable or lacks the replica's volume, if the others are enough. */
    private int[] selectAppendMembers(long blockId, int minReplicaCount, String clientName) throws ClientException {
        int[] holders = locator.getHoldersForChange(blockId, minReplicaCount);
        if (ClientProfile.identifyWriter(clientName).canRecoverPipeline()) {
            return holders;
        }
        int[] reachable = Arrays.stream(holders)
                .filter(node ->
                        !cluster.nodes().isSilent(node) && cluster.replicas().isReplicaInService(blockId, node))
                .toArray();
        return reachable.length >= minReplicaCount ? reachable : holders;
    }

    /** Derives the id from the call's identity, so that a late retry does not get the id of a later append. */
    private static long createStreamId(Call call, long fileId) {
        CallContext context = call.getContext();
        return StreamIds.createStreamId(fileId, (context.clientIdHigh() ^ context.clientIdLow()) + context.callId());
    }

    private boolean hasLostLease(int file, Append request, CallOutcome outcome) {
        Lease lease = state.getLeases().findLease(file);
        return lease == null
                || lease.getRecovering()
                || !lease.getClientName().equals(request.clientName())
                || AppendedFile.encodeDetail(blocks, file) != outcome.detail();
    }

    /** Returns a stream at the original length whose first write fails, because its block has stamp 0 and no token. */
    private AppendResult createFencedReply(Call call, Append request, int file, CallOutcome outcome)
            throws ClientException {
        LocatedBlock lastBlock = null;
        long blockId = blocks.getLastBlock(file);
        if (blockId == 0 && !canOmitLastBlock(request, outcome)) {
            throw new ClientException(ErrorKind.LEASE_EXPIRED, "The reopened block no longer exists");
        }
        if (blockId != 0 && outcome.detail() != AppendedFile.NO_REOPENED_BLOCK) {
            int[] nodes = blocks.isOpen(blockId)
                    ? blocks.getMembers(blockId)
                    : cluster.replicas().getCurrentNodes(blockId);
            lastBlock = new LocatedBlock(
                    new BlockVersion(blockId, 0, blocks.getLength(blockId)),
                    blocks.getLastBlockOffset(file),
                    Arrays.stream(nodes).mapToObj(cluster.nodes()::getLocation).toList(),
                    BlockTokenSource.NONE);
        }
        return new AppendResult(
                lastBlock,
                QueryCalls.createStatus(state, file, ByteString.EMPTY, null)
                        .withLength(outcome.value())
                        .withFileId(createStreamId(call, inodes.getFileId(file))));
    }

    /** A client that names its file by path would add a block to the next file that it opens there. */
    private static boolean canOmitLastBlock(Append request, CallOutcome outcome) {
        return outcome.detail() == AppendedFile.NO_REOPENED_BLOCK
                || ClientProfile.identifyWriter(request.clientName()).namesFilesById();
    }

    /**
     * Returns the stream of the first reply, whose every call fails. Clients show only its length, so the attributes that were deleted
     * with the file are placeholders.
     */
    private static AppendResult createDeletedFileReply(Call call, CallOutcome outcome) {
        long streamId = createStreamId(call, outcome.id());
        return new AppendResult(
                null,
                new FileStatus(
                        streamId,
                        ByteString.EMPTY,
                        false,
                        outcome.value(),
                        1,
                        Limits.MAX_BLOCK_SIZE,
                        0,
                        0,
                        0,
                        false,
                        "",
                        "",
                        0,
                        null,
                        0));
    }

    private void checkCreateFlags(User user, Create request, ResolvedPath path) throws ClientException {
        checkNotDirectory(path);
        if (path.getInode() != 0) {
            permissions.checkAccess(user, path.getInode(), request.overwrite() ? WRITE : 0);
            if (request.overwrite()) {
                // HDFS omits this check, although an overwrite deletes the file.
                permissions.checkStickyBit(user, path.getParent(), path.getInode());
            }
            return;
        }
        if (!request.createParent()) {
            NewPaths.checkParentExists(path);
        }
        if (!request.create()) {
            resolver.requireInode(path);
        }
    }

    private void checkNotDirectory(ResolvedPath path) throws ClientException {
        if (path.getInode() != 0 && inodes.isDirectory(path.getInode())) {
            throw new ClientException(ErrorKind.FILE_ALREADY_EXISTS, path.text() + " already exists as a directory");
        }
    }

    /** Returns the user whom the lease counts towards. */
    private String checkNewLease(User user, String clientName) throws ClientException {
        Limits.checkPrincipal("The length of a client name", clientName);
        String leaseUser = user.getAccountingKey();
        Limits.checkOpenFileCount(state.getLeases().getLeaseCount(leaseUser), state.getOpenFileCount());
        return leaseUser;
    }
}

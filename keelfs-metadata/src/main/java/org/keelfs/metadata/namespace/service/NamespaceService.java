package org.keelfs.metadata.namespace.service;

import com.google.protobuf.UnsafeByteOperations;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.api.BlockTokenSource;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.AbandonBlock;
import org.keelfs.metadata.api.ClientRequest.AddBlock;
import org.keelfs.metadata.api.ClientRequest.Append;
import org.keelfs.metadata.api.ClientRequest.BooleanChange;
import org.keelfs.metadata.api.ClientRequest.Change;
import org.keelfs.metadata.api.ClientRequest.ChangeAcl;
import org.keelfs.metadata.api.ClientRequest.CheckAccess;
import org.keelfs.metadata.api.ClientRequest.Complete;
import org.keelfs.metadata.api.ClientRequest.Concat;
import org.keelfs.metadata.api.ClientRequest.Create;
import org.keelfs.metadata.api.ClientRequest.Delete;
import org.keelfs.metadata.api.ClientRequest.Fsync;
import org.keelfs.metadata.api.ClientRequest.GetAclStatus;
import org.keelfs.metadata.api.ClientRequest.GetAdditionalNodes;
import org.keelfs.metadata.api.ClientRequest.GetBlockLocations;
import org.keelfs.metadata.api.ClientRequest.GetContentSummary;
import org.keelfs.metadata.api.ClientRequest.GetFileInfo;
import org.keelfs.metadata.api.ClientRequest.GetListing;
import org.keelfs.metadata.api.ClientRequest.GetPreferredBlockSize;
import org.keelfs.metadata.api.ClientRequest.GetXAttrs;
import org.keelfs.metadata.api.ClientRequest.IsFileClosed;
import org.keelfs.metadata.api.ClientRequest.ListOpenFiles;
import org.keelfs.metadata.api.ClientRequest.Mkdirs;
import org.keelfs.metadata.api.ClientRequest.Query;
import org.keelfs.metadata.api.ClientRequest.RecoverLease;
import org.keelfs.metadata.api.ClientRequest.RemoveXAttr;
import org.keelfs.metadata.api.ClientRequest.Rename;
import org.keelfs.metadata.api.ClientRequest.Rename2;
import org.keelfs.metadata.api.ClientRequest.RenewLease;
import org.keelfs.metadata.api.ClientRequest.ReportBadBlocks;
import org.keelfs.metadata.api.ClientRequest.SetOwner;
import org.keelfs.metadata.api.ClientRequest.SetPermission;
import org.keelfs.metadata.api.ClientRequest.SetQuota;
import org.keelfs.metadata.api.ClientRequest.SetReplication;
import org.keelfs.metadata.api.ClientRequest.SetTimes;
import org.keelfs.metadata.api.ClientRequest.SetXAttr;
import org.keelfs.metadata.api.ClientRequest.Truncate;
import org.keelfs.metadata.api.ClientRequest.UpdateBlockForPipeline;
import org.keelfs.metadata.api.ClientRequest.UpdatePipeline;
import org.keelfs.metadata.api.ClientRequest.VoidChange;
import org.keelfs.metadata.api.Done;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.GroupLookupRequiredException;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.namespace.AccessChangeListener;
import org.keelfs.metadata.namespace.NamespaceSettings;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.access.Permissions;
import org.keelfs.metadata.namespace.access.User;
import org.keelfs.metadata.namespace.access.UserDirectory;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.CallAttempts;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.call.FencedAttemptException;
import org.keelfs.metadata.namespace.call.SliceScheduler;
import org.keelfs.metadata.namespace.call.SubtreeChecks;
import org.keelfs.metadata.namespace.change.AttributeCalls;
import org.keelfs.metadata.namespace.change.ConcatCalls;
import org.keelfs.metadata.namespace.change.DirectoryCalls;
import org.keelfs.metadata.namespace.change.OwnershipCollector;
import org.keelfs.metadata.namespace.change.RenameCalls;
import org.keelfs.metadata.namespace.change.TrashEmptier;
import org.keelfs.metadata.namespace.change.XAttrCalls;
import org.keelfs.metadata.namespace.location.BlockLocator;
import org.keelfs.metadata.namespace.location.ReaderLocations;
import org.keelfs.metadata.namespace.location.ReportProgress;
import org.keelfs.metadata.namespace.location.StorageCluster;
import org.keelfs.metadata.namespace.proto.FormatEdit;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.ReclaimEdit;
import org.keelfs.metadata.namespace.read.ConcurrentQueries;
import org.keelfs.metadata.namespace.read.OpenFileLister;
import org.keelfs.metadata.namespace.read.QueryCalls;
import org.keelfs.metadata.namespace.read.QueryResult;
import org.keelfs.metadata.namespace.write.AwaitedCopies;
import org.keelfs.metadata.namespace.write.BlockReplacer;
import org.keelfs.metadata.namespace.write.CompleteCalls;
import org.keelfs.metadata.namespace.write.FsyncCalls;
import org.keelfs.metadata.namespace.write.LeaseManager;
import org.keelfs.metadata.namespace.write.OpenFileCalls;
import org.keelfs.metadata.namespace.write.PipelineCalls;
import org.keelfs.metadata.namespace.write.PrefixCopies;
import org.keelfs.metadata.namespace.write.TruncateCalls;
import org.keelfs.metadata.retry.CallOutcome;

/**
 * Serves client calls while the server is active. Every change passes the retry cache (I4) and then the safe mode check
 * (P2) before its handler sees it. Replies expose uncommitted state, so the caller must pass them through the edit log's
 * commit gate (I1).
 */
public final class NamespaceService implements AutoCloseable {
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);

    /** The pause between reclaim slices. It is longer than a call takes, so that no call waits for two of them. */
    private static final Duration RECLAIM_INTERVAL = Duration.ofMillis(4);

    private final NamespaceState state;
    private final StorageCluster cluster;
    private final EventLoop loop;
    private final UserDirectory users;
    private final EditWriter edits;
    private final CallAttempts attempts;
    private final ReportProgress reports;
    private final BlockLocator locator;
    private final LeaseManager leaseManager;
    private final QueryCalls queries;
    private final OpenFileLister openFileLister;
    private final ConcurrentQueries concurrentQueries;
    private final DirectoryCalls directories;
    private final RenameCalls renames;
    private final AttributeCalls attributes;
    private final XAttrCalls xattrs;
    private final OpenFileCalls openFiles;
    private final PipelineCalls pipelines;
    private final FsyncCalls fsyncs;
    private final CompleteCalls completions;
    private final PrefixCopies prefixCopies;
    private final TruncateCalls truncations;
    private final BlockReplacer blockReplacer;
    private final ConcatCalls concatenations;
    private final TrashEmptier trashEmptier;
    private final OwnershipCollector ownershipCollector;
    private final EditLog editLog;
    private final Cancellable maintenanceTask;
    private boolean reclaimScheduled;
    private boolean closed;

    /** Starts serving on {@code loop}, the apply thread. On a new file system it appends the edit that creates the root. */
    public NamespaceService(
            Configuration configuration,
            NamespaceState state,
            StorageCluster cluster,
            BlockTokens tokens,
            EditLog editLog,
            EventLoop loop,
            Clock clock) {
        this.state = state;
        this.cluster = cluster;
        this.loop = loop;
        this.editLog = editLog;
        users = new UserDirectory(configuration);
        edits = new EditWriter(state, editLog, loop);
        attempts = new CallAttempts(state.getRetryCache(), edits);
        reports = new ReportProgress(cluster, clock);
        locator = new BlockLocator(state, cluster, tokens, reports);
        Permissions permissions = new Permissions(state);
        PathResolver resolver = new PathResolver(state.getTree(), permissions);
        CallSupport support = new CallSupport(configuration, state, cluster, permissions, resolver, locator, edits);
        SliceScheduler scheduler = new SliceScheduler(loop, clock);
        SubtreeChecks subtreeChecks = new SubtreeChecks(state, permissions, scheduler, loop);
        openFileLister = new OpenFileLister(support, scheduler);
        state.getTree().clearCachedCounts();
        leaseManager = new LeaseManager(support, clock);
        FeatureVersion featureVersion = editLog.getFeatureVersion();
        BlockTokenSource readTokens =
                block -> UnsafeByteOperations.unsafeWrap(tokens.issueShortReadToken(block.blockId()));
        queries = new QueryCalls(
                support,
                subtreeChecks,
                scheduler,
                new ReaderLocations(state, edits.getVersions(), locator, reports, readTokens, clock),
                reports);
        concurrentQueries = new ConcurrentQueries(support, queries);
        directories = new DirectoryCalls(support, subtreeChecks);
        renames = new RenameCalls(support, subtreeChecks);
        attributes = new AttributeCalls(support);
        xattrs = new XAttrCalls(support);
        prefixCopies = new PrefixCopies(support);
        AwaitedCopies awaitedCopies = new AwaitedCopies(support, prefixCopies);
        openFiles = new OpenFileCalls(support, leaseManager, awaitedCopies);
        fsyncs = new FsyncCalls(support, leaseManager);
        completions = new CompleteCalls(support, leaseManager, loop, clock);
        pipelines = new PipelineCalls(support, leaseManager, completions);
        truncations = new TruncateCalls(support, leaseManager, awaitedCopies);
        blockReplacer = new BlockReplacer(support, prefixCopies);
        concatenations = new ConcatCalls(support);
        trashEmptier = new TrashEmptier(support, clock);
        state.setAccessChangeListener(subtreeChecks::noteAccessChange);
        if (state.getInodes().getInodeCount() == 0) {
            edits.appendServerEdit(NamespaceEdit.newBuilder()
                    .setFormat(FormatEdit.newBuilder()
                            .setOwner(users.getRootOwnership().owner())
                            .setGroup(users.getRootOwnership().group())
                            .setFeatureVersion(featureVersion.getNumber())
                            .setRetryCacheCapacity(configuration.get(NamespaceSettings.RETRY_CACHE_CAPACITY))));
        }
        ownershipCollector = new OwnershipCollector(support, loop);
        maintenanceTask = loop.scheduleRepeating(MAINTENANCE_INTERVAL, this::runMaintenance);
    }

    /** Runs a call. {@code reply} is called once, now or later; a call still held at {@link #close} gets none. */
    public <R> void handle(CallContext context, ClientRequest<R> request, Reply<R> reply) {
        runCall(new Call(context, users.getUser(context.user(), context.groups()), request, reply, this::runCall));
    }

    /**
     * Returns the result of a common query, or null if the request must go to {@link #handle}. Thread-safe. The result
     * can reflect any edit applied so far, so it too must pass through this epoch's commit gate.
     */
    @SuppressWarnings("unchecked") // Each handler returns the result type of its request.
    public <R> @Nullable QueryResult<R> tryQuery(CallContext context, ClientRequest<R> request) {
        return request instanceof Query
                ? (QueryResult<R>)
                        concurrentQueries.tryQuery(users.getUser(context.user(), context.groups()), context, request)
                : null;
    }

    /** Called when the server loses or regains its journal majority. */
    public void setQuorumReached(boolean quorumReached) {
        leaseManager.getRenewals().setQuorumReached(quorumReached);
        trashEmptier.setQuorumReached(quorumReached);
    }

    public BlockReplacer getBlockReplacer() {
        return blockReplacer;
    }

    /** Resumes the closes that wait for a replica of {@code blockId}. It may append edits. */
    public void onIncrementalReport(long blockId) {
        completions.onIncrementalReport(blockId);
    }

    @Override
    public void close() {
        closed = true;
        maintenanceTask.cancel();
        ownershipCollector.close();
        state.setAccessChangeListener(AccessChangeListener.NONE);
    }

    private void runCall(Call call) {
        loop.assertInEventLoop();
        if (closed) {
            return;
        }
        try {
            switch (call.getRequest()) {
                case Query<?> query -> runQuery(call, query);
                case Change<?> change -> runChange(call, change);
            }
        } catch (GroupLookupRequiredException required) {
            call.fail(required);
        } catch (ClientException error) {
            fenceOtherAttempts(call, error.getKind() == ErrorKind.RETRIABLE);
            call.fail(error);
        }
    }

    private void runQuery(Call call, Query<?> query) throws ClientException {
        User user = call.getUser();
        switch (query) {
            case GetBlockLocations request ->
                sendResult(call, request, queries.getBlockLocations(user, call.getContext(), request));
            case GetFileInfo request ->
                sendResult(call, request, queries.getFileInfo(user, call.getContext(), request));
            case GetListing request -> sendResult(call, request, queries.getListing(call, request));
            case RenewLease request -> sendResult(call, request, leaseManager.renewLeases(request.clientName()));
            case GetContentSummary request -> sendResult(call, request, queries.getContentSummary(call, request));
            case GetPreferredBlockSize request ->
                sendResult(call, request, queries.getPreferredBlockSize(user, request));
            case IsFileClosed request -> sendResult(call, request, queries.isFileClosed(user, request));
            case CheckAccess request -> sendResult(call, request, queries.checkAccess(user, request));
            case GetXAttrs request -> sendResult(call, request, xattrs.getXAttrs(user, request));
            case GetAclStatus request -> sendResult(call, request, queries.getAclStatus(user, request));
            case ListOpenFiles request -> sendResult(call, request, openFileLister.listOpenFiles(call, request));
            case ReportBadBlocks request -> sendResult(call, request, locator.verifyReplicas(request));
        }
    }

    private void runChange(Call call, Change<?> change) throws ClientException {
        CallOutcome outcome = attempts.findEarlierOutcome(call);
        if (outcome != null) {
            try {
                repeatReply(call, change, outcome);
            } catch (ClientException error) {
                throw error.getKind() != ErrorKind.LEASE_EXPIRED && error.getKind() != ErrorKind.FILE_NOT_FOUND
                        ? error
                        : new ClientException(
                                error.getKind(),
                                "The call took effect, but its result no longer holds: " + error.getMessage());
            }
            return;
        }
        String safeModeReason = cluster.findSafeModeReason();
        if (safeModeReason != null) {
            throw new ClientException(ErrorKind.RETRIABLE, "The metadata server is in safe mode: " + safeModeReason);
        }
        attempts.fenceHedgedCopy(call);
        edits.setReadOnly(attempts.isFenced(call));
        try {
            runHandler(call, change);
        } catch (FencedAttemptException _) {
            throw CallAttempts.createFencedError(call);
        } finally {
            edits.setReadOnly(false);
        }
    }

    private void runHandler(Call call, Change<?> change) throws ClientException {
        switch (change) {
            case Create request -> sendResult(call, request, openFiles.create(call, request));
            case AddBlock request -> sendResult(call, request, pipelines.addBlock(call, request));
            case Complete request -> sendResult(call, request, completions.complete(call, request));
            case Rename request -> sendResult(call, request, renames.rename(call, request));
            case Rename2 request -> sendResult(call, request, renames.rename2(call, request));
            case Delete request -> sendResult(call, request, directories.delete(call, request));
            case Mkdirs request -> sendResult(call, request, directories.mkdirs(call, request));
            case Fsync request -> sendResult(call, request, fsyncs.fsync(call, request));
            case SetPermission request -> sendResult(call, request, attributes.setPermission(call, request));
            case SetOwner request -> sendResult(call, request, attributes.setOwner(call, request));
            case SetTimes request -> sendResult(call, request, attributes.setTimes(call, request));
            case SetReplication request -> sendResult(call, request, attributes.setReplication(call, request));
            case Append request -> sendResult(call, request, openFiles.append(call, request));
            case AbandonBlock request -> sendResult(call, request, pipelines.abandonBlock(call, request));
            case GetAdditionalNodes request -> sendResult(call, request, pipelines.getAdditionalNodes(call, request));
            case UpdateBlockForPipeline request ->
                sendResult(call, request, pipelines.updateBlockForPipeline(call, request));
            case UpdatePipeline request -> sendResult(call, request, pipelines.updatePipeline(call, request));
            case RecoverLease request -> sendResult(call, request, leaseManager.recoverLease(call, request));
            case Truncate request -> sendResult(call, request, truncations.truncate(call, request));
            case Concat request -> sendResult(call, request, concatenations.concat(call, request));
            case SetQuota request -> sendResult(call, request, attributes.setQuota(call, request));
            case ChangeAcl request -> sendResult(call, request, attributes.changeAcl(call, request));
            case SetXAttr request -> sendResult(call, request, xattrs.setXAttr(call, request));
            case RemoveXAttr request -> sendResult(call, request, xattrs.removeXAttr(call, request));
        }
        scheduleReclaim();
    }

    /** Answers a retry of a change that took effect. */
    private void repeatReply(Call call, Change<?> change, CallOutcome outcome) throws ClientException {
        switch (change) {
            case Create request ->
                call.succeed(
                        request,
                        openFiles.createReply(request, requireType(outcome, NamespaceEdit.CREATE_FIELD_NUMBER)));
            case Append request ->
                call.succeed(
                        request,
                        openFiles.createReply(call, request, requireType(outcome, NamespaceEdit.APPEND_FIELD_NUMBER)));
            case AddBlock request ->
                call.succeed(
                        request,
                        pipelines.createReply(request, requireType(outcome, NamespaceEdit.ADD_BLOCK_FIELD_NUMBER)));
            case UpdateBlockForPipeline request ->
                call.succeed(
                        request,
                        pipelines.createReply(
                                request, requireType(outcome, NamespaceEdit.ISSUE_GENERATION_FIELD_NUMBER)));
            case GetAdditionalNodes request -> call.succeed(request, pipelines.getAdditionalNodes(call, request));
            case RecoverLease request -> call.succeed(request, outcome.editType() == NamespaceEdit.CLOSE_FIELD_NUMBER);
            case BooleanChange request -> call.succeed(request, true);
            case VoidChange request -> call.succeed(request, Done.INSTANCE);
        }
    }

    private static CallOutcome requireType(CallOutcome outcome, int editType) throws ClientException {
        if (outcome.editType() != editType) {
            throw new ClientException(ErrorKind.IO, "The client has already used this call id for a different method");
        }
        return outcome;
    }

    /** Answers {@code call}, unless {@code result} is null because its handler holds it. */
    private <R> void sendResult(Call call, ClientRequest<R> request, @Nullable R result) {
        if (result != null) {
            fenceOtherAttempts(call, false);
            call.succeed(request, result);
        }
    }

    private void fenceOtherAttempts(Call call, boolean retryable) {
        if (call.getRequest() instanceof Change) {
            edits.setReadOnly(false);
            if (retryable) {
                attempts.fenceRefusal(call);
            } else {
                attempts.fenceAnswer(call);
            }
        }
    }

    private void runMaintenance() {
        leaseManager.getRenewals().recordTick();
        leaseManager
                .getRenewals()
                .recordCommitPosition(editLog.getCommittedTransactionId(), editLog.getLastAppliedTransactionId());
        reports.refresh();
        if (cluster.findSafeModeReason() == null) {
            leaseManager.checkLeases();
            prefixCopies.releaseUnusedBlocks();
            trashEmptier.runSlice();
            scheduleReclaim();
        } else {
            leaseManager.restartPipelineTimeouts();
        }
    }

    private void scheduleReclaim() {
        if (reclaimScheduled || state.getTree().getNextDiscarded() == 0) {
            return;
        }
        reclaimScheduled = true;
        loop.schedule(RECLAIM_INTERVAL, () -> {
            reclaimScheduled = false;
            if (!closed && cluster.findSafeModeReason() == null) {
                edits.appendServerEdit(NamespaceEdit.newBuilder()
                        .setReclaim(ReclaimEdit.newBuilder().setInNameOrder(true)));
                scheduleReclaim();
            }
        });
    }
}

package org.keelfs.metadata.namespace.service;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.token.BlockTokens;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ClientRequest;
import org.keelfs.metadata.api.ClientRequest.Append;
import org.keelfs.metadata.api.ClientRequest.Change;
import org.keelfs.metadata.api.ClientRequest.Query;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.api.ResolvedPaths;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.namespace.AccessChangeListener;
import org.keelfs.metadata.namespace.NamespaceSettings;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.access.PathResolver;
import org.keelfs.metadata.namespace.access.Permissions;
import org.keelfs.metadata.namespace.access.UserDirectory;
import org.keelfs.metadata.namespace.call.Call;
import org.keelfs.metadata.namespace.call.CallAttempts;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.call.EditWriter;
import org.keelfs.metadata.namespace.call.FencedAttemptException;
import org.keelfs.metadata.namespace.call.RefusedEditException;
import org.keelfs.metadata.namespace.call.ServingClock;
import org.keelfs.metadata.namespace.call.SliceScheduler;
import org.keelfs.metadata.namespace.call.SubtreeChecks;
import org.keelfs.metadata.namespace.cluster.StorageCluster;
import org.keelfs.metadata.namespace.feed.FeedCalls;
import org.keelfs.metadata.namespace.location.BlockLocator;
import org.keelfs.metadata.namespace.location.ReportProgress;
import org.keelfs.metadata.namespace.proto.FormatEdit;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.read.ConcurrentQueries;
import org.keelfs.metadata.namespace.read.QueryResult;
import org.keelfs.metadata.namespace.schedule.SnapshotScheduler;
import org.keelfs.metadata.namespace.token.DelegationTokenCalls;
import org.keelfs.metadata.retry.CallOutcome;

/**
 * Serves client calls while the server is active. Every change passes the retry cache (I4) and then the safe mode check
 * (P2) before its handler sees it. Replies expose uncommitted state, so the caller must pass them through the edit log's
 * commit gate (I1).
 */
public final class NamespaceService implements AutoCloseable {
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);

    private final NamespaceState state;
    private final StorageCluster cluster;
    private final EditLog editLog;
    private final EventLoop loop;
    private final UserDirectory users;
    private final PathResolver resolver;
    private final EditWriter edits;
    private final CallAttempts attempts;
    private final ServingClock servingClock;
    private final ReportProgress reports;
    private final CallHandlers handlers = new CallHandlers();
    private final ConcurrentQueries concurrentQueries;
    private final TreeHandlers treeHandlers;
    private final ReadHandlers readHandlers;
    private final WriteHandlers writeHandlers;
    private final DelegationTokenCalls delegationTokens;
    private final ObjectHandlers objectHandlers;
    private final FeedCalls feedCalls;
    private final SnapshotScheduler snapshotScheduler;
    private final Cancellable maintenanceTask;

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
        this.editLog = editLog;
        this.loop = loop;

        users = new UserDirectory(configuration);
        edits = new EditWriter(state, editLog, loop);
        attempts = new CallAttempts(state.getRetryCache(), edits);
        servingClock = new ServingClock(clock);
        reports = new ReportProgress(cluster, clock);
        BlockLocator locator = new BlockLocator(state, cluster, tokens, reports);
        Permissions permissions = new Permissions(state);
        resolver = new PathResolver(state.getTree(), permissions);
        CallSupport support =
                new CallSupport(configuration, state, cluster, permissions, resolver, locator, edits, servingClock);
        SliceScheduler scheduler = new SliceScheduler(loop, clock);
        SubtreeChecks subtreeChecks = new SubtreeChecks(state, permissions, scheduler, loop);

        state.getTree().clearCachedCounts();
        readHandlers = new ReadHandlers(handlers, support, subtreeChecks, scheduler, reports, tokens, clock);
        concurrentQueries = readHandlers.getConcurrentQueries();
        treeHandlers = new TreeHandlers(handlers, support, subtreeChecks, loop, clock);
        writeHandlers = new WriteHandlers(handlers, support, editLog, loop, clock);
        objectHandlers = new ObjectHandlers(
                handlers,
                support,
                writeHandlers.getStagedFiles(),
                readHandlers.getLocations(),
                reports,
                tokens.getSecret(),
                clock);
        delegationTokens = new DelegationTokenCalls(support, clock);
        TokenHandlers.addHandlers(handlers, delegationTokens);
        DirectorySnapshotHandlers.addHandlers(handlers, support, scheduler, clock);
        snapshotScheduler = new SnapshotScheduler(support, loop, clock);
        handlers.addVoidChange(ClientRequest.ScheduleSnapshots.class, snapshotScheduler::setSchedule);
        feedCalls = new FeedCalls(support, loop, clock);
        handlers.addQuery(ClientRequest.ReadChanges.class, feedCalls::readChanges)
                .addQuery(ClientRequest.ReadAllChanges.class, feedCalls::readAllChanges);
        handlers.checkComplete(ClientRequest.class);
        state.setAccessChangeListener(subtreeChecks::noteAccessChange);
        if (state.getInodes().getInodeCount() == 0) {
            edits.appendServerEdit(NamespaceEdit.newBuilder()
                    .setFormat(FormatEdit.newBuilder()
                            .setOwner(users.getRootOwnership().owner())
                            .setGroup(users.getRootOwnership().group())
                            .setFeatureVersion(editLog.getFeatureVersion().getNumber())
                            .setRetryCacheCapacity(configuration.get(NamespaceSettings.RETRY_CACHE_CAPACITY))));
        }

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
        ResolvedPaths paths = context.resolvedPaths();
        return request instanceof Query
                        && (paths == null || !paths.isNeededForAllowedQuery())
                        && delegationTokens.hasValidCredential(context)
                ? (QueryResult<R>)
                        concurrentQueries.tryQuery(users.getUser(context.user(), context.groups()), context, request)
                : null;
    }

    /** Runs a call of the configured superuser, for an operator. */
    public <R> void handleOperatorCall(ClientRequest<R> request, Reply<R> reply) {
        handle(new CallContext(users.getRootOwnership().owner(), 0, 0, -1, -1, ""), request, reply);
    }

    public FeedCalls getFeedCalls() {
        return feedCalls;
    }

    public SnapshotScheduler getSnapshotScheduler() {
        return snapshotScheduler;
    }

    /** Called when the server loses or regains its journal majority. */
    public void setQuorumReached(boolean quorumReached) {
        writeHandlers.setQuorumReached(quorumReached);
        treeHandlers.setQuorumReached(quorumReached);
        servingClock.setQuorumReached(quorumReached);
        snapshotScheduler.setQuorumReached(quorumReached);
    }

    /** Appends an edit on the server's own account, also in safe mode. */
    public void appendServerEdit(NamespaceEdit.Builder edit) {
        edits.appendServerEdit(edit);
    }

    /** Resumes the closes that wait for a replica of {@code blockId}. It may append edits. */
    public void onIncrementalReport(long blockId) {
        writeHandlers.onIncrementalReport(blockId);
    }

    @Override
    public void close() {
        closed = true;
        maintenanceTask.cancel();
        treeHandlers.close();
        writeHandlers.cancelLeaseSlice();
        feedCalls.close();
        snapshotScheduler.close();
        state.setAccessChangeListener(AccessChangeListener.NONE);
    }

    private void runCall(Call call) {
        loop.assertInEventLoop();
        if (closed) {
            return;
        }
        ResolvedPaths paths = call.getContext().resolvedPaths();
        long transactionId = editLog.getLastAppliedTransactionId();
        try {
            if (paths != null) {
                paths.resolveAll(resolver::describePath);
            }
            switch (call.getRequest()) {
                case Query<?> query -> {
                    delegationTokens.checkCredential(call.getContext());
                    runHandler(call, query);
                }
                case Change<?> change -> runChange(call, change);
            }
        } catch (ClientException error) {
            // A client may retry with a newer token.
            fenceOtherAttempts(
                    call, error.getKind() == ErrorKind.RETRIABLE || error.getKind() == ErrorKind.INVALID_TOKEN);
            call.fail(error);
        } catch (RuntimeException defect) {
            // A halt would only pass the call on to the successor. After an append, the call may be partly applied.
            if (call.isAnswered() || editLog.getLastAppliedTransactionId() != transactionId) {
                throw defect;
            }
            String requestName = call.getRequest().getClass().getSimpleName();
            loop.reportDefect("The handler of a call " + requestName + " failed", defect);
            fenceOtherAttempts(call, false);
            call.fail(new ClientException(
                    ErrorKind.IO,
                    "The server failed in the call " + requestName + ", and changed nothing; see its log"));
        }
    }

    private void runChange(Call call, Change<?> change) throws ClientException {
        CallOutcome outcome = attempts.findEarlierOutcome(call);
        if (outcome != null) {
            try {
                repeatResult(call, change, outcome);
            } catch (ClientException error) {
                // Other clients may have found the file open. No client sees the effect of a pipeline call whose block
                // is lost.
                throw !(change instanceof Append)
                                || (error.getKind() != ErrorKind.LEASE_EXPIRED
                                        && error.getKind() != ErrorKind.FILE_NOT_FOUND)
                        ? error
                        : new ClientException(
                                error.getKind(),
                                "The call took effect, but its result no longer holds: " + error.getMessage());
            }
            return;
        }
        delegationTokens.checkCredential(call.getContext());
        String safeModeReason = cluster.replicas().findSafeModeReason();
        if (safeModeReason != null) {
            throw new ClientException(ErrorKind.RETRIABLE, "The metadata server is in safe mode: " + safeModeReason);
        }
        attempts.fenceHedgedCopy(call);
        edits.setReadOnly(attempts.isFenced(call));
        try {
            runHandler(call, change);
            treeHandlers.scheduleReclaim();
        } catch (FencedAttemptException _) {
            throw CallAttempts.createFencedError(call);
        } catch (RefusedEditException e) {
            throw e.getRefusal();
        } finally {
            edits.setReadOnly(false);
        }
    }

    /** Answers {@code call}, unless its handler holds it. */
    private <R> void runHandler(Call call, ClientRequest<R> request) throws ClientException {
        R result = handlers.handle(call, request);
        if (result != null) {
            fenceOtherAttempts(call, false);
            call.succeed(request, result);
        }
    }

    private <R> void repeatResult(Call call, Change<R> change, CallOutcome outcome) throws ClientException {
        call.succeed(change, handlers.repeatResult(call, change, outcome));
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
        reports.refresh();
        boolean inSafeMode = cluster.replicas().findSafeModeReason() != null;
        writeHandlers.runMaintenance(inSafeMode);
        if (!inSafeMode) {
            servingClock.advanceTime();
            objectHandlers.runMaintenance();
            snapshotScheduler.runMaintenance();
            treeHandlers.runMaintenance();
            delegationTokens.sweepSlice();
            feedCalls.runMaintenance();
        }
    }
}

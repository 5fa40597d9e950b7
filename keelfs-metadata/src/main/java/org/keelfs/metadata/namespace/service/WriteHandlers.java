package org.keelfs.metadata.namespace.service;

import static org.keelfs.metadata.namespace.service.CallHandlers.requireType;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.Clock;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.metadata.api.ClientRequest.AbandonBlock;
import org.keelfs.metadata.api.ClientRequest.AddBlock;
import org.keelfs.metadata.api.ClientRequest.Append;
import org.keelfs.metadata.api.ClientRequest.Complete;
import org.keelfs.metadata.api.ClientRequest.Create;
import org.keelfs.metadata.api.ClientRequest.Fsync;
import org.keelfs.metadata.api.ClientRequest.GetAdditionalNodes;
import org.keelfs.metadata.api.ClientRequest.RecoverLease;
import org.keelfs.metadata.api.ClientRequest.RenewLease;
import org.keelfs.metadata.api.ClientRequest.Truncate;
import org.keelfs.metadata.api.ClientRequest.UpdateBlockForPipeline;
import org.keelfs.metadata.api.ClientRequest.UpdatePipeline;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.namespace.call.CallSupport;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.namespace.proto.ReleaseBlockEdit;
import org.keelfs.metadata.namespace.write.CompleteCalls;
import org.keelfs.metadata.namespace.write.FsyncCalls;
import org.keelfs.metadata.namespace.write.LeaseManager;
import org.keelfs.metadata.namespace.write.OpenFileCalls;
import org.keelfs.metadata.namespace.write.PipelineCalls;
import org.keelfs.metadata.namespace.write.StagedFiles;
import org.keelfs.metadata.namespace.write.TruncateCalls;

/** Wires the calls that change the contents of files, and the upkeep of their leases. */
final class WriteHandlers {
    private static final Duration LEASE_SLICE_INTERVAL = Duration.ofMillis(1);

    private final EditLog editLog;
    private final EventLoop loop;
    private final LeaseManager leaseManager;
    private final CompleteCalls completions;
    private final CallSupport support;
    private final StagedFiles stagedFiles;
    private @Nullable Cancellable nextLeaseSlice;

    WriteHandlers(CallHandlers handlers, CallSupport support, EditLog editLog, EventLoop loop, Clock clock) {
        this.editLog = editLog;
        this.loop = loop;
        leaseManager = new LeaseManager(support, clock);
        completions = new CompleteCalls(support, leaseManager, loop, clock);
        this.support = support;
        OpenFileCalls openFiles = new OpenFileCalls(support, leaseManager);
        PipelineCalls pipelines = new PipelineCalls(support, leaseManager, completions);
        stagedFiles = new StagedFiles(support, openFiles, pipelines, completions);
        handlers.addChange(
                        Create.class,
                        openFiles::create,
                        (_, request, outcome) ->
                                openFiles.createReply(request, requireType(outcome, NamespaceEdit.CREATE_FIELD_NUMBER)))
                .addChange(
                        Append.class,
                        openFiles::append,
                        (call, request, outcome) -> openFiles.createReply(
                                call, request, requireType(outcome, NamespaceEdit.APPEND_FIELD_NUMBER)))
                .addChange(
                        AddBlock.class,
                        pipelines::addBlock,
                        (call, request, outcome) -> pipelines.createReply(
                                call, request, requireType(outcome, NamespaceEdit.ADD_BLOCK_FIELD_NUMBER)))
                .addChange(
                        UpdateBlockForPipeline.class,
                        pipelines::updateBlockForPipeline,
                        (call, request, outcome) -> pipelines.createReply(
                                call, request, requireType(outcome, NamespaceEdit.ISSUE_GENERATION_FIELD_NUMBER)))
                .addChange(
                        GetAdditionalNodes.class,
                        pipelines::getAdditionalNodes,
                        (call, request, _) -> pipelines.getAdditionalNodes(call, request))
                .addChange(
                        RecoverLease.class,
                        leaseManager::recoverLease,
                        (_, _, outcome) -> outcome.editType() == NamespaceEdit.CLOSE_FIELD_NUMBER)
                .addVoidChange(AbandonBlock.class, pipelines::abandonBlock)
                .addVoidChange(UpdatePipeline.class, pipelines::updatePipeline)
                .addVoidChange(Fsync.class, new FsyncCalls(support, leaseManager)::fsync)
                .addBooleanChange(Complete.class, completions::complete)
                .addBooleanChange(Truncate.class, new TruncateCalls(support, leaseManager)::truncate)
                .addQuery(RenewLease.class, (_, request) -> leaseManager.renewLeases(request.clientName()));
    }

    StagedFiles getStagedFiles() {
        return stagedFiles;
    }

    void setQuorumReached(boolean quorumReached) {
        leaseManager.getRenewals().setQuorumReached(quorumReached);
    }

    void onIncrementalReport(long blockId) {
        completions.onIncrementalReport(blockId);
    }

    /** Called every second. */
    void runMaintenance(boolean inSafeMode) {
        leaseManager.getRenewals().recordTick();
        leaseManager
                .getRenewals()
                .recordCommitPosition(editLog.getCommittedTransactionId(), editLog.getLastAppliedTransactionId());
        cancelLeaseSlice();
        if (inSafeMode) {
            leaseManager.restartPipelineTimeouts();
        } else {
            checkLeases();
            releaseReservedBlocks();
        }
    }

    void cancelLeaseSlice() {
        if (nextLeaseSlice != null) {
            nextLeaseSlice.cancel();
            nextLeaseSlice = null;
        }
    }

    private void checkLeases() {
        boolean paused = support.cluster().replicas().findSafeModeReason() != null;
        nextLeaseSlice =
                paused || leaseManager.checkLeases() ? null : loop.schedule(LEASE_SLICE_INTERVAL, this::checkLeases);
    }

    /** Deletes the targets of the prefix copies that a migration from feature version 1 to 3 has interrupted. */
    private void releaseReservedBlocks() {
        for (long blockId : support.state().getFileBlocks().getReservedBlocks()) {
            support.edits()
                    .appendServerEdit(NamespaceEdit.newBuilder()
                            .setReleaseBlock(ReleaseBlockEdit.newBuilder().setBlockId(blockId)));
        }
    }
}

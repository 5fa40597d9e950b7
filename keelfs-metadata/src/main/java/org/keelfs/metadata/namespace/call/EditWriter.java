package org.keelfs.metadata.namespace.call;

import org.keelfs.core.runtime.EventLoop;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.namespace.InodeVersions;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.SnapshotGuard;
import org.keelfs.metadata.namespace.StagingGuard;
import org.keelfs.metadata.namespace.proto.FenceCallEdit;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.proto.CallIdentity;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.retry.CallOutcome;

/** Appends namespace edits to the log, with the identity by which a retry of their call is recognized (I4). */
public final class EditWriter {
    private final NamespaceState state;
    private final EditLog editLog;
    private final EventLoop applyLoop;
    private final InodeVersions versions;
    private final SnapshotGuard snapshotGuard;
    private final StagingGuard stagingGuard;
    private final TargetGuard targetGuard;
    private boolean readOnly;

    public EditWriter(NamespaceState state, EditLog editLog, EventLoop applyLoop) {
        this.applyLoop = applyLoop;
        this.state = state;
        this.editLog = editLog;
        versions = new InodeVersions(state.getInodes());
        snapshotGuard = new SnapshotGuard(state);
        stagingGuard = new StagingGuard(state.getTree());
        targetGuard = new TargetGuard(state.getInodes(), versions, editLog);
    }

    public InodeVersions getVersions() {
        return versions;
    }

    /** Returns whether edits may have the fields and types of {@code featureVersion}. */
    public boolean isAtLeast(int featureVersion) {
        return editLog.getFeatureVersion().isAtLeast(featureVersion);
    }

    /** Appends and applies the one edit that is the effect of {@code call}, or throws {@link RefusedEditException}. */
    public CallOutcome appendCallEdit(Call call, NamespaceEdit.Builder edit) {
        try {
            stagingGuard.checkEdit(edit);
            targetGuard.checkEdit(edit, call.getContext().origin().targetVersion());
        } catch (ClientException e) {
            throw new RefusedEditException(e);
        }
        ClientException refusal = snapshotGuard.findRefusal(edit);
        if (refusal != null) {
            throw new RefusedEditException(refusal);
        }
        CallContext context = call.getContext();
        EditRecord.Builder record = EditRecord.newBuilder().setNamespace(edit);
        if (context.hasCallIdentity()) {
            record.setCall(context.createBindingIdentity());
        }
        return appendRecord(record, edit);
    }

    /** Appends and applies an edit that the server makes on its own account. It omits the delete of a directory that has snapshots. */
    public CallOutcome appendServerEdit(NamespaceEdit.Builder edit) {
        if (snapshotGuard.deletesSnapshots(edit)) {
            return new CallOutcome(0, 0, 0, 0);
        }
        return appendRecord(EditRecord.newBuilder().setNamespace(edit), edit);
    }

    /** While {@code readOnly} is set, an append throws {@link FencedAttemptException} and changes nothing. */
    public void setReadOnly(boolean readOnly) {
        this.readOnly = readOnly;
    }

    void appendFence(CallIdentity identity, int retryCount) {
        NamespaceEdit.Builder edit = NamespaceEdit.newBuilder()
                .setFenceCall(FenceCallEdit.newBuilder().setRetryCount(retryCount));
        appendRecord(EditRecord.newBuilder().setNamespace(edit).setCall(identity), edit);
    }

    /** See {@link EditLog#getStartupCompletion}. */
    boolean isStartupComplete() {
        return editLog.getStartupCompletion().isDone();
    }

    /** Runs {@code action} as a task of the apply thread after the start-up safe mode, unless the epoch has ended. */
    void runAfterStartup(Runnable action) {
        var _ = editLog.getStartupCompletion()
                .thenRun(() -> applyLoop.execute(() -> {
                    if (editLog.isOpen()) {
                        action.run();
                    }
                }));
    }

    private CallOutcome appendRecord(EditRecord.Builder record, NamespaceEdit.Builder edit) {
        applyLoop.assertInEventLoop();
        if (readOnly) {
            throw new FencedAttemptException();
        }
        versions.raiseVersions(edit, editLog.getLastAppliedTransactionId() + 1);
        editLog.append(record);
        versions.finishEdit();
        return state.getLastOutcome();
    }
}

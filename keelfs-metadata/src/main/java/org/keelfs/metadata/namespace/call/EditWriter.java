package org.keelfs.metadata.namespace.call;

import org.jspecify.annotations.Nullable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.version.FeatureVersion;
import org.keelfs.metadata.api.AttemptNumbers;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.namespace.InodeVersions;
import org.keelfs.metadata.namespace.NamespaceState;
import org.keelfs.metadata.namespace.proto.FenceCallEdit;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.proto.CallIdentity;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.retry.CallOutcome;

/** Appends namespace edits to the log, so that each call takes effect at most once (I4). */
public final class EditWriter {
    private final NamespaceState state;
    private final EditLog editLog;
    private final EventLoop applyLoop;
    private final InodeVersions versions;

    public EditWriter(NamespaceState state, EditLog editLog, EventLoop applyLoop) {
        this.applyLoop = applyLoop;
        this.state = state;
        this.editLog = editLog;
        versions = new InodeVersions(state.getInodes());
    }

    public InodeVersions getVersions() {
        return versions;
    }

    /** Returns whether edits may have the fields and types of feature version 2. */
    public boolean isVersion2() {
        return editLog.getFeatureVersion().isAtLeast(FeatureVersion.V2);
    }

    /** Returns whether edits may have the fields and types of feature version 3. */
    public boolean isVersion3() {
        return editLog.getFeatureVersion().isAtLeast(FeatureVersion.V3);
    }

    /** Fails unless {@link #isVersion2}. {@code features} names what needs it, in the plural. */
    public void requireVersion2(String features) throws ClientException {
        if (!isVersion2()) {
            throw new ClientException(
                    ErrorKind.IO, features + " need feature version 2: run keelfs admin upgrade finalize");
        }
    }

    /** Appends and applies the one edit that is the effect of {@code call}. */
    public CallOutcome appendCallEdit(Call call, NamespaceEdit.Builder edit) {
        CallContext context = call.getContext();
        EditRecord.Builder record = EditRecord.newBuilder().setNamespace(edit);
        if (context.hasCallIdentity()) {
            record.setCall(CallIdentity.newBuilder()
                    .setClientIdHigh(context.clientIdHigh())
                    .setClientIdLow(context.clientIdLow())
                    .setCallId(context.callId()));
        }
        return appendRecord(record, edit);
    }

    /** Appends and applies an edit that the server makes on its own account. */
    public CallOutcome appendServerEdit(NamespaceEdit.Builder edit) {
        return appendRecord(EditRecord.newBuilder().setNamespace(edit), edit);
    }

    /** Returns the outcome of an earlier attempt that took effect, or null if the call may run. */
    @Nullable
    public CallOutcome findEarlierOutcome(Call call) throws ClientException {
        CallContext context = call.getContext();
        CallOutcome outcome = findOutcome(context);
        if (outcome == null) {
            if (state.getRetryCache().mayBeEvicted(context.clientIdHigh(), context.clientIdLow(), context.callId())) {
                throw new ClientException(
                        ErrorKind.IO,
                        "Call " + context.callId() + " is older than the retry cache, and may have taken effect");
            }
            return null;
        }
        if (!isFence(outcome)) {
            return outcome;
        }
        if (!AttemptNumbers.isLater(context.retryCount(), outcome.detail())) {
            throw new ClientException(
                    ErrorKind.IO,
                    "Attempt " + outcome.detail() + " of call " + context.callId() + " is answered already");
        }
        return null;
    }

    /**
     * Called before a change gets its final answer. If that is a retry that changed nothing, earlier attempts may still
     * be on their way to a server, where they must not take effect.
     */
    public void fenceEarlierAttempts(Call call) {
        CallContext context = call.getContext();
        if (!context.hasCallIdentity()) {
            return;
        }
        CallOutcome outcome = findOutcome(context);
        boolean needed = outcome == null
                ? !state.getRetryCache().mayBeEvicted(context.clientIdHigh(), context.clientIdLow(), context.callId())
                : isFence(outcome) && AttemptNumbers.isLater(context.retryCount(), outcome.detail());
        if (needed) {
            FenceCallEdit.Builder fence = FenceCallEdit.newBuilder().setRetryCount(context.retryCount());
            appendCallEdit(call, NamespaceEdit.newBuilder().setFenceCall(fence));
        }
    }

    private CallOutcome appendRecord(EditRecord.Builder record, NamespaceEdit.Builder edit) {
        applyLoop.assertInEventLoop();
        versions.raiseVersions(edit, editLog.getLastAppliedTransactionId() + 1);
        editLog.append(record);
        versions.finishEdit();
        return state.getLastOutcome();
    }

    private @Nullable CallOutcome findOutcome(CallContext context) {
        return state.getRetryCache().findOutcome(context.clientIdHigh(), context.clientIdLow(), context.callId());
    }

    private static boolean isFence(CallOutcome outcome) {
        return outcome.editType() == NamespaceEdit.FENCE_CALL_FIELD_NUMBER;
    }
}

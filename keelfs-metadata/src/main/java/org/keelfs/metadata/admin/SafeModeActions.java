package org.keelfs.metadata.admin;

import org.keelfs.metadata.admin.proto.ActionResult;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.namespace.proto.FenceCallEdit;
import org.keelfs.metadata.namespace.proto.NamespaceEdit;
import org.keelfs.metadata.proto.CallIdentity;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.proto.SafeModeEdit;
import org.keelfs.metadata.retry.CallOutcome;
import org.keelfs.metadata.retry.RetryCache;
import org.keelfs.metadata.safemode.RollbackDetector;
import org.keelfs.metadata.safemode.SafeMode;
import org.keelfs.metadata.safemode.SafeModeStatus;

/**
 * Enters and leaves safe mode for an operator. A repeated entry succeeds without a record. A leave is always journaled,
 * because a standby can be in its start-up safe mode while the active server is not.
 */
public record SafeModeActions(
        EditLog editLog, SafeMode safeMode, RollbackDetector rollbackDetector, RetryCache retryCache)
        implements AdminHandlers.Handler<SafeModeRequest, ActionResult> {
    /** The values of the fence records before and after the action of a Hadoop RPC call. */
    private static final int STARTED = 0;

    private static final int SUCCEEDED = 1;

    @Override
    public void handle(Operator operator, SafeModeRequest request, Reply<ActionResult> reply) throws ClientException {
        if (request.hasCall()) {
            runActionOnce(operator, request);
        } else {
            runAction(operator, request);
        }
        reply.succeed(RepairOperations.createResult(describeResult(request.getAction())));
    }

    private String describeResult(SafeModeRequest.Action action) {
        if (action == SafeModeRequest.Action.OVERRIDE_ROLLBACK) {
            return "Accepted. Safe mode stays on until the replicas are restored; 'keelfs admin safemode wait' follows that";
        }
        return safeMode.isOn() ? "Safe mode is ON" : "Safe mode is OFF";
    }

    /** A delayed attempt must not end a safe mode that began after the call was answered, or begin one again. */
    private void runActionOnce(Operator operator, SafeModeRequest request) throws ClientException {
        CallIdentity call = request.getCall();
        CallOutcome earlier = retryCache.findOutcome(call);
        if (earlier == null && !retryCache.mayBeEvicted(call)) {
            appendFence(call, STARTED);
            runAction(operator, request);
            appendFence(call, SUCCEEDED);
        } else if (earlier == null || earlier.detail() != SUCCEEDED) {
            throw new ClientException(
                    ErrorKind.IO,
                    "call " + call.getCallId()
                            + " has been attempted before; 'keelfs admin audit' shows whether it took effect");
        }
    }

    private void appendFence(CallIdentity call, int value) {
        editLog.append(EditRecord.newBuilder()
                .setCall(call)
                .setNamespace(NamespaceEdit.newBuilder()
                        .setFenceCall(FenceCallEdit.newBuilder().setRetryCount(value))));
    }

    private void runAction(Operator operator, SafeModeRequest request) throws ClientException {
        SafeModeStatus status = safeMode.getStatus();
        switch (request.getAction()) {
            case ENTER -> {
                if (status.manualEntry() == null) {
                    appendEdit(
                            operator, "safemode enter", safeMode.createEnterEdit(operator.user(), operator.reason()));
                }
            }
            case LEAVE -> leave(operator, status);
            case OVERRIDE_ROLLBACK -> overrideRollback(operator, status);
            case ACTION_UNSPECIFIED, UNRECOGNIZED ->
                throw new ClientException(
                        ErrorKind.INVALID_ARGUMENT, "unknown safe mode action " + request.getActionValue());
        }
    }

    private void leave(Operator operator, SafeModeStatus status) throws ClientException {
        operator.requireReason("leaving safe mode");
        if (status.rollbackEvidence() != null) {
            throw new ClientException(
                    ErrorKind.IO, status.describe() + " See 'keelfs admin safemode override-rollback --help'.");
        }
        appendEdit(operator, "safemode leave", safeMode.createLeaveEdit(operator.user(), operator.reason()));
    }

    private void overrideRollback(Operator operator, SafeModeStatus status) throws ClientException {
        operator.requireReason("overriding a rollback");
        if (status.rollbackEvidence() == null) {
            throw new ClientException(
                    ErrorKind.INVALID_ARGUMENT, "no rollback has been detected, so there is nothing to override");
        }
        SafeModeEdit edit;
        try {
            edit = rollbackDetector.createOverrideEdit();
        } catch (IllegalStateException e) {
            throw new ClientException(ErrorKind.IO, String.valueOf(e.getMessage()));
        }
        appendEdit(operator, "safemode override-rollback", edit);
    }

    private void appendEdit(Operator operator, String description, SafeModeEdit edit) {
        editLog.append(EditRecord.newBuilder()
                .setSafeMode(edit)
                .setOperatorAction(
                        operator.createAction(description, safeMode.getStatus().getCoverage())));
    }
}

package org.keelfs.metadata.admin;

import org.keelfs.metadata.admin.proto.ActionResult;
import org.keelfs.metadata.admin.proto.SafeModeRequest;
import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.api.Reply;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.proto.EditRecord;
import org.keelfs.metadata.proto.SafeModeEdit;
import org.keelfs.metadata.safemode.RollbackDetector;
import org.keelfs.metadata.safemode.SafeMode;
import org.keelfs.metadata.safemode.SafeModeStatus;

/** Enters and leaves safe mode for an operator. A request that would change nothing succeeds without a record. */
public record SafeModeActions(EditLog editLog, SafeMode safeMode, RollbackDetector rollbackDetector)
        implements AdminHandlers.Handler<SafeModeRequest, ActionResult> {
    @Override
    public void handle(Operator operator, SafeModeRequest request, Reply<ActionResult> reply) throws ClientException {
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
        reply.succeed(ActionResult.newBuilder()
                .setSummary(safeMode.isOn() ? "Safe mode is ON" : "Safe mode is OFF")
                .build());
    }

    private void leave(Operator operator, SafeModeStatus status) throws ClientException {
        operator.requireReason("leaving safe mode");
        if (status.rollbackEvidence() != null) {
            throw new ClientException(
                    ErrorKind.IO, status.describe() + " See 'keelfs admin safemode override-rollback --help'.");
        }
        if (status.isOn()) {
            appendEdit(operator, "safemode leave", safeMode.createLeaveEdit(operator.user(), operator.reason()));
        }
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

package org.keelfs.metadata.admin;

import org.keelfs.metadata.api.ClientException;
import org.keelfs.metadata.api.ErrorKind;
import org.keelfs.metadata.proto.OperatorAction;

/**
 * Who asks for an operator action, and why. The caller has proven the cluster secret, or is a superuser.
 *
 * @param reason empty if none was given
 */
public record Operator(String user, String reason) {
    /** The caller of operations that change nothing. */
    public static final Operator OBSERVER = new Operator("", "");

    static final int MAX_TEXT_LENGTH = 1000;

    /** Returns the audit trail's part of an edit record. {@code coverage} is from 0 to 1. */
    public OperatorAction createAction(String description, double coverage) {
        return OperatorAction.newBuilder()
                .setUser(user)
                .setReason(reason)
                .setDescription(description)
                .setCoverage(coverage)
                .build();
    }

    /** Refuses an action that must be explained. */
    public void requireReason(String action) throws ClientException {
        if (reason.isBlank()) {
            throw new ClientException(ErrorKind.INVALID_ARGUMENT, action + " needs a reason");
        }
    }
}

package org.keelfs.metadata.membership;

import org.jspecify.annotations.Nullable;
import org.keelfs.core.report.proto.ChangePosition;
import org.keelfs.core.report.proto.HeartbeatReply;
import org.keelfs.core.report.proto.LogPosition;
import org.keelfs.metadata.history.Ancestry;

/**
 * What an active server tells the storage nodes about its log, once that has committed.
 *
 * @param position has no last change, which depends on the receiver
 * @param ancestry null while no node may follow this log's changes
 */
public record Announcement(LogPosition position, @Nullable Ancestry ancestry) {
    static final Announcement NONE = new Announcement(LogPosition.getDefaultInstance(), null);

    /**
     * Advances a node's last change only if this log contains it. A node so keeps the evidence of a rollback, however long the
     * old log grows, and takes nothing from it that the intact log lacks.
     */
    void offerLastChange(LogPosition nodePosition, HeartbeatReply.Builder reply) {
        ChangePosition nodeChange = nodePosition.getIncarnation() < position.getIncarnation()
                ? ChangePosition.getDefaultInstance()
                : nodePosition.getLastChange();
        if (ancestry != null && nodeChange.getNumber() < ancestry.changeCount() && ancestry.contains(nodeChange)) {
            reply.getPositionBuilder().setContinuedChange(nodeChange).setLastChange(ancestry.getLastChange());
        }
    }
}

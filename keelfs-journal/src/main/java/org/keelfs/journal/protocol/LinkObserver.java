package org.keelfs.journal.protocol;

import org.keelfs.journal.proto.AppendReply;
import org.keelfs.journal.proto.Heartbeat;
import org.keelfs.journal.proto.Promise;

/** The user of {@link NodeLinks}. It is called on their event loop. */
public interface LinkObserver {
    /** Adds a metadata server's own fields to a heartbeat. */
    default void completeHeartbeat(Heartbeat.Builder heartbeat) {}

    /** Returns the process id below which the journal node with {@code nodeIndex} is refused, or 0. */
    default long getMinProcessId(int nodeIndex) {
        return 0;
    }

    /** Called after the heartbeats of each tick. */
    default void onTick() {}

    /** Called when {@link NodeLink#getReport} has changed. */
    default void onReport(NodeLink link) {}

    default void onPromise(NodeLink link, Promise promise) {}

    default void onAppendReply(NodeLink link, AppendReply reply) {}

    /** Called when {@link NodeLinks#getMembers} has changed. The links of removed nodes end without a further call. */
    default void onMembersChanged() {}

    /** Called when {@link NodeLinks#getDirectories} has changed. */
    default void onDirectoriesChanged() {}

    /** Called when the connection has closed. The next one may lead to another process, with another disk. */
    default void onDisconnected(NodeLink link) {}
}

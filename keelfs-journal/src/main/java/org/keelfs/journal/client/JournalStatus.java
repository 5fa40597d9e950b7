package org.keelfs.journal.client;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * What one metadata server knows about the journal.
 *
 * @param epoch the active's own epoch, otherwise the highest that a journal node has reported
 * @param epochEstablished false while {@code activeServerIndex}, if it is another server, is only a candidate
 * @param committedTransactionId the highest transaction known to be committed
 * @param identityConflict why the server ignores a majority of the nodes, although they answer
 */
public record JournalStatus(
        long epoch,
        OptionalInt activeServerIndex,
        boolean epochEstablished,
        long committedTransactionId,
        long appliedTransactionId,
        List<NodeStatus> nodes,
        Optional<String> identityConflict) {

    /** Whether a journal node takes part in quorums. */
    public enum NodeState {
        /** It has not answered within two election timeouts. */
        UNREACHABLE,
        /** It answers, but a write to its disk does not end. */
        STALLED,
        /** Its disk was empty, old or damaged, and it does not vote until it has caught up. */
        RECOVERING,
        /** It has restarted, and counts only together with all other nodes until its disk is verified. */
        UNVERIFIED,
        VOTING
    }

    /** The last report of {@code journal-INDEX}; the numbers are zero while it is not connected. */
    public record NodeStatus(
            int index,
            NodeState state,
            long promisedEpoch,
            long lastTransactionId,
            long committedTransactionId,
            long checkpointTransactionId,
            boolean checkpointMissing) {}

    /** Returns the transaction of the newest checkpoint that a majority of the nodes has reached, or 0. */
    public long getCheckpointTransactionId() {
        return nodes.stream()
                .mapToLong(NodeStatus::checkpointTransactionId)
                .sorted()
                .skip((nodes.size() - 1) / 2)
                .findFirst()
                .orElse(0);
    }
}

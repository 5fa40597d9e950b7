package org.keelfs.metadata.server;

import com.google.protobuf.ByteString;
import java.util.List;
import org.keelfs.journal.client.JournalStatus.NodeState;
import org.keelfs.journal.client.JournalStatus.NodeStatus;

/**
 * The records that the journal held when this server caught up. After a crash, the last of them are not known to be
 * committed, and are applied only after an election. Used on the apply thread.
 */
final class InheritedLog {
    /** The last record that can be on a majority, and so can have been acknowledged. */
    private long majorityEndId;

    private long endId;

    void captureEnd(List<NodeStatus> nodes) {
        endId = nodes.stream().mapToLong(NodeStatus::lastTransactionId).max().orElseThrow();
        majorityEndId = nodes.stream()
                .mapToLong(node -> node.state() == NodeState.UNREACHABLE || node.state() == NodeState.RECOVERING
                        ? endId
                        : node.lastTransactionId())
                .sorted()
                .toArray()[nodes.size() / 2];
    }

    /** Returns how many of the next {@code records} are inherited. */
    int countInheritedRecords(long firstTransactionId, List<ByteString> records) {
        int count = Math.clamp(endId - firstTransactionId + 1, 0, records.size());
        for (int index = 0; index < count; index++) {
            // An empty record starts an epoch, whose records have replaced the tail of a minority.
            if (firstTransactionId + index > majorityEndId && records.get(index).isEmpty()) {
                endId = 0;
                return index;
            }
        }
        return count;
    }
}

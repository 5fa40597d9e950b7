package org.keelfs.metadata.recovery;

import java.util.function.Consumer;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.ReplicaVersion;

/**
 * Stands in for two orders that storage nodes of feature version 3 lack, until they are upgraded. No method blocks, and each
 * callback runs once, on any thread.
 */
public interface Version3Members {
    /**
     * Passes what a {@code QueryLengthOrder} would return to {@code callback}.
     *
     * @param sessionId the member's process if that has served throughout the write, otherwise 0
     */
    void queryLength(NodeAddress member, OpenBlock block, long sessionId, Consumer<OrderResult> callback);

    /** Does the work of an {@code ExtendOrder}. */
    void extendReplica(ReplicaVersion replica, NodeAddress source, NodeAddress target, Consumer<OrderResult> callback);
}

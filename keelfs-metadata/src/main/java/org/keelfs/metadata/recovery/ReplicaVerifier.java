package org.keelfs.metadata.recovery;

import java.util.HashSet;
import java.util.Set;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.metadata.order.OrderSender;

/**
 * Handles a client's claim that a replica is damaged. The claim alone changes nothing, since the damage may be in the
 * client or the network: the node reads the replica, and reports it to every metadata server if it is corrupt. Active
 * server only; called on the apply thread.
 */
public final class ReplicaVerifier {
    /** Further claims are dropped. A damaged replica is claimed again by its next reader, or found by the scrubber. */
    private static final int MAX_RUNNING_COUNT = 256;

    private record Verification(long blockId, int nodeIndex) {}

    private final OrderSender orderSender;
    private final Set<Verification> running = new HashSet<>();

    public ReplicaVerifier(OrderSender orderSender) {
        this.orderSender = orderSender;
    }

    /** Has the node verify its replica of a closed block, unless it is already doing so. */
    public void verifyReplica(ReplicaVersion replica, int nodeIndex) {
        Verification verification = new Verification(replica.getBlockId(), nodeIndex);
        if (running.size() < MAX_RUNNING_COUNT && running.add(verification)) {
            orderSender.sendConfirmOrder(nodeIndex, replica, true, _ -> running.remove(verification));
        }
    }
}

package org.keelfs.metadata.recovery;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.Duration;
import java.util.function.Consumer;
import org.keelfs.core.order.proto.FenceOrder;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.runtime.Clock;
import org.keelfs.metadata.membership.Liveness;
import org.keelfs.metadata.membership.NodeHeartbeat;
import org.keelfs.metadata.order.OrderSender;

/**
 * Sends the fence orders of all recoveries, and tells a busy node from one that has stopped. A recovery that leaves a member
 * out makes its replica stale, so it waits for a busy one (I8). Apply thread only.
 */
final class FenceSender {
    /** A node that has sent neither a heartbeat nor a result for this long has stopped. */
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(2);

    /** A node that sends heartbeats but no result for this long is stuck. It outlasts the default {@code storage.disk-timeout}. */
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(15);

    private static final class NodeProgress {
        int outstandingCount;

        /** The time of the node's last result, or of the order that ended its idle period. */
        long progressNanos;
    }

    private final OrderSender orderSender;
    private final Liveness liveness;
    private final Clock clock;
    private final Int2ObjectMap<NodeProgress> progressByNode = new Int2ObjectOpenHashMap<>();

    FenceSender(OrderSender orderSender, Liveness liveness, Clock clock) {
        this.orderSender = orderSender;
        this.liveness = liveness;
        this.clock = clock;
    }

    void sendFence(int nodeIndex, long blockId, long recoveryStamp, Consumer<OrderResult> callback) {
        NodeProgress progress = progressByNode.computeIfAbsent(nodeIndex, _ -> new NodeProgress());
        if (progress.outstandingCount++ == 0) {
            progress.progressNanos = clock.nowNanos();
        }
        FenceOrder.Builder fence = FenceOrder.newBuilder().setBlockId(blockId).setRecoveryStamp(recoveryStamp);
        orderSender.sendOrder(nodeIndex, Order.newBuilder().setFence(fence), result -> {
            progress.outstandingCount--;
            progress.progressNanos = clock.nowNanos();
            callback.accept(result);
        });
    }

    /** Returns whether the node, which has an outstanding fence order, can be expected to answer it. */
    boolean isProgressing(int nodeIndex) {
        NodeHeartbeat heartbeat = liveness.findHeartbeat(nodeIndex);
        if (heartbeat == null || !liveness.isResponsive(nodeIndex)) {
            return false;
        }
        long resultAgeNanos = clock.nowNanos() - progressByNode.get(nodeIndex).progressNanos;
        long heartbeatAgeNanos = liveness.getListeningNanos() - heartbeat.receivedNanos();
        return Math.min(resultAgeNanos, heartbeatAgeNanos) <= SILENCE_TIMEOUT.toNanos()
                && resultAgeNanos <= PROGRESS_TIMEOUT.toNanos();
    }
}

package org.keelfs.metadata.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.metadata.order.OrderSender;
import org.keelfs.sim.Simulation;

class LengthConfirmationTest {
    @Test
    void confirmsNoLengthIfEveryQueryFails() {
        EventLoop loop = new Simulation(1).getNode("metadata-0").start().getEventLoop("apply");
        AtomicLong confirmedLength = new AtomicLong();

        new LengthConfirmation(loop, ReplicaVersion.newBuilder().setLength(1300).build(), confirmedLength::set)
                .start(new FailingOrderSender(), new int[] {0, 1, 2});

        assertThat(confirmedLength).hasValueLessThan(1300);
    }

    private static final class FailingOrderSender implements OrderSender {
        @Override
        public void sendOrder(int nodeIndex, Order.Builder order, Consumer<OrderResult> callback) {
            callback.accept(OrderProtocol.createResult(Outcome.OUTCOME_FAILED, "unknown kind of order"));
        }

        @Override
        public void sendCopyOrder(
                int targetNodeIndex,
                String targetVolumeId,
                int sourceNodeIndex,
                ReplicaVersion replica,
                Consumer<OrderResult> callback) {
            throw new UnsupportedOperationException("a length confirmation copies no replica");
        }
    }
}

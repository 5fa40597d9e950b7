package org.keelfs.metadata.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.metadata.order.OrderSender;

class PrefixCopierTest {
    @ParameterizedTest
    @CsvSource({"OUTCOME_UNKNOWN, 1", "OUTCOME_REFUSED, 0", "OUTCOME_FAILED, 0"})
    void countsOnlyALostOrderAsInterrupted(Outcome outcome, int expectedCount) {
        PrefixCopier copier = new PrefixCopier(new OrderSender() {
            @Override
            public void sendOrder(int nodeIndex, Order.Builder order, Consumer<OrderResult> callback) {
                callback.accept(OrderResult.newBuilder().setOutcome(outcome).build());
            }

            @Override
            public void sendCopyOrder(
                    int targetNodeIndex,
                    String targetVolumeId,
                    int sourceNodeIndex,
                    ReplicaVersion replica,
                    Consumer<OrderResult> callback) {
                throw new UnsupportedOperationException("a prefix copy has no source node");
            }
        });
        List<PrefixCopier.Result> results = new ArrayList<>();

        copier.copyPrefix(
                ReplicaVersion.getDefaultInstance(), ReplicaVersion.getDefaultInstance(), new int[] {0}, results::add);

        assertThat(results).extracting(PrefixCopier.Result::interruptedCount).containsExactly(expectedCount);
    }
}

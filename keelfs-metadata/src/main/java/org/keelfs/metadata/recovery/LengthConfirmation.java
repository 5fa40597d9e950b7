package org.keelfs.metadata.recovery;

import java.time.Duration;
import java.util.function.LongConsumer;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.QueryLengthOrder;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.metadata.order.OrderSender;

/** Asks the members of an open block how much of the length that its writer claims they have acknowledged. */
final class LengthConfirmation {
    /** How long the other members are awaited after the first answer. */
    private static final Duration SLOW_MEMBER_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration FIRST_ANSWER_TIMEOUT = Duration.ofSeconds(5);

    private final EventLoop applyLoop;
    private final ReplicaVersion claim;
    private final LongConsumer callback;
    private Cancellable timer = () -> {};
    private long longestLength = -1;
    private int outstandingCount;
    private boolean answered;
    private boolean finished;

    LengthConfirmation(EventLoop applyLoop, ReplicaVersion claim, LongConsumer callback) {
        this.applyLoop = applyLoop;
        this.claim = claim;
        this.callback = callback;
    }

    void start(OrderSender orderSender, int[] members) {
        timer = applyLoop.schedule(FIRST_ANSWER_TIMEOUT, this::finish);
        outstandingCount = members.length;
        QueryLengthOrder query = QueryLengthOrder.newBuilder()
                .setBlockId(claim.getBlockId())
                .setMinStamp(claim.getGenerationStamp())
                .build();
        for (int nodeIndex : members) {
            orderSender.sendOrder(nodeIndex, Order.newBuilder().setQueryLength(query), this::addResult);
        }
    }

    private void addResult(OrderResult result) {
        if (result.getOutcome() == Outcome.OUTCOME_DONE || result.getOutcome() == Outcome.OUTCOME_NOT_FOUND) {
            longestLength = Math.max(longestLength, result.getReplica().getLength());
        }

        if (!answered && !finished && longestLength >= 0) {
            answered = true;
            timer.cancel();
            timer = applyLoop.schedule(SLOW_MEMBER_TIMEOUT, this::finish);
        }
        if (--outstandingCount == 0 || longestLength >= claim.getLength()) {
            finish();
        }
    }

    private void finish() {
        if (!finished) {
            finished = true;
            timer.cancel();
            callback.accept(Math.min(longestLength, claim.getLength()));
        }
    }
}

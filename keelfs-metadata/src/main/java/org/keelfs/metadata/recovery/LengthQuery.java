package org.keelfs.metadata.recovery;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;

/**
 * Asks the members of an open block for their lengths until {@link OpenBlockLength} finds a visible one. It asks them in turn, so that
 * successive readers hear from the same member, whose acknowledged length never falls. Apply thread only.
 */
final class LengthQuery {
    static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** How long one member may be silent before the next is asked too. */
    private static final Duration HEDGE_DELAY = Duration.ofMillis(200);

    /** While no length is recorded, every member's answer can lower the result, so the others get this long after the first. */
    private static final Duration SLOW_MEMBER_TIMEOUT = Duration.ofSeconds(1);

    /** A node that has just started fails queries until its volumes are scanned and validated. */
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

    private static final int MAX_RETRY_COUNT = 40;

    private final class Member {
        final int nodeIndex;
        MemberAnswer answer;
        NodePermits.@Nullable Permit permit;
        int retryCount;

        Member(int nodeIndex) {
            this.nodeIndex = nodeIndex;
            answer = new MemberAnswer(nodeIndex, MemberAnswer.Kind.SILENT, 0, /* inPipeline= */ true);
        }

        void sendQuery() {
            permit = lengths.getQueryPermits()
                    .requestPermit(
                            new int[] {nodeIndex},
                            granted -> lengths.getOrders().queryLength(nodeIndex, block, result -> {
                                granted.release();
                                receiveResult(result);
                            }));
        }

        void receiveResult(OrderResult result) {
            if (finished || lengths.isClosed()) {
                return;
            }
            answer = classifier.classifyQuery(block, nodeIndex, result);
            boolean isTransient =
                    result.getOutcome() == Outcome.OUTCOME_FAILED || result.getOutcome() == Outcome.OUTCOME_UNKNOWN;
            if (isTransient && retryCount++ < MAX_RETRY_COUNT) {
                timers.add(loop.schedule(RETRY_INTERVAL, this::sendQuery));
            } else {
                settledCount++;
            }
            advance();
        }
    }

    private final EventLoop loop;
    private final MemberLengths lengths;
    private final AnswerClassifier classifier;
    private final OpenBlock block;
    private final long sufficientLength;
    private final Consumer<MeasuredBlock> callback;
    private final List<Member> members;
    private final List<Cancellable> timers = new ArrayList<>();
    private int askedCount;
    private int settledCount;
    private boolean finished;

    /**
     * @param nodeIndexes the block's members, in the order in which to ask them
     * @param sufficientLength a visible length of at least this ends the query without the other members' answers
     */
    LengthQuery(
            MemberLengths lengths,
            AnswerClassifier classifier,
            OpenBlock block,
            int[] nodeIndexes,
            long sufficientLength,
            Consumer<MeasuredBlock> callback) {
        this.loop = classifier.cluster().applyLoop();
        this.lengths = lengths;
        this.classifier = classifier;
        this.block = block;
        this.sufficientLength = sufficientLength;
        this.callback = callback;
        members = Arrays.stream(nodeIndexes).mapToObj(Member::new).toList();
    }

    /** The callback runs once, never within this call, unless the epoch ends first. */
    void start() {
        timers.add(loop.schedule(TIMEOUT, this::finish));
        do {
            askNextMember();
        } while (block.recordedLength() == 0 && askedCount < members.size());
    }

    private void stopAsking() {
        finished = true;
        timers.forEach(Cancellable::cancel);
        members.forEach(member -> {
            if (member.permit != null) {
                member.permit.withdraw();
            }
        });
    }

    private void askNextMember() {
        if (askedCount < members.size()) {
            members.get(askedCount++).sendQuery();
            if (block.recordedLength() > 0) {
                timers.add(loop.schedule(HEDGE_DELAY, this::askNextMember));
            }
        }
    }

    private void advance() {
        MeasuredBlock measured = measureBlock();
        OptionalLong visibleLength = measured.decision().visibleLength();
        boolean isFinal = visibleLength.isPresent()
                && (block.recordedLength() > 0 || visibleLength.getAsLong() >= sufficientLength);
        if (isFinal || settledCount == members.size()) {
            stopAsking();
            callback.accept(measured);
        } else if (visibleLength.isPresent()) {
            timers.add(loop.schedule(SLOW_MEMBER_TIMEOUT, this::finish));
        } else {
            askNextMember();
        }
    }

    private void finish() {
        stopAsking();
        if (!lengths.isClosed()) {
            callback.accept(measureBlock());
        }
    }

    private MeasuredBlock measureBlock() {
        List<MemberAnswer> answers =
                members.stream().map(member -> member.answer).toList();
        return new MeasuredBlock(block, answers, classifier.decideLength(block, answers));
    }
}

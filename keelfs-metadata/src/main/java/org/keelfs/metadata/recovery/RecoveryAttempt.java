package org.keelfs.metadata.recovery;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.runtime.Cancellable;

/**
 * One run of block recovery. {@link MemberFences} collects the members' answers, {@link OpenBlockLength} decides, and {@link
 * ReplicaFinalizer} carries the decision out. The attempt sends orders only while it holds a permit, and gives that up while it waits for
 * an absent member. Apply thread only.
 */
final class RecoveryAttempt {
    /** How often an attempt with a permit checks that the members it expects have not stopped. */
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

    /** How often an attempt without a permit checks whether an absent member has returned, or is declared lost. */
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    private enum State {
        QUEUED,
        FENCING,
        AWAITING_MEMBER,
        FINALIZING,
        ENDED
    }

    private final RecoveryContext context;
    private final OpenBlock block;
    private final long recoveryStamp;
    private final OptionalLong acceptedLength;
    private final Consumer<RecoveryOutcome> callback;
    private final MemberFences fences;
    private State state = State.QUEUED;
    private NodePermits.@Nullable Permit permit;

    /** The timer, or the finalizer. */
    private Cancellable pendingStep = () -> {};

    /** {@code acceptedLength} is present if an operator has accepted the loss of the bytes after it. */
    RecoveryAttempt(
            RecoveryContext context,
            OpenBlock block,
            long recoveryStamp,
            OptionalLong acceptedLength,
            Consumer<RecoveryOutcome> callback) {
        this.context = context;
        this.block = block;
        this.recoveryStamp = recoveryStamp;
        this.acceptedLength = acceptedLength;
        this.callback = callback;
        fences = new MemberFences(context, block, recoveryStamp);
    }

    /** Queues the next round of fence orders. */
    void start() {
        enterState(State.QUEUED);
        permit = context.permits().requestPermit(block.members(), _ -> {
            enterState(State.FENCING);
            if (!context.cluster().safeMode().isOn()) {
                fences.fenceUnanswered(this::advance);
            }
            advance();
        });
    }

    void cancel() {
        enterState(State.ENDED);
    }

    boolean isLossAccepted() {
        return acceptedLength.isPresent();
    }

    /** Runs after each result of a fence order, and on the timer. */
    private void advance() {
        if (state != State.FENCING && state != State.AWAITING_MEMBER) {
            return;
        }
        if (context.cluster().safeMode().isOn()) {
            finish(RecoveryOutcome.SAFE_MODE);
            return;
        }
        if (state == State.FENCING && fences.isAnswerExpected()) {
            return;
        }
        List<MemberAnswer> answers = fences.getAnswers();
        LengthDecision decision = context.classifier().decideLength(block, answers);
        boolean mustWait = decision instanceof LengthDecision.Wait;
        if (mustWait) {
            fences.expireFences();
        }
        if (state == State.AWAITING_MEMBER) {
            if (!mustWait || fences.canRepeatFence()) {
                start();
            }
        } else if (mustWait) {
            enterState(State.AWAITING_MEMBER);
        } else {
            if (OpenBlockLength.lacksReplica(block, answers)) {
                fences.addOtherHolders();
            }
            if (!fences.trySendDueFences(this::advance)) {
                applyDecision(new MeasuredBlock(block, answers, decision));
            }
        }
    }

    private void applyDecision(MeasuredBlock measured) {
        enterState(State.FINALIZING);
        switch (measured.decision()) {
            case LengthDecision.Length decided ->
                closeBlock(decided.length(), decided.holders(), /* salvagesPrefix= */ false, measured.answers());
            case LengthDecision.LossRisk(String reason)
            when acceptedLength.isEmpty() -> finish(new RecoveryOutcome.Undecidable(reason, measured));
            default ->
                PrefixSearch.findKeptPrefix(context.memberOrders(), measured, kept -> acceptLoss(measured, kept));
        }
    }

    private void acceptLoss(MeasuredBlock measured, PrefixSearch.KeptPrefix kept) {
        if (state == State.ENDED) {
            return;
        }
        if (!kept.complete()) {
            finish(new RecoveryOutcome.Failed("a corrupt replica could not be examined"));
        } else if (kept.length() < acceptedLength.orElseThrow()) {
            String reason = "only " + kept.length() + " of the " + acceptedLength.orElseThrow()
                    + " bytes that 'declare-lost --blocks' announced still verify";
            finish(new RecoveryOutcome.Undecidable(reason, measured));
        } else {
            closeBlock(kept.length(), kept.holders(), kept.salvaged(), measured.answers());
        }
    }

    private void closeBlock(long length, List<Integer> holders, boolean salvagesPrefix, List<MemberAnswer> answers) {
        if (length == 0) {
            finish(
                    block.savedLength() == 0
                            ? new RecoveryOutcome.Empty()
                            : new RecoveryOutcome.Lost(block.savedLength()));
            return;
        }
        ReplicaFinalizer finalizer = new ReplicaFinalizer(
                context,
                block,
                OrderProtocol.createVersion(block.blockId(), recoveryStamp, length),
                answers,
                this::finish);
        pendingStep = finalizer;
        finalizer.start(holders, salvagesPrefix);
    }

    private void finish(RecoveryOutcome outcome) {
        cancel();
        callback.accept(
                switch (outcome) {
                    case RecoveryOutcome.Recovered(long length, int[] nodeIndexes, boolean _) ->
                        new RecoveryOutcome.Recovered(length, nodeIndexes, isLossAccepted());
                    case RecoveryOutcome.Empty _ -> new RecoveryOutcome.Empty(isLossAccepted());
                    default -> outcome;
                });
    }

    private void enterState(State newState) {
        state = newState;
        pendingStep.cancel();
        if (newState == State.FENCING || newState == State.AWAITING_MEMBER) {
            pendingStep = context.cluster()
                    .applyLoop()
                    .scheduleRepeating(newState == State.FENCING ? CHECK_INTERVAL : RETRY_INTERVAL, this::advance);
        }
        if (permit != null && (newState == State.AWAITING_MEMBER || newState == State.ENDED)) {
            permit.release();
        }
    }
}

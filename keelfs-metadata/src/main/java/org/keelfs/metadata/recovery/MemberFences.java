package org.keelfs.metadata.recovery;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.block.Replica;
import org.keelfs.metadata.block.StampCounter;
import org.keelfs.metadata.block.Verdict;
import org.keelfs.metadata.recovery.MemberAnswer.Kind;

/** The fence orders of one recovery attempt, and each node's latest answer. Apply thread only. */
final class MemberFences {
    private static final class Member {
        final int nodeIndex;

        /** Set for a node outside the pipeline whose replica is open, or of a length that the writer has not recorded. */
        final boolean mayLackAcknowledgedBytes;

        OrderResult result = OrderResult.getDefaultInstance();
        boolean fenceDue = true;
        boolean fenceOutstanding;

        Member(int nodeIndex, boolean mayLackAcknowledgedBytes) {
            this.nodeIndex = nodeIndex;
            this.mayLackAcknowledgedBytes = mayLackAcknowledgedBytes;
        }
    }

    private final RecoveryContext context;
    private final OpenBlock block;
    private final long recoveryStamp;
    private final List<Member> members = new ArrayList<>();

    MemberFences(RecoveryContext context, OpenBlock block, long recoveryStamp) {
        this.context = context;
        this.block = block;
        this.recoveryStamp = recoveryStamp;
        Arrays.stream(block.members()).forEach(nodeIndex -> members.add(new Member(nodeIndex, false)));
    }

    List<MemberAnswer> getAnswers() {
        return members.stream().map(this::getAnswer).toList();
    }

    /** Returns whether a node that is working through its orders has yet to answer. */
    boolean isAnswerExpected() {
        return members.stream()
                .anyMatch(member -> member.fenceOutstanding && context.fences().isProgressing(member.nodeIndex));
    }

    /** Returns whether a node that has not answered can be asked again. */
    boolean canRepeatFence() {
        return members.stream().anyMatch(this::canRepeatFence);
    }

    /** Fences each node that has not answered. {@code onResult} runs after every result. */
    void fenceUnanswered(Runnable onResult) {
        members.stream()
                .filter(member -> canRepeatFence(member)
                        || (member.fenceDue && !getAnswer(member).hasAnswered()))
                .forEach(member -> sendFence(member, onResult));
    }

    /** Marks the answers so far as outdated. A node drops a fence when it restarts or has too many, and then refuses to finalize. */
    void expireFences() {
        members.stream()
                .filter(member -> !member.fenceOutstanding && getAnswer(member).hasAnswered())
                .forEach(member -> member.fenceDue = true);
    }

    /** Fences each node that was added or whose fence has expired, and returns whether there was one. */
    boolean trySendDueFences(Runnable onResult) {
        List<Member> dueMembers =
                members.stream().filter(member -> member.fenceDue).toList();
        dueMembers.forEach(member -> sendFence(member, onResult));
        return !dueMembers.isEmpty();
    }

    /**
     * Adds the nodes outside the pipeline that have reported a usable replica. An append can choose members that have lost their
     * replicas unnoticed, for example to a trim, and a member's disk can move to another node.
     */
    void addOtherHolders() {
        for (ClassifiedReplica reported : context.cluster().locations().getReplicas(block.blockId())) {
            boolean complete = hasRecordedBytes(reported.replica());
            if (isOfThisHistory(reported.replica().stamp())
                    && (complete || isPrefixOfBlock(reported))
                    && members.stream().noneMatch(member -> member.nodeIndex == reported.nodeIndex())) {
                members.add(new Member(reported.nodeIndex(), !complete));
            }
        }
    }

    private boolean isOfThisHistory(long stamp) {
        int incarnation = StampCounter.getIncarnation(stamp);
        return stamp >= block.committedStamp()
                && (incarnation == StampCounter.getIncarnation(block.committedStamp())
                        || incarnation == StampCounter.getIncarnation(recoveryStamp));
    }

    /** Until an append records more than the saved length, a longer replica may hold the bytes of another, failed append. */
    private boolean hasRecordedBytes(Replica replica) {
        boolean isUnrecordedAppend = block.savedLength() > 0 && block.recordedLength() == block.savedLength();
        return replica.isFinalized()
                && (isUnrecordedAppend
                        ? replica.length() == block.savedLength()
                        : replica.length() >= block.recordedLength());
    }

    /** Returns whether {@code reported} has saved bytes and no others. */
    private boolean isPrefixOfBlock(ClassifiedReplica reported) {
        return reported.verdict() == Verdict.STALE
                && reported.replica().length() >= Math.max(1, block.savedLength())
                && !context.cluster().blocks().mayHaveDivergentReplicas(block.blockId());
    }

    private boolean canRepeatFence(Member member) {
        return !member.fenceOutstanding
                && !getAnswer(member).hasAnswered()
                && context.cluster().liveness().isResponsive(member.nodeIndex);
    }

    private void sendFence(Member member, Runnable onResult) {
        member.fenceDue = false;
        member.fenceOutstanding = true;
        context.fences().sendFence(member.nodeIndex, block.blockId(), recoveryStamp, result -> {
            member.fenceOutstanding = false;
            // What a node held when it was fenced remains evidence after it has stopped.
            if (!getAnswer(member).hasAnswered()
                    || context.classifier()
                            .classifyFence(block, member.nodeIndex, result)
                            .hasAnswered()) {
                member.result = result;
            }
            onResult.run();
        });
    }

    private MemberAnswer getAnswer(Member member) {
        MemberAnswer answer = context.classifier().classifyFence(block, member.nodeIndex, member.result);
        return member.mayLackAcknowledgedBytes && answer.isComplete()
                ? new MemberAnswer(member.nodeIndex, Kind.STORED, answer.length(), answer.inPipeline())
                : answer;
    }
}

package org.keelfs.metadata.recovery;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.order.OrderProtocol;
import org.keelfs.core.order.proto.FenceOrder;
import org.keelfs.core.order.proto.FinalizeOrder;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.OrderResult;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.metadata.block.ClassifiedReplica;
import org.keelfs.metadata.membership.Roster;
import org.keelfs.metadata.order.OrderGroup;
import org.keelfs.metadata.order.OrderSender;
import org.keelfs.metadata.placement.BlockPlacement;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of block recovery: fences the pipeline members, finalizes the longest replicas under the recovery stamp, and
 * copies them to other nodes if they are fewer than the minimum replica count.
 *
 * <p>A byte is acknowledged only when every member has it, and all replicas from the committed stamp on are prefixes of
 * one byte sequence. So one undamaged replica on a member that has not restarted contains every acknowledged byte.
 * Without such a replica, any member may be the only one that has them. A restarted member has the synced bytes, unless
 * its disk is an old copy, which only a second member can reveal.
 */
final class RecoveryAttempt {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryAttempt.class);

    /** Also how long the attempt waits for slow members that it could do without. */
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    private final EventLoop applyLoop;
    private final OrderSender orderSender;
    private final Roster roster;
    private final BlockPlacement placement;
    private final RecoveryRequest request;
    private final List<ClassifiedReplica> reportedReplicas;
    private final boolean trustsSingleMember;
    private final Consumer<RecoveryOutcome> callback;
    private final List<Member> members;
    private @Nullable Cancellable retryTimer;
    private boolean fencing = true;
    private boolean cancelled;

    RecoveryAttempt(
            EventLoop applyLoop,
            OrderSender orderSender,
            Roster roster,
            BlockPlacement placement,
            RecoveryRequest request,
            List<ClassifiedReplica> reportedReplicas,
            boolean trustsSingleMember,
            Consumer<RecoveryOutcome> callback) {
        this.applyLoop = applyLoop;
        this.orderSender = orderSender;
        this.roster = roster;
        this.placement = placement;
        this.request = request;
        this.reportedReplicas = reportedReplicas;
        this.trustsSingleMember = trustsSingleMember;
        this.callback = callback;
        members = new ArrayList<>(
                Arrays.stream(request.members()).mapToObj(Member::new).toList());
    }

    void start() {
        retryTimer = applyLoop.scheduleRepeating(RETRY_INTERVAL, () -> {
            decideIfPossible();
            sendFenceOrders();
        });
        sendFenceOrders();
    }

    void cancel() {
        cancelled = true;
        stopFencing();
    }

    private void stopFencing() {
        fencing = false;
        if (retryTimer != null) {
            retryTimer.cancel();
        }
    }

    private void sendFenceOrders() {
        FenceOrder fence = FenceOrder.newBuilder()
                .setBlockId(request.blockId())
                .setRecoveryStamp(request.recoveryStamp())
                .build();
        for (Member member : members) {
            if (fencing && !member.orderOutstanding && !member.hasResponded()) {
                member.orderOutstanding = true;
                orderSender.sendOrder(member.nodeIndex, Order.newBuilder().setFence(fence), result -> {
                    member.orderOutstanding = false;
                    member.result = result;
                    if (fencing && members.stream().noneMatch(other -> other.orderOutstanding)) {
                        decideIfPossible();
                    }
                });
            }
        }
    }

    private void decideIfPossible() {
        List<Member> holders = members.stream().filter(this::hasUsableReplica).toList();
        boolean hasCompleteReplica = holders.stream().anyMatch(member -> !member.result.getPossiblyShort());
        if (!hasCompleteReplica && members.stream().anyMatch(this::isAwaited)) {
            return;
        }
        if (holders.isEmpty() && addFormerHolders()) {
            sendFenceOrders();
            return;
        }
        stopFencing();
        long length = holders.stream().mapToLong(Member::getLength).max().orElse(0);
        // A member that is declared lost can return with the missing bytes, which a commit would make stale (I2).
        long answerCount = members.stream().filter(Member::hasResponded).count();
        boolean mayLackBytes = !hasCompleteReplica && answerCount < members.size();
        if (mayLackBytes && length < request.flushedLength()) {
            finish(new RecoveryOutcome.Failed("the writer flushed " + request.flushedLength()
                    + " bytes, but the members that answered have " + length));
        } else if (mayLackBytes && answerCount == 1 && !trustsSingleMember) {
            finish(new RecoveryOutcome.Failed("the only member that answered may have an old disk; start another, or"
                    + " run 'keelfs admin declare-lost --blocks'"));
        } else if (length > 0) {
            finalizeReplicas(holders.stream().filter(member -> member.getLength() == length), length);
        } else if (request.minimumLength() == 0 && members.stream().anyMatch(Member::isConclusive)) {
            finish(new RecoveryOutcome.Empty());
        } else {
            finish(new RecoveryOutcome.Failed("no pipeline member has a replica of at least " + request.minimumLength()
                    + " bytes with generation stamp " + request.committedStamp() + " or later"));
        }
    }

    /**
     * An append can choose members that have lost their replicas unnoticed, for example to a trim. Until it commits a new
     * stamp it has acknowledged nothing, so the replicas that it left out are complete. Returns whether any was added.
     */
    private boolean addFormerHolders() {
        return request.flushedLength() == request.minimumLength()
                && members.addAll(reportedReplicas.stream()
                        .filter(reported -> reported.replica().isFinalized()
                                && reported.replica().stamp() >= request.committedStamp()
                                && reported.replica().length() == request.minimumLength())
                        .mapToInt(ClassifiedReplica::nodeIndex)
                        .distinct()
                        .filter(nodeIndex -> members.stream().noneMatch(member -> member.nodeIndex == nodeIndex))
                        .mapToObj(Member::new)
                        .toList());
    }

    private boolean hasUsableReplica(Member member) {
        return member.result.getOutcome() == Outcome.OUTCOME_DONE
                && member.result.getReplica().getGenerationStamp() >= request.committedStamp()
                && member.getLength() >= request.minimumLength();
    }

    private boolean isAwaited(Member member) {
        return !member.hasResponded() && !isReplicaLost(member);
    }

    private boolean isReplicaLost(Member member) {
        boolean volumeIsLost = member.result.getOutcome() == Outcome.OUTCOME_VOLUME_UNAVAILABLE
                && roster.areOtherVolumesLost(member.nodeIndex, member.result.getSearchedVolumeIdsList());
        return volumeIsLost || roster.isLost(member.nodeIndex);
    }

    private void finalizeReplicas(Stream<Member> longest, long length) {
        ReplicaVersion version = OrderProtocol.createVersion(request.blockId(), request.recoveryStamp(), length);
        FinalizeOrder order = FinalizeOrder.newBuilder().setReplica(version).build();
        OrderGroup.sendToAll(
                longest.mapToInt(member -> member.nodeIndex).toArray(),
                (nodeIndex, onResult) ->
                        orderSender.sendOrder(nodeIndex, Order.newBuilder().setFinalize(order), onResult),
                finalizedNodes -> {
                    if (finalizedNodes.length == 0) {
                        finish(new RecoveryOutcome.Failed(
                                "no pipeline member finalized its replica at length " + length));
                    } else {
                        reachMinimumCount(version, new IntArrayList(finalizedNodes));
                    }
                });
    }

    /**
     * Committing the recovery stamp makes every other replica stale, which must not leave saved bytes on one disk. So the
     * result is copied up to the minimum count: to other members first, and then to nodes outside the pipeline.
     */
    private void reachMinimumCount(ReplicaVersion version, IntList holders) {
        int missingCount = Math.max(0, request.minimumReplicaCount() - holders.size());
        int[] respondingMembers = members.stream()
                .filter(member -> member.hasResponded() && !holders.contains(member.nodeIndex))
                .limit(missingCount)
                .mapToInt(member -> member.nodeIndex)
                .toArray();
        copyReplica(version, holders, respondingMembers, () -> {
            int spareCount = Math.max(0, request.minimumReplicaCount() - holders.size());
            int[] spareNodes = placement.chooseTargets(
                    spareCount, version.getLength(), "", holders.toIntArray(), request.members());
            copyReplica(version, holders, spareNodes, () -> {
                finish(
                        holders.size() < request.minimumReplicaCount()
                                ? new RecoveryOutcome.Failed("only " + holders.size() + " of the required "
                                        + request.minimumReplicaCount() + " nodes have the recovered replica")
                                : new RecoveryOutcome.Recovered(version.getLength(), holders.toIntArray()));
            });
        });
    }

    /** Adds those of {@code targets} that have received the replica to {@code holders}, and then runs {@code next}. */
    private void copyReplica(ReplicaVersion version, IntList holders, int[] targets, Runnable next) {
        if (cancelled) {
            return;
        }
        if (targets.length == 0) {
            next.run();
            return;
        }
        OrderGroup.sendToAll(
                targets,
                (nodeIndex, onResult) -> orderSender.sendCopyOrder(nodeIndex, "", holders.getInt(0), version, onResult),
                copiedNodes -> {
                    holders.addAll(IntList.of(copiedNodes));
                    next.run();
                });
    }

    private void finish(RecoveryOutcome outcome) {
        if (cancelled) {
            return;
        }
        if (outcome instanceof RecoveryOutcome.Failed failed) {
            LOG.warn("Recovery of block {} failed: {}", request.blockId(), failed.reason());
        }
        callback.accept(outcome);
    }

    private static final class Member {
        final int nodeIndex;
        OrderResult result = OrderResult.getDefaultInstance();
        boolean orderOutstanding;

        Member(int nodeIndex) {
            this.nodeIndex = nodeIndex;
        }

        boolean hasResponded() {
            return isConclusive() || result.getOutcome() == Outcome.OUTCOME_MISMATCH;
        }

        /** A corrupt replica is an answer, but says nothing about what was acknowledged. */
        boolean isConclusive() {
            return result.getOutcome() == Outcome.OUTCOME_DONE || result.getOutcome() == Outcome.OUTCOME_NOT_FOUND;
        }

        long getLength() {
            return result.getReplica().getLength();
        }
    }
}

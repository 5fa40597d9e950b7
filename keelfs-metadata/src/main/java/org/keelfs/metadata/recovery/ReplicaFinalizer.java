package org.keelfs.metadata.recovery;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.keelfs.core.order.proto.FinalizeOrder;
import org.keelfs.core.order.proto.Order;
import org.keelfs.core.order.proto.Outcome;
import org.keelfs.core.order.proto.ReplicaVersion;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.metadata.membership.NodeHeartbeat;
import org.keelfs.metadata.order.OrderGroup;
import org.keelfs.metadata.replication.ClusterView;

/**
 * The second step of block recovery: finalizes the chosen replicas under the recovery stamp. Committing that stamp makes every other
 * replica stale, which must not leave saved bytes on one disk, so it also copies them up to the minimum replica count. Apply thread only.
 */
final class ReplicaFinalizer implements Cancellable {
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration REPORT_POLL_INTERVAL = Duration.ofMillis(5);

    private final RecoveryContext context;
    private final ClusterView cluster;
    private final OpenBlock block;
    private final ReplicaVersion version;
    private final List<Integer> answeringNodes;
    private final Consumer<RecoveryOutcome> callback;

    /** The nodes that have {@link #version}. */
    private final IntList holders = new IntArrayList();

    /** The nodes that have, or may still get, {@link #version}. The closed block awaits each one's report or denial (I8). */
    private final IntSet possibleHolders = new IntLinkedOpenHashSet();

    private boolean cancelled;

    /** {@code callback} runs once, unless this is cancelled first. */
    ReplicaFinalizer(
            RecoveryContext context,
            OpenBlock block,
            ReplicaVersion version,
            List<MemberAnswer> answers,
            Consumer<RecoveryOutcome> callback) {
        this.context = context;
        this.cluster = context.cluster();
        this.block = block;
        this.version = version;
        this.answeringNodes = answers.stream()
                .filter(MemberAnswer::hasAnswered)
                .map(MemberAnswer::nodeIndex)
                .toList();
        this.callback = callback;
    }

    /** Finalizes the fenced replicas of {@code sources}, which must not be empty, or with {@code salvagesPrefix} replaces their corrupt ones. */
    void start(List<Integer> sources, boolean salvagesPrefix) {
        if (!mayReachMinimumCount(sources)) {
            // A node remembers the acknowledged lengths of only its latest recovered replicas.
            fail("fewer than the required " + block.minReplicaCount() + " nodes can hold the recovered replica");
            return;
        }
        FinalizeOrder order = FinalizeOrder.newBuilder()
                .setReplica(version)
                .setSalvagesPrefix(salvagesPrefix)
                .build();
        sendOrders(
                Ints.toArray(sources),
                (nodeIndex, onResult) ->
                        context.orders().sendOrder(nodeIndex, Order.newBuilder().setFinalize(order), onResult),
                finalizedNodes -> confirmAfterFailure(sources.size(), finalizedNodes));
    }

    @Override
    public void cancel() {
        cancelled = true;
    }

    /** Returns whether enough members have the result or space for it, or enough other nodes are writable. */
    private boolean mayReachMinimumCount(List<Integer> sources) {
        long missingCount = block.minReplicaCount()
                - answeringNodes.stream()
                        .filter(nodeIndex -> sources.contains(nodeIndex) || !isFull(nodeIndex))
                        .count();
        return missingCount <= 0
                || cluster.roster().getNodes().stream()
                                .filter(node -> !Ints.contains(block.members(), node.index())
                                        && context.placement().isWritable(node.index(), version.getLength()))
                                .limit(missingCount)
                                .count()
                        == missingCount;
    }

    private boolean isFull(int nodeIndex) {
        NodeHeartbeat heartbeat = cluster.liveness().findHeartbeat(nodeIndex);
        return heartbeat != null && heartbeat.largestAvailableBytes() == 0;
    }

    /**
     * A failed order can end long after the others, whose nodes may have lost the replica since. The commit makes the failed node's
     * replica stale, so the {@code succeededNodes} confirm until a round of {@code orderCount} orders has no failure.
     */
    private void confirmAfterFailure(int orderCount, int[] succeededNodes) {
        if (succeededNodes.length == 0) {
            fail("no pipeline member finalized its replica at length " + version.getLength());
        } else if (succeededNodes.length == orderCount) {
            holders.addAll(IntList.of(succeededNodes));
            copyToMembers();
        } else {
            sendOrders(
                    succeededNodes,
                    (nodeIndex, onResult) -> context.orders().sendConfirmOrder(nodeIndex, version, false, onResult),
                    confirmedNodes -> confirmAfterFailure(succeededNodes.length, confirmedNodes));
        }
    }

    private void copyToMembers() {
        int[] targets = answeringNodes.stream()
                .mapToInt(Integer::intValue)
                .filter(nodeIndex -> !holders.contains(nodeIndex))
                .limit(getMissingCount())
                .toArray();
        copyReplica(targets, this::copyToOtherNodes);
    }

    private void copyToOtherNodes() {
        int[] targets = context.placement()
                .chooseTargets(getMissingCount(), version.getLength(), "", holders.toIntArray(), block.members());
        copyReplica(targets, () -> {
            if (holders.size() < block.minReplicaCount()) {
                fail("only " + holders.size() + " of the required " + block.minReplicaCount()
                        + " nodes have the recovered replica");
            } else {
                finishWhenReported(cluster.runtime().getClock().nowNanos() + REPORT_TIMEOUT.toNanos());
            }
        });
    }

    private int getMissingCount() {
        return Math.max(0, block.minReplicaCount() - holders.size());
    }

    /** Adds those of {@code targets} that have received the replica to the holders, and then runs {@code next}. */
    private void copyReplica(int[] targets, Runnable next) {
        if (targets.length == 0) {
            next.run();
            return;
        }
        sendOrders(
                targets,
                (nodeIndex, onResult) ->
                        context.orders().sendCopyOrder(nodeIndex, "", holders.getInt(0), version, onResult),
                copiedNodes -> {
                    holders.addAll(IntList.of(copiedNodes));
                    next.run();
                });
    }

    /** An order's result can overtake its node's report, and readers of a closed block get only the reported replicas. */
    private void finishWhenReported(long deadlineNanos) {
        if (cancelled) {
            return;
        }
        long reportedCount = cluster.locations().getReplicas(block.blockId()).stream()
                .filter(reported -> reported.replica().stamp() == version.getGenerationStamp())
                .count();
        if (reportedCount >= block.minReplicaCount()
                || cluster.runtime().getClock().nowNanos() - deadlineNanos >= 0) {
            callback.accept(new RecoveryOutcome.Recovered(version.getLength(), possibleHolders.toIntArray()));
        } else {
            cluster.applyLoop().schedule(REPORT_POLL_INTERVAL, () -> finishWhenReported(deadlineNanos));
        }
    }

    /** Passes the nodes that succeeded to {@code next}. In safe mode it sends nothing, and fails the attempt. */
    private void sendOrders(int[] nodeIndexes, OrderGroup.Member sender, Consumer<int[]> next) {
        if (cluster.safeMode().isOn()) {
            callback.accept(RecoveryOutcome.SAFE_MODE);
            return;
        }
        OrderGroup.Member recordingSender = (nodeIndex, onResult) -> sender.sendOrder(nodeIndex, result -> {
            if (result.getOutcome() != Outcome.OUTCOME_REFUSED) {
                possibleHolders.add(nodeIndex);
            }
            onResult.accept(result);
        });
        OrderGroup.sendToAll(nodeIndexes, recordingSender, succeededNodes -> {
            if (!cancelled) {
                next.accept(succeededNodes);
            }
        });
    }

    private void fail(String reason) {
        callback.accept(new RecoveryOutcome.Failed(reason));
    }
}

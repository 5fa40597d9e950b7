package org.keelfs.metadata.replication;

import java.time.Duration;
import java.util.function.LongConsumer;

/**
 * Holds a new active server's repairs until it has seen what its predecessor's repairs did (P3). A standby's report
 * streams can lag, so a finished copy could otherwise be ordered again. Called on the apply thread.
 */
public final class ReportBarrier {
    /** Longer than TCP's back-off after a partition that the connections survive, and within P5's 10 s. */
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final ClusterView cluster;
    private final long epoch;
    private final LongConsumer requester;
    private final long deadlineNanos;
    private boolean requested;
    private boolean passed;
    private boolean allNodesAnswered;

    /** Create it at the promotion. {@code requester} asks every node for the barrier of an epoch. */
    public ReportBarrier(ClusterView cluster, long epoch, LongConsumer requester) {
        this.cluster = cluster;
        this.epoch = epoch;
        this.requester = requester;
        deadlineNanos = cluster.nowNanos() + TIMEOUT.toNanos();
    }

    /**
     * Returns whether repairs may start. The nodes are asked at the first call, so that a failover with nothing to
     * repair sends no message.
     */
    boolean tryPass() {
        passed = passed || cluster.nowNanos() - deadlineNanos >= 0 || haveAllNodesAnswered();
        if (!requested && !haveAllNodesAnswered()) {
            requested = true;
            requester.accept(epoch);
        }
        return passed;
    }

    /** Returns whether every node has answered or is declared lost. Copies without a deadline wait for this. */
    boolean haveAllNodesAnswered() {
        allNodesAnswered = allNodesAnswered
                || cluster.roster().getNodes().stream()
                        .noneMatch(node -> cluster.accounting().isBehindBarrier(node, epoch));
        return allNodesAnswered;
    }

    /** Returns whether a repair is waiting for the nodes' answers. */
    boolean isWaiting() {
        return requested && !passed;
    }
}

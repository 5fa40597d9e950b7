package org.keelfs.journal.client;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.keelfs.journal.proto.ServerHealth;

/**
 * Decides when the holder of an epoch hands it to a server that does better (invariant I15). A deficit that starts soon after an
 * election may follow the active role, so it must last longer with each consecutive handover of that kind. A task that
 * has kept the predecessor's thread busy is probably a call that its client repeats, and that only ends if one server finishes it.
 */
final class HandoverPolicy {
    /** A server that does better, and in what. */
    record Successor(ServerHealth health, String reason) {}

    /** Longer than the servers' views of one event can differ. */
    private static final int CONFIRMATION_TICK_COUNT = 8;

    private static final int PROBATION_TICK_COUNT = 100;
    private static final int MIN_BACKOFF_TICK_COUNT = 20;
    private static final int MAX_BACKOFF_TICK_COUNT = 1280;
    private static final int BACKOFF_FACTOR = 4;

    private final Duration tickInterval;

    /** The ticks since the election, or since a deficit last outlasted its confirmation time. */
    private long stableTickCount;

    private long epochTickCount;
    private boolean onProbation;
    private long deficitTickCount;
    private int backoffTickCount = MIN_BACKOFF_TICK_COUNT;

    /** The remaining ticks in which a busy thread of this server counts as the repetition of a peer's. */
    private int repeatedTaskTickCount;

    HandoverPolicy(Duration tickInterval) {
        this.tickInterval = tickInterval;
    }

    /** Returns the best of {@code peers} that does better than {@code health} in something and worse in nothing. */
    static Optional<Successor> findSuccessor(ServerHealth health, List<ServerHealth> peers) {
        return peers.stream()
                .filter(peer -> !Impairments.isStuck(peer))
                .filter(peer -> Impairments.isStuck(health)
                        || (peer.getRank() >= health.getRank()
                                && Impairments.findDeficit(peer, health).isEmpty()))
                .flatMap(peer ->
                        Impairments.findDeficit(health, peer).map(reason -> new Successor(peer, reason)).stream())
                .max(Comparator.comparing(
                        Successor::health,
                        Comparator.comparingInt(ServerHealth::getRank)
                                .thenComparingInt(ServerHealth::getReachableNodeCount)));
    }

    /** Call it at every tick, in any role. A predecessor's report can arrive after the election. */
    void observePeers(List<ServerHealth> peers, boolean holdsEpoch) {
        boolean maybePredecessor = !holdsEpoch || epochTickCount < PROBATION_TICK_COUNT;
        repeatedTaskTickCount = maybePredecessor && peers.stream().anyMatch(ServerHealth::getStuckThreadBusy)
                ? MAX_BACKOFF_TICK_COUNT
                : Math.max(0, repeatedTaskTickCount - 1);
    }

    void onEpochWon() {
        epochTickCount = 0;
        stableTickCount = 0;
        deficitTickCount = 0;
        onProbation = true;
    }

    void onTick(ServerHealth health, boolean hasSuccessor) {
        epochTickCount++;
        deficitTickCount = hasSuccessor ? deficitTickCount + 1 : 0;
        stableTickCount = deficitTickCount > getConfirmationTickCount(health) ? 0 : stableTickCount + 1;
        if (stableTickCount >= Math.max(PROBATION_TICK_COUNT, 2L * backoffTickCount)) {
            onProbation = false;
            backoffTickCount = MIN_BACKOFF_TICK_COUNT;
        }
    }

    boolean isHandoverDue(ServerHealth health, Successor successor) {
        if (health.getStuckThreadBusy() && repeatedTaskTickCount > 0) {
            return false;
        }
        long requiredTickCount = getConfirmationTickCount(health);
        if (onProbation || successor.health().getRank() < Readiness.READY.getRank()) {
            requiredTickCount += backoffTickCount;
        }
        return deficitTickCount >= requiredTickCount;
    }

    void onHandover() {
        if (onProbation) {
            backoffTickCount = Math.min(MAX_BACKOFF_TICK_COUNT, BACKOFF_FACTOR * backoffTickCount);
        }
    }

    /** The watchdog has already waited for a stuck thread. That a peer has an equally slow link takes a round trip to arrive. */
    private long getConfirmationTickCount(ServerHealth health) {
        return Impairments.isStuck(health)
                ? 0
                : CONFIRMATION_TICK_COUNT
                        + Duration.ofMillis(health.getJournalRoundTripMillis()).dividedBy(tickInterval);
    }
}

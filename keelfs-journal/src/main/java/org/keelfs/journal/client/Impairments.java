package org.keelfs.journal.client;

import java.util.Optional;
import org.keelfs.journal.proto.ServerHealth;

/** The rules by which one server's {@link ServerHealth} counts as impaired, or as clearly worse than another's (I15). */
final class Impairments {
    private static final int SLOW_ROUND_TRIP_MILLIS = 100;
    private static final int ROUND_TRIP_RATIO = 4;
    /** One node that reaches only the standby is itself at fault. */
    private static final int MIN_NODE_DEFICIT = 2;

    private static final int MIN_NODE_DEFICIT_PERCENT = 2;
    private static final int CLIENT_RATIO = 2;

    private Impairments() {}

    /** Describes what keeps a server from serving normally, whether or not another does better. */
    static Optional<String> findImpairment(ServerHealth health) {
        if (isStuck(health)) {
            return Optional.of("thread " + health.getStuckThread() + " is stuck");
        }
        if (health.getReachableNodeCount() == 0 && health.getExpectedNodeCount() > 0) {
            return Optional.of("no storage node reaches it");
        }
        return health.getJournalRoundTripMillis() > SLOW_ROUND_TRIP_MILLIS
                ? Optional.of(describeRoundTrip(health))
                : Optional.empty();
    }

    /** Describes in what {@code peer} does clearly better than {@code health}. */
    static Optional<String> findDeficit(ServerHealth health, ServerHealth peer) {
        if (isStuck(health) && !isStuck(peer)) {
            return findImpairment(health);
        }
        // A node that stops is no longer punctual for any server by the time that it is unreachable for one.
        int peerNodeCount = peer.getPunctualNodeCount();
        int minDeficit = health.getReachableNodeCount() == 0
                ? 1
                : Math.max(MIN_NODE_DEFICIT, peerNodeCount * MIN_NODE_DEFICIT_PERCENT / 100);
        if (peerNodeCount - health.getReachableNodeCount() >= minDeficit) {
            return Optional.of(health.getReachableNodeCount() + " storage nodes reach it, and " + peerNodeCount
                    + " reach metadata-" + peer.getServerIndex());
        }
        if (health.getJournalRoundTripMillis()
                > Math.max(SLOW_ROUND_TRIP_MILLIS, (long) ROUND_TRIP_RATIO * peer.getJournalRoundTripMillis())) {
            return Optional.of(describeRoundTrip(health));
        }
        if (peer.getUnservedClientCount() > CLIENT_RATIO * health.getCallingClientCount()) {
            return Optional.of(peer.getUnservedClientCount() + " clients reach only metadata-" + peer.getServerIndex());
        }
        return Optional.empty();
    }

    static boolean isStuck(ServerHealth health) {
        return !health.getStuckThread().isEmpty();
    }

    private static String describeRoundTrip(ServerHealth health) {
        return "a round trip to the journal takes " + health.getJournalRoundTripMillis() + " ms";
    }
}

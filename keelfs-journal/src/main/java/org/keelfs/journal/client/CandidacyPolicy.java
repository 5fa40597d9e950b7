package org.keelfs.journal.client;

import java.util.random.RandomGenerator;
import org.keelfs.journal.proto.NodeReport;
import org.keelfs.journal.protocol.NodeLink;
import org.keelfs.journal.protocol.NodeLinks;
import org.keelfs.journal.protocol.Ticks;

/**
 * Decides when a standby starts an election, from the pre-votes in the nodes' reports. The server that a majority
 * prefers starts at once, and any other after a random delay, in case the preferred one cannot.
 */
final class CandidacyPolicy {
    private static final int MIN_DELAY_TICK_COUNT = Ticks.PER_ELECTION_TIMEOUT + 1;

    private final NodeLinks links;
    private final int serverIndex;
    private final RandomGenerator random;
    private int delayTickCount;
    private int backoffTickCount;

    CandidacyPolicy(NodeLinks links, int serverIndex, RandomGenerator random) {
        this.links = links;
        this.serverIndex = serverIndex;
        this.random = random;
        restartDelay();
    }

    void onTick() {
        backoffTickCount = Math.max(0, backoffTickCount - 1);
        if (links.count(CandidacyPolicy::isVacant) >= links.getMajority()) {
            delayTickCount = Math.max(0, delayTickCount - 1);
        } else {
            restartDelay();
        }
    }

    void onElectionLost() {
        backoffTickCount = random.nextInt(1, 4);
        restartDelay();
    }

    boolean isElectionDue() {
        return backoffTickCount == 0
                && links.count(link -> isVacant(link) && (delayTickCount == 0 || prefersThisServer(link.getReport())))
                        >= links.getMajority();
    }

    private boolean prefersThisServer(NodeReport report) {
        return report.hasPreferredIndex() && report.getPreferredIndex() == serverIndex;
    }

    private static boolean isVacant(NodeLink link) {
        return link.isVoting() && !link.getReport().hasWriterIndex();
    }

    private void restartDelay() {
        delayTickCount = MIN_DELAY_TICK_COUNT + random.nextInt(MIN_DELAY_TICK_COUNT);
    }
}

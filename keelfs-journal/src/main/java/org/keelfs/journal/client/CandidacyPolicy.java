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

    private static final int MAX_CONSECUTIVE_LOSS_COUNT = 3;

    private final NodeLinks links;
    private final int serverIndex;
    private final RandomGenerator random;
    private int delayTickCount;
    private int backoffTickCount;

    /** The elections that this server has lost since it was active or saw another candidate. */
    private int lossCount;

    CandidacyPolicy(NodeLinks links, int serverIndex, RandomGenerator random) {
        this.links = links;
        this.serverIndex = serverIndex;
        this.random = random;
        restartDelay();
    }

    void onTick() {
        if (NodeReports.findOtherWriter(links, serverIndex).isPresent()) {
            lossCount = 0;
        }
        backoffTickCount = Math.max(0, backoffTickCount - 1);
        if (links.count(CandidacyPolicy::isVacant) >= links.getMajority()) {
            delayTickCount = Math.max(0, delayTickCount - 1);
        } else {
            restartDelay();
        }
    }

    void onPromoted() {
        lossCount = 0;
    }

    /** A server that keeps losing, or whose election has {@code timedOut}, waits longer than any other's delay, so that it cannot starve them. */
    void onElectionLost(boolean timedOut) {
        backoffTickCount = random.nextInt(1, 4);
        if (++lossCount % MAX_CONSECUTIVE_LOSS_COUNT == 0 || timedOut) {
            backoffTickCount += 2 * MIN_DELAY_TICK_COUNT;
        }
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

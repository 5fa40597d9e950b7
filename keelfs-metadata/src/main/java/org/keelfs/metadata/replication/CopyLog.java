package org.keelfs.metadata.replication;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs why repair has ordered a copy. Each cause has its own limit of lines, so that a few unexpected copies still show during a large
 * repair. Called on the apply thread.
 */
final class CopyLog {
    private static final Logger LOG = LoggerFactory.getLogger(CopyLog.class);
    private static final int MAX_LINES_PER_PERIOD = 20;
    private static final Duration PERIOD = Duration.ofSeconds(10);

    private enum Cause {
        TOO_FEW_RACKS,
        DRAINING_HOLDER,
        STALE_OR_CORRUPT_REPLICA,

        /** A lost or deleted replica, a short pipeline, or a raised replication. */
        MISSING_REPLICA
    }

    private final ClusterView cluster;

    private final Multiset<Cause> causesOfPeriod = EnumMultiset.create(Cause.class);
    private long periodStartNanos;

    CopyLog(ClusterView cluster) {
        this.cluster = cluster;

        periodStartNanos = cluster.nowNanos();
    }

    /** Logs the copy that has just started for the assessed {@code block}, beside those that {@code expectedNodes} are to report. */
    void logCopy(BlockAssessment block, IntList expectedNodes, NodeCounts counts) {
        if (cluster.nowNanos() - periodStartNanos >= PERIOD.toNanos()) {
            periodStartNanos = cluster.nowNanos();
            causesOfPeriod.clear();
        }
        Cause cause = findCause(block);
        int earlierCount = causesOfPeriod.add(cause, 1);
        if (earlierCount < MAX_LINES_PER_PERIOD) {

            LOG.info(
                    "Copying block {} because of {}: target {}, counted on {}, draining on {}, expected on {}, "
                            + "{} possible holders",
                    block.getBlockId(),
                    cause,
                    block.getTarget(),
                    listNames(block.getCountedNodes()),
                    listNames(block.getLeavingNodes()),
                    listNames(expectedNodes),
                    counts.possibleHolders().nodes().cardinality());
        } else if (earlierCount == MAX_LINES_PER_PERIOD) {
            LOG.info("Further copies because of {} are not logged for up to {} s", cause, PERIOD.toSeconds());
        }
    }

    private Cause findCause(BlockAssessment block) {
        if (block.getShortfall() == 0) {
            return Cause.TOO_FEW_RACKS;
        } else if (block.hasTargetWithDrainingNodes()) {
            return Cause.DRAINING_HOLDER;
        } else if (!block.findOutdatedReplicas().isEmpty()) {
            return Cause.STALE_OR_CORRUPT_REPLICA;
        }
        return Cause.MISSING_REPLICA;
    }

    private List<String> listNames(IntList nodeIndexes) {
        return nodeIndexes
                .intStream()
                .mapToObj(nodeIndex -> cluster.roster().getNode(nodeIndex).name())
                .toList();
    }
}

package org.keelfs.test.blackbox.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import org.keelfs.test.blackbox.history.Operation;
import org.keelfs.test.blackbox.history.Reply.Block;
import org.keelfs.test.blackbox.history.Request.Kind;
import org.keelfs.test.blackbox.history.Request.Role;

/**
 * An interval in which, by the clients' history alone, a block was certainly complete, part of a file
 * and at this generation.
 *
 * @param replicationChanges the calls that set the file's replication, oldest first
 */
record CurrentBlock(Block block, long fromMicros, long untilMicros, List<Operation> replicationChanges) {
    /** Returns the intervals of one file, whose {@code history} is sorted by start time. */
    static List<CurrentBlock> deriveFromHistory(List<Operation> history) {
        List<Operation> replicationChanges = history.stream()
                .filter(operation -> operation.kind() == Kind.CREATE
                        || operation.kind() == Kind.PUT
                        || operation.kind() == Kind.SET_REPLICATION)
                .toList();
        Map<Block, CurrentBlock> intervals = new HashMap<>();
        List<Block> listedBlocks = List.of();
        long changeEndMicros = 0;
        for (Operation operation : history) {
            Role role = operation.kind().getRole();
            if (role == Role.FILE_CHANGE || role == Role.FILE_STREAM) {
                changeEndMicros = operation.endMicros();
                for (Block block : listedBlocks) {
                    intervals.computeIfPresent(block, (_, interval) -> interval.endAt(operation.startMicros()));
                }
                listedBlocks = List.of();
            } else if (operation.kind() == Kind.LOCATE) {
                // Ids and generations are never reused, so a block that is listed again was current in between.
                listedBlocks = operation.reply().blocks();
                for (Block block : listedBlocks) {
                    intervals.merge(
                            block,
                            new CurrentBlock(block, changeEndMicros, Long.MAX_VALUE, replicationChanges),
                            (earlier, _) -> earlier.endAt(Long.MAX_VALUE));
                }
            }
        }
        return new ArrayList<>(intervals.values());
    }

    /** Returns whether a storage node's {@code timeMicros} is within the interval, despite clock skew. */
    boolean contains(long timeMicros) {
        return fromMicros + ClusterParameters.CLOCK_SKEW_MICROS <= timeMicros
                && timeMicros < untilMicros - ClusterParameters.CLOCK_SKEW_MICROS;
    }

    /** Returns the replication targets that may have been in force between the two times. */
    IntSummaryStatistics getTargets(long startMicros, long endMicros) {
        IntSummaryStatistics targets = new IntSummaryStatistics();
        for (Operation change : replicationChanges.reversed()) {
            if (change.startMicros() <= endMicros + ClusterParameters.CLOCK_SKEW_MICROS) {
                targets.accept(change.request().argument());
                if (change.effectDeadlineMicros() <= Math.max(startMicros, fromMicros)) {
                    break;
                }
            }
        }
        return targets;
    }

    /** Returns P1's minimum replica count for the lowest replication that the file had until the block was closed. */
    int getMinReplicaCount() {
        return replicationChanges.stream()
                        .filter(change -> change.startMicros() <= fromMicros)
                        .allMatch(change -> change.request().argument() >= 3)
                ? 2
                : 1;
    }

    @Override
    public String toString() {
        return block + " of " + replicationChanges.getFirst().request().subject() + " (current from " + fromMicros
                + ")";
    }

    private CurrentBlock endAt(long timeMicros) {
        return new CurrentBlock(block, fromMicros, timeMicros, replicationChanges);
    }
}

package org.keelfs.test.blackbox.checker;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.keelfs.test.blackbox.checker.Findings.Promise;
import org.keelfs.test.blackbox.checker.ReplicaTimeline.Replica;
import org.keelfs.test.blackbox.history.Fault;

/**
 * Checks P5 in every period in which no fault starts or ends and only storage nodes of one rack are down:
 * after the stated time, each block has its target on the nodes that are up.
 */
record RepairChecker(
        ClusterParameters parameters, List<CurrentBlock> blocks, ReplicaTimeline timeline, List<Fault> faults) {
    /** A slow network and a slow or full disk are outside P5's assumptions, and the replicas of a node in maintenance are not repaired. */
    private static final Set<Fault.Kind> KINDS_WITHOUT_DEADLINE =
            Set.of(Fault.Kind.SLOW_DISK, Fault.Kind.DELAY, Fault.Kind.FULL_DISK, Fault.Kind.MAINTENANCE);

    /** Checks that each block of a node that shows as decommissioned has its target on the other nodes. */
    void checkDecommissioning(Fault decommissioned, Findings findings) {
        long timeMicros = decommissioned.startMicros();
        Set<String> nodes = Set.copyOf(decommissioned.nodes());
        for (CurrentBlock current : blocks) {
            List<String> holders = listHolders(current, timeMicros, Set.of());
            if (current.contains(timeMicros) && holders.stream().anyMatch(nodes::contains)) {
                findings.incrementCount("blocks checked on decommissioned nodes");
                if (countMissing(current, timeMicros - ClusterParameters.ORDER_DELAY_MICROS, timeMicros, nodes) > 0) {
                    findings.addViolation(
                            Promise.DECOMMISSIONED_NODES_ARE_REDUNDANT,
                            "%s is only on %s at the start of %s".formatted(current, holders, decommissioned));
                }
            }
        }
    }

    void checkRepairs(List<String> storageNodes, long runEndMicros, Findings findings) {
        long[] boundaries = LongStream.concat(
                        faults.stream().flatMapToLong(fault -> LongStream.of(fault.startMicros(), fault.endMicros())),
                        LongStream.of(runEndMicros))
                .filter(timeMicros -> timeMicros <= runEndMicros)
                .sorted()
                .toArray();
        for (int index = 1; index < boundaries.length; index++) {
            long startMicros = boundaries[index - 1];
            long endMicros = boundaries[index];
            List<Fault> ongoing = faults.stream()
                    .filter(fault -> fault.overlaps(startMicros + 1, endMicros - 1))
                    .toList();
            Set<String> downNodes =
                    ongoing.stream().flatMap(fault -> fault.nodes().stream()).collect(Collectors.toSet());
            boolean areAllDeclaredLost = !downNodes.isEmpty()
                    && ongoing.stream()
                            .filter(fault -> fault.kind() == Fault.Kind.DECLARED_LOST)
                            .flatMap(fault -> fault.nodes().stream())
                            .toList()
                            .containsAll(downNodes);
            ClusterParameters periodParameters = areAllDeclaredLost ? parameters.withoutAbsenceTimeout() : parameters;
            if (ongoing.stream()
                            .allMatch(fault ->
                                    fault.affectsOnlyStorage() && !KINDS_WITHOUT_DEADLINE.contains(fault.kind()))
                    && downNodes.stream().map(parameters::getRack).distinct().count() <= 1
                    && endMicros - startMicros > periodParameters.getAbsenceTimeoutMicros()) {
                checkPeriod(periodParameters, startMicros, endMicros, downNodes, storageNodes, findings);
            }
        }
    }

    private void checkPeriod(
            ClusterParameters periodParameters,
            long startMicros,
            long endMicros,
            Set<String> downNodes,
            List<String> storageNodes,
            Findings findings) {
        long missingBytes = blocks.stream()
                .filter(current -> current.contains(startMicros))
                .mapToLong(current -> Math.max(current.block().length(), ClusterParameters.MIN_REPLICA_BYTES)
                        * countMissing(current, startMicros, startMicros, downNodes))
                .sum();
        List<String> runningNodes =
                storageNodes.stream().filter(node -> !downNodes.contains(node)).toList();
        for (CurrentBlock current : blocks) {
            long sinceMicros = Math.max(startMicros, current.fromMicros());
            int target = current.getTargets(sinceMicros, sinceMicros).getMin();
            Duration statedTime = periodParameters.computeRepairTime(missingBytes, target, runningNodes);
            long deadlineMicros = postponeForCorruption(
                    current,
                    sinceMicros + statedTime.toNanos() / 1000,
                    statedTime.minus(periodParameters.absenceTimeout()));
            // A block whose only replica is on the node that is down, or was just moving there, cannot be repaired.
            boolean hasSource = !listHolders(current, sinceMicros + ClusterParameters.CLOCK_SKEW_MICROS, downNodes)
                    .isEmpty();
            if (hasSource && deadlineMicros < endMicros && current.contains(deadlineMicros)) {
                findings.incrementCount("blocks checked at a repair deadline");
                if (countMissing(current, sinceMicros, sinceMicros, downNodes) > 0) {
                    findings.incrementCount("blocks that needed repair before a deadline");
                    findings.updateMaximum("longest stated repair time that was checked, in ms", statedTime.toMillis());
                }
                if (countMissing(current, sinceMicros, deadlineMicros, downNodes) > 0) {
                    findings.addViolation(
                            Promise.REPAIR_IS_ON_TIME,
                            "%s is only on %s at its deadline %d"
                                    .formatted(
                                            current, listHolders(current, deadlineMicros, downNodes), deadlineMicros));
                }
            }
        }
    }

    /** A corrupt replica's {@code repairTime} starts when it is found. */
    private long postponeForCorruption(CurrentBlock current, long deadlineMicros, Duration repairTime) {
        return timeline.streamReplicas(current.block())
                .filter(replica ->
                        replica.ending() == ReplicaTimeline.Ending.CORRUPT && replica.untilMicros() <= deadlineMicros)
                .mapToLong(replica -> replica.untilMicros() + repairTime.toNanos() / 1000)
                .reduce(deadlineMicros, Math::max);
    }

    /** Returns how many replicas are missing at {@code timeMicros} from the lowest target since {@code sinceMicros}. */
    private int countMissing(CurrentBlock current, long sinceMicros, long timeMicros, Set<String> downNodes) {
        int target = current.getTargets(sinceMicros, timeMicros).getMin();
        return Math.max(0, target - listHolders(current, timeMicros, downNodes).size());
    }

    private List<String> listHolders(CurrentBlock current, long timeMicros, Set<String> downNodes) {
        return timeline.streamReplicas(current.block())
                .filter(replica -> replica.fromMicros() <= timeMicros + ClusterParameters.CLOCK_SKEW_MICROS
                        && timeMicros < replica.untilMicros())
                .map(Replica::node)
                .filter(node -> !downNodes.contains(node))
                .distinct()
                .toList();
    }
}

package org.keelfs.test.blackbox.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.keelfs.test.blackbox.checker.Findings.Promise;
import org.keelfs.test.blackbox.history.Fault;
import org.keelfs.test.blackbox.history.Operation;
import org.keelfs.test.blackbox.history.Request;

/** Runs every checker on a recorded run. */
public final class HistoryChecker {
    private HistoryChecker() {}

    /** Checks the clients' {@code history} and the storage nodes' {@code events}, which are in log order. */
    public static Findings checkRun(
            List<Operation> history, List<Fault> faults, List<StorageEvent> events, ClusterParameters parameters) {
        Findings findings = new Findings();
        faults.forEach(fault -> findings.incrementCount("faults: " + fault.kind()));
        ReplicaTimeline timeline = new ReplicaTimeline(events, faults);
        List<CurrentBlock> blocks = new ArrayList<>();
        List<ReopenedBlock> reopenedBlocks = new ArrayList<>();
        history.stream()
                .map(call -> WaitingChecker.markIfDropped(call, faults, findings))
                .sorted(Comparator.comparingLong(Operation::startMicros))
                .collect(Collectors.groupingBy(
                        operation -> operation.request().subject(), TreeMap::new, Collectors.toList()))
                .values()
                .forEach(operations -> {
                    AvailabilityChecker.checkFailures(operations, faults, timeline, findings);
                    if (operations.getFirst().kind().isNamespaceCall()) {
                        LinearizabilityChecker.checkDirectory(operations, findings);
                    } else {
                        if (operations.getFirst().kind() == Request.Kind.PUT) {
                            new WholeFileChecker(operations, findings).checkFile();
                        } else {
                            FileChecker.checkFile(operations, findings);
                            reopenedBlocks.addAll(ReopenedBlock.deriveFromHistory(operations));
                        }
                        blocks.addAll(CurrentBlock.deriveFromHistory(operations));
                    }
                });
        history.forEach(operation ->
                findings.incrementCount("calls: " + operation.kind().getRole() + " " + operation.outcome()));
        faults.stream()
                .filter(fault -> fault.kind() == Fault.Kind.MANUAL_SAFE_MODE)
                .forEach(safeMode -> new SafeModeChecker(safeMode, faults).checkSafeMode(history, events, findings));
        new WaitingChecker(history, faults, findings).checkCalls();

        blocks.forEach(current -> checkMinimumReplicas(current, timeline, findings));
        new OrderChecker(parameters, blocks, timeline, events, faults).checkOrders(reopenedBlocks, findings);
        new StartupChecker(blocks, timeline, events, faults).checkRestarts(history, findings);
        long runEndMicros =
                history.stream().mapToLong(Operation::endMicros).max().orElse(0);
        List<String> storageNodes =
                events.stream().map(StorageEvent::node).distinct().toList();
        RepairChecker repairChecker = new RepairChecker(
                parameters,
                blocks,
                timeline,
                faults.stream().filter(Fault::affectsReplication).toList());
        repairChecker.checkRepairs(storageNodes, runEndMicros, findings);
        faults.stream()
                .filter(fault -> fault.kind() == Fault.Kind.DECOMMISSIONED)
                .forEach(decommissioned -> repairChecker.checkDecommissioning(decommissioned, findings));
        return findings;
    }

    /** Checks P1: the call that closed a block returned only after the minimum count of nodes had finalized it. */
    private static void checkMinimumReplicas(CurrentBlock current, ReplicaTimeline timeline, Findings findings) {
        findings.incrementCount("closed blocks checked");
        List<String> holders = timeline.streamReplicas(current.block())
                .filter(replica -> replica.fromMicros() <= current.fromMicros() + ClusterParameters.CLOCK_SKEW_MICROS)
                .filter(replica -> replica.ending() != ReplicaTimeline.Ending.REMOVED
                        || replica.untilMicros() > current.fromMicros() - ClusterParameters.CLOCK_SKEW_MICROS)
                .map(ReplicaTimeline.Replica::node)
                .distinct()
                .toList();
        if (holders.size() < current.getMinReplicaCount()) {
            findings.addViolation(Promise.CLOSED_BLOCKS_HAVE_MINIMUM_REPLICAS, current + " was closed on " + holders);
        }
    }
}

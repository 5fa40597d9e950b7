package org.keelfs.test.blackbox.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.keelfs.test.blackbox.checker.Findings.Promise;
import org.keelfs.test.blackbox.history.Fault;
import org.keelfs.test.blackbox.history.Operation;
import org.keelfs.test.blackbox.history.Reply.Outcome;
import org.keelfs.test.blackbox.history.Request.Kind;
import org.keelfs.test.blackbox.history.Request.Role;

/** Runs every checker on a recorded run. */
public final class HistoryChecker {
    private HistoryChecker() {}

    /** Checks the clients' {@code history} and the storage nodes' {@code events}, which are in log order. */
    public static Findings checkRun(
            List<Operation> history, List<Fault> faults, List<StorageEvent> events, ClusterParameters parameters) {
        Findings findings = new Findings();
        faults.forEach(fault -> findings.incrementCount("faults: " + fault.kind()));
        List<CurrentBlock> blocks = new ArrayList<>();
        history.stream()
                .sorted(Comparator.comparingLong(Operation::startMicros))
                .collect(Collectors.groupingBy(
                        operation -> operation.request().subject(), TreeMap::new, Collectors.toList()))
                .values()
                .forEach(operations -> {
                    if (operations.getFirst().kind().isNamespaceCall()) {
                        LinearizabilityChecker.checkDirectory(operations, findings);
                    } else {
                        FileChecker.checkFile(operations, faults, findings);
                        blocks.addAll(CurrentBlock.deriveFromHistory(operations));
                    }
                });
        history.forEach(operation -> countOperation(operation, findings));
        faults.stream()
                .filter(fault -> fault.kind() == Fault.Kind.MANUAL_SAFE_MODE)
                .forEach(safeMode -> checkSafeMode(safeMode, history, findings));

        ReplicaTimeline timeline = new ReplicaTimeline(events, faults);
        new OrderChecker(parameters, blocks, timeline, events, faults).checkOrders(findings);
        long runEndMicros =
                history.stream().mapToLong(Operation::endMicros).max().orElse(0);
        Set<String> storageNodes = events.stream().map(StorageEvent::node).collect(Collectors.toSet());
        new RepairChecker(parameters, blocks, timeline, faults).checkRepairs(storageNodes, runEndMicros, findings);
        return findings;
    }

    private static void countOperation(Operation operation, Findings findings) {
        findings.incrementCount("calls: " + operation.kind().getRole() + " " + operation.outcome());
        if (operation.outcome() == Outcome.UNKNOWN
                && operation.kind() != Kind.FENCED_WRITE
                && !operation.client().startsWith("pinned")) {
            findings.incrementCount("failures despite retries: " + operation.kind() + " "
                    + operation.reply().text().split(":", 2)[0]);
        }
    }

    private static void checkSafeMode(Fault safeMode, List<Operation> history, Findings findings) {
        long fromMicros = safeMode.startMicros() + ClusterParameters.CLOCK_SKEW_MICROS;
        long untilMicros = safeMode.endMicros() - ClusterParameters.CLOCK_SKEW_MICROS;
        for (Operation operation : history) {
            if (fromMicros < operation.startMicros() && operation.endMicros() < untilMicros) {
                findings.incrementCount("calls in manual safe mode: " + operation.outcome());
                Role role = operation.kind().getRole();
                if (operation.succeeded() && (role == Role.NAMESPACE_CHANGE || role == Role.FILE_CHANGE)) {
                    findings.addViolation(Promise.SAFE_MODE_REFUSES_CHANGES, "succeeded in safe mode: " + operation);
                }
            }
        }
    }
}

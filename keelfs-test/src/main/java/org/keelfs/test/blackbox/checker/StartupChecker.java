package org.keelfs.test.blackbox.checker;

import static org.keelfs.test.blackbox.checker.ClusterParameters.CLOCK_SKEW_MICROS;

import java.util.Comparator;
import java.util.List;
import org.keelfs.test.blackbox.checker.Findings.Promise;
import org.keelfs.test.blackbox.history.Fault;
import org.keelfs.test.blackbox.history.Operation;
import org.keelfs.test.blackbox.history.Request.Role;

/** Checks P2 from a restart of every metadata server until the storage nodes can have reported enough blocks. */
record StartupChecker(
        List<CurrentBlock> blocks, ReplicaTimeline timeline, List<StorageEvent> events, List<Fault> faults) {
    private static final List<String> SERVER_NAMES = List.of("metadata-0", "metadata-1");

    /** One minus the default {@code safemode.threshold}. */
    private static final double MAX_UNREPORTED_SHARE = 0.001;

    /** A node can report one volume this long before it logs the inventory of all. */
    private static final long SCAN_MICROS = 1_000_000;

    void checkRestarts(List<Operation> history, Findings findings) {
        for (Fault restart : faults) {
            if (restart.restartsNodes() && restart.nodes().containsAll(SERVER_NAMES)) {
                long endMicros = findEarliestCoverage(restart);
                history.stream()
                        .filter(call -> restart.endMicros() + CLOCK_SKEW_MICROS < call.startMicros()
                                && call.endMicros() < endMicros - CLOCK_SKEW_MICROS)
                        .forEach(call -> checkCall(call, findings));
            }
        }
    }

    private static void checkCall(Operation call, Findings findings) {
        Role role = call.kind().getRole();
        if (role == Role.NAMESPACE_CHANGE || role == Role.FILE_CHANGE) {
            findings.incrementCount("changes in start-up safe mode: " + call.outcome());
            if (call.succeeded()) {
                findings.addViolation(Promise.SAFE_MODE_REFUSES_CHANGES, "not refused in start-up safe mode: " + call);
            }
        }
    }

    /** Returns the earliest time at which the reports after {@code restart} can reach the threshold. */
    private long findEarliestCoverage(Fault restart) {
        long maxBlockCount =
                events.stream().mapToLong(StorageEvent::blockId).distinct().count();
        List<StorageEvent> inventories = events.stream()
                .filter(event -> event.type() == StorageEvent.Type.INVENTORY)
                .toList();
        return blocks.stream()
                .filter(current -> current.contains(restart.startMicros()) && current.contains(restart.endMicros()))
                .map(current -> timeline.streamReplicas(current.block())
                        .mapToLong(replica -> Math.max(
                                replica.fromMicros() - SCAN_MICROS,
                                findEarliestReport(replica.node(), restart, inventories)))
                        .min()
                        .orElse(0))
                .sorted(Comparator.reverseOrder())
                .skip((long) (MAX_UNREPORTED_SHARE * (double) maxBlockCount))
                .findFirst()
                .orElse(0L);
    }

    /** Returns 0 unless {@code node} was down at the start of {@code restart}. */
    private long findEarliestReport(String node, Fault restart, List<StorageEvent> inventories) {
        return faults.stream()
                .filter(outage -> outage.restartsNodes()
                        && outage.nodes().contains(node)
                        && outage.overlaps(restart.startMicros(), restart.startMicros()))
                .mapToLong(outage -> inventories.stream()
                        .filter(event -> event.node().equals(node) && event.timeMicros() >= outage.startMicros())
                        .mapToLong(StorageEvent::timeMicros)
                        .reduce(outage.endMicros(), Math::min))
                .map(returnMicros -> returnMicros - SCAN_MICROS)
                .min()
                .orElse(0);
    }
}

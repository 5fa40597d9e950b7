package org.keelfs.test.blackbox.checker;

import java.util.List;
import java.util.Set;
import org.keelfs.test.blackbox.checker.Findings.Promise;
import org.keelfs.test.blackbox.history.ClientType;
import org.keelfs.test.blackbox.history.Fault;
import org.keelfs.test.blackbox.history.Operation;
import org.keelfs.test.blackbox.history.Reply.Outcome;
import org.keelfs.test.blackbox.history.Request.Kind;
import org.keelfs.test.blackbox.history.Request.Role;

/**
 * Checks that a client gets an error only because of a fault that the manual does not promise to hide from it. No fault of
 * metadata servers, journal nodes or routers may fail a Java client's call, and neither may a planned action.
 */
final class AvailabilityChecker {
    private static final int MAX_ERROR_LENGTH = 110;
    private static final Set<Kind> REMOVING_KINDS = Set.of(Kind.DELETE, Kind.CREATE, Kind.TRUNCATE);

    /** The time from the effect of {@code admin safemode enter} to the end of that command. */
    private static final long COMMAND_MICROS = 2_000_000;

    private AvailabilityChecker() {}

    /** Checks the {@code history} of one file or directory, which is sorted by start time. */
    static void checkFailures(
            List<Operation> history, List<Fault> faults, ReplicaTimeline timeline, Findings findings) {
        StorageFaultRules storageRules = new StorageFaultRules(history, faults, timeline);
        long streamOpenMicros = 0;
        boolean isWholeFile = history.getFirst().kind() == Kind.PUT;
        for (Operation call : history) {
            if (call.kind() == Kind.CREATE || call.kind() == Kind.APPEND) {
                streamOpenMicros = call.startMicros();
            }
            if (call.kind() != Kind.FENCED_WRITE && !call.usesPinnedClient()) {
                // A stream reports a broken pipeline only at its next call.
                long sinceMicros = call.kind().getRole() == Role.FILE_STREAM ? streamOpenMicros : call.startMicros();
                boolean hasFailed = call.outcome() == Outcome.UNKNOWN
                        || (isWholeFile && call.kind().getRole() == Role.FILE_CHANGE && !call.succeeded());
                if (hasFailed && overlapsRemovalOfBytes(call, history)) {
                    findings.incrementCount("failures while the file's bytes were removed: " + summarizeFailure(call));

                } else {
                    checkCall(call, hasFailed, sinceMicros, faults, storageRules, findings);
                }
            }
        }
    }

    /** P4 lets a stream fail if it was opened before its file was deleted, overwritten or truncated. */
    private static boolean overlapsRemovalOfBytes(Operation query, List<Operation> history) {
        return query.kind().getRole() == Role.FILE_READ
                && history.stream()
                        .filter(call -> call.kind().getRole() == Role.FILE_CHANGE)
                        // The first change creates the file.
                        .skip(1)
                        .anyMatch(call -> REMOVING_KINDS.contains(call.kind())
                                && (call.succeeded() || call.outcome() == Outcome.UNKNOWN)
                                && call.startMicros() <= query.endMicros()
                                && query.startMicros() <= call.effectDeadlineMicros());
    }

    private static void checkCall(
            Operation call,
            boolean hasFailed,
            long sinceMicros,
            List<Fault> faults,
            StorageFaultRules storageRules,
            Findings findings) {
        List<Fault> nearFaults = faults.stream()
                .filter(fault -> fault.overlapsWithRecovery(
                        sinceMicros,
                        call.endMicros() + (fault.kind() == Fault.Kind.MANUAL_SAFE_MODE ? COMMAND_MICROS : 0)))
                .toList();

        if (nearFaults.stream().noneMatch(fault -> mayFailCall(fault, call, sinceMicros, storageRules))) {
            findings.incrementCount("calls that must not fail");
            findings.incrementCount("calls that must not fail: " + describeClient(call));
            if (call.kind().isNamespaceCall()
                    && nearFaults.size() == 1
                    && nearFaults.getFirst().kind() == Fault.Kind.OVERLOAD) {
                findings.updateMaximum("slowest namespace call during overload, in ms", call.durationMicros() / 1000);
            }
            if (hasFailed) {
                findings.addViolation(Promise.CALLS_FAIL_ONLY_IN_FAULTS, call.toString());
            }
        } else if (hasFailed) {
            findings.incrementCount("failures in faults: " + summarizeFailure(call));
        }
    }

    private static boolean mayFailCall(Fault fault, Operation call, long sinceMicros, StorageFaultRules storageRules) {
        boolean isUnplanned = fault.mayDisturb(sinceMicros, call.endMicros());
        if (call.clientType().retriesCalls()) {
            return isUnplanned && storageRules.permitsFailure(fault, call);
        }
        return switch (fault.kind()) {
            case MANUAL_SAFE_MODE -> call.kind().getRole() == Role.FILE_CHANGE;
            case PLANNED_FAILOVER -> false;
            // The Go client cannot recover a pipeline.
            case ROLLING_RESTART, MAINTENANCE ->
                fault.affectsStorage() && call.clientType() == ClientType.GO && call.kind() == Kind.PUT;
            default ->
                isUnplanned
                        && (storageRules.permitsFailure(fault, call)
                                || affectsEndpoint(fault, call)
                                || call.durationMicros()
                                        >= WaitingChecker.MAX_WAIT_MICROS - ClusterParameters.CLOCK_SKEW_MICROS);
        };
    }

    /** A gateway fails over between routers, as a Java client does. */
    private static boolean affectsEndpoint(Fault fault, Operation call) {
        return call.clientType() == ClientType.S3
                ? fault.nodes().stream().anyMatch(node -> node.startsWith("s3-gateway-"))
                : fault.affectsRouter() && !call.usesLocalRouter();
    }

    private static String describeClient(Operation call) {
        return call.clientType() + (call.usesLocalRouter() ? " behind a local router" : "");
    }

    /** Returns the start of the error without its numbers, so that equal causes are counted together. */
    private static String summarizeFailure(Operation call) {
        String error = call.reply().text().replaceAll("\\d+", "N");
        return describeClient(call) + " " + call.kind().getRole() + " "
                + error.substring(0, Math.min(error.length(), MAX_ERROR_LENGTH));
    }
}

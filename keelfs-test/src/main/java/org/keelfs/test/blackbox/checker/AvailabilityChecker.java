package org.keelfs.test.blackbox.checker;

import java.util.List;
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

    /** The time from the effect of {@code admin safemode enter} to the end of that command. */
    private static final long COMMAND_MICROS = 2_000_000;

    private AvailabilityChecker() {}

    /** Checks the {@code history} of one file or directory, which is sorted by start time. */
    static void checkFailures(List<Operation> history, List<Fault> faults, Findings findings) {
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
                // P4 lets a stream fail if its file is replaced. Hadoop's client then reports a changed block list.
                boolean mayFailOnDeletion = isWholeFile || call.reply().text().endsWith(" has changed!");
                if (hasFailed && mayFailOnDeletion && overlapsDeletion(call, history)) {
                    findings.incrementCount("queries that failed while their file was deleted");
                } else {
                    checkCall(call, hasFailed, sinceMicros, faults, findings);
                }
            }
        }
    }

    private static boolean overlapsDeletion(Operation query, List<Operation> history) {
        return query.kind().getRole() == Role.FILE_READ
                && history.stream()
                        .anyMatch(call -> (call.kind() == Kind.DELETE || call.kind() == Kind.CREATE)
                                && call.startMicros() <= query.endMicros()
                                && query.startMicros() <= call.effectDeadlineMicros());
    }

    private static void checkCall(
            Operation call, boolean hasFailed, long sinceMicros, List<Fault> faults, Findings findings) {
        List<Fault> nearFaults = faults.stream()
                .filter(fault -> fault.overlapsWithRecovery(
                        sinceMicros,
                        call.endMicros() + (fault.kind() == Fault.Kind.MANUAL_SAFE_MODE ? COMMAND_MICROS : 0)))
                .toList();
        boolean hasRouters = nearFaults.stream().noneMatch(fault -> fault.kind() == Fault.Kind.NO_ROUTER);
        if (nearFaults.stream().noneMatch(fault -> mayFailCall(fault, call, sinceMicros, hasRouters))) {
            findings.incrementCount("calls that must not fail");
            findings.incrementCount("calls that must not fail: " + call.clientType());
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

    private static boolean mayFailCall(Fault fault, Operation call, long sinceMicros, boolean hasRouters) {
        boolean isUnplanned = fault.mayDisturb(sinceMicros, call.endMicros());
        if (call.clientType().retriesCalls()) {
            return isUnplanned && fault.affectsStorage();
        }
        return switch (fault.kind()) {
            case MANUAL_SAFE_MODE -> call.kind().getRole() == Role.FILE_CHANGE;
            case PLANNED_FAILOVER -> !hasRouters;
            // The Go client cannot recover a pipeline.
            case ROLLING_RESTART, MAINTENANCE ->
                fault.affectsStorage() ? call.clientType() == ClientType.GO && call.kind() == Kind.PUT : !hasRouters;
            default ->
                isUnplanned
                        && (fault.affectsStorage()
                                || fault.affectsRouter()
                                || !hasRouters
                                || call.durationMicros()
                                        >= WaitingChecker.MAX_WAIT_MICROS - ClusterParameters.CLOCK_SKEW_MICROS);
        };
    }

    /** Returns the start of the error without its numbers, so that equal causes are counted together. */
    private static String summarizeFailure(Operation call) {
        String error = call.reply().text().replaceAll("\\d+", "N");
        return call.clientType() + " " + call.kind().getRole() + " "
                + error.substring(0, Math.min(error.length(), MAX_ERROR_LENGTH));
    }
}

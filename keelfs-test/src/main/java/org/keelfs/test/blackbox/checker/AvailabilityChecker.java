package org.keelfs.test.blackbox.checker;

import java.util.List;
import org.keelfs.test.blackbox.checker.Findings.Promise;
import org.keelfs.test.blackbox.history.Fault;
import org.keelfs.test.blackbox.history.Operation;
import org.keelfs.test.blackbox.history.Reply.Outcome;
import org.keelfs.test.blackbox.history.Request.Kind;
import org.keelfs.test.blackbox.history.Request.Role;

/**
 * Checks that a client that retries gets an error only because of an unplanned fault. A rolling restart, a planned
 * failover, manual safe mode, maintenance and decommissioning must fail no call.
 */
final class AvailabilityChecker {
    private static final int MAX_ERROR_LENGTH = 110;

    private AvailabilityChecker() {}

    /** Checks the {@code history} of one file or directory, which is sorted by start time. */
    static void checkFailures(List<Operation> history, List<Fault> faults, Findings findings) {
        long streamOpenMicros = 0;
        for (Operation call : history) {
            if (call.kind() == Kind.CREATE || call.kind() == Kind.APPEND) {
                streamOpenMicros = call.startMicros();
            }
            if (call.kind() != Kind.FENCED_WRITE && !call.usesPinnedClient()) {
                // A stream reports a broken pipeline only at its next call.
                long sinceMicros = call.kind().getRole() == Role.FILE_STREAM ? streamOpenMicros : call.startMicros();
                checkCall(call, sinceMicros, faults, findings);
            }
        }
    }

    private static void checkCall(Operation call, long sinceMicros, List<Fault> faults, Findings findings) {
        boolean hasFailed = call.outcome() == Outcome.UNKNOWN;
        if (faults.stream().noneMatch(fault -> fault.mayDisturb(sinceMicros, call.endMicros()))) {
            findings.incrementCount("calls that must not fail");
            if (hasFailed) {
                findings.addViolation(Promise.CALLS_FAIL_ONLY_IN_FAULTS, call.toString());
            }
        } else if (hasFailed) {
            findings.incrementCount("failures in faults: " + summarizeFailure(call));
        }
    }

    /** Returns the start of the error without its numbers, so that equal causes are counted together. */
    private static String summarizeFailure(Operation call) {
        String error = call.reply().text().replaceAll("\\d+", "N");
        return call.kind().getRole() + " " + error.substring(0, Math.min(error.length(), MAX_ERROR_LENGTH));
    }
}

package org.keelfs.bench.outage;

import java.util.Locale;
import org.keelfs.bench.deployment.Results;
import org.keelfs.bench.load.LoadSummary;

/**
 * What one kind of client saw. Times are those of the longest operation, from when it was due.
 *
 * @param problem the first failure, timeout or wrong answer; empty if there was none
 */
record Observation(
        long operationCount,
        double writeSeconds,
        double readSeconds,
        long failureCount,
        long timeoutCount,
        long wrongAnswerCount,
        String problem) {
    static final Observation NONE = new Observation(0, 0, 0, 0, 0, 0, "");

    static Observation ofLoad(LoadSummary summary) {
        return new Observation(
                summary.callLatencies().getTotalCount(),
                Results.round(summary.getWriteOutageSeconds()),
                Results.round(summary.getReadOutageSeconds()),
                summary.failureCount(),
                0,
                summary.wrongAnswerCount(),
                summary.problems().stream().findFirst().orElse(""));
    }

    Observation add(Observation other) {
        return new Observation(
                operationCount + other.operationCount,
                Math.max(writeSeconds, other.writeSeconds),
                Math.max(readSeconds, other.readSeconds),
                failureCount + other.failureCount,
                timeoutCount + other.timeoutCount,
                wrongAnswerCount + other.wrongAnswerCount,
                problem.isEmpty() ? other.problem : problem);
    }

    long getProblemCount() {
        return failureCount + timeoutCount + wrongAnswerCount;
    }

    double getLongestSeconds() {
        return Math.max(writeSeconds, readSeconds);
    }

    /** Returns the text of a table cell. */
    String formatCell() {
        if (wrongAnswerCount > 0) {
            return wrongAnswerCount + " wrong";
        } else if (failureCount > 0) {
            return failureCount + " fail";
        } else if (timeoutCount > 0) {
            return ">" + (long) getLongestSeconds();
        }
        return operationCount == 0 ? "-" : String.format(Locale.ROOT, "%.2f", getLongestSeconds());
    }
}

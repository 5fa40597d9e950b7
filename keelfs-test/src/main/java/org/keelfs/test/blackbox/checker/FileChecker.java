package org.keelfs.test.blackbox.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.keelfs.test.blackbox.checker.Findings.Promise;
import org.keelfs.test.blackbox.history.Operation;
import org.keelfs.test.blackbox.history.Reply;
import org.keelfs.test.blackbox.history.Reply.Outcome;
import org.keelfs.test.blackbox.history.Request.Kind;
import org.keelfs.test.blackbox.history.Request.Role;

/**
 * Checks one file, which has a single writer, against P1 and P4. A read must return a version that was
 * current during the read, and no older one than a read that ended before it started.
 */
final class FileChecker {
    private record Observation(long endMicros, int versionIndex) {}

    private final Findings findings;
    /** {@code changes.get(i)} leads from {@code versions.get(i)} to {@code versions.get(i + 1)}. */
    private final List<Operation> changes = new ArrayList<>();

    private final List<FileVersion> versions = new ArrayList<>(List.of(FileVersion.ABSENT));

    private FileChecker(Findings findings) {
        this.findings = findings;
    }

    /** Checks {@code history}, which is sorted by start time. */
    static void checkFile(List<Operation> history, Findings findings) {
        FileChecker checker = new FileChecker(findings);
        for (Operation operation : history) {
            Role role = operation.kind().getRole();
            if (role == Role.FILE_CHANGE || role == Role.FILE_STREAM) {
                checker.addChange(operation);
            } else if (operation.kind() == Kind.FENCED_WRITE && operation.succeeded()) {
                findings.addViolation(Promise.WRITER_IS_FENCED, "hsync succeeded after recovery: " + operation);
            }
        }
        checker.checkReads(history.stream()
                .filter(operation -> operation.kind().getRole() == Role.FILE_READ)
                .toList());
    }

    private void addChange(Operation change) {
        FileVersion previous = versions.getLast();
        if (change.kind().getRole() == Role.FILE_CHANGE && change.outcome() == Outcome.REJECTED) {
            findings.addViolation(Promise.LINEARIZABLE_NAMESPACE, "valid on " + previous + ", but: " + change);
        } else if (change.kind() == Kind.RECOVER && !change.succeeded()) {
            findings.addViolation(Promise.RECOVERY_FINISHES, change.toString());
        } else if (change.kind() == Kind.RECOVER
                && !previous.permitsLength(change.reply().length())) {
            findings.addViolation(Promise.SAVED_BYTES_SURVIVE, "recovered " + previous + " as " + change);
        }
        changes.add(change);
        versions.add(previous.applyOperation(change));
    }

    private void checkReads(List<Operation> reads) {
        PriorityQueue<Observation> observations = new PriorityQueue<>(Comparator.comparingLong(Observation::endMicros));
        int observedIndex = 0;
        for (Operation read : reads) {
            while (!observations.isEmpty() && observations.element().endMicros < read.startMicros()) {
                observedIndex = Math.max(observedIndex, observations.remove().versionIndex);
            }
            if (read.outcome() != Outcome.UNKNOWN) {
                checkRead(read, observedIndex)
                        .ifPresent(index -> observations.add(new Observation(read.endMicros(), index)));
            } else if (read.kind() == Kind.FINAL_READ) {
                findings.addViolation(Promise.SAVED_BYTES_SURVIVE, "unreadable after the last fault: " + read);
            }
        }
    }

    /** Returns the index of the oldest version that explains {@code read}. */
    private OptionalInt checkRead(Operation read, int observedIndex) {
        int oldestIndex = observedIndex;
        int newestIndex = 0;
        for (int index = 0; index < changes.size(); index++) {
            if (changes.get(index).effectDeadlineMicros() < read.startMicros()) {
                oldestIndex = Math.max(oldestIndex, index + 1);
            }
            if (changes.get(index).startMicros() <= read.endMicros()) {
                newestIndex = index + 1;
            }
        }
        OptionalInt match = IntStream.rangeClosed(oldestIndex, newestIndex)
                .filter(index -> isExplainedBy(read, versions.get(index)))
                .findFirst();
        if (match.isEmpty()) {
            List<FileVersion> candidates = versions.subList(oldestIndex, newestIndex + 1);

            findings.addViolation(
                    read.kind() == Kind.FINAL_READ ? Promise.SAVED_BYTES_SURVIVE : Promise.READS_ARE_CURRENT,
                    "expected one of " + candidates + " but got " + read);
        }
        return match;
    }

    private boolean isExplainedBy(Operation read, FileVersion version) {
        Reply reply = read.reply();
        if (reply.outcome() == Outcome.REJECTED) {
            return !version.exists();
        }
        return version.permitsLength(reply.length())
                && version.computeChecksums(reply.length()).equals(reply.checksums());
    }
}

package org.keelfs.test.blackbox.checker;

import static org.keelfs.test.blackbox.checker.ClusterParameters.CLOCK_SKEW_MICROS;

import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.keelfs.test.blackbox.checker.Findings.Promise;
import org.keelfs.test.blackbox.history.ClientType;
import org.keelfs.test.blackbox.history.Fault;
import org.keelfs.test.blackbox.history.Operation;
import org.keelfs.test.blackbox.history.Reply;
import org.keelfs.test.blackbox.history.Reply.Outcome;
import org.keelfs.test.blackbox.history.Request.Kind;
import org.keelfs.test.blackbox.history.Request.Role;

/** Checks P2's rule for calls that wait in front of a refusal, on the calls of the {@link ClientType#WAITING} clients. */
final class WaitingChecker {
    static final long MAX_WAIT_MICROS = 30_000_000;
    private static final long MAX_REFUSAL_MICROS = 1_000_000;

    /** The time for a request, a reply or the end of a connection to arrive. */
    private static final long DELIVERY_MICROS = 1_000_000;

    private final List<Fault> faults;
    private final Findings findings;
    private final NavigableMap<Long, List<Operation>> callsByStart;

    /** When a change got its result. No change was held then, although some may have been queued. */
    private final NavigableSet<Long> resultTimes;

    WaitingChecker(List<Operation> history, List<Fault> faults, Findings findings) {
        this.faults = faults;
        this.findings = findings;
        callsByStart = history.stream()
                .filter(Operation::usesPinnedClient)
                .collect(Collectors.groupingBy(Operation::startMicros, TreeMap::new, Collectors.toList()));
        resultTimes = history.stream()
                .filter(call -> call.kind().getRole() == Role.NAMESPACE_CHANGE && isEvaluated(call))
                .map(Operation::endMicros)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /**
     * Returns {@code call} as refused if its client closed the connection while no server ran. Such a call must be
     * dropped, so {@link LinearizabilityChecker} then reports any trace of it.
     */
    static Operation markIfDropped(Operation call, List<Fault> faults, Findings findings) {
        if (call.outcome() != Outcome.UNKNOWN
                || call.kind().getRole() != Role.NAMESPACE_CHANGE
                || !call.usesPinnedClient()
                || faults.stream()
                        .noneMatch(fault -> fault.kind() == Fault.Kind.NO_SERVER
                                && fault.startMicros() + CLOCK_SKEW_MICROS < call.startMicros()
                                && call.endMicros() + DELIVERY_MICROS < fault.endMicros())) {
            return call;
        }
        findings.incrementCount("waiting changes that must be dropped");
        Reply refusal = Reply.ofText(Outcome.REFUSED, call.reply().text());
        return new Operation(call.client(), call.startMicros(), call.endMicros(), call.request(), refusal);
    }

    void checkCalls() {
        callsByStart.values().stream().flatMap(List::stream).forEach(call -> {
            if (call.clientType() != ClientType.WAITING) {
                return;
            }
            boolean isChange = call.kind().getRole() == Role.NAMESPACE_CHANGE;
            if (faults.stream().noneMatch(fault -> delaysRouter(fault, call))) {
                checkWait(call);
                if (isChange) {
                    checkRefusal(call);
                }
            }
            // No fault is an excuse here, because the proof has passed the same router.
            if (isChange) {
                checkReadsOfConnection(call);
            }
        });
    }

    private static boolean delaysRouter(Fault fault, Operation call) {
        return fault.affectsRouter() && fault.mayDisturb(call.startMicros(), call.endMicros());
    }

    private void checkWait(Operation call) {
        findings.updateMaximum("longest wait of a call, in ms", call.durationMicros() / 1000);
        if (call.durationMicros() > MAX_WAIT_MICROS + DELIVERY_MICROS) {
            findings.addViolation(Promise.WAITS_ARE_BOUNDED, "no reply within 30 s: " + call);
        }
    }

    private void checkRefusal(Operation change) {
        faults.stream()
                .filter(fault -> requiresRefusal(fault, change))
                .findFirst()
                .ifPresent(period -> {
                    findings.incrementCount("changes that must be refused within 1 s: " + period.kind());
                    findings.updateMaximum("slowest refusal, in ms: " + period.kind(), change.durationMicros() / 1000);
                    if (change.outcome() != Outcome.REFUSED
                            || !change.reply().text().startsWith(Reply.RETRYABLE_ERROR)
                            || change.durationMicros() > MAX_REFUSAL_MICROS) {
                        findings.addViolation(
                                Promise.WAITS_ARE_BOUNDED,
                                "no retryable error within 1 s in " + period + ": " + change);
                    }
                });
    }

    private boolean requiresRefusal(Fault period, Operation change) {
        long deadlineMicros = change.startMicros() + MAX_REFUSAL_MICROS;
        return period.startMicros() + CLOCK_SKEW_MICROS < change.startMicros()
                && deadlineMicros < period.endMicros() - CLOCK_SKEW_MICROS
                && switch (period.kind()) {
                    case STALLED_REPORTS -> true;
                    case MANUAL_SAFE_MODE ->
                        faults.stream()
                                .noneMatch(fault -> !fault.affectsOnlyStorage()
                                        && fault.mayDisturb(change.startMicros(), deadlineMicros));
                    default -> false;
                };
    }

    /**
     * Checks the reads and lease renewals that the connection of {@code change} carried while it waited. A reply may wait for the commit of
     * an edit that it saw (I1), while reads of other paths pass. A renewal waits for every edit, so a later one proves that no commit was due.
     */
    private void checkReadsOfConnection(Operation change) {
        streamReads(change.startMicros(), change.endMicros())
                .filter(read -> read.client().equals(change.client()))
                .forEach(read -> {
                    if (read.endMicros() + CLOCK_SKEW_MICROS < change.endMicros()) {
                        findings.incrementCount("answered while a change of its connection waited: " + read.kind());
                    }
                    long releaseMicros = Math.min(
                            change.endMicros(),
                            Objects.requireNonNullElse(resultTimes.higher(read.startMicros()), Long.MAX_VALUE));
                    long blockedMicros = Math.min(read.endMicros(), releaseMicros) - DELIVERY_MICROS;
                    streamReads(read.startMicros(), blockedMicros)
                            .filter(other -> other.kind() == Kind.RENEW_LEASE)
                            .filter(other ->
                                    getAddress(other).equals(getAddress(read)) && other.endMicros() < blockedMicros)
                            .findFirst()
                            .ifPresent(other -> findings.addViolation(
                                    Promise.WAITS_ARE_BOUNDED,
                                    "%s waited behind %s, unlike %s".formatted(read, change, other)));
                });
    }

    /** A pinned client's name is its prefix, its address and a number. */
    private static String getAddress(Operation call) {
        return call.client().substring(call.client().indexOf('-'), call.client().lastIndexOf('-'));
    }

    /** Returns the answered reads that started in the interval. */
    private Stream<Operation> streamReads(long fromMicros, long untilMicros) {
        return callsByStart.subMap(fromMicros, Math.max(fromMicros, untilMicros)).values().stream()
                .flatMap(List::stream)
                .filter(call -> call.kind().getRole() == Role.NAMESPACE_READ && isEvaluated(call));
    }

    private static boolean isEvaluated(Operation call) {
        return call.succeeded() || call.outcome() == Outcome.REJECTED;
    }
}

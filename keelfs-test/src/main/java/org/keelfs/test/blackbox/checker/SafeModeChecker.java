package org.keelfs.test.blackbox.checker;

import static org.keelfs.test.blackbox.checker.ClusterParameters.CLOCK_SKEW_MICROS;

import java.util.List;
import org.keelfs.test.blackbox.checker.Findings.Promise;
import org.keelfs.test.blackbox.history.Fault;
import org.keelfs.test.blackbox.history.Operation;
import org.keelfs.test.blackbox.history.Reply.Outcome;
import org.keelfs.test.blackbox.history.Request.Role;

/** Checks P2, and that no copy or delete is ordered, in one period of manual safe mode. */
record SafeModeChecker(Fault safeMode, List<Fault> faults) {
    /** The time in which a node that no fault affects answers a call or receives an order. */
    private static final long DELIVERY_MICROS = 1_000_000;

    void checkSafeMode(List<Operation> history, List<StorageEvent> events, Findings findings) {
        List<Operation> calls = history.stream()
                .filter(call -> safeMode.startMicros() + CLOCK_SKEW_MICROS < call.startMicros()
                        && call.endMicros() < safeMode.endMicros() - CLOCK_SKEW_MICROS)
                .toList();
        calls.forEach(call -> checkRefusal(call, findings));
        if (safeMode.endMicros() - safeMode.startMicros() > 2 * DELIVERY_MICROS
                && faults.stream().noneMatch(fault -> fault.mayDisturb(safeMode.startMicros(), safeMode.endMicros()))) {
            findings.incrementCount("safe modes checked for reads and orders");
            checkReads(calls, findings);
            events.forEach(event -> checkOrder(event, findings));
        }
    }

    /** A change must get a retryable error, so a client that retries gets no reply at all. */
    private void checkRefusal(Operation call, Findings findings) {
        findings.incrementCount("calls in manual safe mode: " + call.outcome());
        Role role = call.kind().getRole();
        boolean isEvaluated = call.succeeded() || call.outcome() == Outcome.REJECTED;
        if ((role == Role.NAMESPACE_CHANGE || role == Role.FILE_CHANGE)
                && (isEvaluated || call.clientType().retriesCalls())) {
            findings.addViolation(Promise.SAFE_MODE_REFUSES_CHANGES, "not refused in safe mode: " + call);
        }
    }

    private void checkReads(List<Operation> calls, Findings findings) {
        for (Role role : List.of(Role.NAMESPACE_READ, Role.FILE_READ)) {
            if (calls.stream().noneMatch(call -> call.kind().getRole() == role && call.succeeded())) {
                findings.addViolation(Promise.SAFE_MODE_SERVES_READS, "no " + role + " succeeded in " + safeMode);
            }
        }
    }

    private void checkOrder(StorageEvent event, Findings findings) {
        if ((event.isOrder("copy") || event.isOrder("delete"))
                && safeMode.startMicros() + DELIVERY_MICROS < event.timeMicros()
                && event.timeMicros() < safeMode.endMicros() - CLOCK_SKEW_MICROS) {
            findings.addViolation(Promise.SAFE_MODE_SENDS_NO_ORDERS, event + " in " + safeMode);
        }
    }
}

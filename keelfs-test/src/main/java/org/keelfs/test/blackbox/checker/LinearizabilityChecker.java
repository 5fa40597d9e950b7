package org.keelfs.test.blackbox.checker;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.keelfs.test.blackbox.checker.Findings.Promise;
import org.keelfs.test.blackbox.history.Operation;
import org.keelfs.test.blackbox.history.Reply.Outcome;
import org.keelfs.test.blackbox.history.Request.Role;

/**
 * Searches for an order of one directory's calls that agrees with real time and {@link NamespaceModel}
 * (the Wing and Gong algorithm, with memoization). Refused calls are left out, so a trace of one is a
 * violation. A change with an unknown outcome may take effect at any time after its start, or never.
 */
final class LinearizabilityChecker {
    private record SearchState(BitSet linearized, NamespaceModel model) {}

    private LinearizabilityChecker() {}

    /** Checks {@code history}, which is sorted by start time. */
    static void checkDirectory(List<Operation> history, Findings findings) {
        List<Operation> operations =
                history.stream().filter(LinearizabilityChecker::constrainsOrder).toList();
        SearchState initial = new SearchState(new BitSet(), NamespaceModel.EMPTY);
        Deque<SearchState> pending = new ArrayDeque<>(List.of(initial));
        Set<SearchState> visited = new HashSet<>();
        long latestDeadlineMicros = Long.MIN_VALUE;
        String evidence = "";
        while (!pending.isEmpty()) {
            SearchState state = pending.pop();
            Optional<Operation> firstToEnd = findFirstToEnd(operations, state.linearized);
            if (firstToEnd.isEmpty()) {
                return;
            }
            long deadlineMicros = firstToEnd.get().endMicros();
            if (deadlineMicros > latestDeadlineMicros) {
                latestDeadlineMicros = deadlineMicros;
                evidence = "no order explains " + firstToEnd.get() + "; one state before it is " + state.model;
            }
            for (int index = state.linearized.nextClearBit(0);
                    index < operations.size() && operations.get(index).startMicros() <= deadlineMicros;
                    index = state.linearized.nextClearBit(index + 1)) {
                BitSet linearized = (BitSet) state.linearized.clone();
                linearized.set(index);
                applyOperation(state.model, operations.get(index))
                        .map(model -> new SearchState(linearized, model))
                        .filter(visited::add)
                        .ifPresent(pending::push);
            }
        }
        findings.addViolation(Promise.LINEARIZABLE_NAMESPACE, evidence);
    }

    private static boolean constrainsOrder(Operation operation) {
        return switch (operation.outcome()) {
            case OK, REJECTED -> true;
            case UNKNOWN -> operation.kind().getRole() == Role.NAMESPACE_CHANGE;
            case REFUSED -> false;
        };
    }

    /** Returns the answered call that ends first among those not linearized yet. */
    private static Optional<Operation> findFirstToEnd(List<Operation> operations, BitSet linearized) {
        Optional<Operation> first = Optional.empty();
        long deadlineMicros = Long.MAX_VALUE;
        for (int index = linearized.nextClearBit(0);
                index < operations.size() && operations.get(index).startMicros() <= deadlineMicros;
                index = linearized.nextClearBit(index + 1)) {
            if (operations.get(index).effectDeadlineMicros() < deadlineMicros) {
                first = Optional.of(operations.get(index));
                deadlineMicros = first.get().endMicros();
            }
        }
        return first;
    }

    /** Returns the next state, or empty if the call cannot have its recorded reply in {@code model}. */
    private static Optional<NamespaceModel> applyOperation(NamespaceModel model, Operation operation) {
        Optional<NamespaceModel.Result> result = model.applyRequest(operation.request());
        if (operation.outcome() == Outcome.REJECTED) {
            return result.isEmpty() ? Optional.of(model) : Optional.empty();
        }
        return result.filter(expected -> operation.outcome() == Outcome.UNKNOWN
                        || expected.text().equals(operation.reply().text()))
                .map(NamespaceModel.Result::model);
    }
}

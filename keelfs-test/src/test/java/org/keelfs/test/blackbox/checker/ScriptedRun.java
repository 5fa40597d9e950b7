package org.keelfs.test.blackbox.checker;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.keelfs.test.blackbox.checker.Findings.Promise;
import org.keelfs.test.blackbox.history.Fault;
import org.keelfs.test.blackbox.history.Operation;
import org.keelfs.test.blackbox.history.Reply;
import org.keelfs.test.blackbox.history.Request;

/** A hand-written run on three racks with a 20 s absence timeout. All times are in seconds. */
final class ScriptedRun {
    private static final long SECOND_MICROS = 1_000_000;

    private final List<Operation> history = new ArrayList<>();
    private final List<Fault> faults = new ArrayList<>();
    private final List<StorageEvent> events = new ArrayList<>();

    void addCall(int start, int end, Request request, Reply reply) {
        addCall("client", start, end, request, reply);
    }

    void addCall(String client, int start, int end, Request request, Reply reply) {
        history.add(new Operation(client, start * SECOND_MICROS, end * SECOND_MICROS, request, reply));
    }

    /** Adds a call that starts at {@code time} and ends before the next second. */
    void addCall(int time, Request request, Reply reply) {
        history.add(new Operation("client", time * SECOND_MICROS, time * SECOND_MICROS + 1000, request, reply));
    }

    void addFault(int start, int end, Fault.Kind kind, String... nodes) {
        faults.add(new Fault(kind, List.of(nodes), start * SECOND_MICROS, end * SECOND_MICROS));
    }

    void addLogLine(int time, int nodeIndex, String type, String fields) {
        String line = "INFO StorageNode: %s at=%d %s".formatted(type, time * 1000L, fields);
        events.add(StorageEvent.parseLine("storage-" + nodeIndex, line).orElseThrow());
    }

    Set<Promise> findViolatedPromises() {
        return HistoryChecker.checkRun(
                        history, faults, events, new ClusterParameters(3, Duration.ofSeconds(20), 1 << 20))
                .getViolations()
                .keySet();
    }
}

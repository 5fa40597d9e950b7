package org.keelfs.bench.outage;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.function.Uncheck;
import org.keelfs.cli.support.Polling;
import org.keelfs.reference.client.ClientDriver;
import org.keelfs.reference.client.ClientKind;

/** New probes of every kind of client, which all run through the same fault. */
final class ProbeGroup {
    /** Long enough for the Go client, which sends no partial packet, to have sent data to its pipeline. */
    private static final Duration LEAD_TIME = Duration.ofMillis(3_500);

    private final List<Probe> probes = new ArrayList<>();
    private final List<CompletableFuture<?>> schedules = new ArrayList<>();
    private final SortedMap<Long, Map<ClientKind, Observation>> observationsByWindow = new TreeMap<>();
    private long startNanos = Long.MAX_VALUE;
    private long windowNanos = Long.MAX_VALUE;

    /** Starts the probes, and returns when each has connected and opened its stream. */
    ProbeGroup(Map<ClientKind, ClientDriver> drivers, ProbeFiles files, ProbeSpec spec, Duration timeout)
            throws IOException {
        long firstNanos = System.nanoTime();
        for (Map.Entry<ClientKind, ClientDriver> driver : drivers.entrySet()) {
            ClientKind kind = driver.getKey();
            Probe.Context context = new Probe.Context(
                    kind,
                    driver.getValue(),
                    files,
                    spec,
                    timeout,
                    (observation, dueNanos) -> recordOperation(kind, observation, dueNanos));
            for (int index = 0; index < spec.sessionCount(); index++) {
                long dueNanos = firstNanos + 2 * spec.period().toNanos() * index / spec.sessionCount();
                probes.add(new Probe(context, true, dueNanos));
                probes.add(new Probe(context, false, dueNanos));
            }
        }
        probes.forEach(probe -> schedules.add(
                CompletableFuture.runAsync(() -> Uncheck.run(probe::runSchedule), Thread::startVirtualThread)));
        Polling.waitUntil(
                timeout.multipliedBy(2).plus(LEAD_TIME),
                Duration.ofMillis(20),
                "the probes to open their streams",
                () -> probes.stream().allMatch(probe -> probe.getDueNanos() > firstNanos + LEAD_TIME.toNanos()));
    }

    /** Counts the operations that end from now on, each in the window of this length in which it was due. */
    synchronized void startMeasuring(Duration window) {
        startNanos = System.nanoTime();
        windowNanos = window.toNanos();
    }

    /** Schedules no further operation. */
    void requestStop() {
        probes.forEach(Probe::requestStop);
    }

    /** Stops the probes, which their timeout bounds, and returns their observations by window index. */
    SortedMap<Long, Map<ClientKind, Observation>> finishMeasuring() {
        requestStop();
        schedules.forEach(CompletableFuture::join);
        return observationsByWindow;
    }

    private synchronized void recordOperation(ClientKind kind, Observation observation, long dueNanos) {
        if (startNanos != Long.MAX_VALUE || observation.wrongAnswerCount() > 0) {
            observationsByWindow
                    .computeIfAbsent(
                            dueNanos < startNanos ? 0 : (dueNanos - startNanos) / windowNanos,
                            _ -> new EnumMap<>(ClientKind.class))
                    .merge(kind, observation, Observation::add);
        }
    }
}

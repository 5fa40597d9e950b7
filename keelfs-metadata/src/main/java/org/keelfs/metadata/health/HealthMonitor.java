package org.keelfs.metadata.health;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.config.HeartbeatSettings;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.journal.JournalSettings;
import org.keelfs.journal.client.Journal;
import org.keelfs.journal.client.JournalStatus;
import org.keelfs.journal.proto.ServerHealth;
import org.keelfs.metadata.api.CallContext;
import org.keelfs.metadata.membership.Liveness;
import org.keelfs.metadata.membership.Roster;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures how well this server can serve, on a thread of its own, and passes the result to the journal (I15). */
public final class HealthMonitor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HealthMonitor.class);
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);
    /**
     * One record joins up to 10,000 files (I3), and takes the successor as long. So that time is no reason for a handover. A file takes
     * about 20 µs, and several times that with a long name in a snapshot.
     */
    private static final long NANOS_PER_JOINED_FILE = 150_000;

    private final NodeRuntime runtime;
    private final Configuration configuration;
    private final int serverIndex;
    private final ThreadWatchdog watchdog;
    private final ClientContacts clients = new ClientContacts();
    private final ServerHealth.Builder health = ServerHealth.newBuilder();
    private final List<Cancellable> timers;
    private volatile @Nullable Subject subject;

    /** What is replaced when the server reloads its state. */
    private record Subject(Journal journal, StorageContacts nodes, LongSupplier joinedFileCount) {}

    public HealthMonitor(NodeRuntime runtime, Configuration configuration, int serverIndex, EventLoop applyLoop) {
        this.serverIndex = serverIndex;
        this.runtime = runtime;
        this.configuration = configuration;
        watchdog = new ThreadWatchdog(runtime::getThreadCpuClock);
        EventLoop loop = runtime.getEventLoop("health");
        timers = List.of(
                loop.scheduleRepeating(
                        configuration
                                .get(JournalSettings.ELECTION_TIMEOUT)
                                .dividedBy(ThreadWatchdog.CHECKS_PER_TIMEOUT),
                        withSubject(this::checkThreads)),
                loop.scheduleRepeating(SAMPLE_INTERVAL, withSubject(this::sampleContacts)),
                applyLoop.scheduleRepeating(SAMPLE_INTERVAL, withSubject(this::sampleRole)));
    }

    /** Starts measuring a new copy of the state. */
    public void monitorState(Journal journal, Roster roster, Liveness liveness, LongSupplier joinedFileCount) {
        subject = new Subject(
                journal,
                new StorageContacts(roster, liveness, configuration.get(HeartbeatSettings.INTERVAL), SAMPLE_INTERVAL),
                joinedFileCount);
    }

    /** Watches the runtime's event loop called {@code name}. Its timers overtake queued tasks, so only one long task delays them. */
    public void watchEventLoop(String name) {
        EventLoop loop = runtime.getEventLoop(name);
        watchdog.watchThread(
                name,
                probe -> loop.schedule(Duration.ZERO, probe),
                configuration
                        .get(JournalSettings.ELECTION_TIMEOUT)
                        .multipliedBy(5)
                        .dividedBy(4),
                this::getGrantedNanos);
    }

    /** Watches a network thread, whose probe waits behind all queued tasks. Thread-safe. */
    public void watchNetworkThread(Executor thread) {
        watchdog.watchThread(
                "rpc",
                thread,
                configuration.get(JournalSettings.ELECTION_TIMEOUT).multipliedBy(4));
    }

    /** Thread-safe. */
    public void recordCall(CallContext context) {
        clients.recordCall(context);
    }

    /** Describes what keeps this server from serving normally. It waits for no thread. Thread-safe. */
    public Optional<String> findImpairment() {
        return Optional.ofNullable(subject).flatMap(current -> current.journal().findImpairment());
    }

    @Override
    public void close() {
        timers.forEach(Cancellable::cancel);
    }

    private long getGrantedNanos() {
        Subject current = subject;
        return current == null ? 0 : current.joinedFileCount().getAsLong() * NANOS_PER_JOINED_FILE;
    }

    private Runnable withSubject(Consumer<Subject> task) {
        return () -> Optional.ofNullable(subject).ifPresent(task);
    }

    private void checkThreads(Subject current) {
        String stuckThread = watchdog.checkThreads().orElse("");
        String previous = health.getStuckThread();
        health.setStuckThreadBusy(watchdog.isBusy(stuckThread));
        if (!stuckThread.equals(previous)) {
            current.journal().setHealth(health.setStuckThread(stuckThread).build());
            LOG.warn("Thread {}", stuckThread.isEmpty() ? previous + " runs again" : stuckThread + " is stuck");
        }
    }

    private void sampleContacts(Subject current) {
        current.nodes().sampleNodes(health);
        clients.sampleClients(health);
        current.journal().setHealth(health.build());
    }

    private void sampleRole(Subject current) {
        JournalStatus status = current.journal().getStatus();
        clients.setFollowedEpoch(status.activeServerIndex().orElse(serverIndex) == serverIndex ? 0 : status.epoch());
    }
}

package org.keelfs.metadata.server;

import static org.keelfs.metadata.api.CallOrigin.NO_POSITION;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.keelfs.journal.client.JournalStatus;
import org.keelfs.journal.client.JournalStatus.NodeState;
import org.keelfs.journal.client.JournalStatus.NodeStatus;
import org.keelfs.metadata.api.proto.ServiceState;
import org.keelfs.metadata.api.proto.ServiceState.Role;
import org.keelfs.metadata.api.proto.ServiceState.SafeModePhase;
import org.keelfs.metadata.safemode.SafeModeStatus;
import org.keelfs.metadata.safemode.SafeModeStatus.StartupPhase;

/** Samples what the server can do for clients, and reports each change. Runs on the apply thread. */
public final class ServiceStateWatcher {
    /** Until it serves, each interval adds to an outage. Afterwards a refused call tells a router the same. */
    private static final Duration WAITING_INTERVAL = Duration.ofMillis(2);

    private static final Duration SERVING_INTERVAL = Duration.ofMillis(20);
    /** Reports have stalled if the coverage is constant for this long, and no node is about to report. */
    private static final Duration STALL_TIMEOUT = Duration.ofMillis(900);
    /** They have stalled in any case after this many such periods. */
    private static final int MAX_IDLE_PERIOD_COUNT = 5;

    /** A router holds a call for 30 s. */
    private static final Duration MAX_AWAITED_GRACE_PERIOD = Duration.ofSeconds(20);

    private final MetadataServer server;
    private final Consumer<ServiceState> listener;
    private final LongConsumer positionListener;
    private final IntConsumer versionListener;
    private int lastVersion;
    private ServiceState lastState = ServiceState.getDefaultInstance();
    private long coveredBlockCount;
    private long periodStartNanos;
    private int idlePeriodCount;

    private ServiceStateWatcher(
            MetadataServer server,
            Consumer<ServiceState> listener,
            LongConsumer positionListener,
            IntConsumer versionListener) {
        this.server = server;
        this.versionListener = versionListener;
        this.listener = listener;
        this.positionListener = positionListener;
        periodStartNanos = server.getContext().runtime().getClock().nowNanos();
    }

    /**
     * Starts calling the listeners on the apply thread. {@code positionListener} gets each sample of the retry cache's position, or
     * {@code NO_POSITION}, before {@code listener} gets the state of that sample. {@code versionListener} gets each new feature
     * version before both. Thread-safe.
     */
    public static void start(
            MetadataServer server,
            Consumer<ServiceState> listener,
            LongConsumer positionListener,
            IntConsumer versionListener) {
        server.getContext()
                .getApplyLoop()
                .execute(new ServiceStateWatcher(server, listener, positionListener, versionListener)::sampleState);
    }

    private void sampleState() {
        ServerInstance instance = server.getInstance();
        JournalStatus journal = instance.getJournal().getStatus();
        Role role = getRole(instance, journal);
        ServiceState state = ServiceState.newBuilder()
                .setRole(role)
                .setEpoch(role == Role.ACTIVE ? journal.epoch() : 0)
                .setSafeMode(getSafeModePhase(instance))
                .setMembership(server.getContext().members().getMembers().membership())
                .build();
        instance.getState()
                .safeMode()
                .setEndingSoon(state.getSafeMode() == SafeModePhase.REPORTING
                        || state.getSafeMode() == SafeModePhase.GRACE_PERIOD);
        int version = instance.getState().features().getVersion().getNumber();
        if (version != lastVersion) {
            lastVersion = version;
            versionListener.accept(version);
        }
        positionListener.accept(role == Role.ACTIVE ? getCommittedPosition(instance, journal) : NO_POSITION);
        if (!state.equals(lastState)) {
            lastState = state;
            listener.accept(state);
        }
        boolean serving = role == Role.ACTIVE && state.getSafeMode() == SafeModePhase.OFF;
        server.getContext().getApplyLoop().schedule(serving ? SERVING_INTERVAL : WAITING_INTERVAL, this::sampleState);
    }

    /** Returns a lower bound on the retry cache's position that no undo can invalidate. */
    private static long getCommittedPosition(ServerInstance instance, JournalStatus journal) {
        MetadataState state = instance.getState();
        long uncommittedCount = instance.getAppliedTransactionId() - journal.committedTransactionId();
        return Math.max(0, state.namespace().getRetryCache().getPosition() - uncommittedCount);
    }

    private Role getRole(ServerInstance instance, JournalStatus journal) {
        if (instance.isActive()) {
            return instance.hasQuorum() ? Role.ACTIVE : Role.ISOLATED;
        }
        int ownIndex = server.getContext().serverIndex();
        if (journal.activeServerIndex().orElse(ownIndex) != ownIndex) {
            return Role.STANDBY;
        }
        List<NodeStatus> nodes = journal.nodes();
        long reachableCount = nodes.stream()
                .filter(node -> node.state() != NodeState.UNREACHABLE)
                .count();
        return reachableCount > nodes.size() / 2 ? Role.CANDIDATE : Role.ISOLATED;
    }

    private SafeModePhase getSafeModePhase(ServerInstance instance) {
        SafeModeStatus status = instance.getState().safeMode().getStatus();
        if (hasStalled(instance, status)
                || status.needsOperator()
                || status.remainingGracePeriod().compareTo(MAX_AWAITED_GRACE_PERIOD) > 0) {
            return SafeModePhase.INDEFINITE;
        }
        return switch (status.startupPhase()) {
            case LOADING, AWAITING_REPORTS -> SafeModePhase.REPORTING;
            case GRACE_PERIOD -> SafeModePhase.GRACE_PERIOD;
            case FINISHED -> SafeModePhase.OFF;
        };
    }

    private boolean hasStalled(ServerInstance instance, SafeModeStatus status) {
        long nowNanos = server.getContext().runtime().getClock().nowNanos();
        boolean awaitingReports = status.startupPhase() != StartupPhase.LOADING
                && status.startupPhase() != StartupPhase.FINISHED
                && status.coveredBlockCount() < status.requiredBlockCount();
        if (!awaitingReports || status.coveredBlockCount() != coveredBlockCount) {
            coveredBlockCount = status.coveredBlockCount();
            periodStartNanos = nowNanos;
            idlePeriodCount = 0;
        } else if (idlePeriodCount < MAX_IDLE_PERIOD_COUNT && nowNanos - periodStartNanos >= STALL_TIMEOUT.toNanos()) {
            periodStartNanos = nowNanos;
            idlePeriodCount =
                    instance.getClusterStatus().hasReportingNode() ? idlePeriodCount + 1 : MAX_IDLE_PERIOD_COUNT;
        }
        return idlePeriodCount == MAX_IDLE_PERIOD_COUNT;
    }
}

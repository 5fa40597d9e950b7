package org.keelfs.storage.report;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.report.proto.RecheckRequest;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.storage.replica.InventoryListener;
import org.keelfs.storage.replica.Replica;
import org.keelfs.storage.replica.ReplicaChange;
import org.keelfs.storage.replica.ReplicaState;
import org.keelfs.storage.replica.VolumeStatus;

/** Feeds the inventory's events to one report stream per metadata server. Every method is called on the context's loop. */
public final class ReportService {
    private static final Duration TICK_INTERVAL = Duration.ofSeconds(1);
    private static final Duration OPEN_REPLICA_DELAY = Duration.ofMillis(200);

    /** Limits the rate of recheck requests while clients retry a replica that stays rejected. */
    private static final Duration RECHECK_DELAY = Duration.ofMillis(50);

    private final ReportContext context;
    private final Duration digestInterval;
    private final ChangeLog changeLog;
    private final Map<NodeAddress, ReportDialer> dialersByServer = new LinkedHashMap<>();
    private final Collection<ReportDialer> dialers = dialersByServer.values();
    private final List<Cancellable> timers = new ArrayList<>();

    /** The state of each volume as of the last event that reached the loop. */
    private final List<VolumeStatus> volumes = new ArrayList<>();

    /** The inventory's events that have not reached the loop, in their order. Any thread adds to it. */
    private final Queue<Runnable> pendingEvents = new ConcurrentLinkedQueue<>();

    private final AtomicBoolean sendScheduled = new AtomicBoolean();
    private final AtomicBoolean delayedSendScheduled = new AtomicBoolean();
    private int nextDigestVolumeIndex;
    private boolean closed;

    public ReportService(ReportContext context, Duration digestInterval) {
        this.context = context;
        this.digestInterval = digestInterval;
        changeLog = new ChangeLog(context.runtime().createRandom().nextLong(1, Long.MAX_VALUE));
    }

    /** Starts listening to the inventory. {@code volumeListener} runs after each change of a volume's state. */
    public void start(Runnable volumeListener) {
        context.inventory().addListener(new InventoryListener() {
            @Override
            public void onReplicaChanged(ReplicaChange change) {
                context.readGate().clearRejection(change.blockId());
                pendingEvents.add(() -> appendChange(change));
                Replica current = change.current();
                Replica previous = change.previous();
                if (previous != null
                        && previous.state() == ReplicaState.OPEN
                        && current != null
                        && current.state() == ReplicaState.FINALIZED) {
                    context.readGate().recordFinalization(current);
                }
                if (previous == null && current != null && current.state() == ReplicaState.OPEN) {
                    scheduleDelayedSend();
                } else {
                    scheduleSend();
                }
            }

            @Override
            public void onVolumeChanged(VolumeStatus status) {
                pendingEvents.add(() -> {
                    updateVolume(status);
                    volumeListener.run();
                });
                scheduleSend();
            }
        });
        context.readGate().setRecheckScheduler(() -> context.loop().schedule(RECHECK_DELAY, this::sendRechecks));
        volumes.addAll(context.inventory().getVolumes());
        volumes.forEach(this::markValidatedIfEmpty);
        changeLog.startAfter(volumes.stream()
                .mapToLong(volume ->
                        context.inventory().takeSnapshot(volume.volumeIndex()).getChangeNumber())
                .max()
                .orElse(0));
        timers.add(context.loop().scheduleRepeating(TICK_INTERVAL, this::handleTick));
        Duration digestPeriod = digestInterval.dividedBy(Math.max(1, volumes.size()));
        // Nodes that start together must not all compute their digests, which delays their changes, at the same
        // moment.
        Duration digestOffset =
                Duration.ofNanos(context.runtime().createRandom().nextLong(digestPeriod.toNanos() + 1));
        timers.add(context.loop()
                .schedule(
                        digestOffset,
                        () -> timers.add(context.loop().scheduleRepeating(digestPeriod, this::sendNextDigest))));
        volumeListener.run();
    }

    public long getSessionId() {
        return changeLog.getSessionId();
    }

    /** A stream is open only while the server accepts the node's heartbeats, which also detect a silent failure. */
    public void setAdmitted(NodeAddress server, boolean admitted) {
        Objects.requireNonNull(dialersByServer.get(server)).setEnabled(admitted && !closed);
    }

    public void addServer(NodeAddress server) {
        dialersByServer.put(server, new ReportDialer(context, server, changeLog, volumes, this::applyEvents));
    }

    public void removeServer(NodeAddress server) {
        Objects.requireNonNull(dialersByServer.remove(server)).setEnabled(false);
    }

    /** Answers the barriers whose epoch has been saved. */
    public void answerBarriers() {
        applyEvents();
        dialers.forEach(dialer -> dialer.runOnStream(ReportStream::answerBarrier));
    }

    public void close() {
        closed = true;
        timers.forEach(Cancellable::cancel);
        dialers.forEach(dialer -> dialer.setEnabled(false));
    }

    private void appendChange(ReplicaChange change) {
        if (change.changeNumber() <= changeLog.getLastSequence()) {
            return;
        }
        if (change.changeNumber() != changeLog.getLastSequence() + 1) {
            throw context.runtime()
                    .halt("replica change " + change.changeNumber() + " follows change " + changeLog.getLastSequence());
        }
        changeLog.append(ReportMessages.toMessage(
                change, volumes.get(change.volumeIndex()).formatId()));
    }

    /** Thread-safe. */
    private void scheduleSend() {
        if (sendScheduled.compareAndSet(false, true)) {
            context.loop().execute(() -> sendEvents(sendScheduled));
        }
    }

    /** No call waits for a new open replica, so it shares a wake-up and a message with a later change. Thread-safe. */
    private void scheduleDelayedSend() {
        if (delayedSendScheduled.compareAndSet(false, true)) {
            context.loop().schedule(OPEN_REPLICA_DELAY, () -> sendEvents(delayedSendScheduled));
        }
    }

    private void sendEvents(AtomicBoolean scheduled) {
        scheduled.set(false);
        applyEvents();
        dialers.forEach(dialer -> dialer.runOnStream(_ -> {}));
    }

    /** Precedes every answer to a server. A copy can end before the task of its change runs, and would then be in neither list. */
    private void applyEvents() {
        for (Runnable event = pendingEvents.poll(); event != null; event = pendingEvents.poll()) {
            event.run();
        }
    }

    private void updateVolume(VolumeStatus status) {
        VolumeStatus previous = volumes.set(status.volumeIndex(), status);
        if (previous.state().isServing() && !status.state().isServing()) {
            changeLog.markGap(status.volumeIndex());
            context.readGate().closeVolume(status.volumeIndex());
        }
        if (!previous.state().isServing() || !status.state().isServing()) {
            markValidatedIfEmpty(status);
            dialers.forEach(dialer -> dialer.runOnStream(stream -> stream.announceVolume(status)));
        }
    }

    private void markValidatedIfEmpty(VolumeStatus volume) {
        if (volume.state().isServing() && volume.replicaCount() == 0) {
            context.readGate().markValidated(volume.volumeIndex());
        }
    }

    private void sendRechecks() {
        RecheckRequest request = context.readGate().takeRecheckRequest();
        dialers.forEach(dialer -> dialer.runOnStream(stream -> stream.queueRecheck(request)));
    }

    private void handleTick() {
        answerBarriers();
        dialers.forEach(ReportDialer::checkProgress);
        changeLog.trimThrough(dialers.stream()
                .mapToLong(ReportDialer::getAppliedSequence)
                .min()
                .orElse(0));
    }

    private void sendNextDigest() {
        int volumeIndex = nextDigestVolumeIndex;
        nextDigestVolumeIndex = (volumeIndex + 1) % volumes.size();
        dialers.forEach(dialer -> dialer.runOnStream(stream -> stream.queueDigest(volumeIndex)));
    }
}

package org.keelfs.hdfs.transfer;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.keelfs.core.report.ReportProtocols;
import org.keelfs.core.report.proto.DataPathStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Probes the data ports of other storage nodes. A probe needs no disk, so it tells a silent node from a busy one long before
 * {@code transfer.pipeline-timeout}. A node is probed while a caller asks about it, and then until it answers promptly. One that
 * answers any pipeline meanwhile is not silent, however late the probe is.
 * Thread-safe; only {@link #awaitSuspicion} blocks.
 */
final class PeerMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(PeerMonitor.class);

    /** Exceeds the 1 s after which TCP repeats a lost SYN. Each write of this node adds 1 ms, because a wrong verdict can fail them all. */
    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(1400);

    private static final long PROBE_INTERVAL_MILLIS = 400;
    private static final long SLOW_PROBE_NANOS = Duration.ofMillis(300).toNanos();
    private static final int MIN_SLOW_PROBE_COUNT = 3;
    private static final long RETENTION_MILLIS = ReportProtocols.PEER_FAILURE_RETENTION.toMillis();
    private static final int MIN_LATE_ANSWER_COUNT = 3;
    private static final long LATE_ANSWER_WINDOW_MILLIS = 5000;

    /** A probe is too small to show that a link has its bandwidth back, so this evidence expires. */
    private static final long SLOW_LINK_HOLD_MILLIS = 30_000;

    /** One heartbeat reports a silent peer, and the reply to the next one carries the server's evaluation. */
    private static final long SUSPICION_DELAY_NANOS = Duration.ofSeconds(3).toNanos();

    private static final int MAX_PEER_COUNT = 128;
    private static final int COMPARED_PEER_COUNT = 3;
    private static final int MAX_WITNESS_COUNT = 8;
    private static final int MAX_ANSWERING_PEER_COUNT = 16_384;

    /** Another storage node's name and data port. {@code host} is as in the pipeline, and has resolved to {@code address}. */
    record Peer(String name, String host, InetSocketAddress address) {}

    private enum Reachability {
        REACHABLE,
        REFUSING,
        SILENT
    }

    private static final class PeerState {
        Reachability reachability = Reachability.REACHABLE;

        /** Whether the peer's host name now resolves to another address, so that a failure says nothing about the node. */
        boolean moved;

        int slowProbeCount;
        boolean answerOverdue;
        int lateAnswerCount;
        long lateAnswerExpiryMillis;
        long peakDiskWaitMillis = Long.MAX_VALUE;
        boolean probing;
        long nextProbeMillis;
        long lastUseMillis;
    }

    private final SocketWatchdog watchdog;
    private final DataHandshake handshake;
    private final Executor threads;
    private final IntSupplier writeCount;
    private final Map<Peer, PeerState> statesByPeer = new HashMap<>();
    private final SequencedSet<Peer> recentTargets = new LinkedHashSet<>();
    /** The nodes that have answered since their latest probe began. Each ack adds to it, so it takes no lock. */
    private final Set<Peer> answeringPeers = ConcurrentHashMap.newKeySet();

    private volatile DataPathStatus publishedStatus = DataPathStatus.getDefaultInstance();
    private long answeredProbeCount;
    private long suspicionDeadlineNanos;
    private volatile boolean localNodeUnreachable;

    PeerMonitor(SocketWatchdog watchdog, DataHandshake handshake, Executor threads, IntSupplier writeCount) {
        this.writeCount = writeCount;
        this.handshake = handshake;
        this.watchdog = watchdog;
        this.threads = threads;
    }

    /** Answers another node's probe. The response's message is {@link DiskMonitor#getPeakWaitMillis} in decimal. */
    static void serveProbe(DataSocket socket, long peakDiskWaitMillis) throws IOException {
        socket.writeMessage(WireFormat.SUCCESS.toBuilder()
                .setMessage(Long.toString(peakDiskWaitMillis))
                .build());
    }

    /** Records a node that this one writes to, as a candidate for {@link #arePeerDisksFaster}. */
    synchronized void recordTarget(Peer peer) {
        recentTargets.addLast(peer);
        if (recentTargets.size() > COMPARED_PEER_COUNT) {
            recentTargets.removeFirst();
        }
    }

    /** Records a response or an ack of {@code peer}. */
    void recordAnswer(Peer peer) {
        if (!answeringPeers.contains(peer)) {
            // Clients choose the peers' names.
            if (answeringPeers.size() >= MAX_ANSWERING_PEER_COUNT) {
                answeringPeers.clear();
            }
            answeringPeers.add(peer);
        }
    }

    /** Starts to probe a node to which a connection has failed. */
    synchronized void recordFailure(Peer peer) {
        requestProbe(peer);
    }

    /**
     * Returns whether the latest probe of {@code peer}, whose answer is overdue, timed out, and starts another.
     *
     * @param lastMember whether the peer waits for no other node, so that the delay is its disk's or the link's
     */
    synchronized boolean isSilent(Peer peer, boolean lastMember) {
        PeerState state = requestProbe(peer);
        state.answerOverdue |= lastMember && state.probing;
        return state.reachability == Reachability.SILENT && !answeringPeers.contains(peer);
    }

    /** Returns whether no recent disk call took {@code waitMillis} on most recent targets, and starts to probe them. */
    synchronized boolean arePeerDisksFaster(long waitMillis) {
        long fasterCount = recentTargets.stream()
                .filter(peer -> requestProbe(peer).peakDiskWaitMillis < waitMillis)
                .count();
        return fasterCount * 2 > recentTargets.size();
    }

    /** Records whether the active server suspects this node as UNREACHABLE. Heartbeats call it, so only a change takes the lock. */
    void setLocalNodeUnreachable(boolean unreachable) {
        if (unreachable != localNodeUnreachable) {
            synchronized (this) {
                localNodeUnreachable = unreachable;
                notifyAll();
            }
        }
    }

    /** Returns whether a failed connection to a peer counts as this node's failure. */
    boolean isLocalNodeUnreachable() {
        return localNodeUnreachable;
    }

    /**
     * With several silent peers, waits until the active server has had time to evaluate them. Only it can tell whether they
     * are down or this node is partitioned from them. A peer that answers a probe meanwhile ends the wait, as beside a dead rack.
     */
    synchronized void awaitSuspicion() {
        long silentCount = statesByPeer.values().stream()
                .filter(state -> state.reachability == Reachability.SILENT)
                .count();
        long earlierProbeCount = answeredProbeCount;
        if (silentCount > 1) {
            answeringPeers.stream().limit(MAX_WITNESS_COUNT).toList().forEach(this::requestProbe);
        }
        try {
            while (silentCount > 1
                    && answeredProbeCount == earlierProbeCount
                    && !localNodeUnreachable
                    && suspicionDeadlineNanos - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, suspicionDeadlineNanos - System.nanoTime());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns the unreachable and slow peers as of the latest check or probe. It takes no lock, because heartbeats call it. */
    DataPathStatus getStatus() {
        return publishedStatus;
    }

    private void publishStatus() {
        DataPathStatus.Builder status = DataPathStatus.newBuilder();
        statesByPeer.forEach((peer, state) -> {
            if (state.moved) {
                return;
            }
            if (state.reachability != Reachability.REACHABLE) {
                status.addUnreachablePeers(peer.name())
                        .addUnreachableAddresses(
                                peer.host() + ":" + peer.address().getPort());
            } else if (state.slowProbeCount >= MIN_SLOW_PROBE_COUNT || state.lateAnswerCount >= MIN_LATE_ANSWER_COUNT) {
                status.addSlowPeers(peer.name());
            }
        });
        publishedStatus = status.build();
    }

    /** Drops outdated results, and probes the unhealthy peers again. Called at each check of the watchdog. */
    synchronized void checkPeers() {
        long nowMillis = watchdog.getNowMillis();
        statesByPeer
                .values()
                .removeIf(state -> !state.probing
                        && state.lateAnswerCount == 0
                        && nowMillis - state.lastUseMillis
                                > (isHealthy(state) ? PROBE_INTERVAL_MILLIS : RETENTION_MILLIS));
        statesByPeer.forEach((peer, state) -> {
            if (nowMillis >= state.lateAnswerExpiryMillis) {
                state.lateAnswerCount = 0;
            }
            if (!isHealthy(state)) {
                startProbe(peer, state);
            }
        });
        publishStatus();
    }

    private static boolean isHealthy(PeerState state) {
        return state.reachability == Reachability.REACHABLE && state.slowProbeCount == 0;
    }

    private PeerState requestProbe(Peer peer) {
        if (statesByPeer.size() >= MAX_PEER_COUNT && !statesByPeer.containsKey(peer)) {
            return new PeerState();
        }
        PeerState state = statesByPeer.computeIfAbsent(peer, _ -> new PeerState());
        state.lastUseMillis = watchdog.getNowMillis();
        startProbe(peer, state);
        return state;
    }

    private void startProbe(Peer peer, PeerState state) {
        if (!state.probing && watchdog.getNowMillis() >= state.nextProbeMillis) {
            threads.execute(() -> runProbe(peer, state));
            state.probing = true;
            state.nextProbeMillis = watchdog.getNowMillis() + PROBE_INTERVAL_MILLIS;
        }
    }

    private static boolean hasMoved(Peer peer) {
        try {
            return !List.of(InetAddress.getAllByName(peer.host()))
                    .contains(peer.address().getAddress());
        } catch (UnknownHostException e) {
            return false;
        }
    }

    private void runProbe(Peer peer, PeerState state) {
        answeringPeers.remove(peer);
        long startNanos = System.nanoTime();
        Reachability reachability = Reachability.REACHABLE;
        long peakDiskWaitMillis = Long.MAX_VALUE;
        try (DataSocket socket =
                watchdog.watchChannel(SocketChannel.open(), PROBE_TIMEOUT.plusMillis(writeCount.getAsInt()))) {
            socket.connect(peer.address());
            // The handshake's round trips must not make a link look slow.
            long handshakeStartNanos = System.nanoTime();
            handshake.runAsClient(socket);
            startNanos += System.nanoTime() - handshakeStartNanos;
            socket.writeFully(WireFormat.encodeProbe());
            // Version 0.1 answers with an error, which also shows that it is running.
            String message = socket.readMessage(BlockOpResponseProto.parser()).getMessage();
            if (message.matches("[0-9]{1,18}")) {
                peakDiskWaitMillis = Long.parseLong(message);
            }
        } catch (IOException e) {
            if (!(e instanceof SocketTimeoutException)) {
                reachability = Reachability.REFUSING;
            } else if (!answeringPeers.contains(peer)) {
                reachability = Reachability.SILENT;
            }
        }
        boolean moved = reachability != Reachability.REACHABLE && hasMoved(peer);
        boolean changed;
        synchronized (this) {
            state.moved = moved;
            changed = reachability != state.reachability;
            if (changed && reachability == Reachability.SILENT) {
                suspicionDeadlineNanos = System.nanoTime() + SUSPICION_DELAY_NANOS;
            }
            if (reachability == Reachability.REACHABLE) {
                recordAnswer(peer);
                answeredProbeCount++;
                notifyAll();
            }
            state.reachability = reachability;
            state.peakDiskWaitMillis = peakDiskWaitMillis;
            boolean slow = reachability == Reachability.REACHABLE && System.nanoTime() - startNanos >= SLOW_PROBE_NANOS;
            state.slowProbeCount = slow ? state.slowProbeCount + 1 : 0;
            state.probing = false;
            if (state.answerOverdue && peakDiskWaitMillis < ReportProtocols.MIN_SLOW_MILLIS) {
                boolean slowLink = ++state.lateAnswerCount >= MIN_LATE_ANSWER_COUNT;
                state.lateAnswerExpiryMillis =
                        watchdog.getNowMillis() + (slowLink ? SLOW_LINK_HOLD_MILLIS : LATE_ANSWER_WINDOW_MILLIS);
            }
            state.answerOverdue = false;
            publishStatus();
        }
        if (changed) {
            LOG.info("The data port at {} is {}", peer.address(), reachability);
        }
    }
}

package org.keelfs.metadata.report;

import com.google.common.util.concurrent.MoreExecutors;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.net.Connection;
import org.keelfs.core.net.ConnectionHandler;
import org.keelfs.core.net.Listener;
import org.keelfs.core.net.NodeAddress;
import org.keelfs.core.net.ProtocolViolationException;
import org.keelfs.core.report.ReportProtocols;
import org.keelfs.core.report.proto.NodeReportMessage;
import org.keelfs.core.report.proto.ReportHello;
import org.keelfs.core.report.proto.RunningOrders;
import org.keelfs.core.report.proto.ServerReportMessage;
import org.keelfs.core.runtime.Cancellable;
import org.keelfs.core.runtime.EventLoop;
import org.keelfs.core.runtime.NodeRuntime;
import org.keelfs.metadata.block.ReplicaLocations;
import org.keelfs.metadata.block.ReplicaScanner;
import org.keelfs.metadata.block.ReplicaUpdater;
import org.keelfs.metadata.editlog.EditLog;
import org.keelfs.metadata.membership.Liveness;
import org.keelfs.metadata.membership.NodeHeartbeat;
import org.keelfs.metadata.membership.Roster;
import org.keelfs.metadata.membership.RosterListener;
import org.keelfs.metadata.membership.RosterNode;
import org.keelfs.metadata.membership.RosterVolume;
import org.keelfs.metadata.membership.VolumeAccounting;
import org.keelfs.metadata.table.TableMemory;

/**
 * Accepts the report streams, on active and standby servers alike. Each node's stream is applied in order, and different
 * nodes' streams in parallel. Its public methods are called on the apply thread.
 */
public final class ReportServer implements AutoCloseable {
    /** The node whose stream, if idle, runs its next task on the calling thread. That saves waking another. */
    private static final ScopedValue<String> DIRECT_STREAM_NAME = ScopedValue.newInstance();

    private final NodeRuntime runtime;
    private final Roster roster;
    private final Liveness liveness;
    private final ReportContext context;
    private final ReplicaScanner scanner;
    private final Executor scanThread;
    private final Executor workerPool;
    private final List<EventLoop> eventLoops;
    private final Cancellable purgeTimer;
    private final Map<String, NodeReportStream> streamsByName = new ConcurrentSkipListMap<>();

    private Listener listener = () -> {};
    private long lastProbeNumber;
    private volatile boolean loaded;
    private volatile long checkpointStamp = ReportContext.UNKNOWN_STAMP;
    private volatile long barrierEpoch;
    private volatile boolean closed;

    public ReportServer(
            NodeRuntime runtime,
            Configuration configuration,
            EventLoop applyLoop,
            Roster roster,
            Liveness liveness,
            VolumeAccounting accounting,
            ReplicaLocations locations,
            ReplicaUpdater updater,
            ReplicaScanner scanner,
            TableMemory memory) {
        this.runtime = runtime;
        this.roster = roster;
        this.liveness = liveness;
        workerPool = skipWhenClosed(runtime.getWorkerPool("report", getThreadCount()));
        this.scanner = scanner;
        scanThread = skipWhenClosed(runtime.getWorkerPool("report-scan", 1));
        eventLoops = IntStream.range(0, getThreadCount())
                .mapToObj(index -> runtime.getEventLoop("report-network-" + index))
                .toList();
        List<Executor> sweepThreads =
                eventLoops.stream().map(this::skipWhenClosed).toList();
        Executor applyThread = skipWhenClosed(applyLoop);
        context = new ReportContext(
                applyThread,
                roster,
                liveness,
                accounting,
                locations,
                updater,
                new SharedScan(scanThread, scanner),
                new SweepScheduler(runtime, configuration, sweepThreads, roster, updater, memory),
                new ReturnPacer(runtime.getClock(), eventLoops.getFirst(), runtime.getProcessorCount()),
                new BlockReportValidator(applyThread, scanThread, scanner, locations),
                () -> loaded,
                () -> checkpointStamp,
                () -> barrierEpoch,
                configuration.get(ReportServerSettings.CHUNK_WINDOW));
        roster.addListener(new RosterListener() {
            @Override
            public void onNodeRegistered(RosterNode node) {
                runOnStream(node, NodeReportStream::applyWaitingMessages);
            }

            @Override
            public void onVolumeLost(RosterVolume volume) {
                runOnStream(roster.getNode(volume.nodeIndex()), stream -> stream.purgeLostVolume(volume));
            }
        });
        purgeTimer = applyLoop.scheduleRepeating(liveness.getTimerPeriod(), this::purgeUnfinishedReturns);
    }

    /** Starts receiving. This needs no loaded state: nodes send their reports while the checkpoint loads. */
    public void listen(NodeAddress address) throws IOException {
        listener = runtime.getNetwork().listen(address, ReportProtocols.REPORT, eventLoops, Handler::new);
    }

    /** Lets nodes send the reports for a range sweep, and prepares the map, while the block table loads. Thread-safe. */
    public void announceStamp(long lastStamp) {
        checkpointStamp = lastStamp;
        scanThread.execute(scanner::touchMemory);
        streamsByName.values().forEach(stream -> stream.getExecutor().execute(stream::announceStamp));
    }

    /** Starts applying reports, as soon as the block table and the roster are loaded. Replay runs alongside. */
    public void onBlocksLoaded() {
        // This thread has touched the map's memory by then.
        scanThread.execute(() -> {
            loaded = true;
            streamsByName
                    .values()
                    .forEach(stream -> stream.getExecutor().execute(() -> {
                        stream.announceStamp();
                        stream.applyWaitingMessages();
                    }));
            context.sweeps().onBlocksLoaded();
        });
    }

    /** Sets the log at promotion, and null at demotion. Only an active server validates a restarted node's full reports. */
    public void setEditLog(@Nullable EditLog editLog) {
        context.validator().setEditLog(editLog);
    }

    /** Asks every node to mark the current end of its changes. {@link VolumeAccounting} records the marks as they arrive. */
    public void requestBarrier(long epoch) {
        barrierEpoch = epoch;
        streamsByName.values().forEach(stream -> stream.getExecutor().execute(stream::requestBarrier));
    }

    /** Sends a probe to every node, and returns its number. {@link VolumeAccounting} records the answers. */
    public long sendProbe() {
        long probeNumber = ++lastProbeNumber;
        streamsByName.values().forEach(stream -> stream.getExecutor().execute(() -> stream.sendProbe(probeNumber)));
        return probeNumber;
    }

    /** Like {@link #sendProbe()}, for {@code nodes} only. */
    public long sendProbe(List<RosterNode> nodes) {
        long probeNumber = ++lastProbeNumber;
        nodes.forEach(node -> runOnStream(node, stream -> stream.sendProbe(probeNumber)));
        return probeNumber;
    }

    /**
     * Has {@code node} close its order connections. If it answers, {@code callback} gets its running orders on the apply thread, after
     * the changes of all its other orders.
     */
    public void resetOrders(RosterNode node, Consumer<RunningOrders> callback) {
        runOnStream(node, stream -> stream.resetOrders(callback));
    }

    /** Closes the report connection of {@code node}. Its volumes are interrupted until it resumes on a new one. */
    public void resetConnection(RosterNode node) {
        runOnStream(node, NodeReportStream::resetConnection);
    }

    @Override
    public void close() {
        closed = true;
        purgeTimer.cancel();
        listener.close();
        context.sweeps().close();
    }

    /** The remaining processors are for heartbeats, replay and the compiler. */
    private int getThreadCount() {
        return Math.ceilDiv(3 * runtime.getProcessorCount(), 4);
    }

    private void purgeUnfinishedReturns() {
        for (RosterNode node : roster.getNodes()) {
            NodeHeartbeat heartbeat = liveness.isSilent(node.index()) ? null : liveness.findHeartbeat(node.index());
            roster.streamVolumes(node)
                    .filter(volume ->
                            volume.isLost() && (heartbeat == null || !heartbeat.hasWorkingVolume(volume.id())))
                    .forEach(volume -> runOnStream(node, stream -> stream.purgeUnfinishedReturn(volume)));
        }
    }

    private void runOnStream(RosterNode node, Consumer<NodeReportStream> task) {
        NodeReportStream stream = streamsByName.get(node.name());
        if (stream != null) {
            stream.getExecutor().execute(() -> task.accept(stream));
        }
    }

    private Executor createStreamExecutor(String nodeName) {
        Executor sequential = MoreExecutors.newSequentialExecutor(task -> {
            if (DIRECT_STREAM_NAME.orElse("").equals(nodeName)) {
                task.run();
            } else {
                workerPool.execute(task);
            }
        });
        // The sequential executor would only log an exception.
        return task -> sequential.execute(() -> {
            try {
                task.run();
            } catch (RuntimeException e) {
                throw runtime.halt("applying a report of " + nodeName + " failed", e);
            }
        });
    }

    private Executor skipWhenClosed(Executor executor) {
        return task -> executor.execute(() -> {
            if (!closed) {
                task.run();
            }
        });
    }

    /** Hands one connection's messages to its node's stream. */
    private final class Handler implements ConnectionHandler<NodeReportMessage> {
        private final Connection<ServerReportMessage> connection;
        private @Nullable NodeReportStream stream;
        private String nodeName = "";

        Handler(Connection<ServerReportMessage> connection) {
            this.connection = connection;
        }

        @Override
        public void onMessage(NodeReportMessage message) {
            NodeReportStream target = stream;
            if (target != null) {
                // The other nodes' chunks then wait in their sockets, and not on the heap, where each collection
                // would copy them.
                if (!closed) {
                    ScopedValue.where(DIRECT_STREAM_NAME, nodeName)
                            .run(() -> target.getExecutor().execute(() -> target.receiveMessage(connection, message)));
                }
                return;
            }
            ReportHello hello = message.getHello();
            if (hello.getNodeName().isEmpty() || hello.getSessionId() == 0) {
                throw new ProtocolViolationException(
                        "expected a HELLO with node_name and session_id, got " + message.getMessageCase());
            }
            NodeReportStream opened = streamsByName.computeIfAbsent(
                    hello.getNodeName(), name -> new NodeReportStream(context, name, createStreamExecutor(name)));
            stream = opened;
            nodeName = hello.getNodeName();
            opened.getExecutor().execute(() -> opened.openConnection(connection, hello));
        }

        @Override
        public void onClosed(String reason) {
            NodeReportStream target = stream;
            if (target != null) {
                target.getExecutor().execute(() -> target.closeConnection(connection));
            }
        }
    }
}
